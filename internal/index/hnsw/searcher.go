package hnsw

import (
	"fmt"
	"slices"

	"github.com/lagbound/lagbound/internal/base/vector"
)

const (
	// scanBatchSize is the number of slots that a scan prefetches ahead.
	scanBatchSize = 32
	// Beyond maxDeletedRegion tombstones around a query, they fill the beams of the
	// upper layers, and a search misses the live clusters around them.
	maxDeletedRegion = 2048
)

// Neighbor is a search result.
type Neighbor struct {
	Slot uint32
	// Distance is approximate, in the units of vector.ComputeDistance.
	Distance float32
}

// Searcher reads the graph for one query, on one goroutine. It never blocks the
// writer, but no slot that it sees is reused until Release.
type Searcher struct {
	traversal traversal
	query     vector.Query
	epoch     uint32
	// effort is at most 1: see LimitEffort.
	effort float32
	// widthIndex selects one of searchWidths.
	widthIndex int
	// minEf is 0 until Widen has examined the contrast of a beam.
	minEf int
	// previousMarker is the item at settledRank of the last beam that isOutlierSettled examined.
	previousMarker candidate
}

// AcquireSearcher returns a pooled searcher for query. It panics unless query
// is finite and has the graph's dimensions. query must not change until Release.
func (g *Graph) AcquireSearcher(query []float32) *Searcher {
	s := g.getPooledSearcher()
	if err := g.codes.EncodeQuery(&s.query, query); err != nil {
		panic(fmt.Sprintf("invalid query: %v", err))
	}
	s.epoch, s.effort, s.widthIndex, s.minEf, s.previousMarker = g.readers.enter(), 1, 0, 0, noCandidate
	return s
}

func (g *Graph) getPooledSearcher() *Searcher {
	if s, ok := g.searchers.Get().(*Searcher); ok {
		return s
	}
	return &Searcher{traversal: traversal{graph: g}}
}

// Release ends the use of the searcher and of the slots that it returned.
func (s *Searcher) Release() {
	g := s.traversal.graph
	g.readers.leave(s.epoch)
	s.traversal.accept = nil
	s.traversal.releaseLargeBuffers()
	if s.traversal.isLarge {
		s.traversal.isLarge = false
		g.largeSearch.Unlock()
	}
	g.searchers.Put(s)
}

// Search appends up to ef live, accepted slots to results, nearest first.
//
// If accept is not nil, it filters a batch of slots in place and returns the
// remainder. Rejected slots and tombstones are traversed. If maxVisits is not 0,
// Search stops after about that many distance computations, in a large deleted region, or
// at once for a query that is orthogonal to nearly all slots, and returns what it has,
// with complete false. A search that needs more than 400 KiB of scratch memory waits
// until the previous such Searcher is released.
func (s *Searcher) Search(results []Neighbor, ef int, accept func(slots []uint32) []uint32, maxVisits int) (neighbors []Neighbor, complete bool) {
	t, width := &s.traversal, s.getWidth(s.widthIndex)
	t.nearestLive = noCandidate
	if liveCount, _ := t.graph.slots.getStateCounts(); liveCount == 0 || ef < 1 {
		return results, true
	}
	if maxVisits != 0 && s.effort == 1 && s.isQueryOrthogonal() {
		return results, false
	}
	plan := searchPlan{query: &s.query, upperWidth: width.upper, width: max(ef, width.base, s.minEf), accept: accept, remainingVisits: maxVisits}
	if maxVisits != 0 {
		plan.remainingTombstones = maxDeletedRegion + 4*plan.width
	}
	t.begin(plan)
	t.searchDownTo(0)
	for _, item := range t.beam.items[:min(ef, len(t.beam.items))] {
		results = append(results, Neighbor{Slot: item.getSlot(), Distance: item.getDistance()})
	}
	return results, t.isComplete()
}

// GetBeamWidth returns the width of the running or last Search on layer 0.
func (s *Searcher) GetBeamWidth() int { return s.traversal.width }

// Stop ends the running Search as incomplete. Only its accept function may call it.
func (s *Searcher) Stop() { s.traversal.remainingVisits = 0 }

// ComputeDistances stores the approximate distance to each of slots.
func (s *Searcher) ComputeDistances(slots []uint32, distances []float32) {
	s.scanSlots(slots, func(start, end int) {
		s.traversal.graph.codes.ComputeDistances(&s.query, slots[start:end], distances[start:end])
	})
}

// ComputeLowerBounds stores, for each of slots, a value that is at most
// vector.ComputeDistance from the query to every embedding of that slot.
func (s *Searcher) ComputeLowerBounds(slots []uint32, bounds []float32) {
	s.scanSlots(slots, func(start, end int) {
		s.traversal.graph.codes.ComputeLowerBounds(&s.query, slots[start:end], bounds[start:end])
	})
}

// scanSlots calls compute for each batch of slots while the next one loads.
func (s *Searcher) scanSlots(slots []uint32, compute func(start, end int)) {
	if len(slots) == 0 {
		return
	}
	g := s.traversal.graph
	if highest := slices.Max(slots); int(highest) >= g.config.MaxSlots {
		panic(fmt.Sprintf("slot is %d, expected less than MaxSlots %d", highest, g.config.MaxSlots))
	}
	g.codes.Prefetch(slots[:min(scanBatchSize, len(slots))])
	for start := 0; start < len(slots); start += scanBatchSize {
		end := min(start+scanBatchSize, len(slots))
		g.codes.Prefetch(slots[end:min(end+scanBatchSize, len(slots))])
		compute(start, end)
	}
}
