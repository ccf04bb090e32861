package hnsw

import (
	"math"
	"slices"

	"github.com/lagbound/lagbound/internal/index/vectorindex/slotcodes"
)

const (
	// upperBeamWidth is the beam on the layers above the target. A greedy
	// descent (width 1) ends in the wrong cluster too often.
	upperBeamWidth = 8
	// A step expands several candidates, so that their cache misses overlap:
	// maxExpansions in a traversal that runs alone, minExpansions in a group.
	minExpansions = 2
	maxExpansions = 3
	maxBatchSize  = maxExpansions * maxDegree
	// These size the visited cache so that a typical search does not grow it.
	visitedPerBeamItem = 64
	minVisitedLength   = 2048
)

// admission selects the slots that may enter the beam.
type admission uint8

const (
	// admitLive traverses tombstones without admitting them. Above the target
	// layer, it admits all slots.
	admitLive admission = iota
	// admitUnretired neither admits nor traverses retired slots.
	admitUnretired
)

// searchPlan holds the parameters of a traversal.
type searchPlan struct {
	// The search is for query, or for the neighbors of source if query is nil.
	query  *slotcodes.Query
	source uint32
	// prefixLength is the number of components that the distances from source read, up to maxPrefixLayer.
	prefixLength int
	// The layers above targetLayer use upperWidth, layer 0 uses width, and
	// the layers between them use upperConstructionWidth.
	targetLayer       int
	upperWidth, width int
	admission         admission
	// remainingVisits is the number of distances that may still be computed.
	remainingVisits int
	// remainingTombstones is the number of tombstones that may still be traversed.
	remainingTombstones int
	// maxTombstoneExpansions, unless it is 0, limits the tombstones whose edges are followed on each layer.
	// The search then continues through live slots.
	maxTombstoneExpansions int
	// baseSeeds are additional starting points on layer 0.
	baseSeeds []uint32
	// entrySeeds are starting points on layer 0 that replace the search of the layers above.
	entrySeeds []uint32
	// With hintSeeds, the search of layer 0 starts from them, and expands only the
	// nearest hintExpansionWidth items of its beam. A slot that is nearer than all
	// of them shows that the hint is out of date, and lifts that limit.
	hintSeeds []uint32
}

// traversal is the state of a best-first search, reused between searches.
type traversal struct {
	searchPlan
	graph *Graph
	layer int
	// isAlone is set if no other traversal overlaps this one's cache misses. It
	// then loads the row of every candidate that it may expand.
	isAlone bool

	beam     beam
	rejected candidateHeap // to be traversed, but not admitted to the beam
	visited  visitedCache
	// filtered holds the slots that were rejected, so that this does not happen twice when visited forgets one.
	filtered slotSet
	// measured holds every slot that a query has seen on layer 0, so that its beam can be widened.
	measured []candidate
	// tombstoneExpansionCount counts the slots taken from rejected on this layer.
	tombstoneExpansionCount int
	// visitCount counts the distances of all searches, until its reader resets it.
	visitCount int
	// nearestHinted is the nearest admitted slot of hintSeeds.
	nearestHinted candidate

	// A step passes slots from expanding (rows being loaded) to measuring (codes
	// being loaded) to the beam.
	expanding []uint32
	measuring []uint32
	scratch   struct {
		seeds      []uint32
		expanding  [maxExpansions]uint32
		gathered   [groupSize*maxBatchSize + 1]uint32
		offered    [maxBatchSize]uint32
		distances  [maxBatchSize]float32
		candidates [maxBatchSize]candidate
	}
}

// begin starts a search. A remainingVisits or remainingTombstones of 0 means no limit.
func (t *traversal) begin(plan searchPlan) {
	t.searchPlan = plan
	if plan.remainingVisits <= 0 {
		t.remainingVisits = math.MaxInt
	}
	if plan.remainingTombstones <= 0 {
		t.remainingTombstones = math.MaxInt
	}
	t.resetBeam(plan.upperWidth)
}

func (t *traversal) resetBeam(width int) {
	t.beam.reset(width)
	t.rejected, t.measured, t.tombstoneExpansionCount = t.rejected[:0], t.measured[:0], 0
	t.visited.reset(max(minVisitedLength, min(width, maxVisitedLength/visitedPerBeamItem)*visitedPerBeamItem))
	t.filtered.reset(minSetLength)
}

// isComplete reports whether the search has stayed within its limits.
func (t *traversal) isComplete() bool { return min(t.remainingVisits, t.remainingTombstones) > 0 }

