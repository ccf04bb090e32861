package hnsw

import (
	"math"
	"math/bits"
	"slices"

	"github.com/lagbound/lagbound/internal/base/minheap"
)

// candidate packs a distance (bits 63-32), a slot (bits 31-1) and expandedFlag,
// so that integer order is distance order.
type candidate uint64

const (
	expandedFlag candidate = 1
	noCandidate  candidate = math.MaxUint64
)

func newCandidate(distance float32, slot uint32) candidate {
	pattern := math.Float32bits(distance)
	pattern ^= uint32(int32(pattern)>>31) | 1<<31
	return candidate(pattern)<<32 | candidate(slot<<1)
}

func (c candidate) getSlot() uint32 { return uint32(c) >> 1 }

func (c candidate) getDistance() float32 {
	pattern := uint32(c >> 32)
	return math.Float32frombits(pattern ^ (uint32(int32(^pattern)>>31) | 1<<31))
}

// convertToInt compiles to a flag read. Loops use it instead of branches that
// the CPU cannot predict.
func convertToInt(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// beam holds the nearest accepted candidates in ascending order.
type beam struct {
	items []candidate
	width int
	// cursor is a lower bound on the index of the first unexpanded item.
	cursor int
}

// registerBeamWidth is the widest beam that fits in eight AVX-512 registers.
const registerBeamWidth = 64

func (b *beam) reset(width int) {
	b.items, b.width, b.cursor = slices.Grow(b.items[:0], registerBeamWidth), width, 0
	padding := b.items[:registerBeamWidth]
	for i := range padding {
		padding[i] = noCandidate
	}
}

func (b *beam) clearExpanded() {
	for i := range b.items {
		b.items[i] &^= expandedFlag
	}
	b.cursor = 0
}

// getThreshold returns the value that a candidate must be below to enter.
func (b *beam) getThreshold() candidate {
	if len(b.items) < b.width {
		return noCandidate
	}
	return b.items[len(b.items)-1]
}

// merge inserts the candidates that are near enough and not yet present.
func (b *beam) merge(candidates []candidate) {
	if !hasAVX2 || b.width > registerBeamWidth {
		for _, item := range candidates {
			b.insert(item)
		}
	} else if len(candidates) > 0 {
		insertedCount, unexpanded := mergeCandidates((*[registerBeamWidth]candidate)(b.items[:registerBeamWidth]),
			b.width, candidates)
		b.items, b.cursor = b.items[:min(b.width, len(b.items)+insertedCount)], bits.TrailingZeros64(unexpanded)
	}
}

func (b *beam) insert(item candidate) {
	if item >= b.getThreshold() {
		return
	}
	// This binary search has no data-dependent branches.
	index := 0
	for length := len(b.items); length > 0; length /= 2 {
		index += (length + 1) / 2 & -convertToInt(b.items[index+length/2] < item)
	}
	if index < len(b.items) && b.items[index]&^expandedFlag == item {
		return
	}
	if len(b.items) < b.width {
		b.items = append(b.items, item)
	}
	copy(b.items[index+1:], b.items[index:])
	b.items[index] = item
	b.cursor = min(b.cursor, index)
}

// peekUnexpanded moves the cursor to the nearest unexpanded item and returns
// it, or noCandidate.
func (b *beam) peekUnexpanded() candidate {
	for ; b.cursor < len(b.items); b.cursor++ {
		if item := b.items[b.cursor]; item&expandedFlag == 0 {
			return item
		}
	}
	return noCandidate
}

type candidateHeap = minheap.Heap[candidate]
