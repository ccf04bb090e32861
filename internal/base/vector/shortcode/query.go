package shortcode

import (
	"bytes"
	"fmt"
	"math"

	"github.com/lagbound/lagbound/internal/base/vector"
)

// A query keeps its products with anchorCacheLength anchors, and its residuals from residualCacheLength.
const anchorCacheLength, residualCacheLength = 256, 32

// roundedVector approximates a vector by step times int8 components.
type roundedVector struct {
	components []byte
	// offset is maxLevel times the sum of the components.
	step, offset float64
	// squaredError is that of the approximation.
	squaredError float64
}

var unitComponents = bytes.Repeat([]byte{1}, vector.MaxDimensions)

func multiplyComponents(a, b []byte) float64 {
	var (
		firstRow [1]uint32
		product  [1]int32
	)
	vector.MultiplyComponents(a, b, firstRow[:], product[:])
	return float64(product[0])
}

// quantize approximates values times unit, with an error that is orthogonal to it. It returns the squared length
// of that vector, and overwrites scratch.
func (v *roundedVector) quantize(values []float32, unit float64, scratch []float32) (squaredNorm float64) {
	if v.components == nil {
		v.components = make([]byte, len(values))
	}
	vector.Quantize(values, v.components)
	clear(scratch)
	vector.AddComponents(scratch, v.components, 1)
	squaredNorm = unit * unit * vector.ComputeProduct(values, values)
	if v.step = 0; squaredNorm > 0 {
		v.step = squaredNorm / (unit * vector.ComputeProduct(values, scratch))
	}
	v.offset = maxLevel * multiplyComponents(v.components, unitComponents)
	v.squaredError = clampToPositive(v.step*v.step*multiplyComponents(v.components, v.components) - squaredNorm)
	return squaredNorm
}

// multiplyLevels converts a result of multiplyRows to the product with 2*level - maxLevel.
func (v *roundedVector) multiplyLevels(levelProduct int32) float64 {
	return v.step * (2*float64(levelProduct) - v.offset)
}

// Query is a rotated point q, for one goroutine. Its zero value is ready for use.
type Query struct {
	// values is q in multiples of norm, which is |q|.
	values, scratch []float32
	norm            float64
	rounded         roundedVector
	// epoch changes with the query. It is a multiple of maxAnchors.
	epoch     uint64
	anchors   [anchorCacheLength]anchorEntry
	residuals [residualCacheLength]queryResidual
}

// anchorEntry holds the product of an anchor with the rounded query. For a prefix, half of the anchor's squared prefix
// is subtracted.
type anchorEntry struct {
	// tag is the sum of the query's epoch and the anchor's ID.
	tag     uint64
	product float64
}

// queryResidual describes q - c for the fine codes of one anchor c.
type queryResidual struct {
	// tag is like that of an anchorEntry.
	tag     uint64
	rounded roundedVector
	// These are |q - c|² and <q, c>.
	squaredNorm, anchorProduct float64
}

// EncodeQuery stores embedding in query, reusing the buffers of query.
func (t *Table) EncodeQuery(query *Query, embedding []float32) error {
	if len(embedding) != t.dimensions {
		return fmt.Errorf("embedding has %d dimensions, expected %d", len(embedding), t.dimensions)
	}
	norm := math.Sqrt(vector.ComputeProduct(embedding, embedding))
	if !(norm <= math.MaxFloat64) {
		return fmt.Errorf("embedding has length %v, expected finite values", norm)
	}
	t.setQuery(query, embedding, norm, 1)
	query.rounded.quantize(query.values, query.norm, query.scratch)
	return nil
}

// setQuery stores values, whose length is norm, times multiplier. It does not set q.rounded.
func (t *Table) setQuery(q *Query, values []float32, norm, multiplier float64) {
	q.reset(t.length)
	clear(q.values)
	if q.norm = norm * multiplier; q.norm > 0 {
		vector.ScaleValues(q.values[:t.dimensions], values, 1/norm)
		t.rotation.Apply(q.values)
		if t.metric == vector.Cosine {
			q.norm = 1
		}
	}
}

func (q *Query) reset(length int) {
	if q.values == nil {
		q.values, q.scratch, q.rounded.components = make([]float32, length), make([]float32, length), make([]byte, length)
	}
	q.epoch += maxAnchors
}

func (q *Query) getTag(id AnchorID) uint64 { return q.epoch + uint64(id) }

// getAnchorProduct returns anchorEntry.product.
func (t *Table) getAnchorProduct(q *Query, id AnchorID) float64 {
	if q.anchors[id%anchorCacheLength].tag != q.getTag(id) {
		t.cacheAnchorProducts(q, []uint32{uint32(id)}, &[batchSize]int32{})
	}
	return q.anchors[id%anchorCacheLength].product
}

// cacheAnchorProducts takes up to batchSize anchors, and overwrites scratch.
func (t *Table) cacheAnchorProducts(q *Query, ids []uint32, scratch *[batchSize]int32) {
	components, anchors := q.rounded.components, t.anchors.factors.Items
	vector.PrefetchRows(anchors, 1, ids)
	vector.MultiplyRowPrefixes(components, t.anchors.components.Items, t.length, ids, scratch[:])
	for i, id := range ids {
		a := &anchors[id]
		product := a.step * float64(scratch[i])
		for parent := a.parentID; parent != originID; parent = anchors[parent].parentID {
			product += anchors[parent].step * multiplyComponents(components, t.getAnchorComponents(parent))
		}
		if product *= q.rounded.step; len(components) < t.length {
			product -= a.prefixSquaredNorms[getPrefixIndex(len(components))] / 2
		}
		q.anchors[id%anchorCacheLength] = anchorEntry{tag: q.getTag(AnchorID(id)), product: product}
	}
}

func (t *Table) getQueryResidual(q *Query, id AnchorID) *queryResidual {
	residual := &q.residuals[id%residualCacheLength]
	if residual.tag == q.getTag(id) {
		return residual
	}
	buffer := t.acquireDecodeBuffer()
	defer t.decodeBuffers.Put(buffer)
	values, unit := *buffer, max(math.Sqrt(t.anchors.factors.Items[id].squaredNorm), math.SmallestNonzeroFloat32)
	if t.metric == vector.Dot {
		clear(values)
		t.addAnchorTo(values, id, 1/unit)
		residual.anchorProduct = q.norm * unit * vector.ComputeProduct(q.values, values)
	}
	unit = max(unit, q.norm)
	vector.ScaleValues(values, q.values, q.norm/unit)
	t.addAnchorTo(values, id, -1/unit)
	residual.tag, residual.squaredNorm = q.getTag(id), residual.rounded.quantize(values, unit, q.scratch)
	return residual
}

func (t *Table) acquireDecodeBuffer() *[]float32 {
	if buffer, ok := t.decodeBuffers.Get().(*[]float32); ok {
		return buffer
	}
	return new(make([]float32, t.length))
}
