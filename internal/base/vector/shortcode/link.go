package shortcode

import (
	"math"
	"math/bits"
	"slices"

	"github.com/lagbound/lagbound/internal/base/vector"
)

const (
	// sourceCacheLength covers the searches that a graph's worker interleaves.
	sourceCacheLength = 8
	// minLinkNorm keeps the link distances of Dot defined for zero vectors.
	minLinkNorm = math.SmallestNonzeroFloat32
)

// linkSource is a code as a query. Its rounded components may be a prefix.
type linkSource struct {
	Query
	slot uint32
	// factors identifies the code, because a slot may be reused.
	factors factors
	// offset is the part of a squared distance that depends only on the source.
	offset float64
	// hasValues says that Query.values is set, which only the distances to fine codes need.
	hasValues       bool
	fineTargetCount int
}

type linkSourceCache struct {
	// keys holds the slot and the prefix length of each of sources.
	keys      [sourceCacheLength]uint64
	sources   [sourceCacheLength]linkSource
	nextIndex int
}

// ListPrefixLengths returns the values of prefixLength in ascending order. The last is that of a whole code.
func (t *Table) ListPrefixLengths() []int {
	return append(slices.DeleteFunc(slices.Clone(prefixLengths[:]), func(length int) bool { return 2*length > t.length }),
		t.length)
}

func (t *Table) getLinkSource(cache *linkSourceCache, slot uint32, prefixLength int) *linkSource {
	key := uint64(prefixLength)<<32 | uint64(slot)
	index := slices.Index(cache.keys[:], key)
	if index < 0 {
		index, cache.nextIndex = cache.nextIndex, (cache.nextIndex+1)%sourceCacheLength
		cache.keys[index] = key
	} else if cache.sources[index].factors == *t.getFactors(slot) {
		return &cache.sources[index]
	}
	t.decodeLinkSource(&cache.sources[index], slot, prefixLength)
	return &cache.sources[index]
}

func (t *Table) decodeLinkSource(s *linkSource, slot uint32, prefixLength int) {
	s.reset(t.length)
	s.slot, s.factors, s.hasValues, s.fineTargetCount = slot, *t.getFactors(slot), false, 0
	f, v := &s.factors, &s.rounded
	s.norm, v.components = f.norm, v.components[:prefixLength]
	a := &t.anchors.factors.Items[f.anchorID]
	if a.depth > 1 {
		t.decodeSourceValues(s)
		t.roundSourceValues(s)
		return
	}
	anchorStep, levelScale := f.getAnchorWeight()*a.step, f.norm*float64(f.scale)
	v.step = anchorStep + levelScale*maxLevel/math.MaxInt8 + math.SmallestNonzeroFloat64
	sum, squareSum := combineLevels(t.getLevels(slot), t.getAnchorComponents(f.anchorID), v.components,
		int16(anchorStep/v.step*math.MaxInt16), int16(levelScale/v.step*levelWeightUnit))
	t.setSourceOffsets(s, float64(sum), float64(squareSum))
}

// roundSourceValues fills the rounded components of s from its values.
func (t *Table) roundSourceValues(s *linkSource) {
	v := &s.rounded
	v.step = s.norm * float64(vector.Quantize(s.values[:len(v.components)], v.components)) / math.MaxInt8
	t.setSourceOffsets(s, multiplyComponents(v.components, unitComponents), multiplyComponents(v.components, v.components))
}

// setSourceOffsets takes the sum of the rounded components of s, and that of their squares.
func (t *Table) setSourceOffsets(s *linkSource, sum, squareSum float64) {
	v, errorNorm := &s.rounded, s.norm*float64(s.factors.errorNorm)
	v.offset = maxLevel * sum
	// The source's error adds its square to each distance from the decoded point.
	s.offset = v.step*v.step*squareSum - errorNorm*errorNorm*float64(len(v.components))/float64(t.length)
}

// LinkSource is a point without a slot, as the source of link distances. Its zero value is ready for use.
type LinkSource struct{ linkSource }

// SetLinkSource stores in source the product of values and multiplier, as vector.CodeTable.DecodeCode returns them.
func (t *Table) SetLinkSource(source *LinkSource, values []float32, multiplier float64) {
	s := &source.linkSource
	t.setQuery(&s.Query, values, math.Sqrt(vector.ComputeProduct(values, values)), multiplier)
	s.hasValues, s.fineTargetCount, s.rounded.components = true, 0, s.rounded.components[:0]
}

// EstimateLinkDistancesFrom is EstimateLinkDistances for a source without a slot.
func (t *Table) EstimateLinkDistancesFrom(source *LinkSource, slots []uint32, prefixLength int, distances []float32) {
	s := &source.linkSource
	if len(s.rounded.components) != prefixLength {
		s.reset(t.length)
		s.rounded.components = s.rounded.components[:prefixLength]
		t.roundSourceValues(s)
	}
	t.estimateLinks(s, slots, distances)
}

func (t *Table) decodeSourceValues(s *linkSource) {
	if !s.hasValues {
		t.DecodeRotated(s.slot, s.values)
		s.hasValues = true
	}
}

