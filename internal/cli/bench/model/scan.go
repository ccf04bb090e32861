package model

import (
	"math"
	"slices"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

// roundingMargin covers float32 rounding in a bound, relative to a vector's length.
const roundingMargin = 1e-3

// quantization describes the int8 components of a vector.
type quantization struct {
	// scale times the components differs from the vector by at most errorLength.
	scale, length, errorLength float32
}

func quantizeVector(values []float32, components []byte) quantization {
	scale := vector.Quantize(values, components) / math.MaxInt8
	var squaredLength, squaredError float32
	for i, value := range values {
		difference := value - scale*float32(int8(components[i]))
		squaredLength += value * value
		squaredError += difference * difference
	}
	length := math.Sqrt(float64(squaredLength))
	return quantization{scale, float32(length), float32(math.Sqrt(float64(squaredError)) + roundingMargin*length)}
}

// computeMinSquaredDistance bounds the distance of two vectors, given the product of their components.
func computeMinSquaredDistance(a, b *quantization, product int32) float32 {
	maxProduct := a.scale*b.scale*float32(product) + a.errorLength*(b.length+b.errorLength) + a.length*b.errorLength
	return a.length*a.length + b.length*b.length - 2*maxProduct
}

// anyPrice is the price bucket of the searches without a price range.
const anyPrice = math.MaxUint32

// computePriceBucket divides each doubling of the price into 64 buckets.
func computePriceBucket(price int64) uint32 { return math.Float32bits(float32(max(price, 1))) >> 17 }

// searchKey has a search's seller, or else one of its categories, or neither.
type searchKey struct {
	keyword     string
	priceBucket uint32
}

// searchTable indexes searches by filter, so that a listing is compared only with those that it may match.
type searchTable struct {
	searches      []Search
	components    []byte
	quantizations []quantization
	indexesByKey  map[searchKey][]uint32
}

func newSearchTable(searches []Search, dimensions int) *searchTable {
	stride := vector.GetPaddedLength(dimensions)
	t := &searchTable{searches: searches, components: make([]byte, len(searches)*stride), indexesByKey: map[searchKey][]uint32{}}
	for i, search := range searches {
		t.quantizations = append(t.quantizations, quantizeVector(search.Embedding, t.components[i*stride:][:stride]))
		t.addFilter(search.Filter, uint32(i))
	}
	return t
}

func (t *searchTable) addFilter(filter workload.Filter, searchIndex uint32) {
	keywords := filter.Categories
	if filter.Seller != "" || len(keywords) == 0 {
		keywords = []string{filter.Seller}
	}
	first, last := uint32(anyPrice), uint32(anyPrice)
	if filter.Price != (workload.Range{}) {
		first, last = computePriceBucket(filter.Price.Min), computePriceBucket(filter.Price.End)
	}
	for _, keyword := range keywords {
		for offset := range last - first + 1 {
			key := searchKey{keyword, first + offset}
			t.indexesByKey[key] = append(t.indexesByKey[key], searchIndex)
		}
	}
}

// appendSearches appends a superset of the searches that match fields. No seller has the name of a category.
func (t *searchTable) appendSearches(buffer []uint32, fields workload.Fields) []uint32 {
	for _, keyword := range [...]string{fields.Seller, fields.Category, ""} {
		buffer = append(buffer, t.indexesByKey[searchKey{keyword, anyPrice}]...)
		buffer = append(buffer, t.indexesByKey[searchKey{keyword, computePriceBucket(fields.Price)}]...)
	}
	return buffer
}

// scan is one worker of FindNearest. It computes an exact distance only where int8 codes cannot exclude a listing.
type scan struct {
	model *Model
	table *searchTable
	k     int
	// nearest holds Euclidean distances, and squaredLimits the square of each search's kth.
	nearest       [][]Neighbor
	squaredLimits []float32

	embedding     []float32
	components    []byte
	searchIndexes []uint32
	products      []int32
}

func newScan(model *Model, table *searchTable, k int) *scan {
	searchCount, dimensions := len(table.searches), model.generator.GetDimensions()
	return &scan{
		model: model, table: table, k: k, nearest: make([][]Neighbor, searchCount),
		squaredLimits: slices.Repeat([]float32{math.MaxFloat32}, searchCount),
		embedding:     make([]float32, dimensions), components: make([]byte, vector.GetPaddedLength(dimensions)),
		searchIndexes: make([]uint32, searchCount), products: make([]int32, searchCount),
	}
}

func (s *scan) visitSlot(slot uint32) {
	acknowledged, written := s.model.getAcknowledgedWithTime(slot)
	if !acknowledged.isLive {
		return
	}
	fields := s.model.generator.ComputeFields(acknowledged.listing)
	searchIndexes := s.table.appendSearches(s.searchIndexes[:0], fields)
	if len(searchIndexes) == 0 {
		return
	}
	s.model.generator.FillEmbedding(s.embedding, acknowledged.listing)
	quantized := quantizeVector(s.embedding, s.components)
	vector.MultiplyComponents(s.components, s.table.components, searchIndexes, s.products[:len(searchIndexes)])
	for i, index := range searchIndexes {
		if computeMinSquaredDistance(&s.table.quantizations[index], &quantized, s.products[i]) > s.squaredLimits[index] {
			continue
		}
		search := &s.table.searches[index]
		if search.Filter.Matches(fields) && (search.UnchangedSince.IsZero() || written.Before(search.UnchangedSince)) {
			distance := vector.ComputeDistance(vector.L2, search.Embedding, s.embedding)
			s.nearest[index] = insertNeighbor(s.nearest[index], Neighbor{acknowledged.listing, distance}, s.k)
			limit := getDistanceLimit(s.nearest[index], s.k)
			s.squaredLimits[index] = limit * limit
		}
	}
}
