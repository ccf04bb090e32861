package datalog

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/lagbound/lagbound/internal/base/wire"
)

const (
	slotBits   = 22
	offsetBits = 27
	sizeBits   = 15

	// MaxLocationBytes is the largest size that a Location can describe.
	MaxLocationBytes = 1<<sizeBits - 1
	// MaxSegmentBytes bounds Config.SegmentBytes, and leaves room for the frame
	// that passes it.
	MaxSegmentBytes = 32 << 20

	maxOffset = 1<<offsetBits - 1
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns a CRC-32C of data that also depends on its address, so
// that intact data at a wrong address is detected.
func ComputeChecksum(address uint64, data []byte) uint32 {
	return crc32.Checksum(data, castagnoli) ^ uint32((address+1)*0x9e3779b97f4a7c15>>32)
}

// Slot is the low bits of a segment's number. No two open segments share one.
type Slot uint32

// GetSlot returns the slot of the segment with the given number.
func GetSlot(number uint64) Slot { return Slot(number & (1<<slotBits - 1)) }

// Position is a boundary between frames. The zero Position precedes all frames.
type Position struct{ Segment, Offset uint64 }

// IsBefore reports whether p precedes other in the log.
func (p Position) IsBefore(other Position) bool {
	return p.Segment < other.Segment || p.Segment == other.Segment && p.Offset < other.Offset
}

// GetAddress returns a number that rises with the position.
func (p Position) GetAddress() uint64 { return p.Segment<<offsetBits | p.Offset }

// Location packs the slot, offset and size of a small value. It is never 0.
type Location uint64

// GetSlot returns the slot of the value's segment.
func (l Location) GetSlot() Slot { return Slot(l >> (offsetBits + sizeBits)) }

// GetOffset returns the value's offset in its segment.
func (l Location) GetOffset() uint32 { return uint32(l>>sizeBits) & maxOffset }

// GetSize returns the value's size in bytes.
func (l Location) GetSize() int { return int(l & MaxLocationBytes) }

// Pointer addresses a value of any size, and holds its checksum.
type Pointer struct {
	Slot                   Slot
	Offset, Size, Checksum uint32
	// With IsPacked, Size is that of the packed form, and Checksum that of the value itself.
	IsPacked bool
}

// packedFlag is Pointer.IsPacked in the first word of its encoding.
const packedFlag = 1 << 63

// Append appends the encoding that ReadPointer reads.
func (p Pointer) Append(buffer []byte) []byte {
	address := uint64(p.Slot)<<32 | uint64(p.Offset)
	if p.IsPacked {
		address |= packedFlag
	}
	buffer = binary.BigEndian.AppendUint64(buffer, address)
	return binary.BigEndian.AppendUint64(buffer, uint64(p.Size)<<32|uint64(p.Checksum))
}

// ReadPointer reads a Pointer from decoder.
func ReadPointer(decoder *wire.Decoder) Pointer {
	address, content := decoder.ReadUint64(), decoder.ReadUint64()
	if content>>32 > maxOffset {
		decoder.Fail()
		return Pointer{}
	}
	return Pointer{
		Slot(address &^ packedFlag >> 32), uint32(address),
		uint32(content >> 32), uint32(content), address >= packedFlag,
	}
}
