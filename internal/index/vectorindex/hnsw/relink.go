package hnsw

import (
	"slices"

	"github.com/lagbound/lagbound/internal/base/vector"
)

// A new slot whose search missed its cluster would be linked only to a wrong one, where no search for it looks.
// The search is suspect if the squared distance to its item at missedClusterRank exceeds that item's to its own
// spacingRank-th neighbor by the factor maxSpacingRatio. The nearest items may be such misplaced slots themselves.
const missedClusterRank, spacingRank, maxSpacingRatio = 4, 3, 2

// The slot is merely an outlier beside the data if that squared distance is at most maxOutlierRatio times the
// median over outlierSampleSize slots.
const maxOutlierRatio, outlierSampleSize = 0.4, 32

// relinkWidths are the upper beams of the repeated searches.
var relinkWidths = [...]int{48, 384}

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

// sampleSlots returns up to outlierSampleSize evenly spaced live slots.
func (t *traversal) sampleSlots() []uint32 { return t.graph.appendSampleSlots(t.scratch.offered[:0]) }

func (g *Graph) appendSampleSlots(slots []uint32) []uint32 {
	slotCount := g.slots.getCount()
	for i := range outlierSampleSize {
		if slot := uint32(i * slotCount / outlierSampleSize); g.IsLive(slot) {
			slots = append(slots, slot)
		}
	}
	return slots
}

// isNearData reports whether item is far nearer than the median slot.
func (t *traversal) isNearData(item candidate) bool {
	slots := t.sampleSlots()
	distances := t.scratch.distances[:len(slots)]
	t.graph.codes.ComputeLinkDistances(t.source, slots, distances)
	slices.Sort(distances)
	return len(slots) > 0 && t.computeSquaredRatio(item.getDistance(), distances[len(slots)/2]) <= maxOutlierRatio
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

// prepareWiderLink reports whether the finished search for a slot's neighbors has
// probably missed its cluster. If so, it starts another with a wider upper beam.
func (l *linker) prepareWiderLink() bool {
	// Among many tombstones, all live slots seem distant.
	if !l.canExpandTombstone() {
		return false
	}
	items := l.beam.items
	next := slices.IndexFunc(relinkWidths[:], func(width int) bool { return width > l.upperWidth })
	if next < 0 || l.layer > 0 || l.admission != admitLive || len(l.hintSeeds) > 0 || l.graph.config.Metric == vector.Dot ||
		len(items) <= missedClusterRank || !l.isDistant(items[missedClusterRank]) || l.isNearData(items[missedClusterRank]) {
		return false
	}
	l.prepareRepeatedLink(admitLive)
	l.upperWidth = relinkWidths[next]
	l.remainingVisits += l.upperWidth * maxDegree
	l.resetBeam(l.upperWidth)
	return true
}
