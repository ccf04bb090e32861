package memory

import (
	"encoding/binary"
	"math/bits"
	"runtime"
	"slices"
	"sync/atomic"
	"unsafe"
)

// PackedArray is an Array of unsigned integers that each take only the bits of
// the largest possible value. A Set must exclude every other access.
type PackedArray struct {
	array *Array[byte]
	width uint
	mask  uint64
}

// countPackedBytes includes padding for an eight-byte access to the last element.
func countPackedBytes(length int, maxValue uint32) int { return length*bits.Len32(maxValue)/8 + 8 }

// EstimatePackedBytes returns what a PackedArray charges for length elements.
func EstimatePackedBytes(length int, maxValue uint32) int64 {
	return EstimateArrayBytes(int64(countPackedBytes(length, maxValue)))
}

// NewPackedArray maps an array of capacity integers from 0 to maxValue.
func NewPackedArray(budget *Budget, capacity int, maxValue uint32) (PackedArray, error) {
	array, err := NewArray[byte](budget, countPackedBytes(capacity, maxValue))
	width := uint(bits.Len32(maxValue))
	return PackedArray{array: array, width: width, mask: 1<<width - 1}, err
}

// Grow makes the first length elements accessible, or returns ErrExhausted.
func (a *PackedArray) Grow(length int) error {
	return a.array.Grow(countPackedBytes(length, uint32(a.mask)))
}

// Shrink is Array.Shrink.
func (a *PackedArray) Shrink(length int) { a.array.Shrink(countPackedBytes(length, uint32(a.mask))) }

// Get returns the element at index.
func (a *PackedArray) Get(index uint32) uint32 {
	offset := uint(index) * a.width
	return uint32(binary.LittleEndian.Uint64(a.array.Items[offset/8:]) >> (offset % 8) & a.mask)
}

// Gather stores the element at each of indexes in values.
func (a *PackedArray) Gather(indexes, values []uint32) {
	items, width, mask := a.array.Items, a.width, a.mask
	values = values[:len(indexes)]
	for i, index := range indexes {
		offset := uint(index) * width
		values[i] = uint32(binary.LittleEndian.Uint64(items[offset/8:offset/8+8]) >> (offset % 8) & mask)
	}
}

// FollowLinks is for an array whose elements are 0, or a target plus one. It overwrites indexes
// with the targets of those that are below indexLimit and have one, and returns these targets.
func (a *PackedArray) FollowLinks(indexes []uint32, indexLimit int) []uint32 {
	indexes = slices.DeleteFunc(indexes, func(index uint32) bool { return int(index) >= indexLimit })
	a.Gather(indexes, indexes)
	targets := indexes[:0]
	for _, link := range indexes {
		if link != 0 {
			targets = append(targets, link-1)
		}
	}
	return targets
}

// Prefetch loads the elements at indexes into the CPU cache, with overlapping misses.
func (a *PackedArray) Prefetch(indexes []uint32) {
	var loaded byte
	for _, index := range indexes {
		loaded += a.array.Items[uint(index)*a.width/8]
	}
	runtime.KeepAlive(loaded)
}

// Set stores value, which is at most the array's maxValue, at index.
func (a *PackedArray) Set(index, value uint32) {
	offset := uint(index) * a.width
	word, shift := a.array.Items[offset/8:], offset%8
	binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)&^(a.mask<<shift)|uint64(value)<<shift)
}

// InitializeElement is Set for an element that is 0. Its calls for different elements may overlap.
func (a *PackedArray) InitializeElement(index, value uint32) {
	offset := uint(index) * a.width
	// The array is aligned, and every supported processor is little-endian.
	words := (*[2]atomic.Uint32)(unsafe.Pointer(&a.array.Items[offset/32*4:][:8][0]))
	shifted := uint64(value) << (offset % 32)
	for i, half := range [...]uint32{uint32(shifted), uint32(shifted >> 32)} {
		if half != 0 {
			words[i].Or(half)
		}
	}
}

// FillAlignment elements end on a 32-bit word, whatever their width.
const FillAlignment = 32

// Fill stores values from index start on, which is a multiple of FillAlignment. Other goroutines may meanwhile read
// or fill other elements. It is faster than Set, whose load waits for the previous store.
func (a *PackedArray) Fill(start int, values []uint32) {
	items, pending, pendingBits := a.array.Items[uint(start)*a.width/8:], uint64(0), uint(0)
	for _, value := range values {
		pending |= uint64(value) << pendingBits
		if pendingBits += a.width; pendingBits >= 32 {
			binary.LittleEndian.PutUint32(items, uint32(pending))
			items, pending, pendingBits = items[4:], pending>>32, pendingBits-32
		}
	}
	if pendingBits > 0 {
		binary.LittleEndian.PutUint32(items, binary.LittleEndian.Uint32(items)>>pendingBits<<pendingBits|uint32(pending))
	}
}

// Close releases the array's memory.
func (a *PackedArray) Close() { a.array.Close() }
