package shortcode

import (
	"bytes"
	"fmt"
	"math"

	"github.com/lagbound/lagbound/internal/base/vector"
)

// anchorCacheLength is the number of anchors whose terms a query keeps.
const anchorCacheLength = 256

// Query is a rotated point q with its int8 approximation q', for one goroutine. Its zero value is ready for use.
type Query struct {
	values             []float32
	components         []byte
	step, componentSum float64
	// These are |q|², its inverse or 0, |q'|², |q' - q|², and <q' - q, q> / |q|².
	squaredNorm, inverseSquaredNorm, roundedSquaredNorm, squaredError, parallelError float64
	// anchorTags holds the ID plus 1 of the anchor in each element of anchorTerms, or 0.
	anchorTags  [anchorCacheLength]uint32
	anchorTerms [anchorCacheLength]anchorTerms
}

// anchorTerms splits q' into projection * c and a remainder, which is orthogonal to the anchor c.
type anchorTerms struct{ product, projection, squaredRemainder float64 }

// EncodeQuery stores embedding in query, reusing the buffers of query.
func (t *Table) EncodeQuery(query *Query, embedding []float32) error {
	if len(embedding) != t.dimensions {
		return fmt.Errorf("embedding has %d dimensions, expected %d", len(embedding), t.dimensions)
	}
	norm := math.Sqrt(vector.ComputeProduct(embedding, embedding))
	if !(norm <= math.MaxFloat64) {
		return fmt.Errorf("embedding has length %v, expected finite values", norm)
	}
	if query.values == nil {
		query.values, query.components = make([]float32, t.length), make([]byte, t.length)
	}
	t.rotateValues(query.values, embedding, norm)
	if t.metric == vector.Cosine && norm > 0 {
		norm = 1
	}
	step := query.quantize(query.values, norm)
	rotatedSquaredNorm := norm * norm * vector.ComputeProduct(query.values, query.values)
	vector.AddComponents(query.values, query.components, -step)
	query.squaredNorm, query.inverseSquaredNorm = norm*norm, 0
	if norm > 0 {
		query.inverseSquaredNorm = 1 / query.squaredNorm
	}
	query.squaredError = norm * norm * vector.ComputeProduct(query.values, query.values)
	query.parallelError = (query.roundedSquaredNorm - rotatedSquaredNorm - query.squaredError) / 2 * query.inverseSquaredNorm
	return nil
}

var unitComponents = bytes.Repeat([]byte{1}, vector.MaxDimensions)

// quantize sets q' from values, which is q in multiples of unit. It returns the step in multiples of unit.
func (q *Query) quantize(values []float32, unit float64) (step float32) {
	step = vector.Quantize(values, q.components) / math.MaxInt8
	q.step, q.componentSum = unit*float64(step), multiplyComponents(q.components, unitComponents)
	q.roundedSquaredNorm = q.step * q.step * multiplyComponents(q.components, q.components)
	clear(q.anchorTags[:])
	return step
}

func (t *Table) getAnchorTerms(query *Query, id AnchorID) *anchorTerms {
	if query.anchorTags[id%anchorCacheLength] != uint32(id)+1 {
		t.computeAnchorTerms(query, id)
	}
	return &query.anchorTerms[id%anchorCacheLength]
}

func (t *Table) computeAnchorTerms(query *Query, id AnchorID) {
	var terms anchorTerms
	if a := t.anchors.factors.Items[id]; a.squaredNorm > 0 {
		terms.product = query.step * a.step * multiplyComponents(query.components, t.getAnchorComponents(id))
		terms.projection = terms.product / a.squaredNorm
	}
	terms.squaredRemainder = clampToPositive(query.roundedSquaredNorm - terms.projection*terms.product)
	query.anchorTags[id%anchorCacheLength], query.anchorTerms[id%anchorCacheLength] = uint32(id)+1, terms
}
