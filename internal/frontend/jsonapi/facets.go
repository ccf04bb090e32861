package jsonapi

import (
	"slices"
	"strconv"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/fieldtype"
)

var (
	facetsKeys  = slices.Concat([]string{"filter", "facets", "consistency", "allow_partial"}, summaryKeys)
	facetKeys   = []string{"limit", "boundaries", "exclude_own_filter"}
	groupByKeys = []string{"field", "limit"}
)

// DecodeFacetsRequest decodes the body of a request for facets.
func DecodeFacetsRequest(input Input) (*lagboundv1.FacetsRequest, error) {
	return decode(input, func(d *decoder, request *lagboundv1.FacetsRequest) error {
		var options queryOptions
		err := d.readOptions(facetsKeys, func(key string) error { return d.readQueryOption(key, &options) })
		request.Facets, request.TimeoutMs, request.SampleSize = options.facets, options.timeoutMs, options.sampleSize
		request.Filter, request.Consistency, request.AllowPartial = options.filter, options.consistency, options.allowPartial
		return err
	})
}

func (d *decoder) readFacet() (*lagboundv1.Facet, error) {
	facet := &lagboundv1.Facet{}
	return facet, d.readOptions(facetKeys, func(key string) (err error) {
		switch key {
		case "limit":
			facet.Limit, err = readOptionalUnsigned[uint32](d)
		case "exclude_own_filter":
			facet.ExcludeOwnFilter, err = d.readBool()
		case "boundaries":
			var boundaries *lagboundv1.ValueList
			boundaries, err = d.readValueList()
			SetBoundaries(facet, boundaries.Values)
		}
		return err
	})
}

// SetBoundaries prefers Facet.Boundaries, which a node of release 0.5.0 also reads.
func SetBoundaries(facet *lagboundv1.Facet, boundaries []*lagboundv1.Value) {
	for _, boundary := range boundaries {
		if _, isInt64 := boundary.GetKind().(*lagboundv1.Value_Int64); !isInt64 {
			facet.Boundaries, facet.TypedBoundaries = nil, boundaries
			return
		}
		facet.Boundaries = append(facet.Boundaries, boundary.GetInt64())
	}
}

func (d *decoder) readGroupBy() (*lagboundv1.GroupBy, error) {
	groupBy := &lagboundv1.GroupBy{}
	return groupBy, d.readOptions(groupByKeys, func(key string) (err error) {
		if key == "field" {
			groupBy.Field, err = d.readString()
		} else {
			groupBy.Limit, err = readOptionalUnsigned[uint32](d)
		}
		return err
	})
}

func appendFacetBucket(buffer []byte, bucket *lagboundv1.FacetBucket) []byte {
	buffer = append(buffer, '{')
	if bucket.Value != nil {
		buffer = append(appendString(append(buffer, `"value":`...), *bucket.Value), ',')
	}
	if bucket.Gte != nil {
		buffer = append(strconv.AppendInt(append(buffer, `"gte":`...), *bucket.Gte, 10), ',')
	}
	if bucket.Lt != nil {
		buffer = append(strconv.AppendInt(append(buffer, `"lt":`...), *bucket.Lt, 10), ',')
	}
	keys := [...]string{`"value":`, `"gte":`, `"lt":`}
	for i, value := range [...]*lagboundv1.Value{bucket.TypedValue, bucket.TypedGte, bucket.TypedLt} {
		if value != nil {
			buffer = append(fieldtype.AppendJSON(append(buffer, keys[i]...), value), ',')
		}
	}
	return append(appendUint64(append(buffer, `"count":`...), bucket.Count), '}')
}
