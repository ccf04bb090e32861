package shortcode

import (
	"math"

	"github.com/lagbound/lagbound/internal/base/vector"
)

const (
	// BoundErrors is the errorCount of a statistical bound. 1 of 740 normally distributed errors exceeds it.
	BoundErrors = 3
	// roundingMargin bounds the error that float32 arithmetic adds to a product, relative to the product of the lengths.
	roundingMargin = 2e-6
	// float64Margin bounds the relative error of a sum of squares in float64.
	float64Margin = 1e-14
	// maxComponentError bounds the error of one component of an int8 code, in steps.
	maxComponentError = 0.501
	// halfPrecision bounds the relative error of anchorErrorBits.
	halfPrecision = 1.0 / 256
)

// productEstimate is the estimate of <q, x> for one code.
type productEstimate struct {
	product float64
	// squaredNorm is |x|², and sourceStep is at least the step of the int8 code that the code was computed from, or 0.
	squaredNorm, sourceStep float64
	// squaredCodeError is the square of the largest error that e can cause.
	squaredCodeError float64
	// anchorCorrection and queryCorrection are the known errors that have been subtracted from product.
	anchorCorrection, queryCorrection float64
}

// estimateProduct takes the result of the kernel. Of e and of the query's rounding error, it subtracts the parts along
// c and along q, which are known. What remains is small if q is nearly parallel to c, and x to q.
func (t *Table) estimateProduct(query *Query, slot uint32, levelProduct int32, p *productEstimate) {
	f := &t.factors.Items[slot]
	terms, unit := t.getAnchorTerms(query, f.anchorID), f.getUnit()
	residualProduct := unit * float64(f.scale) * query.step * (2*float64(levelProduct) - maxLevel*query.componentSum)
	errorNorm := unit * expandHalf(f.errorNormBits)
	p.sourceStep, p.squaredNorm = 0, unit*unit*float64(f.squaredNorm)
	if f.IsRounded() {
		p.sourceStep = unit
	}
	p.squaredCodeError = errorNorm * errorNorm * terms.squaredRemainder
	p.anchorCorrection = terms.projection * unit * unit * expandHalf(f.anchorErrorBits)
	p.product = terms.product + residualProduct - p.anchorCorrection
	p.queryCorrection = p.product * query.parallelError
	p.product -= p.queryCorrection
}

// computeSquaredDistance returns |q - x|² for their product. A zero vector has the cosine distance 1.
func (t *Table) computeSquaredDistance(query *Query, squaredNorm, product float64) float64 {
	if t.metric == vector.Cosine {
		return clampToPositive(2 - 2*product)
	}
	return clampToPositive(query.squaredNorm + squaredNorm - 2*product)
}

// clampToPositive is faster than max, which must handle NaN and signed zeros.
func clampToPositive(value float64) float64 {
	if value < 0 {
		return 0
	}
	return value
}

// computeDistance converts an estimate of <q, x> to the units of vector.ComputePreciseDistance.
func (t *Table) computeDistance(query *Query, squaredNorm, product float64) float64 {
	switch t.metric {
	case vector.Cosine:
		return clampToPositive(1 - product)
	case vector.L2:
		return math.Sqrt(t.computeSquaredDistance(query, squaredNorm, product))
	default:
		return -product
	}
}

// EstimateDistances stores the estimate of vector.ComputePreciseDistance from query to each of slots, lowered by
// errorCount of its standard errors. Slots must be below the table's maxSlots.
func (t *Table) EstimateDistances(query *Query, slots []uint32, errorCount float64, distances []float64) {
	var (
		products [batchSize]int32
		p        productEstimate
	)
	for i, slot := range slots {
		if i%batchSize == 0 {
			t.multiplyBatch(query, slots[i:], &products)
		}
		t.estimateProduct(query, slot, products[i%batchSize], &p)
		if errorCount != 0 {
			p.product += t.computeMargin(query, &p, errorCount)
		}
		distances[i] = t.computeDistance(query, p.squaredNorm, p.product)
	}
}

func (t *Table) multiplyBatch(query *Query, slots []uint32, products *[batchSize]int32) {
	slots = slots[:min(batchSize, len(slots))]
	vector.PrefetchRows(t.factors.Items, 1, slots)
	multiplyRows(query.components[:t.length], t.levels.Items, slots, products[:])
}

// computeMargin returns by how much p.product may be too low. The errors of the code and of the query have random
// directions because of the rotation. That of an int8 source is only assumed to have one.
func (t *Table) computeMargin(query *Query, p *productEstimate, errorCount float64) float64 {
	queryError := query.squaredError * clampToPositive(p.squaredNorm-p.product*p.product*query.inverseSquaredNorm)
	componentVariance := p.sourceStep * p.sourceStep * (1.0 / 12)
	// The error of the int8 code acts on q under Dot. Otherwise it acts on q - x, and also lengthens it.
	squaredWeight, bias, squaredScale := query.squaredNorm, 0.0, query.squaredNorm*p.squaredNorm
	if t.metric != vector.Dot {
		squaredWeight = t.computeSquaredDistance(query, p.squaredNorm, p.product)
		bias = float64(t.dimensions) * componentVariance / 2
	}
	variance := (p.squaredCodeError+queryError)/float64(t.length-1) + componentVariance*squaredWeight +
		roundingMargin*roundingMargin*squaredScale
	if t.metric == vector.L2 {
		// These are the precisions of |x|² in float32, and of |q|² in float64.
		bias += roundingMargin*p.squaredNorm + float64Margin*query.squaredNorm
	}
	return bias + errorCount*math.Sqrt(variance)
}

// ComputeLowerBounds stores, for each of slots, a value that is at most vector.ComputePreciseDistance from query to
// any embedding with that slot's code. Unlike EstimateDistances, it holds for errors of any direction.
func (t *Table) ComputeLowerBounds(query *Query, slots []uint32, bounds []float64) {
	var (
		products [batchSize]int32
		p        productEstimate
	)
	queryNorm, queryErrorNorm := math.Sqrt(query.squaredNorm), math.Sqrt(query.squaredError)
	maxErrorSteps := maxComponentError * math.Sqrt(float64(t.dimensions))
	for i, slot := range slots {
		if i%batchSize == 0 {
			t.multiplyBatch(query, slots[i:], &products)
		}
		t.estimateProduct(query, slot, products[i%batchSize], &p)
		norm, errorNorm := math.Sqrt(p.squaredNorm), maxErrorSteps*p.sourceStep
		product := p.product + p.queryCorrection + math.Sqrt(p.squaredCodeError) +
			halfPrecision*math.Abs(p.anchorCorrection) + (queryErrorNorm+roundingMargin*queryNorm)*norm
		if t.metric == vector.Dot {
			bounds[i] = -product - errorNorm*queryNorm
			continue
		}
		distance := math.Sqrt(t.computeSquaredDistance(query, p.squaredNorm*(1-roundingMargin), product)) * (1 - roundingMargin)
		if t.metric == vector.L2 {
			bounds[i] = clampToPositive(distance - errorNorm)
			continue
		}
		// errorNorm bounds the sine of the angle between the embedding and its int8 code.
		chord := clampToPositive(distance - errorNorm*(1+errorNorm*errorNorm))
		bounds[i] = chord * chord / 2
	}
}
