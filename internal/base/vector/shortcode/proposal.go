package shortcode

import (
	"math"

	"github.com/lagbound/lagbound/internal/base/vector"
)

// A new anchor must divide |r|² by minAnchorGain in an empty table. That rises to maxAnchorGain at the limit of
// the anchors, so the last ones are left to the densest groups.
const minAnchorGain, maxAnchorGain = 1.5, 80

// Mean accumulates the points around a Point, each weighted by the inverse square of its code's error.
// Its zero value is ready for Reset.
type Mean struct {
	// sums holds the differences from the point, in multiples of its norm.
	sums, scratch []float32
	weightSum     float64
	count         int
	center        *Point
}

// Reset empties m, and sets the point that ProposeAnchor will take.
func (m *Mean) Reset(center *Point) {
	if m.sums == nil {
		m.sums, m.scratch = make([]float32, len(center.values)), make([]float32, len(center.values))
	}
	clear(m.sums)
	m.weightSum, m.count, m.center = 0, 0, center
}

// AddPoint adds point to m.
func (m *Mean) AddPoint(point *Point) {
	m.addValues(point.values, point.norm, point.sourceStep.expand()*math.Sqrt(float64(len(point.values))/12))
}

// AddSlot adds to m the point that the code of slot represents.
func (t *Table) AddSlot(m *Mean, slot uint32) {
	t.DecodeRotated(slot, m.scratch)
	m.addValues(m.scratch, t.GetSlotNorm(slot), float64(t.getFactors(slot).errorNorm))
}

// addValues takes a point and its error in multiples of norm.
func (m *Mean) addValues(values []float32, norm, errorNorm float64) {
	// A point of a very different length is no neighbor, and could overflow the sums.
	const maxRatio = 4
	ratio := norm / m.center.norm
	if !(ratio <= maxRatio && ratio >= 1.0/maxRatio) {
		return
	}
	squaredError := max(errorNorm*errorNorm, positionError*positionError)
	m.weightSum, m.count = m.weightSum+1/squaredError, m.count+1
	vector.ScaleValues(m.scratch, values, ratio)
	// Nearly equal points have nearly equal errors, which no mean removes. So a point that its code hardly tells
	// from the center counts as the center.
	const minSquaredErrors = 6
	if distance := vector.ComputePreciseDistance(vector.L2, m.scratch, m.center.values); distance*distance >
		minSquaredErrors*squaredError {
		sums, center, weight := m.sums[:len(values)], m.center.values[:len(values)], float32(1/squaredError)
		for i, value := range m.scratch[:len(values)] {
			sums[i] += weight * (value - center[i])
		}
	}
}

// ProposeAnchor returns the best anchor for the point of m, which is at least as near as candidates. It adds the mean
// as an anchor if that is far nearer than all others, and slotCount codes may have another. Calls may overlap.
func (t *Table) ProposeAnchor(m *Mean, candidates []AnchorID, slotCount int) AnchorID {
	point, count, limit := m.center, t.GetAnchorCount(), computeAnchorLimit(slotCount)
	if m.weightSum == 0 {
		return originID
	}
	vector.ScaleValues(m.sums, m.sums, 1/m.weightSum)
	gain := minAnchorGain * math.Pow(maxAnchorGain/minAnchorGain, math.Pow(float64(count)/float64(limit), 4))
	minSquare := gain * max(vector.ComputeProduct(m.sums, m.sums), float64(m.count)/m.weightSum)
	id, square := t.selectAnchor(point, candidates)
	if square <= minSquare {
		return id
	}
	id, _ = t.scanAnchors(point, id, 1, count)
	t.anchors.mutex.Lock()
	defer t.anchors.mutex.Unlock()
	id, square = t.scanAnchors(point, id, count, t.GetAnchorCount())
	if count = t.GetAnchorCount(); square <= minSquare || count >= limit {
		return id
	}
	// The int8 components of a short difference from the nearest anchor are more precise than those of the mean.
	parentID := originID
	if nearest := &t.anchors.factors.Items[id]; square < maxFineSquare {
		if parentID = id; nearest.depth == maxAnchorDepth {
			parentID = nearest.parentID
		}
	}
	t.computeResidual(point, parentID)
	for i, value := range point.residual {
		m.sums[i] += value
	}
	components := make([]byte, t.length)
	step := vector.Quantize(m.sums, components) / math.MaxInt8
	vector.AddComponents(point.residual, components, -step)
	if !(step > 0 && gain*vector.ComputeProduct(point.residual, point.residual) < square) ||
		t.addAnchor(parentID, components, float64(step)*point.norm) != nil {
		return id
	}
	return AnchorID(count)
}
