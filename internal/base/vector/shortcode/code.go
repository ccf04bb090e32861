package shortcode

import (
	"math"

	"github.com/lagbound/lagbound/internal/base/vector"
)

const (
	maxLevel = 15
	// levelStep is the step, in standard deviations, with which 16 uniform levels quantize a normal distribution best.
	levelStep   = 0.3352
	factorBytes = 32
	// The squared error of a normally distributed residual is 0.012 of |r|². A larger one comes from clipped components,
	// for which the scale would bias all others.
	maxSquaredError = 0.018
	// Below maxFineSquare of |x|², |r|² makes a fine code: its error is less than the rounding of an int8 query.
	maxFineSquare = 0.01
	// positionError bounds the distance, relative to its length, by which float32 arithmetic moves a point.
	positionError = 2e-6
	// The squared error is a difference of float32 sums. sumError bounds its rounding, in multiples of |r|².
	sumError = 1e-4
)

// prefixLengths are the numbers of components from which a link distance can be estimated.
var prefixLengths = [...]int{128, 256}

func getPrefixIndex(prefixLength int) int { return convertToInt(prefixLength > prefixLengths[0]) }

// half is the high half of a float32.
type half uint16

func roundToHalf(value float64) half   { return half((math.Float32bits(float32(value)) + 1<<15) >> 16) }
func roundUpToHalf(value float64) half { return half(math.Float32bits(float32(value))>>16 + 1) }
func (h half) expand() float64         { return float64(math.Float32frombits(uint32(h) << 16)) }

// factors holds lengths in multiples of norm, so that none overflows or underflows. The zero value is a zero vector.
//
// An ordinary code approximates x by weight * c + scale * (2*level - maxLevel). Both factors include one multiplier,
// which makes the error orthogonal to x. That error so affects only the part of a query that is orthogonal to x.
// A fine code has no such multiplier, and is compared with the query's own residual.
type factors struct {
	// norm is |x|.
	norm float64
	// weight is -|r|² in a fine code.
	weight, scale float32
	errorNorm     float32
	hash          uint32
	// prefixOffsets make the estimated distance of x from its own code 0, for each of prefixLengths.
	prefixOffsets [len(prefixLengths)]half
	// sourceStep is that of the int8 code that the code was computed from, or 0.
	sourceStep half
	anchorID   AnchorID
}

func (f *factors) isFine() bool { return f.weight < 0 }

// getAnchorWeight returns the multiple of c in the approximation of x.
func (f *factors) getAnchorWeight() float64 {
	if f.isFine() {
		return 1
	}
	return float64(f.weight)
}

// Code is a quantized embedding.
type Code struct {
	levels []byte
	factors
}

// Point is a rotated embedding. Its zero value is ready for use.
type Point struct {
	// Hash is stored with the code.
	Hash uint32
	// Query holds x.
	Query
	sourceStep half
	// isRounded says that Query.rounded is set, which only the choice of an anchor needs.
	isRounded bool
	// These are scratch memory.
	residual, approximation []float32
	code                    Code
}

// SetPoint stores embedding in point, at unit length for Cosine. It must be finite and have the table's dimensions.
func (t *Table) SetPoint(point *Point, embedding []float32) {
	t.SetRoundedPoint(point, embedding, 1, 0)
}

// SetRoundedPoint is SetPoint for the results of vector.CodeTable.DecodeCode. The bounds of its code also cover the
// rounding of the int8 code.
func (t *Table) SetRoundedPoint(point *Point, values []float32, multiplier, step float64) {
	if point.residual == nil {
		point.residual, point.approximation = make([]float32, t.length), make([]float32, t.length)
		point.code.levels = make([]byte, t.length/2)
	}
	norm := math.Sqrt(vector.ComputeProduct(values, values))
	t.setQuery(&point.Query, values, norm, multiplier)
	if point.isRounded, point.sourceStep = false, 0; step > 0 && point.norm > 0 {
		point.sourceStep = roundUpToHalf(step / (norm * multiplier))
	}
}

func (p *Point) round() {
	if !p.isRounded {
		p.rounded.step, p.isRounded = p.norm*float64(vector.Quantize(p.values, p.rounded.components))/math.MaxInt8, true
	}
}

