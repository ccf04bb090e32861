package hnsw

import (
	"slices"
	"sync"
)

// A sweep of few tombstones is local: it scans only the rows around them, which hold nearly all of their in-edges.
// An edge that it misses is stale. While its target is free, searches skip it and writers remove it. Once the slot
// is reused, it is a valid edge to a distant slot, because levels and the tree's order depend only on slot numbers.
// See journal/local-sweeps.md.
const (
	// localRowCount rows are scanned for each layer of a tombstone.
	localRowCount = 512
	// A full scan reads rows in sequence, so up to this number it costs less.
	maxSlotsPerTombstone = 2 * localRowCount
)

// slotQueue is safe for concurrent use.
type slotQueue struct {
	mutex sync.Mutex
	slots []uint32
}

func (q *slotQueue) push(slot uint32) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.slots = append(q.slots, slot)
}

func (q *slotQueue) takeAll() (slots []uint32) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	slots, q.slots = q.slots, nil
	return slots
}

// scanAroundWord repairs the edges to the retired slots of one bitset word from the slots around them.
func (w *worker) scanAroundWord(wordIndex int) {
	for slot := range iterateSlots(wordIndex, w.slots.retired.words[wordIndex].Load()) {
		for layer := range w.edges.getLevel(slot) + 1 {
			w.scanSlots(w.findSources(slot, layer))
		}
	}
}

// findSources returns the unretired slots with an edge to target, among the first localRowCount of a
// breadth-first search from it.
func (w *worker) findSources(target uint32, layer int) (sources []uint32) {
	var (
		queueBuffer [localRowCount]uint32
		buffer      edgeBuffer
	)
	queue := append(queueBuffer[:0], target)
	w.queuedSlots.reset(4 * localRowCount)
	for i := 0; i < len(queue); i++ {
		queuedCount := len(queue)
		for _, neighbor := range w.edges.getRow(queue[i], layer).loadTargets(&buffer) {
			if neighbor == target {
				sources = append(sources, queue[i])
			} else if len(queue) < localRowCount && w.queuedSlots.add(neighbor) {
				queue = append(queue, neighbor)
			}
		}
		w.edges.prefetch(queue[queuedCount:], layer)
	}
	return slices.DeleteFunc(sources, func(slot uint32) bool { return !w.slots.isUnretired(slot) })
}

// removeStaleTargets removes the slots that may be reused before the calling reader leaves its epoch.
func (g *Graph) removeStaleTargets(slots []uint32) []uint32 {
	if g.sweep.getPhase() == phaseDrain {
		return slices.DeleteFunc(slots, func(slot uint32) bool { return !g.slots.isUnretired(slot) })
	}
	return slices.DeleteFunc(slots, func(slot uint32) bool { return !g.slots.occupied.contains(slot) })
}

// removeStaleEdges removes from a locked row the edges to free slots, and the tree edges to detached ones.
// It reports whether there were any.
func (g *Graph) removeStaleEdges(row edgeRow) bool {
	if !g.sweep.hasStaleEdges.Load() {
		return false
	}
	var buffer edgeBuffer
	edges, isDetached := row.loadEdges(&buffer), g.sweep.getPhase() > phaseDetach
	kept := slices.DeleteFunc(edges, func(edge uint32) bool {
		target := edge &^ treeFlag
		return !g.slots.occupied.contains(target) || edge != target && isDetached && g.slots.retired.contains(target)
	})
	if len(kept) < len(edges) {
		row.setEdges(kept)
	}
	return len(kept) < len(edges)
}
