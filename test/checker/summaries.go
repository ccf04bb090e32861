package checker

import lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"

// summary is the part of a response that has a count and facets.
type summary interface {
	GetCount() uint64
	GetFacets() map[string]*lagboundv1.FacetBuckets
	GetIncompleteFacets() []string
}

// checkSummaries checks the count and the facets of each page as if they were the answer to a request of their own.
func (a *analysis) checkSummaries(query *Query, pages []Page) {
	counted := *query
	counted.Kind, counted.IsStrong = Count, query.IsStrong || query.Kind != Count
	for i := range pages {
		c := a.newQueryCheck(&counted, pages[i:i+1])
		c.checkCount()
		for j, facet := range query.Facets {
			faceted, check := counted, *c
			if check.query = &faceted; facet.ExcludesOwnFilter {
				faceted.Filter.removeConditions(facet.Field)
			}
			check.checkFacet(&facet, &pages[i].Facets[j])
		}
	}
}

// removeConditions removes those on the field of a Facet, except in the alternatives.
func (f *Filter) removeConditions(field string) {
	switch field {
	case "seller":
		f.Seller, f.ExcludedSeller = "", ""
	case "category":
		f.Categories, f.HasCategory = nil, nil
	case "price":
		f.MinPrice, f.PriceBelow, f.HasPrice = 0, 0, nil
	case "sizes":
		f.AnySizes, f.AllSizes, f.ExcludedSizes, f.HasSizes = nil, nil, nil, nil
	}
}
