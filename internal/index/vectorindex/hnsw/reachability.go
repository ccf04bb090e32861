package hnsw

import (
	"errors"
	"math/bits"
)

// expansionsPerSlice limits CountUnreachable to about 10 ms between yields.
const expansionsPerSlice = 32 << 10

// reachabilityScan is an incremental marking of layer 0. As in a concurrent
// garbage collector, a write barrier queues a marked slot again when it gains a
// tree edge. Scans that overlap through yield share one marking.
type reachabilityScan struct {
	reached     bitset
	pending     bitset // reached slots whose edges remain to be followed
	activeCount int
	sliceLength int
}

func (r *reachabilityScan) initialize(config Config) error {
	r.sliceLength = expansionsPerSlice
	return errors.Join(r.reached.initialize(config), r.pending.initialize(config))
}

func (r *reachabilityScan) grow(slotCount int) error {
	return errors.Join(r.reached.grow(slotCount), r.pending.grow(slotCount))
}

func (r *reachabilityScan) shrink(slotCount int) {
	r.reached.shrink(slotCount)
	r.pending.shrink(slotCount)
}

func (r *reachabilityScan) close() {
	r.reached.array.Close()
	r.pending.array.Close()
}

// rescanSlot is the write barrier.
func (r *reachabilityScan) rescanSlot(slot uint32) {
	if r.activeCount > 0 && r.reached.contains(slot) {
		r.pending.add(slot)
	}
}

// forgetSlot removes the marks of a slot that is being reused.
func (r *reachabilityScan) forgetSlot(slot uint32) {
	if r.activeCount > 0 {
		r.reached.remove(slot)
		r.pending.remove(slot)
	}
}

// markReached reports whether slot was not yet reached.
func (r *reachabilityScan) markReached(slot uint32) bool {
	return !r.reached.contains(slot) && r.reached.add(slot)
}

// CountUnreachable returns the number of live slots that no path on layer 0
// reaches from the entry points, which is 0 unless the graph is defective. It
// calls yield, if not nil, every few milliseconds. Other writer methods may run
// during yield.
func (g *Graph) CountUnreachable(yield func()) int {
	r := &g.reachability
	if r.activeCount == 0 {
		clear(r.reached.words[:g.slots.getWordCount()])
		clear(r.pending.words[:g.slots.getWordCount()])
	}
	r.activeCount++
	defer func() { r.activeCount-- }()
	for cursor := 0; !g.markSlice(&cursor); {
		if yield != nil {
			yield()
		}
	}
	unreachableCount := 0
	for i := range g.slots.getWordCount() {
		unreachableCount += bits.OnesCount64(g.slots.live.words[i].Load() &^ r.reached.words[i].Load())
	}
	return unreachableCount
}

// markSlice expands pending slots in cyclic order from the word at cursor, and
// reports true when none is left.
func (g *Graph) markSlice(cursor *int) bool {
	r := &g.reachability
	root, retiredRoot := g.getEntries()
	for _, entry := range [...]uint32{root, retiredRoot} {
		if entry != NoSlot && r.markReached(entry) {
			r.pending.add(entry)
		}
	}
	wordCount := g.slots.getWordCount()
	var buffer edgeBuffer
	for work, emptyCount := 0, 0; emptyCount < wordCount; {
		if r.pending.words[*cursor].Load() == 0 {
			*cursor = (*cursor + 1) % wordCount
			emptyCount++
			continue
		}
		if work >= r.sliceLength {
			return false
		}
		work += emptyCount / slotsPerWord
		emptyCount = 0
		// A pending slot may have been freed during a yield.
		word := r.pending.words[*cursor].Swap(0) & g.slots.occupied.words[*cursor].Load()
		for slot := range iterateSlots(*cursor, word) {
			work++
			for _, target := range g.edges.getRow(slot, 0).loadTargets(&buffer) {
				if int(target) < g.slots.getCount() && r.markReached(target) {
					r.pending.add(target)
				}
			}
		}
	}
	return true
}
