package shortcode

import (
	"math"
	"math/bits"

	"github.com/lagbound/lagbound/internal/base/vector"
)

const (
	// BoundErrors is the errorCount of a statistical bound. 1 of 740 normally distributed errors exceeds it.
	BoundErrors = 3
	// float64Margin bounds the relative error of a sum of squares in float64.
	float64Margin = 1e-14
	// float32Epsilon bounds the relative rounding of a float32.
	float32Epsilon = 0x1p-23
	// maxComponentError bounds the error of one component of an int8 code, in steps.
	maxComponentError = 0.501
	// typicalPositionError is the part of positionError that a statistical bound allows for as a deviation.
	typicalPositionError = 1e-7
)

// clampToPositive is faster than max, which must handle NaN and signed zeros.
func clampToPositive(value float64) float64 {
	if value < 0 {
		return 0
	}
	return value
}

// multiplyBatch takes up to batchSize of slots. It also computes the products with their anchors.
func (t *Table) multiplyBatch(q *Query, slots []uint32, products *[batchSize]int32) {
	var missing [batchSize]uint32
	missingCount, epoch := uint(0), q.epoch
	for _, slot := range slots {
		// This loop has no branch, because half of the anchors may be missing.
		id := t.getFactors(slot).anchorID
		entry, tag := &q.anchors[id%anchorCacheLength], epoch+uint64(id)
		missing[missingCount%batchSize] = uint32(id)
		missingCount, entry.tag = missingCount+uint(convertToInt(entry.tag != tag)), tag
	}
	if missingCount > 0 {
		t.cacheAnchorProducts(q, missing[:missingCount], products)
	}
	multiplyRows(q.rounded.components, t.rows.Items[factorBytes:], t.rowBytes, slots, products[:])
}

