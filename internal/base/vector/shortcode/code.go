package shortcode

import (
	"bytes"
	"math"

	"github.com/lagbound/lagbound/internal/base/vector"
)

const (
	maxLevel = 15
	// levelStep is the step, in standard deviations, with which 16 uniform levels quantize a normal distribution best.
	levelStep   = 0.3352
	factorBytes = 16
	roundedFlag = 1 << 15
)

// factors holds lengths in multiples of the code's unit, so that none overflows or underflows.
type factors struct {
	scale float32
	// squaredNorm is |x|².
	squaredNorm float32
	anchorID    AnchorID
	// unitBits is the high quarter of a float64: Point.step, rounded up, with roundedFlag as its sign.
	unitBits uint16
	// These are the high halves of float32 values: |e|, rounded up, and <e, c>.
	errorNormBits, anchorErrorBits uint16
}

func (f *factors) getUnit() float64 {
	return math.Float64frombits(uint64(f.unitBits&^roundedFlag) << 48)
}

// IsRounded reports whether the code was computed from an int8 code instead of an embedding.
func (f *factors) IsRounded() bool { return f.unitBits&roundedFlag != 0 }

func expandHalf(bits uint16) float64 { return float64(math.Float32frombits(uint32(bits) << 16)) }

// Code is a quantized embedding.
type Code struct {
	levels []byte
	factors
}

// Equal reports whether two codes of one table are identical.
func (c *Code) Equal(other *Code) bool {
	return c.factors == other.factors && bytes.Equal(c.levels, other.levels)
}

// GetAnchorID returns the anchor that the code is relative to.
func (c *Code) GetAnchorID() AnchorID { return c.anchorID }

// Point is a rotated embedding. Its zero value is ready for use.
type Point struct {
	// values is x in multiples of step, which is that of a plain int8 code of the embedding.
	values    []float32
	step      float64
	isRounded bool
	// components times componentStep approximates x, for the choice of an anchor.
	components    []byte
	componentStep float64
	// These are scratch memory of Encode.
	center, residual, approximation []float32
}

// SetPoint stores embedding in point, at unit length for Cosine. It must be finite and have the table's dimensions.
func (t *Table) SetPoint(point *Point, embedding []float32) {
	multiplier := 1.0
	if t.metric == vector.Cosine {
		if squaredNorm := vector.ComputeProduct(embedding, embedding); squaredNorm > 0 {
			multiplier = 1 / math.Sqrt(squaredNorm)
		}
	}
	t.SetRoundedPoint(point, embedding, multiplier)
	point.isRounded = false
}

// SetRoundedPoint is SetPoint for the results of vector.CodeTable.DecodeCode. The bounds of its code also cover the
// rounding of the int8 code.
func (t *Table) SetRoundedPoint(point *Point, values []float32, multiplier float64) {
	if point.values == nil {
		point.values, point.components = make([]float32, t.length), make([]byte, t.length)
	}
	valueStep := float64(vector.FindLargestMagnitude(values)) / math.MaxInt8
	point.step, point.isRounded = multiplier*valueStep, true
	t.rotateValues(point.values, values, valueStep)
	point.componentStep = point.step * float64(vector.Quantize(point.values, point.components)) / math.MaxInt8
}

// rotateValues stores values in rotated, in multiples of unit, which is 0 only if all values are.
func (t *Table) rotateValues(rotated, values []float32, unit float64) {
	clear(rotated)
	if unit > 0 {
		multiplier := 1 / unit
		for i, value := range values {
			rotated[i] = float32(float64(value) * multiplier)
		}
		t.rotation.Apply(rotated)
	}
}

