package datalog

import (
	"encoding/binary"
	"slices"
)

// A packed value holds little-endian float32 without loss in 28 bits each: the sign, the mantissa, and
// four bits of exponent above a base. Each pair takes seven bytes. A trailer follows: the high byte of the
// base, and exceptionCount times a uint16 index and the high byte of a float that may be below the base.
const (
	pairBytes          = 8
	packedPairBytes    = 7
	exceptionCount     = 4
	exceptionBytes     = 3
	packedTrailerBytes = 1 + exceptionCount*exceptionBytes

	// The assembly kernels take a group of groupBytes at a time.
	groupBytes = 32

	minPackableBytes = 128
	maxPackableBytes = 4 << 16

	// These masks and factors apply to both floats of a pair.
	bothFloats     = 1<<32 | 1
	signBits       = bothFloats << 31
	magnitudeBits  = bothFloats * (1<<27 - 1)
	packedSignBits = bothFloats << 27

	packedFloatBits = 28
	packedFloatMask = 1<<packedFloatBits - 1
)

func getUnpackedSize(packedSize int) int {
	return max(packedSize-packedTrailerBytes, 0) / packedPairBytes * pairBytes
}

// findBase returns the lowest high byte from which the largest magnitude in value is in range.
func findBase(value []byte) byte {
	const highByteRange = 7
	var even, odd uint32 = highByteRange, highByteRange
	if hasAVX2 {
		length := len(value) / groupBytes * groupBytes
		even, value = max(even, findLargestMagnitudeAVX2(value[:length])>>24), value[length:]
	}
	for ; len(value) >= pairBytes; value = value[pairBytes:] {
		even, odd = max(even, uint32(value[3]&0x7f)), max(odd, uint32(value[7]&0x7f))
	}
	return byte(max(even, odd) - highByteRange)
}

// appendPacked appends nothing if value has another size than whole pairs, or too many exceptions.
func appendPacked(buffer, value []byte) (_ []byte, isPacked bool) {
	if len(value)%pairBytes != 0 || len(value) < minPackableBytes || len(value) > maxPackableBytes {
		return buffer, false
	}
	pairCount := len(value) / pairBytes
	buffer = slices.Grow(buffer, pairCount*packedPairBytes+packedTrailerBytes)
	output := buffer[len(buffer):cap(buffer)]
	trailer := append(make([]byte, 0, packedTrailerBytes+2*exceptionBytes), findBase(value))
	appendException := func(index int) {
		trailer = append(binary.LittleEndian.AppendUint16(trailer, uint16(index)), value[4*index+3])
	}
	bases := uint64(trailer[0]) << 24 * bothFloats
	packGroups := func(i int) int {
		if hasAVX2 {
			i += packGroupsAVX2(output[i*packedPairBytes:], value[i*pairBytes:], bases)
		}
		return i
	}
	for i := packGroups(0); i < pairCount; i = packGroups(i + 1) {
		pair := binary.LittleEndian.Uint64(value[i*pairBytes : (i+1)*pairBytes])
		// A float below the base borrows from the bit that replaces its sign.
		differences := (pair | signBits) - bases
		if differences&signBits != signBits {
			for j := range 2 {
				if differences>>(32*j+31)&1 == 0 {
					appendException(2*i + j)
				}
			}
			if len(trailer) > packedTrailerBytes {
				return buffer, false
			}
		}
		floats := differences&magnitudeBits | pair>>4&packedSignBits
		binary.LittleEndian.PutUint64(output[i*packedPairBytes:i*packedPairBytes+8],
			floats&packedFloatMask|floats>>32<<packedFloatBits)
	}
	for len(trailer) < packedTrailerBytes {
		appendException(0)
	}
	return append(buffer[:len(buffer)+pairCount*packedPairBytes], trailer...), true
}

// unpackInPlace expands the packed value at buffer[start:]. Damaged input gives a wrong value, and no panic.
func unpackInPlace(buffer []byte, start int) []byte {
	size := getUnpackedSize(len(buffer) - start)
	if size < minPackableBytes {
		return buffer
	}
	trailer := [packedTrailerBytes]byte(buffer[len(buffer)-packedTrailerBytes:])
	buffer = slices.Grow(buffer, max(start+size-len(buffer), 0))[:start+size]
	value, bases := buffer[start:], uint64(trailer[0])<<24*bothFloats
	kernelBytes := 0
	if hasAVX2 {
		kernelBytes = size / groupBytes * groupBytes
	}
	for i := size/pairBytes - 1; i >= kernelBytes/pairBytes; i-- {
		packed := binary.LittleEndian.Uint64(value[i*packedPairBytes : i*packedPairBytes+8])
		floats := packed&packedFloatMask | packed>>packedFloatBits&packedFloatMask<<32
		binary.LittleEndian.PutUint64(value[i*pairBytes:(i+1)*pairBytes], (floats&magnitudeBits+bases)|floats&packedSignBits<<4)
	}
	if hasAVX2 {
		unpackGroupsAVX2(value[:kernelBytes], bases)
	}
	for exception := range slices.Chunk(trailer[1:], exceptionBytes) {
		if offset := 4*int(binary.LittleEndian.Uint16(exception)) + 3; offset < size {
			value[offset] = exception[2]
		}
	}
	return buffer
}