func (t *traversal) canExpandTombstone() bool {
	return t.maxTombstoneExpansions == 0 || t.tombstoneExpansionCount < t.maxTombstoneExpansions
}

// searchDownTo runs a traversal alone, from the top to lowestLayer.
func (t *traversal) searchDownTo(lowestLayer int) {
	for layer := t.graph.getTopLayer(); layer >= lowestLayer; layer-- {
		searchLayer([]*traversal{t}, layer)
	}
}

// searchLayer leaves in each traversal's beam the nearest admitted slots of
// layer. The traversals advance in lockstep, so that their cache misses overlap.
func searchLayer(group []*traversal, layer int) {
	for _, t := range group {
		t.isAlone = len(group) == 1
		t.enterLayer(layer)
	}
	expandBeams(group, layer)
}

// expandBeams runs until no traversal has a candidate to expand.
func expandBeams(group []*traversal, layer int) {
	expansionCount := max(minExpansions, maxExpansions/len(group))
	g := group[0].graph
	var rowBuffer [groupSize * maxExpansions]uint32
	for {
		rows := rowBuffer[:0]
		for _, t := range group {
			t.selectExpansions(expansionCount)
			rows = append(rows, t.expanding...)
		}
		if len(rows) == 0 {
			return
		}
		g.edges.prefetch(rows, layer)
		slots := group[0].scratch.gathered[:0]
		for _, t := range group {
			slots = t.gatherNeighbors(slots)
		}
		for _, t := range group {
			if t.query != nil {
				g.codes.PrefetchForImmediateUse(t.measuring)
			} else {
				g.codes.PrefetchLinkTargets(t.measuring, t.getPrefixLength())
			}
		}
		for _, t := range group {
			t.measurePending()
		}
	}
}

// widenBeam continues a query's search of layer 0 with a wider beam.
func (t *traversal) widenBeam(width int) {
	threshold := t.beam.getThreshold()
	t.width, t.beam.width = width, width
	for batch := range slices.Chunk(t.measured, maxBatchSize) {
		candidates, limit := t.scratch.candidates[:0], t.beam.getThreshold()
		for _, item := range batch {
			if item > threshold && item < limit {
				candidates = append(candidates, item)
			}
		}
		t.beam.merge(t.admitCandidates(candidates))
	}
	expandBeams([]*traversal{t}, 0)
}

// enterLayer seeds the search of layer with the results of the layer above.
func (t *traversal) enterLayer(layer int) {
	t.layer = layer
	seeds := t.scratch.seeds[:0]
	// Above the target, the beam and the visited set carry over: a slot that
	// failed to enter the beam on one layer would fail on the next.
	if layer > t.targetLayer {
		t.beam.clearExpanded()
	} else {
		for _, item := range t.beam.items {
			seeds = append(seeds, item.getSlot())
		}
		if layer > 0 {
			t.resetBeam(upperConstructionWidth)
		} else {
			t.resetBeam(t.width)
		}
	}
	if layer == 0 {
		if len(t.hintSeeds) > 0 {
			t.visited.add(t.source)
			t.measureSeeds(t.hintSeeds)
			t.nearestHinted = t.beam.peekUnexpanded()
		}
		seeds = append(append(seeds, t.baseSeeds...), t.entrySeeds...)
	}
	// Every live slot is reachable from the entries, but not from every seed.
	root, retiredRoot := t.graph.getEntries()
	for _, entry := range [...]uint32{root, retiredRoot} {
		if entry != NoSlot && t.graph.edges.getLevel(entry) >= layer {
			seeds = append(seeds, entry)
		}
	}
	t.measureSeeds(seeds)
	t.scratch.seeds = seeds
}

// measureSeeds overwrites seeds.
func (t *traversal) measureSeeds(seeds []uint32) {
	for start := 0; start < len(seeds); start += maxBatchSize {
		t.measuring = seeds[start:min(start+maxBatchSize, len(seeds))]
		for _, slot := range t.measuring {
			t.visited.add(slot)
		}
		t.measurePending()
	}
}

// selectExpansions pops up to count slots for gatherNeighbors.
func (t *traversal) selectExpansions(count int) {
	t.expanding = t.scratch.expanding[:0]
	for len(t.expanding) < count && t.isComplete() {
		nearest := t.popNearest()
		if nearest == noCandidate {
			return
		}
		t.expanding = append(t.expanding, nearest.getSlot())
	}
}

