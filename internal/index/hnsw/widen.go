package hnsw

import (
	"slices"

	"github.com/lagbound/lagbound/internal/base/vector"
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

const (
	// scatteredWidth is the beam for results that are not each other's neighbors.
	scatteredWidth = 2048
	// maxFlatSpread is the relative difference up to which dot products count as nearly equal.
	maxFlatSpread = 0.01
)

// DefaultEf is the beam width for which the constants of this file are tuned.
const DefaultEf = 64

// searchWidth holds the minimum beams above layer 0 and on it.
type searchWidth struct{ upper, base int }

// searchWidths are a Searcher's successive widths. The second is for a search
// that has only missed the query's own cluster.
var searchWidths = [...]searchWidth{{upper: upperBeamWidth}, {upper: 48}, {upper: 384, base: 1024}}

// LimitEffort is for a query whose client has chosen ef. Below DefaultEf, it
// narrows the upper and the widened beams in proportion, and widens fewer searches.
func (s *Searcher) LimitEffort(ef int) { s.effort = min(1, float32(ef)/DefaultEf) }

func (s *Searcher) getWidth(index int) searchWidth {
	const minUpperWidth = 2
	width := searchWidths[index]
	return searchWidth{upper: max(minUpperWidth, int(s.effort*float32(width.upper))), base: int(s.effort * float32(width.base))}
}

// Widen reports whether the last Search should be repeated because it found nothing
// near the query, scattered slots, or only slots at nearly equal distances. If so,
// the searcher uses wider beams from now on.
func (s *Searcher) Widen() bool {
	const widestIndex = len(searchWidths) - 1
	t := &s.traversal
	if s.widthIndex == widestIndex {
		return false
	}
	if s.areResultsScattered() {
		s.widthIndex, s.minEf = widestIndex, int(s.effort*scatteredWidth)
		return true
	}
	if t.graph.config.Metric == vector.Dot {
		return false
	}
	if t.nearestLive != noCandidate && t.isDistant(t.nearestLive) && !s.isOutlierSettled() {
		s.widthIndex++
		return true
	}
	if s.minEf != 0 {
		return false
	}
	s.minEf = min(s.computeEfFactor()*t.width, searchWidths[widestIndex].base)
	return s.minEf > t.width
}

// areResultsScattered reports whether the nearest slots are unlikely to be each other's neighbors.
func (s *Searcher) areResultsScattered() bool {
	// Each component of a sparse query has its own neighbors.
	if s.query.IsSparse() {
		return true
	}
	g, items := s.traversal.graph, s.traversal.beam.items
	if g.config.Metric != vector.Dot || len(items) < max(s.traversal.width, DefaultEf) {
		return false
	}
	// The largest dot products lie at the edges of many clusters if the data shares a large
	// offset, which makes them nearly equal, or if no slot has the query's direction.
	first, last := items[0].getDistance(), items[len(items)-1].getDistance()
	return last-first < maxFlatSpread*max(first, -first) ||
		s.effort*g.codes.ComputeCosineDistance(&s.query, items[0].getSlot()) > maxOutlierRatio
}

// WidenFully selects the widest upper beams, whatever the limit on the effort, and
// a beam of at least minEf on layer 0. It is for results that lie in many clusters.
func (s *Searcher) WidenFully(minEf int) {
	s.effort, s.widthIndex, s.minEf = 1, len(searchWidths)-1, minEf
}

func (s *Searcher) computeEfFactor() int {
	items := s.traversal.beam.items
	if s.traversal.nearestLive == noCandidate || len(items) < s.traversal.width {
		return 1
	}
	switch contrast := s.traversal.computeSquaredRatio(items[len(items)-1].getDistance(), items[(len(items)-1)/8].getDistance()); {
	case contrast < 1+s.effort*(veryLowContrast-1):
		return veryLowContrastFactor
	case contrast < 1+s.effort*(lowContrast-1):
		return lowContrastFactor
	default:
		return 1
	}
}

// computeSquaredRatio relies on a cosine distance being a squared chord already.
func (t *traversal) computeSquaredRatio(a, b float32) float32 {
	if t.graph.config.Metric == vector.L2 {
		return (a / b) * (a / b)
	}
	return a / b
}

func (t *traversal) isDistant(item candidate) bool {
	return t.computeSpacingRatio(Neighbor{Slot: item.getSlot(), Distance: item.getDistance()}) > maxSpacingRatio
}

// isOutlierSettled is called after each Search for a distant query. With limited
// effort, it does not wait for a repeated search.
func (s *Searcher) isOutlierSettled() bool {
	t, previous := &s.traversal, s.previousMarker
	if len(t.beam.items) == 0 {
		return false
	}
	s.previousMarker = t.beam.items[min(settledRank, len(t.beam.items))-1]
	return (s.previousMarker == previous || s.effort < 1) && t.isNearData(t.nearestLive)
}

// sampleSlots returns up to outlierSampleSize evenly spaced live slots.
func (t *traversal) sampleSlots() []uint32 {
	slots, slotCount := t.scratch.offered[:0], t.graph.slots.getCount()
	for i := range outlierSampleSize {
		if slot := uint32(i * slotCount / outlierSampleSize); t.graph.IsLive(slot) {
			slots = append(slots, slot)
		}
	}
	return slots
}

// isQueryOrthogonal reports whether the query is sparse and shares no dimension with
// nearly any slot. Their distances then give a traversal no direction.
func (s *Searcher) isQueryOrthogonal() bool {
	if !s.query.IsSparse() {
		return false
	}
	t := &s.traversal
	slots := t.sampleSlots()
	return 8*t.graph.codes.CountOrthogonal(&s.query, slots, t.scratch.distances[:]) > 7*len(slots)
}

// isNearData reports whether item is far nearer than the median slot.
func (t *traversal) isNearData(item candidate) bool {
	slots := t.sampleSlots()
	distances := t.computeDistances(slots)
	slices.Sort(distances)
	return len(slots) > 0 && t.computeSquaredRatio(item.getDistance(), distances[len(slots)/2]) <= maxOutlierRatio
}

// IsAdjacent reports whether the last of neighbors, which Search returned, is in the
// query's own cluster. A traversal then reaches every nearer slot without crossing a gap.
func (s *Searcher) IsAdjacent(neighbors []Neighbor) bool {
	return s.traversal.graph.config.Metric != vector.Dot && s.traversal.computeSpacingRatio(neighbors[len(neighbors)-1]) <= maxAdjacentRatio
}

// computeSpacingRatio returns the squared distance from the query to a slot, over
// that from the slot to its spacingRank-th neighbor.
func (t *traversal) computeSpacingRatio(neighbor Neighbor) float32 {
	g := t.graph
	var buffer edgeBuffer
	targets := g.edges.getRow(neighbor.Slot, 0).loadTargets(&buffer)
	if len(targets) == 0 {
		return 0
	}
	distances := t.scratch.distances[:len(targets)]
	g.codes.ComputeLinkDistances(neighbor.Slot, targets, distances)
	slices.Sort(distances)
	return t.computeSquaredRatio(neighbor.Distance, distances[min(spacingRank, len(distances))-1])
}

// A new slot whose search missed its cluster would be linked only to a wrong one,
// where no search for it looks. The test uses the item at missedClusterRank, because
// the nearest ones may be such slots themselves.
const missedClusterRank = 4

// prepareWiderLink reports whether the finished search for a slot's neighbors has
// probably missed its cluster. If so, it starts another with a wider upper beam.
func (l *linker) prepareWiderLink() bool {
	items := l.beam.items
	next := slices.IndexFunc(searchWidths[:], func(width searchWidth) bool { return width.upper > l.upperWidth })
	if next < 0 || l.layer > 0 || l.admission != admitLive || len(l.hintSeeds) > 0 || l.graph.config.Metric == vector.Dot ||
		len(items) <= missedClusterRank || !l.isDistant(items[missedClusterRank]) || l.isNearData(items[missedClusterRank]) {
		return false
	}
	l.prepareLink(l.source, admitLive, l.baseSeeds)
	l.upperWidth = searchWidths[next].upper
	l.remainingVisits += l.upperWidth * maxDegree
	l.resetBeam(l.upperWidth)
	return true
}
