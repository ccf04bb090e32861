package hnsw

import (
	"math"
	"slices"

	"github.com/lagbound/lagbound/internal/vector"
)

const (
	// upperBeamWidth is the beam on the layers above the target. A greedy
	// descent (width 1) ends in the wrong cluster too often.
	upperBeamWidth = 8
	// expansionWidth is the number of candidates expanded per step, whose cache
	// misses overlap.
	expansionWidth = 2
	maxBatchSize   = expansionWidth * baseDegree
	// visitsPerBeamItem estimates a traversal's size from its beam width.
	visitsPerBeamItem = 24
	maxExpectedVisits = 16 << 10
)

// admission selects the slots that may enter the beam.
type admission uint8

const (
	admitAll admission = iota
	// admitLive traverses tombstones without admitting them.
	admitLive
	// admitUnretired neither admits nor traverses retired slots.
	admitUnretired
)

// traversal is the state of a best-first search, reused between searches.
type traversal struct {
	graph *Graph
	code  *vector.Code

	admission admission
	accept    func(slots []uint32) []uint32
	// remainingVisits is the number of distances that may still be computed.
	remainingVisits int

	beam     beam
	rejected candidateHeap // to be traversed, but not admitted to the beam
	visited  visitedSet
	seeds    []uint32

	batch      [maxBatchSize]uint32
	distances  [maxBatchSize]float32
	candidates [maxBatchSize]candidate
}

// begin starts a search for code that may compute maxVisits distances, or any
// number if maxVisits is 0.
func (t *traversal) begin(code *vector.Code, maxVisits int) {
	t.code, t.remainingVisits = code, maxVisits
	if maxVisits <= 0 {
		t.remainingVisits = math.MaxInt
	}
	t.seeds = t.seeds[:0]
	t.beam.reset(upperBeamWidth)
}

// descend searches the layers above targetLayer and leaves the nearest slots of
// the last one in the beam.
func (t *traversal) descend(targetLayer int, admission admission) {
	// The beam and the visited set carry over between these layers: a slot that
	// failed to enter the beam on one layer would fail on the next.
	t.resetLayer(upperBeamWidth, admission, nil)
	root, retiredRoot := t.graph.getEntries()
	for layer := max(t.getLevel(root), t.getLevel(retiredRoot)); layer > targetLayer; layer-- {
		for i := range t.beam.items {
			t.beam.items[i] &^= expandedFlag
		}
		t.beam.cursor = 0
		t.expandLayer(layer)
	}
}

// getLevel returns the level of slot, or -1 for NoSlot.
func (t *traversal) getLevel(slot uint32) int {
	if slot == NoSlot {
		return -1
	}
	return t.graph.edges.getLevel(slot)
}

func (t *traversal) resetLayer(width int, admission admission, accept func([]uint32) []uint32) {
	t.admission, t.accept = admission, accept
	t.beam.reset(width)
	t.rejected = t.rejected[:0]
	t.visited.reset(min(max(width, 2*upperBeamWidth), maxExpectedVisits/visitsPerBeamItem) * visitsPerBeamItem)
}

// searchLayer replaces the beam with the nearest admitted slots of layer,
// starting from the beam and the seeds. It reports false if it ran out of visits.
func (t *traversal) searchLayer(layer, width int, admission admission, accept func([]uint32) []uint32) bool {
	for _, item := range t.beam.items {
		t.seeds = append(t.seeds, item.getSlot())
	}
	t.resetLayer(width, admission, accept)
	return t.expandLayer(layer)
}

func (t *traversal) expandLayer(layer int) bool {
	// Every live slot is reachable from the entries, but not from every seed.
	root, retiredRoot := t.graph.getEntries()
	for _, entry := range [...]uint32{root, retiredRoot} {
		if t.getLevel(entry) >= layer {
			t.seeds = append(t.seeds, entry)
		}
	}
	for start := 0; start < len(t.seeds); start += maxBatchSize {
		t.visit(t.seeds[start:min(start+maxBatchSize, len(t.seeds))], layer)
	}
	t.seeds = t.seeds[:0]
	for t.remainingVisits > 0 {
		edges, expandedCount := t.batch[:0], 0
		for ; expandedCount < expansionWidth; expandedCount++ {
			slot := t.popNearest()
			if slot == NoSlot {
				break
			}
			edges = t.graph.edges.getRow(slot, layer).appendEdges(edges)
		}
		if expandedCount == 0 {
			return true
		}
		t.visit(edges, layer)
	}
	return false
}

// popNearest returns the nearest unexpanded slot within the beam's threshold, or NoSlot.
func (t *traversal) popNearest() uint32 {
	nearest := t.beam.peekUnexpanded()
	if len(t.rejected) > 0 && t.rejected[0] < min(nearest, t.beam.getThreshold()) {
		return t.rejected.pop().getSlot()
	}
	if nearest == noCandidate {
		return NoSlot
	}
	t.beam.items[t.beam.cursor] |= expandedFlag
	return nearest.getSlot()
}

// visit measures the unvisited targets of edges and queues those that are near
// enough. It overwrites edges.
func (t *traversal) visit(edges []uint32, layer int) {
	slots := t.visited.filterUnvisited(edges)
	t.remainingVisits -= len(slots)
	t.graph.codes.Prefetch(slots)
	t.graph.codes.ComputeDistances(t.code, slots, t.distances[:])
	threshold, count := t.beam.getThreshold(), 0
	for i, slot := range slots {
		item := newCandidate(t.distances[i], slot)
		t.candidates[count], slots[count] = item, slot
		count += convertToInt(item < threshold)
	}
	if layer == 0 {
		t.graph.edges.prefetch(slots[:count])
	}
	if t.accept != nil {
		t.queueFiltered(t.candidates[:count], slots[:count])
		return
	}
	for _, item := range t.candidates[:count] {
		switch {
		case t.admission == admitLive && !t.graph.slots.live.contains(item.getSlot()):
			t.rejected.push(item)
		case t.admission != admitUnretired || !t.graph.slots.retired.contains(item.getSlot()):
			t.beam.insert(item)
		}
	}
}

// queueFiltered admits the live candidates that the accept function keeps.
func (t *traversal) queueFiltered(candidates []candidate, slots []uint32) {
	slots = slices.DeleteFunc(slots, func(slot uint32) bool { return !t.graph.slots.live.contains(slot) })
	if len(slots) > 0 {
		slots = t.accept(slots)
	}
	for _, item := range candidates {
		if slices.Contains(slots, item.getSlot()) {
			t.beam.insert(item)
		} else {
			t.rejected.push(item)
		}
	}
}

// releaseLargeBuffers bounds the memory that an idle traversal retains.
func (t *traversal) releaseLargeBuffers() {
	const maxRetainedBytes = 256 << 10
	if 4*cap(t.visited.table)+8*(cap(t.rejected)+cap(t.beam.items)) > maxRetainedBytes {
		t.visited.table, t.rejected, t.beam.items = nil, nil, nil
	}
}
