package shortcode

import (
	"math"

	"github.com/lagbound/lagbound/internal/base/vector"
)

const (
	// sourceCacheLength covers the searches that a graph's worker interleaves, and the neighbors that it selects.
	sourceCacheLength = 64
	// minLinkNorm keeps the link distances of Dot defined for zero vectors.
	minLinkNorm = math.SmallestNonzeroFloat32
)

// linkSource is a decoded code, which takes as long to compute as many distances.
type linkSource struct {
	// code identifies the entry, because a slot may be reused.
	code  Code
	query Query
}

type linkBuffers struct {
	values  []float32
	sources [sourceCacheLength]*linkSource
}

func (t *Table) acquireLinkBuffers() *linkBuffers {
	if buffers, ok := t.linkBuffers.Get().(*linkBuffers); ok {
		return buffers
	}
	return &linkBuffers{values: make([]float32, t.length)}
}

func (t *Table) getLinkSource(buffers *linkBuffers, slot uint32) *linkSource {
	entry, code := &buffers.sources[slot%sourceCacheLength], t.GetCode(slot)
	if *entry == nil {
		*entry = &linkSource{query: Query{components: make([]byte, t.length)}}
	}
	source := *entry
	if !source.code.Equal(&code) {
		source.code = Code{levels: append(source.code.levels[:0], code.levels...), factors: code.factors}
		source.query.quantize(buffers.values, t.decodeRotated(slot, buffers.values))
	}
	return source
}

// ComputeLinkDistances estimates the results of vector.CodeTable.ComputeLinkDistances. They are not quite symmetric.
func (t *Table) ComputeLinkDistances(sourceSlot uint32, slots []uint32, distances []float32) {
	buffers := t.acquireLinkBuffers()
	defer t.linkBuffers.Put(buffers)
	source, sourceNorm := t.getLinkSource(buffers, sourceSlot), t.ComputeSlotNorm(sourceSlot)
	// The source's error adds its square to each squared distance.
	errorNorm := source.code.getUnit() * expandHalf(source.code.errorNormBits)
	offset := source.query.roundedSquaredNorm - errorNorm*errorNorm
	var (
		products [batchSize]int32
		p        productEstimate
	)
	for i, slot := range slots {
		if i%batchSize == 0 {
			t.multiplyBatch(&source.query, slots[i:], &products)
		}
		t.estimateProduct(&source.query, slot, products[i%batchSize], &p)
		squaredDistance := clampToPositive(offset + p.squaredNorm - 2*p.product)
		switch {
		case t.metric == vector.L2:
			distances[i] = vector.RoundDistance(math.Sqrt(squaredDistance))
		case t.metric == vector.Dot:
			norms := (sourceNorm + minLinkNorm) * (math.Sqrt(p.squaredNorm) + minLinkNorm)
			distances[i] = vector.RoundDistance(math.Sqrt(squaredDistance) / norms)
		case sourceNorm == 0 || p.squaredNorm == 0:
			distances[i] = 1
		default:
			distances[i] = float32(squaredDistance / 2)
		}
	}
}
