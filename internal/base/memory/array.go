package memory

import (
	"fmt"
	"math"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	smallGrowthBytes = 64 << 10
	hugePageBytes    = 2 << 20
	// An array above largeArrayBytes grows by whole huge pages. A smaller one grows
	// by small pages, which become a huge page once all of it is charged.
	largeArrayBytes = 128 << 20
)

// Array is an off-heap array of pointer-free elements at a fixed address.
// Address space for its full capacity is mapped at creation, and pages are
// charged to a budget as it grows. New elements are zero.
type Array[T any] struct {
	// Items spans the full capacity and never moves, so readers may index it
	// while a writer grows the array. Only elements below the length passed to
	// a successful Grow may be accessed.
	Items []T

	budget  *Budget
	mapping []byte
	aligned []byte
	// The bytes from discardedBytes up to endBytes are charged.
	discardedBytes, endBytes int64
}

// NewArray maps an array of capacity elements and charges nothing yet. Its
// first element is aligned to 2 MiB.
func NewArray[T any](budget *Budget, capacity int) (*Array[T], error) {
	var element T
	size := roundUp(int64(capacity)*int64(unsafe.Sizeof(element)), hugePageBytes)
	mapping, err := unix.Mmap(-1, 0, int(size+hugePageBytes), unix.PROT_READ|unix.PROT_WRITE, mapFlags)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes for %s: %w", size, budget.name, err)
	}
	address := int64(uintptr(unsafe.Pointer(&mapping[0])))
	aligned := mapping[roundUp(address, hugePageBytes)-address:][:size]
	adviseSmallPages(aligned)
	items := unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(aligned))), capacity)
	return &Array[T]{Items: items, budget: budget, mapping: mapping, aligned: aligned}, nil
}

// NewScratchArray returns an array of length accessible elements for a load, which Close returns to the system at
// once. It is outside the budgets, because what is loaded may need all of its own.
func NewScratchArray[T any](length int) (*Array[T], error) {
	array, err := NewArray[T](NewBudget("bulk load", math.MaxInt64), max(1, length))
	if err == nil {
		err = array.Grow(length)
	}
	if err != nil {
		array.Close()
	}
	return array, err
}

// Grow makes the first length elements accessible, or returns ErrExhausted.
// Only one goroutine may call it at a time.
func (a *Array[T]) Grow(length int) error {
	var element T
	size := int64(length) * int64(unsafe.Sizeof(element))
	if length > len(a.Items) {
		return fmt.Errorf("%w: %s array length %d exceeds capacity %d", ErrExhausted, a.budget.name, length, len(a.Items))
	}
	if size <= a.endBytes {
		return nil
	}
	size = EstimateArrayBytes(size)
	if err := a.budget.TryReserve(size - a.endBytes); err != nil {
		return err
	}
	start := max(a.endBytes/hugePageBytes*hugePageBytes, roundUp(a.discardedBytes, hugePageBytes))
	if end := size / hugePageBytes * hugePageBytes; start < end {
		adviseHugePages(a.aligned[start:end], a.endBytes > start)
	}
	a.endBytes = size
	return nil
}

// Shrink returns the pages above the first length elements to the budget and to the system. Those elements may
// still be read, also concurrently, and each either keeps its value or becomes zero. It must not overlap Grow.
func (a *Array[T]) Shrink(length int) {
	var element T
	size := EstimateArrayBytes(int64(length) * int64(unsafe.Sizeof(element)))
	if size = max(size, a.discardedBytes); size >= a.endBytes {
		return
	}
	adviseSmallPages(a.aligned[size/hugePageBytes*hugePageBytes : a.endBytes])
	discardPages(a.aligned[size:a.endBytes])
	a.budget.Release(a.endBytes - size)
	a.endBytes = size
}

// DiscardSuffix returns the whole pages above the first length elements to the system. They stay charged.
func (a *Array[T]) DiscardSuffix(length int) {
	var element T
	if start := roundUp(int64(length)*int64(unsafe.Sizeof(element)), int64(unix.Getpagesize())); start < a.endBytes {
		discardPages(a.aligned[start:a.endBytes])
	}
}

// DiscardPrefix is Shrink for the whole pages of the first length elements, which must never be written again.
// Grow no longer charges them.
func (a *Array[T]) DiscardPrefix(length int) {
	var element T
	size := EstimateDiscardedBytes(int64(length) * int64(unsafe.Sizeof(element)))
	if size <= a.discardedBytes {
		return
	}
	adviseSmallPages(a.aligned[a.discardedBytes:roundUp(size, hugePageBytes)])
	discardPages(a.aligned[a.discardedBytes:size])
	a.budget.Release(min(size, a.endBytes) - a.discardedBytes)
	a.discardedBytes, a.endBytes = size, max(size, a.endBytes)
}

// EstimateDiscardedBytes returns how many of the first size bytes of an Array DiscardPrefix releases.
func EstimateDiscardedBytes(size int64) int64 { return size / smallGrowthBytes * smallGrowthBytes }

// EstimateArrayBytes returns what an Array charges to hold size bytes.
func EstimateArrayBytes(size int64) int64 {
	if size > largeArrayBytes {
		return roundUp(size, hugePageBytes)
	}
	return roundUp(size, smallGrowthBytes)
}

// ChargedBytes returns the bytes that the array holds in its budget.
func (a *Array[T]) ChargedBytes() int64 { return a.endBytes - a.discardedBytes }

// Close unmaps the array and releases its bytes. No goroutine may access Items
// afterwards. Closing a nil or closed array does nothing.
func (a *Array[T]) Close() {
	if a == nil || a.mapping == nil {
		return
	}
	if err := unix.Munmap(a.mapping); err != nil {
		panic(fmt.Sprintf("unmap %d bytes of %s: %v", len(a.mapping), a.budget.name, err))
	}
	a.budget.Release(a.ChargedBytes())
	*a = Array[T]{}
}

func roundUp(value, multiple int64) int64 {
	return (value + multiple - 1) / multiple * multiple
}
