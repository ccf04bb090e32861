package hnsw

import (
	"fmt"
	"math"
	"slices"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/index/vectorindex/slotcodes"
)

const (
	// scanBatchSize is the number of slots that a scan prefetches ahead.
	scanBatchSize = 32
	// A search's beam above layer 0 is this fraction of that on layer 0, and at least minUpperWidth.
	upperWidthDivisor, minUpperWidth = 8, 4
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
	query     slotcodes.Query
	epoch     uint32
	linkTable slotHashTable
	// encoder is scratch memory of HasEmbedding.
	encoder *slotcodes.Encoder
}

// AcquireSearcher returns a pooled searcher for query. It panics unless query
// is finite and has the graph's dimensions. query must not change until Release.
func (g *Graph) AcquireSearcher(query []float32) *Searcher {
	s := g.getPooledSearcher()
	if err := g.codes.EncodeQuery(&s.query, query); err != nil {
		panic(fmt.Sprintf("invalid query: %v", err))
	}
	s.epoch, s.traversal.visitCount = g.readers.enter(), 0
	return s
}

func (g *Graph) getPooledSearcher() *Searcher {
	if s, ok := g.searchers.Get().(*Searcher); ok {
		return s
	}
	return &Searcher{traversal: traversal{graph: g}, encoder: g.codes.NewEncoder()}
}

// Release ends the use of the searcher and of the slots that it returned.
func (s *Searcher) Release() {
	g := s.traversal.graph
	g.readers.leave(s.epoch)
	s.traversal.releaseLargeBuffers()
	if cap(s.linkTable.keys) > minVisitedLength {
		s.linkTable.keys = nil
	}
	g.searchers.Put(s)
}

// Search appends up to width live slots to results, nearest first.
//
// It traverses tombstones. Where many surround the query, they fill the beams of the upper layers, and the search
// misses the live clusters around them. It therefore stops after maxTombstones, unless that is 0, and returns
// what it has, with complete false.
func (s *Searcher) Search(results []Neighbor, width, maxTombstones int) (neighbors []Neighbor, complete bool) {
	t := &s.traversal
	if liveCount, _ := t.graph.slots.getStateCounts(); liveCount == 0 || width < 1 {
		return results, true
	}
	upperWidth := max(minUpperWidth, width/upperWidthDivisor)
	t.begin(searchPlan{query: &s.query, upperWidth: upperWidth, width: width, remainingTombstones: maxTombstones})
	t.searchDownTo(0)
	return t.appendResults(results)
}

// Widen is like Search, and continues the last one, which must have filled a narrower beam.
func (s *Searcher) Widen(results []Neighbor, width int) (neighbors []Neighbor, complete bool) {
	s.traversal.widenBeam(width)
	return s.traversal.appendResults(results)
}

func (t *traversal) appendResults(results []Neighbor) (neighbors []Neighbor, complete bool) {
	for _, item := range t.beam.items {
		results = append(results, Neighbor{Slot: item.getSlot(), Distance: item.getDistance()})
	}
	return results, t.isComplete()
}

// GetVisitCount returns the number of distances that the searcher's traversals have computed.
func (s *Searcher) GetVisitCount() int { return s.traversal.visitCount }

// CountSingleLinks returns how many of the first count slots of beam are the target of at most one edge from
// beam. A search misses about as many slots as it finds by only one way.
func (s *Searcher) CountSingleLinks(beam []Neighbor, count int) (singleCount int) {
	t := &s.traversal
	// The table does not resolve collisions. A slot that it has lost gets the count of the one that replaced it.
	s.linkTable.reset(32 * count)
	length := len(s.linkTable.keys) / 2
	slots, linkCounts := s.linkTable.keys[:length], s.linkTable.keys[length:]
	for _, neighbor := range beam[:count] {
		slots[hashKey(neighbor.Slot, length)] = neighbor.Slot
	}
	var buffer edgeBuffer
	for _, neighbor := range beam {
		for _, target := range t.graph.edges.getRow(neighbor.Slot, 0).loadTargets(&buffer) {
			index := hashKey(target, length)
			linkCounts[index] += uint32(convertToInt(slots[index] == target))
		}
	}
	for _, neighbor := range beam[:count] {
		singleCount += convertToInt(linkCounts[hashKey(neighbor.Slot, length)] <= 1)
	}
	return singleCount
}

// SampleFarDistance returns the largest distance to a few live slots.
func (s *Searcher) SampleFarDistance() float32 {
	t := &s.traversal
	return slices.Max(append(t.computeDistances(t.sampleSlots()), -math.MaxFloat32))
}

// ComputeGapRatio returns the square of linkDistance, over that of the typical spacing of the slots in beam.
// linkDistance is in the units of vector.CodeTable.ComputeLinkDistances.
func (s *Searcher) ComputeGapRatio(beam []Neighbor, linkDistance float32) float64 {
	var ratios [3]float32
	for i := range ratios {
		slot := beam[(i+1)*(len(beam)-1)/len(ratios)].Slot
		ratios[i] = s.traversal.computeSpacingRatio(Neighbor{Slot: slot, Distance: linkDistance})
	}
	slices.Sort(ratios[:])
	median := float64(ratios[len(ratios)/2])
	if s.traversal.graph.config.Metric == vector.Dot {
		// computeSpacingRatio squares only for L2.
		median *= median
	}
	return median
}

// AreMostCodesExtended examines a few live slots.
func (s *Searcher) AreMostCodesExtended() bool {
	slots := s.traversal.sampleSlots()
	return 2*s.traversal.graph.codes.CountExtendedCodes(slots) > len(slots)
}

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

// EstimateErrorMargin is slotcodes.Table.EstimateErrorMargin.
func (s *Searcher) EstimateErrorMargin(slot uint32, distance float32) float32 {
	return s.traversal.graph.codes.EstimateErrorMargin(&s.query, slot, distance)
}

// scanSlots calls compute for each batch of slots, after the prefetches for the next one.
func (s *Searcher) scanSlots(slots []uint32, compute func(start, end int)) {
	if len(slots) == 0 {
		return
	}
	g := s.traversal.graph
	if highest := slices.Max(slots); int(highest) >= g.config.MaxSlots {
		panic(fmt.Sprintf("slot is %d, expected less than MaxSlots %d", highest, g.config.MaxSlots))
	}
	g.codes.PrefetchForImmediateUse(slots[:min(scanBatchSize, len(slots))])
	for start := 0; start < len(slots); start += scanBatchSize {
		end := min(start+scanBatchSize, len(slots))
		g.codes.PrefetchForImmediateUse(slots[end:min(end+scanBatchSize, len(slots))])
		compute(start, end)
	}
}
