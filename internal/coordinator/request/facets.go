package request

import (
	"cmp"
	"maps"
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/fieldtype"
	"github.com/lagbound/lagbound/internal/base/record"
)

const (
	defaultFacetLimit = 10
	maxBoundaryCount  = 100
	// maxFacetValues bounds the sum of a request's limits.
	maxFacetValues = 4000
)

// Facet is a validated facet. A field that is stored as integers has Boundaries, and one that is counted by value
// has a Limit. A bool has both.
type Facet struct {
	Field      record.Field
	Limit      int
	Boundaries []int64
	// ExcludesOwnFilter ignores the filter's top-level condition on Field.
	ExcludesOwnFilter bool
}

// ParseFacets validates the facets of a request, and returns them in order of name.
func ParseFacets(schema *record.Schema, messages map[string]*lagboundv1.Facet) ([]Facet, error) {
	if len(messages) == 0 {
		return nil, newInvalidError("facets is empty, expected at least 1 field")
	}
	facets, valueCount := make([]Facet, 0, len(messages)), 0
	for _, name := range slices.Sorted(maps.Keys(messages)) {
		field, err := findIndexedField(schema, "facets", name)
		if err != nil {
			return nil, err
		}
		facet, err := parseFacet(field, messages[name])
		if err != nil {
			return nil, addParameter(err, "facets.%s", name)
		}
		facets, valueCount = append(facets, facet), valueCount+facet.Limit
	}
	if valueCount > maxFacetValues {
		return nil, newInvalidError("the limits of facets add up to %d, above the limit of %d", valueCount, maxFacetValues)
	}
	return facets, nil
}

func parseFacet(field record.Field, message *lagboundv1.Facet) (facet Facet, err error) {
	if message == nil {
		message = &lagboundv1.Facet{}
	}
	facet.Field, facet.ExcludesOwnFilter = field, message.ExcludeOwnFilter
	if field.LogicalType == record.GeoPoint {
		return facet, newInvalidError(" names a geo_point field, expected a field of another type")
	}
	if field.Type == record.Int64 && field.LogicalType != record.Bool {
		if message.Limit != nil {
			return facet, newInvalidError(" has a limit, expected only boundaries for a field of type %s", field.GetTypeName())
		}
		facet.Boundaries, err = parseBoundaries(field, message)
		return facet, err
	}
	if len(message.Boundaries)+len(message.TypedBoundaries) > 0 {
		return facet, newInvalidError(" has boundaries, expected only a limit for a %s field", field.GetTypeName())
	}
	if field.LogicalType == record.Bool {
		facet.Boundaries = []int64{1}
	}
	facet.Limit, err = parseCount(".limit", message.Limit, defaultFacetLimit, record.MaxResultCount)
	return facet, err
}

// parseBoundaries returns the stored form of the boundaries of message.
func parseBoundaries(field record.Field, message *lagboundv1.Facet) (boundaries []int64, err error) {
	operands := slices.Clip(message.TypedBoundaries)
	if len(operands) > 0 && len(message.Boundaries) > 0 {
		return nil, newInvalidError(" has boundaries and typed_boundaries, expected only one of them")
	}
	if count := len(operands) + len(message.Boundaries); count < 1 || count > maxBoundaryCount {
		return nil, newInvalidError(".boundaries has %d elements, expected 1 to %d", count, maxBoundaryCount)
	}
	for _, boundary := range message.Boundaries {
		operands = append(operands, fieldtype.NewInt64(boundary))
	}
	for i, operand := range operands {
		value, err := parseOperand(field, operand)
		if err != nil {
			return nil, addParameter(err, ".boundaries[%d]", i)
		}
		if i > 0 && value.Int64 <= boundaries[i-1] {
			return nil, newInvalidError(".boundaries[%d] is %.64s, expected more than the previous element, %.64s",
				i, fieldtype.FormatText(operand), fieldtype.FormatText(operands[i-1]))
		}
		boundaries = append(boundaries, value.Int64)
	}
	return boundaries, nil
}

// ListRangeBuckets returns the buckets for counts, which has one element more than Boundaries.
func (f *Facet) ListRangeBuckets(counts []uint64) (buckets []*lagboundv1.FacetBucket) {
	if f.Field.LogicalType == record.Bool {
		return f.listBoolBuckets(counts)
	}
	for i, count := range counts {
		bucket := &lagboundv1.FacetBucket{Count: count}
		if i > 0 {
			bucket.Gte, bucket.TypedGte = f.encodeBoundary(i - 1)
		}
		if i < len(f.Boundaries) {
			bucket.Lt, bucket.TypedLt = f.encodeBoundary(i)
		}
		buckets = append(buckets, bucket)
	}
	return buckets
}

func (f *Facet) encodeBoundary(index int) (*int64, *lagboundv1.Value) {
	if f.Field.LogicalType == "" {
		return new(f.Boundaries[index]), nil
	}
	return nil, fieldtype.Get(f.Field).EncodeMessage(record.NewInt64(f.Boundaries[index]))
}

// listBoolBuckets orders and limits the values as for keywords.
func (f *Facet) listBoolBuckets(counts []uint64) (buckets []*lagboundv1.FacetBucket) {
	for i, count := range counts {
		if count > 0 {
			buckets = append(buckets, &lagboundv1.FacetBucket{TypedValue: fieldtype.NewBool(i > 0), Count: count})
		}
	}
	slices.SortStableFunc(buckets, func(a, b *lagboundv1.FacetBucket) int { return cmp.Compare(b.Count, a.Count) })
	return buckets[:min(len(buckets), f.Limit)]
}