// popNearest returns the nearest unexpanded candidate within the beam's
// threshold, or noCandidate.
func (t *traversal) popNearest() candidate {
	nearest, threshold := t.beam.peekUnexpanded(), t.beam.getThreshold()
	if len(t.hintSeeds) > 0 && t.layer == 0 && len(t.beam.items) > hintExpansionWidth && t.beam.items[0] >= t.nearestHinted {
		if threshold = t.beam.items[hintExpansionWidth]; nearest >= threshold {
			nearest = noCandidate
		}
	}
	if len(t.rejected) > 0 && t.rejected[0] < min(nearest, threshold) && t.canExpandTombstone() {
		t.tombstoneExpansionCount++
		return t.rejected.Pop()
	}
	if nearest != noCandidate {
		t.beam.items[t.beam.cursor] |= expandedFlag
	}
	return nearest
}

// gatherNeighbors appends the unvisited neighbors of the popped slots to slots.
func (t *traversal) gatherNeighbors(slots []uint32) []uint32 {
	// The flag is read before the rows, from which a full sweep removes the stale edges before it clears the flag.
	start, hasStaleEdges := len(slots), t.graph.sweep.hasStaleEdges.Load()
	for _, slot := range t.expanding {
		slots = t.visited.appendUnvisited(slots, t.graph.edges.getRow(slot, t.layer))
	}
	if hasStaleEdges {
		slots = slots[:start+len(t.graph.removeStaleTargets(slots[start:]))]
	}
	t.measuring = slots[start:]
	return slots
}

// getPrefixLength uses whole codes for the edges of upper layers, which decide whether a query finds its cluster.
func (t *traversal) getPrefixLength() int {
	if t.query != nil || t.layer > maxPrefixLayer || min(t.layer, t.targetLayer) > 0 {
		return t.graph.codes.GetCodeLength()
	}
	return t.prefixLength
}

// measurePending queues the gathered slots that are near enough.
func (t *traversal) measurePending() {
	slots, candidates := t.measuring, t.scratch.candidates[:]
	if len(slots) == 0 {
		return
	}
	t.measuring = nil
	t.remainingVisits, t.visitCount = t.remainingVisits-len(slots), t.visitCount+len(slots)
	distances, threshold, count := t.computeDistances(slots), t.beam.getThreshold(), 0
	for i := 0; t.query != nil && t.layer == 0 && i < len(slots); i++ {
		t.measured = append(t.measured, newCandidate(distances[i], slots[i]))
	}
	for i, slot := range slots {
		item := newCandidate(distances[i], slot)
		candidates[count], slots[count] = item, slot
		count += convertToInt(item < threshold)
	}
	if t.isAlone {
		t.graph.edges.prefetch(slots[:count], t.layer)
	}
	t.beam.merge(t.admitCandidates(candidates[:count]))
}

// computeDistances returns the distances to slots, valid until the next call.
func (t *traversal) computeDistances(slots []uint32) []float32 {
	distances := t.scratch.distances[:len(slots)]
	if t.query != nil {
		t.graph.codes.ComputeDistances(t.query, slots, distances)
	} else {
		t.graph.codes.EstimateLinkDistances(t.source, slots, t.getPrefixLength(), distances)
	}
	return distances
}

// admitCandidates returns in place the candidates that may enter the beam, and
// queues those that are only traversed.
func (t *traversal) admitCandidates(candidates []candidate) []candidate {
	states := &t.graph.slots
	_, tombstoneCount := states.getStateCounts()
	switch {
	case t.admission == admitUnretired:
		return slices.DeleteFunc(candidates, func(item candidate) bool { return states.retired.contains(item.getSlot()) })
	case t.layer > t.targetLayer, t.query == nil && tombstoneCount == 0:
		return candidates
	}
	admitted := candidates[:0]
	for _, item := range candidates {
		if states.live.contains(item.getSlot()) {
			admitted = append(admitted, item)
		} else if t.canExpandTombstone() && t.filtered.add(item.getSlot()) {
			t.rejected.Push(item)
			t.remainingTombstones--
		}
	}
	return admitted
}

// releaseLargeBuffers bounds the memory that an idle traversal retains. The
// beam survives unless it is wider than any that links a slot.
func (t *traversal) releaseLargeBuffers() {
	const maxRetainedBytes = 64 << 10
	if 4*(cap(t.visited.keys)+cap(t.filtered.keys))+8*cap(t.rejected) > maxRetainedBytes {
		t.visited.keys, t.filtered.keys, t.rejected = nil, nil, nil
	}
	if 8*cap(t.measured) > maxRetainedBytes {
		t.measured = nil
	}
	if 8*cap(t.beam.items) > maxRetainedBytes {
		t.beam.items = nil
	}
}
