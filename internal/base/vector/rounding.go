package vector

import (
	"encoding/binary"
	"math"
	"sync/atomic"
)

// This file models the rounding errors of approximate distances as independent. A lower bound assumes aligned
// errors, which in many dimensions is far too pessimistic to rank by.
const (
	// Where coarse and fine codes are mixed, each distance is lowered by rankingErrors of its standard deviations.
	rankingErrors = 4
	// marginErrors standard deviations are the result of EstimateErrorMargin.
	marginErrors = 3
	// Steps that differ by more than maxStepRatio are unequal.
	maxStepRatio = 8
)

// stepRange holds the extremes of the positive steps that a table has stored, as float32 bits.
type stepRange struct{ maxBits, invertedMinBits atomic.Uint32 }

// StoreMaximum raises target to value.
func StoreMaximum(target *atomic.Uint32, value uint32) {
	for old := target.Load(); old < value && !target.CompareAndSwap(old, value); {
		old = target.Load()
	}
}

func (r *stepRange) addStep(step float32) {
	if step > 0 {
		StoreMaximum(&r.maxBits, math.Float32bits(step))
		StoreMaximum(&r.invertedMinBits, ^math.Float32bits(step))
	}
}

func (r *stepRange) isUnequal() bool {
	return math.Float32frombits(r.maxBits.Load()) > maxStepRatio*r.getMinimum()
}

// getMinimum returns NaN before the first step.
func (r *stepRange) getMinimum() float32 { return math.Float32frombits(^r.invertedMinBits.Load()) }

// computeMinScale returns Query.minScale for embedding, whose code is plain.
func (t *CodeTable) computeMinScale(plain *Code, embedding []float32) float32 {
	switch {
	case t.isCodeCoarse(plain, embedding):
		return float32(math.Inf(1))
	case t.metric == L2 && t.getStep(plain) > maxStepRatio*t.steps.getMinimum():
		// The rounding of a long query adds nearly the same error to its distances from all short plain codes, and
		// none to those from extended codes.
		return plain.scale / maxStepRatio
	default:
		return 0
	}
}

// isCodeCoarse reports whether a few components of embedding leave most nonzero ones at most two steps of plain.
func (t *CodeTable) isCodeCoarse(plain *Code, embedding []float32) bool {
	if !t.hasOutliers(plain, embedding) {
		return false
	}
	coarseCount, fineCount := 0, 0
	for i, value := range embedding {
		if component := int8(plain.components[i]); max(component, -component) > 2 {
			fineCount++
		} else if value != 0 {
			coarseCount++
		}
	}
	return coarseCount > fineCount
}

// EstimateErrorMargin returns by how much the exact distance may plausibly be below distance, which is a result of
// ComputeDistances for slot.
func (t *CodeTable) EstimateErrorMargin(query *Query, slot uint32, distance float32) float32 {
	// Equal codes have a distance of 0, but their embeddings differ by two rounding errors.
	estimate, errorNorm := float64(distance), float64(t.GetStep(slot))*math.Sqrt(float64(t.dimensions)/6)
	switch t.metric {
	case Cosine:
		estimate = max(estimate, errorNorm*errorNorm/2)
	case L2:
		estimate = max(estimate, errorNorm)
	case Dot:
	}
	return clampToFloat32(estimate - t.lowerDistance(query, slot, estimate, marginErrors) + t.ComputeResolution(distance))
}

// ComputeResolution returns the rounding of distance itself. Far from the query, it may exceed the error of the codes.
func (t *CodeTable) ComputeResolution(distance float32) float64 {
	resolution := float32Epsilon*math.Abs(float64(distance)) + math.SmallestNonzeroFloat32
	if t.metric == Cosine {
		resolution += cosineError
	}
	return resolution
}

// ComputeAlignedMarginFactor returns the multiple of EstimateErrorMargin that half a step in every dimension amounts to.
func ComputeAlignedMarginFactor(dimensions int) float64 {
	return max(1, math.Sqrt(3*float64(dimensions))/marginErrors)
}

// subtractRoundingErrors lowers each distance, so that its error does not rank a coarse code behind all fine ones.
func (t *CodeTable) subtractRoundingErrors(query *Query, slots []uint32, distances []float32) {
	for i, slot := range slots {
		distances[i] = clampToFloat32(t.lowerDistance(query, slot, float64(distances[i]), rankingErrors))
	}
}

// lowerDistance subtracts the mean error, and errorCount standard deviations.
func (t *CodeTable) lowerDistance(query *Query, slot uint32, distance, errorCount float64) float64 {
	dimensions, step := float64(t.dimensions), float64(t.GetStep(slot))
	var queryVariance float64
	if !t.needsDecoding(slot, query.minScale) {
		if !query.hasErrorTerms {
			t.computeErrorTerms(query)
		}
		errorNorm := query.errorNorm * float64(t.getStep(&query.Code))
		queryVariance = errorNorm * errorNorm / dimensions
	}
	variance := queryVariance + step*step/12
	lowerSquare := func(squared float64) float64 {
		return max(0, squared-dimensions*variance-2*errorCount*math.Sqrt(squared*variance))
	}
	switch t.metric {
	case Cosine:
		return lowerSquare(2*distance) / 2
	case L2:
		return math.Sqrt(lowerSquare(distance * distance))
	default:
		squaredNorm := step * step * float64(t.squaredNorms.Items[slot])
		return distance - errorCount*math.Sqrt(queryVariance*squaredNorm+t.computeProductVariance(query, slot, step))
	}
}

// computeProductVariance returns the variance that the rounding of slot adds to its product with query.
func (t *CodeTable) computeProductVariance(query *Query, slot uint32, step float64) float64 {
	squaredNorm, outlierSum := query.embeddingSquaredNorm, 0.0
	if row := t.getRow(slot); isExtended(row) {
		mask := t.getIndexMask()
		for outliers, _ := splitExtended(row); len(outliers) > 0; outliers = outliers[4:] {
			// An outlier has lost only the bits that hold its index.
			outlier := binary.LittleEndian.Uint32(outliers)
			lostRange := math.Abs(float64(math.Float32frombits(outlier|mask) - math.Float32frombits(outlier&^mask)))
			weight, outlierStep := float64(query.embedding[outlier&mask]), min(step, lostRange)
			squaredNorm, outlierSum = squaredNorm-weight*weight, outlierSum+weight*weight*outlierStep*outlierStep
		}
	}
	return (step*step*max(0, squaredNorm) + outlierSum) / 12
}
