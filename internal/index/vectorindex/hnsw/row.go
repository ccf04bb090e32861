package hnsw

import (
	"math/bits"
	"slices"
	"sync/atomic"
	"unsafe"
)

const (
	// A narrow row is one cache line of 24 edges, three of 21 bits per word.
	narrowWordCount = 8
	narrowBits      = 21
	narrowMask      = 1<<narrowBits - 1
	// A wide row is two cache lines of 32 edges, two of 31 bits per word.
	wideWordCount = 16
	wideBits      = 31
	wideMask      = 1<<wideBits - 1

	maxDegree = 2 * wideWordCount
	// treeFlag marks a decoded layer-0 edge of the spanning tree: see tree.go.
	treeFlag = uint32(1) << 31
	// treeCountBits words each hold one bit of the number of tree edges.
	treeCountBits = 6
)

// edgeRow is the out-edges of one slot on one layer. Its fields hold target+1,
// tree edges first, followed by zeros. Bit 63 of word i is bit i of the number
// of tree edges, or the lock (see rowlock.go). A reader that overlaps a write may miss an edge, see one twice
// or see wrong flags.
type edgeRow []atomic.Uint64

// edgeBuffer has room for a row and one more edge.
type edgeBuffer [maxDegree + 1]uint32

func (r edgeRow) isNarrow() bool { return len(r) == narrowWordCount }

func (r edgeRow) isEmpty() bool { return r[0].Load() == 0 }

func (r edgeRow) getCapacity() int {
	if r.isNarrow() {
		return 3 * narrowWordCount
	}
	return maxDegree
}

// loadTargets decodes the edges into buffer, without their flags.
func (r edgeRow) loadTargets(buffer *edgeBuffer) []uint32 {
	if hasAVX2 {
		// Only a concurrent write leaves an empty field before a used one.
		if usedFields := decodeRow(r, buffer); usedFields&(usedFields+1) == 0 {
			return buffer[:bits.Len32(usedFields)]
		}
	}
	return r.loadTargetsPortable(buffer)
}

func (r edgeRow) loadTargetsPortable(buffer *edgeBuffer) []uint32 {
	count := 0
	add := func(field uint64) {
		buffer[count] = uint32(field) - 1
		count += convertToInt(field != 0)
	}
	if r.isNarrow() {
		for i := range r {
			word := r[i].Load()
			add(word & narrowMask)
			add(word >> narrowBits & narrowMask)
			add(word >> (2 * narrowBits) & narrowMask)
		}
	} else {
		for i := range r {
			word := r[i].Load()
			add(word & wideMask)
			add(word >> wideBits & wideMask)
		}
	}
	return buffer[:count]
}

// loadEdges decodes the edges into buffer, with their flags.
func (r edgeRow) loadEdges(buffer *edgeBuffer) []uint32 {
	edges, treeCount := r.loadTargets(buffer), 0
	for i := range treeCountBits {
		treeCount |= int(r[i].Load()>>63) << i
	}
	for i := range edges[:min(treeCount, len(edges))] {
		edges[i] |= treeFlag
	}
	return edges
}

// setEdges replaces the row with at most getCapacity edges.
func (r edgeRow) setEdges(edges []uint32) {
	var words [wideWordCount]uint64
	encodeEdges(words[:len(r)], edges)
	// The last word comes first, so that readers see an edge that moves to the end.
	for i := len(r) - 1; i >= 0; i-- {
		word, old := words[i], r[i].Load()
		if i == lockWordIndex {
			word |= old & lockBit
		}
		if old != word {
			r[i].Store(word)
		}
	}
}

// setUnsharedFields overwrites an unlocked row that no other goroutine uses. It needs no atomic stores.
func (r edgeRow) setUnsharedFields(fields *[maxDegree]uint64, treeCount int) {
	packFields(unsafe.Slice((*uint64)(unsafe.Pointer(&r[0])), len(r)), fields, treeCount)
}

// encodeEdges overwrites the words of a narrow or a wide row.
func encodeEdges(words []uint64, edges []uint32) {
	var fields [maxDegree]uint64
	treeCount := 0
	for i, edge := range edges {
		fields[i] = uint64(edge&^treeFlag) + 1
		if edge&treeFlag != 0 {
			fields[i], fields[treeCount] = fields[treeCount], fields[i]
			treeCount++
		}
	}
	packFields(words, &fields, treeCount)
}

func packFields(words []uint64, fields *[maxDegree]uint64, treeCount int) {
	for i := range words {
		word := uint64(treeCount) >> i << 63
		if len(words) == narrowWordCount {
			words[i] = word | fields[3*i] | fields[3*i+1]<<narrowBits | fields[3*i+2]<<(2*narrowBits)
		} else {
			words[i] = word | fields[2*i] | fields[2*i+1]<<wideBits
		}
	}
}

// tryAppend adds edge unless the row has its target, and reports false if the
// row is full. A tree edge replaces a plain edge to the same target.
func (r edgeRow) tryAppend(edge uint32) bool {
	var buffer edgeBuffer
	targets := r.loadTargets(&buffer)
	count, index := len(targets), slices.Index(targets, edge&^treeFlag)
	switch {
	case index < 0 && count == r.getCapacity():
		return false
	case edge&treeFlag != 0:
		edges := r.loadEdges(&buffer)
		if index < 0 {
			edges = append(edges, edge)
		} else {
			edges[index] = edge
		}
		r.setEdges(edges)
	case index >= 0:
	default:
		r.setField(count, edge)
	}
	return true
}

// setField overwrites the field at index, which holds no tree edge. A target of NoSlot empties it.
func (r edgeRow) setField(index int, target uint32) {
	word, shift, mask := &r[index/3], index%3*narrowBits, uint64(narrowMask)
	if !r.isNarrow() {
		word, shift, mask = &r[index/2], index%2*wideBits, wideMask
	}
	word.Store(word.Load()&^(mask<<shift) | uint64(target+1)<<shift)
}

// replaceEdge redirects the edge at index to target, as a plain edge. edges is the row's result of loadEdges,
// which it may overwrite.
func (r edgeRow) replaceEdge(edges []uint32, index int, target uint32) {
	if edges[index]&treeFlag == 0 {
		r.setField(index, target)
		return
	}
	edges[index] = target
	r.setEdges(edges)
}

// removeEdge is like replaceEdge, and moves the last edge to index.
func (r edgeRow) removeEdge(edges []uint32, index int) {
	last := len(edges) - 1
	if edges[index]&treeFlag == 0 {
		r.setField(index, edges[last])
		r.setField(last, NoSlot)
		return
	}
	edges[index] = edges[last]
	r.setEdges(edges[:last])
}

// findTarget returns the index of the edge to target, or -1.
func findTarget(edges []uint32, target uint32) int {
	return slices.IndexFunc(edges, func(edge uint32) bool { return edge&^treeFlag == target })
}
