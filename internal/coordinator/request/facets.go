package request

import (
	"maps"
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
)

const (
	defaultFacetLimit = 10
	maxBoundaryCount  = 100
	// maxFacetValues bounds the sum of a request's limits.
	maxFacetValues = 4000
)

// Facet is a validated facet. It has Boundaries for an int64 field, and otherwise a Limit.
type Facet struct {
	Field      record.Field
	Limit      int
	Boundaries []int64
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
	facet = Facet{Field: field, Boundaries: message.Boundaries}
	if field.Type != record.Int64 {
		if len(facet.Boundaries) > 0 {
			return facet, newInvalidError(" has boundaries, expected only a limit for a %s field", field.Type)
		}
		facet.Limit, err = parseCount(".limit", message.Limit, defaultFacetLimit, record.MaxResultCount)
		return facet, err
	}
	if message.Limit != nil {
		return facet, newInvalidError(" has a limit, expected only boundaries for an int64 field")
	}
	if count := len(facet.Boundaries); count < 1 || count > maxBoundaryCount {
		return facet, newInvalidError(".boundaries has %d elements, expected 1 to %d", count, maxBoundaryCount)
	}
	for i, boundary := range facet.Boundaries[1:] {
		if previous := facet.Boundaries[i]; boundary <= previous {
			return facet, newInvalidError(".boundaries[%d] is %d, expected more than the previous element, %d",
				i+1, boundary, previous)
		}
	}
	return facet, nil
}
