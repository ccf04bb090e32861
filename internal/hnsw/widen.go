package hnsw

import (
	"slices"

	"github.com/lagbound/lagbound/internal/vector"
)

// A query that lies outside the data has its nearest slots in many clusters at
// almost the same distance, and a usual search enters only a few of them. See
// journal/filter-planner.md.
const (
	// A query is distant if its squared distance to the nearest slot exceeds that
	// slot's to its spacingRank-th neighbor by the factor maxSpacingRatio.
	maxSpacingRatio = 2
	spacingRank     = 3
	// Up to maxAdjacentRatio, a slot counts as part of the query's cluster.
	maxAdjacentRatio = 3
)

// A distant query can also be an outlier beside the data, for which a usual search
// suffices. Its squared distance to the nearest slot is at most maxOutlierRatio
// times the median over outlierSampleSize slots, and a repeated search finds the
// same slot at settledRank.
const (
	maxOutlierRatio   = 0.4
	outlierSampleSize = 32
	settledRank       = 16
)

// In data of high intrinsic dimension, the distances in a beam are nearly equal,
// and a search needs a wider one. The contrast is the squared distance of the
// beam's last item over that of the item an eighth of the way in.
const (
	lowContrast, lowContrastFactor         = 1.2, 3
	veryLowContrast, veryLowContrastFactor = 1.1, 8
)

// searchWidth holds the minimum beams above layer 0 and on it.
type searchWidth struct{ upper, base int }

// searchWidths are a Searcher's successive widths. The second is for a search
// that has only missed the query's own cluster.
var searchWidths = [...]searchWidth{{upper: upperBeamWidth}, {upper: 48}, {upper: 384, base: 1024}}

// Widen reports whether the last Search should be repeated because it found
// nothing near the query, or only slots at nearly equal distances. If so, the
// searcher uses wider beams from now on.
func (s *Searcher) Widen() bool {
	if s.widthIndex == len(searchWidths)-1 || s.traversal.graph.config.Metric == vector.Dot {
		return false
	}
	if s.isQueryDistant() && !s.isOutlierSettled() {
		s.widthIndex++
		return true
	}
	if s.minEf != 0 {
		return false
	}
	s.minEf = min(s.computeEfFactor()*s.traversal.width, searchWidths[len(searchWidths)-1].base)
	return s.minEf > s.traversal.width
}

func (s *Searcher) computeEfFactor() int {
	items := s.traversal.beam.items
	if s.traversal.nearestLive == noCandidate || len(items) < s.traversal.width {
		return 1
	}
	switch contrast := s.computeSquaredRatio(items[len(items)-1].getDistance(), items[(len(items)-1)/8].getDistance()); {
	case contrast < veryLowContrast:
		return veryLowContrastFactor
	case contrast < lowContrast:
		return lowContrastFactor
	default:
		return 1
	}
}

// computeSquaredRatio relies on a cosine distance being a squared chord already.
func (s *Searcher) computeSquaredRatio(a, b float32) float32 {
	if s.traversal.graph.config.Metric == vector.L2 {
		return (a / b) * (a / b)
	}
	return a / b
}

func (s *Searcher) isQueryDistant() bool {
	nearest := s.traversal.nearestLive
	return nearest != noCandidate &&
		s.computeSpacingRatio(Neighbor{Slot: nearest.getSlot(), Distance: nearest.getDistance()}) > maxSpacingRatio
}

// isOutlierSettled is called after each Search for a distant query.
func (s *Searcher) isOutlierSettled() bool {
	t, previous := &s.traversal, s.previousMarker
	if len(t.beam.items) == 0 {
		return false
	}
	if s.previousMarker = t.beam.items[min(settledRank, len(t.beam.items))-1]; s.previousMarker != previous {
		return false
	}
	slots, slotCount := t.scratch.offered[:0], t.graph.slots.getCount()
	for i := range outlierSampleSize {
		if slot := uint32(i * slotCount / outlierSampleSize); t.graph.IsLive(slot) {
			slots = append(slots, slot)
		}
	}
	distances := t.scratch.distances[:len(slots)]
	s.ComputeDistances(slots, distances)
	slices.Sort(distances)
	return len(slots) > 0 && s.computeSquaredRatio(t.nearestLive.getDistance(), distances[len(slots)/2]) <= maxOutlierRatio
}

// IsAdjacent reports whether the last of neighbors, which Search returned, is in the
// query's own cluster. A traversal then reaches every nearer slot without crossing a gap.
func (s *Searcher) IsAdjacent(neighbors []Neighbor) bool {
	return s.traversal.graph.config.Metric != vector.Dot && s.computeSpacingRatio(neighbors[len(neighbors)-1]) <= maxAdjacentRatio
}

// computeSpacingRatio returns the squared distance from the query to a slot, over
// that from the slot to its spacingRank-th neighbor.
func (s *Searcher) computeSpacingRatio(neighbor Neighbor) float32 {
	g := s.traversal.graph
	var buffer edgeBuffer
	targets := g.edges.getRow(neighbor.Slot, 0).loadTargets(&buffer)
	if len(targets) == 0 {
		return 0
	}
	distances := s.traversal.scratch.distances[:len(targets)]
	g.codes.ComputeLinkDistances(neighbor.Slot, targets, distances)
	slices.Sort(distances)
	return s.computeSquaredRatio(neighbor.Distance, distances[min(spacingRank, len(distances))-1])
}
