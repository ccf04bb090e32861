package hnsw

import (
	"math"
	"math/bits"
	"slices"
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

func (b *beam) reset(width int) { b.items, b.width, b.cursor = b.items[:0], width, 0 }

// getThreshold returns the value that a candidate must be below to enter.
func (b *beam) getThreshold() candidate {
	if len(b.items) < b.width {
		return noCandidate
	}
	return b.items[len(b.items)-1]
}

func (b *beam) insert(item candidate) {
	const maxLinearLength = 128
	if item >= b.getThreshold() {
		return
	}
	if len(b.items) < b.width {
		b.items = append(b.items, item)
	}
	items := b.items
	index := len(items) - 1
	if index > maxLinearLength {
		index, _ = slices.BinarySearch(items[:index], item)
		copy(items[index+1:], items[index:])
	} else {
		for ; index > 0 && items[index-1] > item; index-- {
			items[index] = items[index-1]
		}
	}
	items[index] = item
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

// candidateHeap is a binary min-heap. container/heap would allocate per item.
type candidateHeap []candidate

func (h *candidateHeap) push(item candidate) {
	*h = append(*h, item)
	items, index := *h, len(*h)-1
	for ; index > 0 && items[(index-1)/2] > item; index = (index - 1) / 2 {
		items[index] = items[(index-1)/2]
	}
	items[index] = item
}

func (h *candidateHeap) pop() candidate {
	items, count := *h, len(*h)-1
	top, last, index := items[0], items[count], 0
	for child := 1; child < count; child = 2*index + 1 {
		child += convertToInt(items[child+1] < items[child])
		if items[child] >= last {
			break
		}
		items[index], index = items[child], child
	}
	items[index] = last
	*h = items[:count]
	return top
}

// visitedSet is an open-addressing set of slots, stored as slot+1. Its size
// depends on the traversal, not on the graph.
type visitedSet struct {
	table []uint32
	count int
}

// reset empties the set and sizes it so that collisions are rare.
func (v *visitedSet) reset(expectedCount int) {
	size := 1 << bits.Len(uint(4*expectedCount))
	v.table = slices.Grow(v.table[:0], size)[:size]
	clear(v.table)
	v.count = 0
}

// filterUnvisited adds the targets of edges to the set, and returns in place
// those that were absent.
func (v *visitedSet) filterUnvisited(edges []uint32) []uint32 {
	for 2*(v.count+len(edges)) > len(v.table) {
		v.grow()
	}
	table, count := v.table, 0
	for _, edge := range edges {
		slot := edge &^ treeFlag
		index := findIndex(table, slot+1)
		edges[count] = slot
		count += convertToInt(table[index] == 0)
		table[index] = slot + 1
	}
	v.count += count
	return edges[:count]
}

// findIndex returns the index of key in table, or of the empty entry for it.
func findIndex(table []uint32, key uint32) int {
	index := int(uint64(key*0x9e3779b1) * uint64(len(table)) >> 32)
	// One branch tests for both outcomes, so that only collisions mispredict.
	for uint64(table[index])*uint64(table[index]^key) != 0 {
		index = (index + 1) & (len(table) - 1)
	}
	return index
}

func (v *visitedSet) grow() {
	table := make([]uint32, 2*len(v.table))
	for _, key := range v.table {
		if key != 0 {
			table[findIndex(table, key)] = key
		}
	}
	v.table = table
}
