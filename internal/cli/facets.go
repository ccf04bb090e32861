package cli

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/fieldtype"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

type facetsCommand struct {
	queryFlags
	facetFlags
	clientFlags
}

// facetFlags are the flags that facets, query and search share.
type facetFlags struct {
	Values           []string `sep:"none" placeholder:"FIELD[=N]" help:"Count the N most frequent values of a keyword, list or bool field (default 10). Repeatable."`
	Ranges           []string `sep:"none" placeholder:"FIELD=N,N,..." help:"Count an int64, float64 or timestamp field in the ranges between these boundaries. Repeatable."`
	ExcludeOwnFilter bool     `help:"Count each field of --values and --ranges without the filter's condition on it."`
}

func (c *facetsCommand) Run(ctx context.Context, streams *streams) error {
	request, err := c.buildRequest(streams)
	if err != nil {
		return err
	}
	response, err := callCluster(ctx, &c.clientFlags, (*client.Client).Facets, request)
	if err != nil {
		return err
	}
	streams.reportQualifications(response)
	return c.printResponse(streams, response, formatMatchCount(response)+"\n"+formatFacets(response))
}

func (c *facetsCommand) buildRequest(streams *streams) (*lagboundv1.FacetsRequest, error) {
	request, err := decodeBody(streams, c.Body, jsonapi.DecodeFacetsRequest)
	if err != nil {
		return nil, err
	}
	if err := c.overrideFacets(&request.Facets); err != nil {
		return nil, err
	}
	if len(request.Facets) == 0 {
		return nil, newInvalidArgument("the request has no facets, expected --values or --ranges")
	}
	overrideWith(&request.TimeoutMs, c.TimeoutMs)
	overrideWith(&request.SampleSize, c.SampleSize)
	overrideWith(&request.Consistency, c.getConsistency())
	request.AllowPartial = getOrDefault(c.AllowPartial, request.AllowPartial)
	return request, c.overrideFilter(streams, &request.Filter)
}

// overrideFacets adds the facets of the flags to those of a request.
func (f *facetFlags) overrideFacets(requested *map[string]*lagboundv1.Facet) (err error) {
	facets := map[string]*lagboundv1.Facet{}
	for i, argument := range slices.Concat(f.Values, f.Ranges) {
		parseFacet := parseValuesFlag
		if i >= len(f.Values) {
			parseFacet = parseRangesFlag
		}
		name, _, _ := strings.Cut(argument, "=")
		if facets[name] != nil {
			return newInvalidArgument("--values and --ranges name the field %.64q twice, expected it once", name)
		}
		if facets[name], err = parseFacet(argument); err != nil {
			return err
		}
		facets[name].ExcludeOwnFilter = f.ExcludeOwnFilter
	}
	if *requested == nil {
		*requested = facets
	}
	maps.Copy(*requested, facets)
	return nil
}

func parseValuesFlag(argument string) (*lagboundv1.Facet, error) {
	_, text, hasLimit := strings.Cut(argument, "=")
	if !hasLimit {
		return &lagboundv1.Facet{}, nil
	}
	limit, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return nil, newInvalidArgument("--values is %.100q, expected FIELD or FIELD=N, such as seller=20", argument)
	}
	return &lagboundv1.Facet{Limit: new(uint32(limit))}, nil
}

func parseRangesFlag(argument string) (*lagboundv1.Facet, error) {
	_, list, _ := strings.Cut(argument, "=")
	var boundaries []*lagboundv1.Value
	for text := range strings.SplitSeq(list, ",") {
		boundary := parseBoundary(strings.TrimSpace(text))
		if boundary == nil {
			return nil, newInvalidArgument("--ranges is %.100q, expected a field and its boundaries, such as price=1000,5000",
				argument)
		}
		boundaries = append(boundaries, boundary)
	}
	facet := &lagboundv1.Facet{}
	jsonapi.SetBoundaries(facet, boundaries)
	return facet, nil
}

// parseBoundary returns nil if text has none of the types with ranges. The cluster compares the type with the field's.
func parseBoundary(text string) *lagboundv1.Value {
	for _, rangeType := range []*fieldtype.Type{fieldtype.Int64, fieldtype.Float64, fieldtype.Timestamp} {
		if boundary, err := rangeType.ParseText(text); err == nil {
			return boundary
		}
	}
	return nil
}

func formatFacets(response jsonapi.FacetedResponse) string {
	var rows table
	rows.addRow("FIELD", "VALUE", "COUNT")
	for _, name := range slices.Sorted(maps.Keys(response.GetFacets())) {
		for _, bucket := range response.GetFacets()[name].GetBuckets() {
			rows.addRow(name, formatBucket(bucket), bucket.GetCount())
		}
	}
	return rows.String()
}

func formatBucket(bucket *lagboundv1.FacetBucket) string {
	var bounds []string
	addBound := func(operator string, integer *int64, value *lagboundv1.Value) {
		if integer != nil {
			value = client.Int64(*integer)
		}
		if value != nil {
			bounds = append(bounds, operator+fieldtype.FormatText(value))
		}
	}
	addBound(">= ", bucket.Gte, bucket.TypedGte)
	addBound("< ", bucket.Lt, bucket.TypedLt)
	return cmp.Or(strings.Join(bounds, ", "), fieldtype.FormatText(bucket.TypedValue), bucket.GetValue())
}
