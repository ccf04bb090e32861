package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

type facetsCommand struct {
	queryFlags
	clientFlags
	Values []string `sep:"none" placeholder:"FIELD[=N]" help:"Count the N most frequent keywords of a field (default 10). Repeatable."`
	Ranges []string `sep:"none" placeholder:"FIELD=N,N,..." help:"Count an int64 field in the ranges between these boundaries. Repeatable."`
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
	streams.warnIfPartial(response)
	for _, name := range response.GetIncompleteFacets() {
		fmt.Fprintf(streams.stderr, "lagbound: the facet %q is incomplete: an omitted value may rank higher\n", name)
	}
	return c.printResponse(streams, response, formatFacets(response))
}

func (c *facetsCommand) buildRequest(streams *streams) (*lagboundv1.FacetsRequest, error) {
	request, err := decodeBody(streams, c.Body, jsonapi.DecodeFacetsRequest)
	if err != nil {
		return nil, err
	}
	facets := map[string]*lagboundv1.Facet{}
	for i, argument := range slices.Concat(c.Values, c.Ranges) {
		parseFacet := parseValuesFlag
		if i >= len(c.Values) {
			parseFacet = parseRangesFlag
		}
		name, _, _ := strings.Cut(argument, "=")
		if facets[name] != nil {
			return nil, newInvalidArgument("--values and --ranges name the field %.64q twice, expected it once", name)
		}
		facets[name], err = parseFacet(argument)
		if err != nil {
			return nil, err
		}
	}
	if request.Facets == nil {
		request.Facets = facets
	}
	maps.Copy(request.Facets, facets)
	if len(request.Facets) == 0 {
		return nil, newInvalidArgument("the request has no facets, expected --values or --ranges")
	}
	overrideWith(&request.Consistency, c.getConsistency())
	request.AllowPartial = getOrDefault(c.AllowPartial, request.AllowPartial)
	return request, c.overrideFilter(streams, &request.Filter)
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
	facet := &lagboundv1.Facet{}
	for text := range strings.SplitSeq(list, ",") {
		boundary, err := strconv.ParseInt(strings.TrimSpace(text), 10, 64)
		if err != nil {
			return nil, newInvalidArgument("--ranges is %.100q, expected a field and its boundaries, such as price=1000,5000", argument)
		}
		facet.Boundaries = append(facet.Boundaries, boundary)
	}
	return facet, nil
}

func formatFacets(response *lagboundv1.FacetsResponse) string {
	var rows table
	rows.addRow("FIELD", "VALUE", "COUNT")
	for _, name := range slices.Sorted(maps.Keys(response.GetFacets())) {
		for _, bucket := range response.GetFacets()[name].GetBuckets() {
			rows.addRow(name, formatBucket(bucket), bucket.GetCount())
		}
	}
	return fmt.Sprintf("Matches: %d\n\n%s", response.GetCount(), rows)
}

func formatBucket(bucket *lagboundv1.FacetBucket) string {
	switch {
	case bucket.Value != nil:
		return bucket.GetValue()
	case bucket.Gte == nil:
		return fmt.Sprintf("< %d", bucket.GetLt())
	case bucket.Lt == nil:
		return fmt.Sprintf(">= %d", bucket.GetGte())
	default:
		return fmt.Sprintf(">= %d, < %d", bucket.GetGte(), bucket.GetLt())
	}
}