func convertToInt(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// estimateProduct returns <q, x> for an ordinary code, from its result of multiplyRows.
func (t *Table) estimateProduct(q *Query, f *factors, levelProduct int32) float64 {
	return float64(f.weight)*t.getAnchorProduct(q, f.anchorID) + f.norm*float64(f.scale)*q.rounded.multiplyLevels(levelProduct)
}

// multiplyFineCodes stores the product of q - c with the fine code at index of batch, and with the later ones that
// share its anchor c. It skips that if done has the bit of index, and returns done with the bits of those codes.
func (t *Table) multiplyFineCodes(q *Query, batch []uint32, index int, done uint64, products *[batchSize]int32) uint64 {
	if done>>index&1 != 0 {
		return done
	}
	var (
		slots         [batchSize]uint32
		groupProducts [batchSize]int32
		group         uint64
	)
	id, count := t.getFactors(batch[index]).anchorID, 0
	for i := index; i < len(batch); i++ {
		if f := t.getFactors(batch[i]); f.anchorID == id && f.isFine() {
			slots[count], count, group = batch[i], count+1, group|1<<i
		}
	}
	residual := t.getQueryResidual(q, id)
	multiplyRows(residual.rounded.components, t.rows.Items[factorBytes:], t.rowBytes, slots[:count], groupProducts[:])
	for i, rest := 0, group; rest != 0; i, rest = i+1, rest&(rest-1) {
		products[bits.TrailingZeros64(rest)] = groupProducts[i]
	}
	return done | group
}

// comparesResidual reports whether the distance of f from q needs the result of multiplyFineCodes.
func (t *Table) comparesResidual(q *Query, f *factors) bool {
	return f.isFine() && q.norm > 0 && t.metric != vector.Dot
}

// estimateFineSquare returns |q - x|² for a fine code, from its result of multiplyFineCodes.
func (t *Table) estimateFineSquare(q *Query, f *factors, levelProduct int32) (square float64, residual *queryResidual) {
	residual = t.getQueryResidual(q, f.anchorID)
	residualProduct := float64(f.scale) * residual.rounded.multiplyLevels(levelProduct)
	return residual.squaredNorm - f.norm*(f.norm*float64(f.weight)+2*residualProduct), residual
}

// estimateFineProduct returns <q, x> for a fine code under Dot.
func (t *Table) estimateFineProduct(q *Query, f *factors, levelProduct int32) float64 {
	return t.getQueryResidual(q, f.anchorID).anchorProduct + f.norm*float64(f.scale)*q.rounded.multiplyLevels(levelProduct)
}

// estimateFineScore returns the score of a fine code, and its variance times the degrees of freedom.
func (t *Table) estimateFineScore(q *Query, f *factors, levelProduct int32) (score, variance float64) {
	squaredNorm := f.norm * f.norm
	squaredError, squaredResidual := squaredNorm*float64(f.errorNorm)*float64(f.errorNorm), -squaredNorm*float64(f.weight)
	if t.metric == vector.Dot {
		variance = q.norm*q.norm*squaredError + q.rounded.squaredError*squaredResidual
		rounding := typicalPositionError * q.norm * f.norm
		return -t.estimateFineProduct(q, f, levelProduct), variance + float64(t.length)*rounding*rounding
	}
	square, residual := t.estimateFineSquare(q, f, levelProduct)
	weight, rounding := clampToPositive(square)+squaredError, typicalPositionError*(q.norm+f.norm)
	variance = min(weight, residual.squaredNorm)*squaredError + residual.rounded.squaredError*squaredResidual +
		float64(t.length)*rounding*rounding*(weight+rounding*rounding)
	return square / 2, variance
}

// EstimateDistances stores the estimate of vector.ComputePreciseDistance from q to each of slots, lowered by
// errorCount of its standard errors. Slots must be below the table's maxSlots.
//
// It works with scores: -<q, x> under Dot, and otherwise |q - x|² / 2. The errors of the code and of the query have
// random directions because of the rotation. That of an int8 source is only assumed to have one.
func (t *Table) EstimateDistances(q *Query, slots []uint32, errorCount float64, distances []float32) {
	var (
		products [batchSize]int32
		scores   [batchSize]scoreEstimate
	)
	inverseFreedom := 1 / float64(t.length-1)
	for start := 0; start < len(slots); start += batchSize {
		batch := slots[start:min(len(slots), start+batchSize)]
		t.multiplyBatch(q, batch, &products)
		var multiplied uint64
		for remaining := t.estimateOrdinaryScores(q, batch, &products, &scores); remaining != 0; remaining &= remaining - 1 {
			i := bits.TrailingZeros64(remaining)
			if t.comparesResidual(q, t.getFactors(batch[i])) {
				multiplied = t.multiplyFineCodes(q, batch, i, multiplied, &products)
			}
			t.estimateUnusualScore(q, batch[i], products[i], &scores[i])
		}
		for i, s := range scores[:len(batch)] {
			score := s.score - errorCount*math.Sqrt(s.variance*inverseFreedom) - errorCount*s.bias
			if t.metric == vector.Cosine {
				distances[start+i] = float32(clampToPositive(score) * (1 - float32Epsilon))
			} else {
				distances[start+i] = t.convertScore(score)
			}
		}
	}
}

// scoreEstimate has a variance that is multiplied by the degrees of freedom, and a bias that is divided by BoundErrors.
type scoreEstimate struct{ score, variance, bias float64 }

// estimateOrdinaryScores returns a bit for each of slots that is left to estimateUnusualScore. Its loop makes no call.
func (t *Table) estimateOrdinaryScores(
	q *Query, slots []uint32, products *[batchSize]int32, scores *[batchSize]scoreEstimate,
) (remaining uint64) {
	squaredQueryNorm := q.norm * q.norm
	var inverseSquare, base, normWeight float64
	if q.norm > 0 {
		inverseSquare = 1 / squaredQueryNorm
	}
	switch t.metric {
	case vector.Cosine:
		base = 1
	case vector.L2:
		base, normWeight = squaredQueryNorm/2, 0.5
	case vector.Dot:
	}
	for i, slot := range slots {
		f, s := t.getFactors(slot), &scores[i%batchSize]
		entry := &q.anchors[f.anchorID%anchorCacheLength]
		if entry.tag != q.getTag(f.anchorID) || f.isFine() {
			remaining |= 1 << (i % batchSize)
		}
		product := float64(f.weight)*entry.product + f.norm*float64(f.scale)*q.rounded.multiplyLevels(products[i%batchSize])
		squaredNorm, squaredError := f.norm*f.norm, float64(f.errorNorm)*float64(f.errorNorm)
		// Both errors act on the part of x that is orthogonal to q, whose estimate may be too short by the error.
		orthogonalSquare := math.Abs(squaredNorm-product*product*inverseSquare) + squaredNorm*squaredError
		s.score, s.bias = base+normWeight*squaredNorm-product, 0
		s.variance = orthogonalSquare * (squaredQueryNorm*squaredError + q.rounded.squaredError)
		if f.sourceStep != 0 {
			t.addSourceError(s, f, squaredQueryNorm)
		}
	}
	return remaining
}

// addSourceError adds the error of the int8 code. It acts on q under Dot. Otherwise it acts on q - x, and lengthens it.
func (t *Table) addSourceError(s *scoreEstimate, f *factors, squaredQueryNorm float64) {
	step := f.norm * f.sourceStep.expand()
	squaredError := step * step * t.roundingFactor
	if t.metric != vector.Dot {
		squaredQueryNorm, s.bias = 2*math.Abs(s.score), squaredError*(0.5/BoundErrors)
	}
	s.variance += squaredError * squaredQueryNorm
}

// estimateUnusualScore takes a fine code, or one whose anchor another has displaced from the cache.
func (t *Table) estimateUnusualScore(q *Query, slot uint32, levelProduct int32, s *scoreEstimate) {
	f := t.getFactors(slot)
	if f.isFine() && q.norm > 0 {
		s.score, s.variance = t.estimateFineScore(q, f, levelProduct)
		t.addSourceError(s, f, q.norm*q.norm)
		return
	}
	var scores [batchSize]scoreEstimate
	t.getAnchorProduct(q, f.anchorID)
	t.estimateOrdinaryScores(q, []uint32{slot}, &[batchSize]int32{levelProduct}, &scores)
	*s = scores[0]
}

// convertScore returns a float32 whose vector.ExpandDistance is at most the distance of score.
func (t *Table) convertScore(score float64) float32 {
	if t.metric != vector.Dot {
		score = clampToPositive(score)
	}
	if t.metric == vector.L2 {
		score = math.Sqrt(2 * score)
	}
	return vector.RoundLowerBound(score)
}

// ComputeLowerBounds stores, for each of slots, a value that is at most vector.ComputePreciseDistance from q to any
// embedding for which HasPoint holds. Unlike EstimateDistances, it holds for errors of any direction.
func (t *Table) ComputeLowerBounds(q *Query, slots []uint32, bounds []float32) {
	var (
		products   [batchSize]int32
		batch      []uint32
		multiplied uint64
	)
	maxErrorSteps := maxComponentError * math.Sqrt(float64(t.dimensions))
	for i, slot := range slots {
		if i%batchSize == 0 {
			batch, multiplied = slots[i:min(len(slots), i+batchSize)], 0
			t.multiplyBatch(q, batch, &products)
		}
		f := t.getFactors(slot)
		if t.comparesResidual(q, f) {
			multiplied = t.multiplyFineCodes(q, batch, i%batchSize, multiplied, &products)
		}
		// The embedding is within radius times its length of the point that the code approximates.
		radius := maxErrorSteps*f.sourceStep.expand() + 2*positionError
		if t.metric == vector.Cosine {
			// It bounds a sine, and the distance needs the chord.
			radius *= 1 + radius*radius
		}
		// bound is the distance under Dot, and otherwise |q - x|.
		var bound float64
		switch {
		case (q.norm == 0 || f.norm == 0) && t.metric == vector.Cosine:
			bounds[i] = 1
			continue
		case f.isFine() && q.norm > 0:
			bound = t.boundFineCode(q, f, products[i%batchSize])
		default:
			bound = t.boundOrdinaryCode(q, f, products[i%batchSize])
		}
		if t.metric == vector.Dot {
			bounds[i] = vector.RoundLowerBound(bound - radius*f.norm*q.norm)
			continue
		}
		bound = clampToPositive(bound - radius*f.norm - positionError*q.norm)
		bounds[i] = t.convertScore(bound * bound / 2)
	}
}

// boundOrdinaryCode applies the triangle inequality to the chords between directions.
func (t *Table) boundOrdinaryCode(q *Query, f *factors, levelProduct int32) float64 {
	var chord float64
	norms := q.norm * f.norm
	if norms > 0 {
		// These are the tangents of the angles by which the approximations deviate.
		codeError, queryError := float64(f.errorNorm), math.Sqrt(q.rounded.squaredError)/q.norm
		cosine := t.estimateProduct(q, f, levelProduct) / (norms * math.Sqrt((1+codeError*codeError)*(1+queryError*queryError)))
		chord = math.Sqrt(clampToPositive(2 - 2*cosine - 2*positionError))
		chord = clampToPositive(chord - codeError*(1+codeError*codeError) - queryError)
	}
	if t.metric == vector.Dot {
		return norms * (chord*chord/2 - 1)
	}
	return math.Sqrt((q.norm-f.norm)*(q.norm-f.norm) + norms*chord*chord)
}

func (t *Table) boundFineCode(q *Query, f *factors, levelProduct int32) float64 {
	errorNorm := f.norm * float64(f.errorNorm)
	approximationNorm := math.Sqrt(errorNorm*errorNorm - f.norm*f.norm*float64(f.weight))
	if t.metric == vector.Dot {
		return -t.estimateFineProduct(q, f, levelProduct) - q.norm*errorNorm - math.Sqrt(q.rounded.squaredError)*approximationNorm
	}
	square, residual := t.estimateFineSquare(q, f, levelProduct)
	roundingNorm := math.Sqrt(residual.rounded.squaredError) + positionError*approximationNorm
	return math.Sqrt(clampToPositive(square+errorNorm*errorNorm-2*roundingNorm*approximationNorm)) - errorNorm
}