// computeResidual stores r in point.residual, and returns |r|², both in multiples of the point's norm.
func (t *Table) computeResidual(point *Point, id AnchorID) float64 {
	copy(point.residual, point.values)
	t.addAnchorTo(point.residual, id, -1/point.norm)
	return multiplyValues(point.residual, point.residual)
}

// Encode stores the code of point in slot, relative to the nearest of the origin and candidates.
func (t *Table) Encode(slot uint32, point *Point, candidates []AnchorID) {
	code := &point.code
	code.factors = factors{norm: point.norm, hash: point.Hash, sourceStep: point.sourceStep}
	if point.norm == 0 {
		clear(code.levels)
	} else {
		code.anchorID, _ = t.selectAnchor(point, candidates)
		t.encodeResidual(code, point, t.computeResidual(point, code.anchorID))
	}
	t.SetCode(slot, code)
}

func (t *Table) encodeResidual(code *Code, point *Point, squaredResidual float64) {
	// A smaller residual is below the precision of the point, and its square may underflow.
	const minSquare = 1e-24
	residual, approximation := point.residual, point.approximation
	if squaredResidual < minSquare {
		clear(code.levels)
		code.weight = -minSquare
		return
	}
	quantize := func(step float64) (scale, squaredError float64) {
		quantizeResidual(residual, float32(1/step), code.levels)
		expandLevels(code.levels, 1, approximation)
		scale = squaredResidual / multiplyValues(approximation, residual)
		return scale, max(0, scale*scale*multiplyValues(approximation, approximation)-squaredResidual)
	}
	scale, squaredError := quantize(levelStep * math.Sqrt(squaredResidual/float64(t.length)))
	if squaredError > maxSquaredError*squaredResidual {
		scale, squaredError = quantize(float64(vector.FindLargestMagnitude(residual)) / ((maxLevel + 1) / 2))
	}
	squaredError += sumError * squaredResidual
	if squaredResidual < maxFineSquare {
		code.weight, code.scale, code.errorNorm = float32(-squaredResidual), float32(scale), float32(math.Sqrt(squaredError))
		return
	}
	x := point.values
	parallelError := scale*multiplyValues(x, approximation) - multiplyValues(x, residual)
	weight := 1 / (1 + parallelError)
	code.weight, code.scale = float32(weight), float32(weight*scale)
	code.errorNorm = float32(weight * math.Sqrt(max(0, squaredError-parallelError*parallelError)))
	for i, length := range prefixLengths {
		length = min(length, t.length)
		code.prefixOffsets[i] = roundToHalf(
			2*float64(code.scale)*multiplyValues(x[:length], approximation) - multiplyValues(residual[:length], residual))
	}
}

// HasPoint reports whether the code of slot has the hash of point, and the bounds that follow from it hold for point.
func (t *Table) HasPoint(slot uint32, point *Point) bool {
	f := t.getFactors(slot)
	if f.hash != point.Hash || !(math.Abs(f.norm-point.norm) <= float64Margin*f.norm) {
		return false
	}
	t.DecodeRotated(slot, point.approximation)
	distance := vector.ComputePreciseDistance(vector.L2, point.values, point.approximation)
	return distance <= float64(f.errorNorm)*(1+positionError)+positionError
}

// DecodeRotated stores the approximation of x in values, which has the padded length, in multiples of GetSlotNorm.
func (t *Table) DecodeRotated(slot uint32, values []float32) {
	code := t.GetCode(slot)
	expandLevels(code.levels, code.scale, values[:t.length])
	if code.norm > 0 {
		t.addAnchorTo(values, code.anchorID, code.getAnchorWeight()/code.norm)
	}
}

// DecodeSlot stores in values the point that the code of slot represents, in the space of vector.CodeTable.MapQuery.
func (t *Table) DecodeSlot(slot uint32, values []float32) {
	buffer := t.acquireDecodeBuffer()
	t.DecodeRotated(slot, *buffer)
	t.rotation.ApplyInverse(*buffer)
	vector.ScaleValues(values[:t.dimensions], *buffer, t.GetSlotNorm(slot))
	t.decodeBuffers.Put(buffer)
}
