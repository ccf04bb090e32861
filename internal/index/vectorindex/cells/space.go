package cells

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/lagbound/lagbound/internal/base/vector"
)

const (
	// factorBytes follow the bits of a code: its offset and its scale, each the high half of a float32.
	factorBytes = 4
	// maxMagnitude keeps the squares and products of a point's components finite.
	maxMagnitude = 1e12
	// minUnit and maxUnit keep the factors of the rotation within the range of float32.
	minUnit, maxUnit = 1e-30, 1e30
)

// space maps embeddings to points: it subtracts an origin, rotates, and divides by a unit of length. The rotation
// gives all components the same variance, so that each bit of a code carries information. Centroids are stored as
// points, so the rotation is part of the stored form.
type space struct {
	metric     vector.Metric
	dimensions int
	// origin has the padded length of a point.
	origin   []float32
	unit     float32
	rotation *vector.Rotation
	// rotatedOrigin is the result of rotation for origin.
	rotatedOrigin []float32
}

func newSpace(metric vector.Metric, origin []float32, unit float32) *space {
	length := vector.GetPaddedLength(len(origin))
	s := &space{metric: metric, dimensions: len(origin), origin: make([]float32, length), unit: unit}
	copy(s.origin, origin)
	s.rotation, s.rotatedOrigin = vector.NewRotation(length, unit), slices.Clone(s.origin)
	s.rotation.Apply(s.rotatedOrigin)
	return s
}

func (s *space) getLength() int { return len(s.origin) }

func getRecordBytes(dimensions int) int { return vector.GetPaddedLength(dimensions)/8 + factorBytes }

// point is a vector of a space, with its int8 approximation.
type point struct {
	values     []float32
	components []byte
	// step times components approximates values, and has the squared length squaredNorm.
	step, squaredNorm float32
	// isOutOfRange says that the embedding is too far from the origin. The point is then the origin.
	isOutOfRange bool
	// These are the argument and the results of kernels.
	zero  [1]uint32
	sum   [1]int32
	score [1]float32
}

func newPoint(length int) *point {
	return &point{values: make([]float32, length), components: make([]byte, length)}
}

// transform turns the embedding at the start of p.values into a point.
func (s *space) transform(p *point) {
	clear(p.values[s.dimensions:])
	subtractOffsets(p.values, s.origin)
	s.rotation.Apply(p.values)
	p.quantize()
}

// transformRotated is transform for a result of Host.DecodeRotated.
func (s *space) transformRotated(p *point, norm float64) {
	vector.ScaleValues(p.values, p.values, norm/float64(s.unit))
	subtractOffsets(p.values, s.rotatedOrigin)
	p.quantize()
}

func (p *point) quantize() {
	largest := vector.Quantize(p.values, p.components)
	p.isOutOfRange = !(largest <= maxMagnitude)
	if p.isOutOfRange {
		clear(p.values)
		clear(p.components)
		largest = 0
	}
	p.step = largest / math.MaxInt8
	p.measureComponents()
}

// roundValues replaces the values by their int8 approximation.
func (p *point) roundValues() {
	clear(p.values)
	vector.AddComponents(p.values, p.components, p.step)
}

func (p *point) measureComponents() {
	vector.MultiplyComponents(p.components, p.components, p.zero[:], p.sum[:])
	p.squaredNorm = p.step * p.step * float32(p.sum[0])
}

var unitComponents = bytes.Repeat([]byte{1}, vector.MaxDimensions)

func sumComponents(components []byte) int32 {
	var sum [1]int32
	vector.MultiplyComponents(components, unitComponents, firstPositions[:1], sum[:])
	return sum[0]
}

func (p *point) sumComponents() int32 { return sumComponents(p.components) }

// centroid describes the int8 components of a cell's center.
type centroid struct {
	step, squaredNorm float32
	componentSum      int32
}

// encode stores in record the code of p relative to a centroid c. With the residual r = p - c and its signs b,
// the product of r and any u is about scale * <b, u>, with a standard error of errorPerScale * scale * |u|.
// Taking u = q - c, the squared distance from p to q is about |q - c|² + offset - 2 * scale * <b, q>.
func (p *point) encode(record []byte, c centroid, components []byte) {
	absoluteSum, squareSum := encodeResidual(p.values, components, c.step, record)
	var scale float32
	if absoluteSum > 0 {
		scale = roundFactor(squareSum / absoluteSum)
	}
	p.encodeFactors(record, c, components, scale, squareSum)
}

// encodeFactors completes a record that has its code. squareSum is |r|².
func (p *point) encodeFactors(record []byte, c centroid, components []byte, scale, squareSum float32) {
	factors := record[len(record)-factorBytes:]
	writeFactors(factors, 0, scale)
	// The offset is |r|² + 2 * scale * <b, c>.
	estimateScores(components, record, p.zero[:], p.score[:], estimator{
		base: squareSum, sumWeight: -4 * c.step, scaleWeight: 2 * c.step * float32(c.componentSum),
	})
	offset := roundFactor(p.score[0])
	if p.isOutOfRange {
		// No bound on its distance exceeds any limit.
		offset = float32(math.Inf(-1))
	}
	writeFactors(factors, offset, scale)
}

func writeFactors(data []byte, offset, scale float32) {
	binary.LittleEndian.PutUint32(data, math.Float32bits(offset)|math.Float32bits(scale)>>16)
}

// errorPerScale is the sine of the angle between a normally distributed vector and its signs, and
// lengthPerScale is the cosine.
const errorPerScale, lengthPerScale = 0.603, 0.798

func roundFactor(value float32) float32 {
	return math.Float32frombits((math.Float32bits(value) + 1<<15) &^ (1<<16 - 1))
}

// readFactors decodes the factors at the start of data.
func readFactors(data []byte) (offset, scale float32) {
	factors := binary.LittleEndian.Uint32(data)
	return math.Float32frombits(factors &^ (1<<16 - 1)), math.Float32frombits(factors << 16)
}