// Encode stores the code of point in code, reusing the buffer of code, which must not come from GetCode. anchorID
// is a result of FindAnchor for point, at this or an earlier time. The code is the same on every CPU.
func (t *Table) Encode(code *Code, point *Point, anchorID AnchorID) {
	if code.levels == nil {
		code.levels = make([]byte, t.length/2)
	}
	if point.center == nil {
		point.center, point.residual = make([]float32, t.length), make([]float32, t.length)
		point.approximation = make([]float32, t.length)
	}
	code.factors = factors{anchorID: anchorID, unitBits: uint16((math.Float64bits(point.step) + 1<<48 - 1) >> 48)}
	if point.isRounded {
		code.unitBits |= roundedFlag
	}
	if point.step == 0 {
		clear(code.levels)
		return
	}
	center, residual, approximation := point.center, point.residual, point.approximation
	clear(center)
	vector.AddComponents(center, t.getAnchorComponents(anchorID), float32(t.anchors.factors.Items[anchorID].step/point.step))
	for i, value := range point.values {
		residual[i] = value - center[i]
	}
	squaredResidual := vector.ComputeProduct(residual, residual)
	var multiplier, scale float32
	if squaredResidual > 0 {
		multiplier = float32(1 / (levelStep * math.Sqrt(squaredResidual/float64(t.length))))
	}
	quantizeResidual(residual, multiplier, code.levels, approximation)
	if squaredResidual > 0 {
		scale = float32(squaredResidual / vector.ComputeProduct(approximation, residual))
	}
	residualError := approximation
	for i, value := range approximation {
		// The conversion prevents a fused multiply-add.
		residualError[i] = float32(scale*value) - residual[i]
	}

	ratio := point.step / code.getUnit()
	code.scale = float32(ratio * float64(scale))
	code.squaredNorm = float32(ratio * ratio * vector.ComputeProduct(point.values, point.values))
	errorNorm := float32(ratio * math.Sqrt(vector.ComputeProduct(residualError, residualError)))
	anchorError := float32(ratio * ratio * vector.ComputeProduct(residualError, center))
	code.errorNormBits = uint16((math.Float32bits(errorNorm) + 1<<16 - 1) >> 16)
	code.anchorErrorBits = uint16((math.Float32bits(anchorError) + 1<<15) >> 16)
}

// quantizeResidual packs the level of each component of residual times multiplier, and stores 2*level - maxLevel
// in approximation.
func quantizeResidual(residual []float32, multiplier float32, levels []byte, approximation []float32) {
	computeLevel := func(value float32) int32 {
		// The conversion prevents a fused multiply-add.
		return min(maxLevel, max(0, int32(float32(value*multiplier)+(maxLevel+1)/2)))
	}
	for start := 0; start < len(residual); start += blockLength {
		block, output := (*[blockLength]float32)(residual[start:]), (*[blockLength]float32)(approximation[start:])
		pairs := (*[blockBytes]byte)(levels[start/2:])
		for i := range pairs {
			low, high := computeLevel(block[i]), computeLevel(block[i+blockBytes])
			pairs[i] = byte(low | high<<4)
			output[i], output[i+blockBytes] = levelValues[low&maxLevel], levelValues[high&maxLevel]
		}
	}
}

// levelValues holds 2*level - maxLevel.
var levelValues = [maxLevel + 1]float32{-15, -13, -11, -9, -7, -5, -3, -1, 1, 3, 5, 7, 9, 11, 13, 15}

// decodeRotated stores the approximation of x in values, in multiples of the unit that it returns.
func (t *Table) decodeRotated(slot uint32, values []float32) (unit float64) {
	code := t.GetCode(slot)
	if unit = code.getUnit(); unit == 0 {
		clear(values)
		return 0
	}
	expandLevels(code.levels, code.scale, values[:t.length])
	vector.AddComponents(values, t.getAnchorComponents(code.anchorID), float32(t.anchors.factors.Items[code.anchorID].step/unit))
	return unit
}

// DecodeSlot stores in values the point that the code of slot represents, in the space of vector.CodeTable.MapQuery.
func (t *Table) DecodeSlot(slot uint32, values []float32) {
	buffers := t.acquireLinkBuffers()
	defer t.linkBuffers.Put(buffers)
	unit := t.decodeRotated(slot, buffers.values)
	t.rotation.ApplyInverse(buffers.values)
	for i, value := range buffers.values[:t.dimensions] {
		values[i] = vector.RoundDistance(unit * float64(value))
	}
}

// ComputeSlotNorm returns the length of the point that the code of slot was computed from.
func (t *Table) ComputeSlotNorm(slot uint32) float64 {
	f := &t.factors.Items[slot]
	return f.getUnit() * math.Sqrt(float64(f.squaredNorm))
}
