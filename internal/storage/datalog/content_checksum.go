package datalog

import "hash/crc32"

// ComputeContentChecksum returns a checksum of data that depends on no address.
func ComputeContentChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// GetContentChecksum returns ComputeContentChecksum of the value at p, without reading it.
func (p Pointer) GetContentChecksum() uint32 {
	return p.Checksum ^ ComputeChecksum(uint64(p.Offset), nil)
}

// GetContentSize returns the size of the value at p, without reading it.
func (p Pointer) GetContentSize() int {
	if p.IsPacked {
		return getUnpackedSize(int(p.Size))
	}
	return int(p.Size)
}