// EstimateLinkDistances estimates the results of vector.CodeTable.ComputeLinkDistances from prefixLength components,
// which is an element of ListPrefixLengths. They are not quite symmetric.
func (t *Table) EstimateLinkDistances(sourceSlot uint32, slots []uint32, prefixLength int, distances []float32) {
	cache, ok := t.linkSources.Get().(*linkSourceCache)
	if !ok {
		cache = &linkSourceCache{}
	}
	t.estimateLinks(t.getLinkSource(cache, sourceSlot, prefixLength), slots, distances)
	t.linkSources.Put(cache)
}

func (t *Table) estimateLinks(s *linkSource, slots []uint32, distances []float32) {
	var (
		products [batchSize]int32
		squares  [batchSize]float64
	)
	for start := 0; start < len(slots); start += batchSize {
		batch := slots[start:min(len(slots), start+batchSize)]
		t.multiplyBatch(&s.Query, batch, &products)
		for remaining := t.estimateOrdinaryLinks(s, batch, &products, &squares); remaining != 0; remaining &= remaining - 1 {
			i := bits.TrailingZeros64(remaining)
			squares[i] = t.estimateUnusualLink(s, batch[i], products[i])
		}
		// A negative estimate is noise, and a distance of 0 would make a graph treat distinct embeddings as copies.
		if output := distances[start:][:len(batch)]; t.metric == vector.Cosine {
			for i, square := range squares[:len(output)] {
				output[i] = float32(math.Abs(square) * 0.5)
			}
		} else {
			for i, slot := range batch {
				output[i] = convertToLinkDistance(t.metric, math.Abs(squares[i]), s.norm, t.GetSlotNorm(slot))
			}
		}
	}
}

// estimateOrdinaryLinks is like estimateOrdinaryScores, for squared Euclidean distances.
func (t *Table) estimateOrdinaryLinks(
	s *linkSource, slots []uint32, products *[batchSize]int32, squares *[batchSize]float64,
) (remaining uint64) {
	prefixLength, offset := len(s.rounded.components), s.offset
	isWhole, prefixIndex, extrapolation :=
		prefixLength == t.length, getPrefixIndex(prefixLength), float64(t.length)/float64(prefixLength)
	productWeight, productOffset := 4*s.rounded.step, 2*s.rounded.step*s.rounded.offset
	for i, slot := range slots {
		f, index := t.getFactors(slot), uint(i)%batchSize
		entry := &s.anchors[f.anchorID%anchorCacheLength]
		if entry.tag != s.getTag(f.anchorID) || f.isFine() {
			remaining |= 1 << index
		}
		levelTerm := float64(f.scale) * (productOffset - productWeight*float64(products[index]))
		if isWhole {
			squares[index] = offset - 2*float64(f.weight)*entry.product + f.norm*(f.norm+levelTerm)
		} else {
			squares[index] = extrapolation * (offset - 2*entry.product +
				f.norm*(f.norm*f.prefixOffsets[prefixIndex&1].expand()+levelTerm))
		}
	}
	return remaining
}

// estimateUnusualLink is like estimateUnusualScore.
func (t *Table) estimateUnusualLink(s *linkSource, slot uint32, levelProduct int32) float64 {
	f := t.getFactors(slot)
	if f.isFine() {
		return t.estimateFineLink(s, slot, f)
	}
	var squares [batchSize]float64
	t.getAnchorProduct(&s.Query, f.anchorID)
	t.estimateOrdinaryLinks(s, []uint32{slot}, &[batchSize]int32{levelProduct}, &squares)
	return squares[0]
}

func (t *Table) estimateFineLink(s *linkSource, slot uint32, f *factors) float64 {
	t.decodeSourceValues(s)
	sourceError, targetError := s.norm*float64(s.factors.errorNorm), f.norm*float64(f.errorNorm)
	// A residual costs as much as decoding several targets, so only the source of a search gains from many.
	const minSearchTargets = 64
	if s.fineTargetCount++; f.anchorID == s.factors.anchorID || s.fineTargetCount > minSearchTargets {
		square, _ := t.estimateFineSquare(&s.Query, f, t.multiplyFineCode(&s.Query, slot))
		return square - sourceError*sourceError
	}
	t.DecodeRotated(slot, s.scratch)
	if s.norm == 0 {
		return f.norm * f.norm
	}
	if f.norm != s.norm {
		vector.ScaleValues(s.scratch, s.scratch, f.norm/s.norm)
	}
	distance := s.norm * vector.ComputePreciseDistance(vector.L2, s.values, s.scratch)
	return distance*distance - sourceError*sourceError - targetError*targetError
}

// multiplyFineCode is multiplyFineCodes for one slot.
func (t *Table) multiplyFineCode(q *Query, slot uint32) int32 {
	var products [batchSize]int32
	t.multiplyFineCodes(q, []uint32{slot}, 0, 0, &products)
	return products[0]
}

// convertToLinkDistance takes the squared Euclidean distance between two points, and their lengths, under L2 or Dot.
func convertToLinkDistance(metric vector.Metric, square, normA, normB float64) float32 {
	distance := math.Sqrt(square)
	if metric == vector.Dot {
		distance /= (normA + minLinkNorm) * (normB + minLinkNorm)
	}
	return vector.RoundDistance(distance)
}
