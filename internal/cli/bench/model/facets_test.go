package model

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

func TestCheckFacetsFindsEachWrongCount(t *testing.T) {
	f := newFixture(t, 1)
	fields := workload.DecodeFields(f.getRecord(0).Fields)
	ranges := []*lagboundv1.FacetBucket{{}, {}, {}, {}, {}, {}}
	index, _ := slices.BinarySearch(PriceBoundaries[:], fields.Price+1)
	ranges[index].Count = 1
	response := &lagboundv1.FacetsResponse{Count: 1, Facets: map[string]*lagboundv1.FacetBuckets{
		workload.SellerField:   {Buckets: []*lagboundv1.FacetBucket{{Value: &fields.Seller, Count: 1}}},
		workload.CategoryField: {Buckets: []*lagboundv1.FacetBucket{{Value: &fields.Category, Count: 1}}},
		workload.PriceField:    {Buckets: ranges},
	}}
	require.NoError(t, f.CheckFacets(workload.Filter{}, response))
	for name, facet := range response.Facets {
		facet.Buckets[0].Count++
		require.ErrorContains(t, f.CheckFacets(workload.Filter{}, response), name)
		facet.Buckets[0].Count--
	}
	delete(response.Facets, workload.SellerField)
	require.ErrorContains(t, f.CheckFacets(workload.Filter{}, response), "omits")
}
