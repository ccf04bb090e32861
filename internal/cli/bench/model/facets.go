package model

import (
	"fmt"
	"math"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

// CheckRangeTotal checks what holds for facets during writes: the price ranges count no more records than match.
func CheckRangeTotal(response *lagboundv1.FacetsResponse) error {
	var total uint64
	for _, bucket := range response.GetFacets()[workload.PriceField].GetBuckets() {
		total += bucket.GetCount()
	}
	if total > response.GetCount() {
		return fmt.Errorf("wrong facet: the price ranges count %d records, and %d match", total, response.GetCount())
	}
	return nil
}

// PageSampleSize is the sample_size of a request with Request.HasFacets.
const PageSampleSize = 1000

// PriceBoundaries are those of every price facet.
var PriceBoundaries = [...]int64{1000, 2500, 5000, 10_000, 50_000}

// facetCounts holds the exact facets of some listings.
type facetCounts struct {
	// byValue has the sellers and the categories, by field.
	byValue map[string]map[string]uint64
	byPrice [len(PriceBoundaries) + 1]uint64
}

func newFacetCounts() *facetCounts {
	return &facetCounts{byValue: map[string]map[string]uint64{workload.SellerField: {}, workload.CategoryField: {}}}
}

func (c *facetCounts) addListing(fields workload.Fields) {
	c.byValue[workload.SellerField][fields.Seller]++
	c.byValue[workload.CategoryField][fields.Category]++
	index := 0
	for index < len(PriceBoundaries) && fields.Price >= PriceBoundaries[index] {
		index++
	}
	c.byPrice[index]++
}

// sampleWeight is the highest number of matches that one sampled record can stand for. It is 0 for exact counts.
type sampleWeight float64

// computeTolerance returns the error that the estimate of count exceeds with a probability below 10^-9.
func (w sampleWeight) computeTolerance(count uint64) float64 {
	return 7*math.Sqrt(float64(w)*float64(count)) + 15*float64(w)
}

func (w sampleWeight) isEstimateOf(estimate, count uint64) bool {
	return math.Abs(float64(estimate)-float64(count)) <= w.computeTolerance(count)
}

func (c *facetCounts) checkFacets(facets map[string]*lagboundv1.FacetBuckets, weight sampleWeight) error {
	ranges := facets[workload.PriceField].GetBuckets()
	if len(ranges) != len(c.byPrice) {
		return fmt.Errorf("wrong facet: price has %d ranges; expected %d", len(ranges), len(c.byPrice))
	}
	for i, bucket := range ranges {
		if !weight.isEstimateOf(bucket.GetCount(), c.byPrice[i]) {
			return fmt.Errorf("wrong facet: price has {%v}; expected the count %d", bucket, c.byPrice[i])
		}
	}
	for field, counts := range c.byValue {
		var lastCount uint64
		isReturned := map[string]bool{}
		for _, bucket := range facets[field].GetBuckets() {
			lastCount, isReturned[bucket.GetValue()] = bucket.GetCount(), true
			if count := counts[bucket.GetValue()]; count == 0 || !weight.isEstimateOf(lastCount, count) {
				return fmt.Errorf("wrong facet: %s has {%v}; expected the count %d", field, bucket, count)
			}
		}
		for value, count := range counts {
			if !isReturned[value] && float64(count)-weight.computeTolerance(count) > float64(lastCount) {
				return fmt.Errorf("wrong facet: %s ends at the count %d, and omits %q with %d", field, lastCount, value, count)
			}
		}
	}
	return nil
}

// CheckFacets checks the counts of the sellers, categories and prices under filter. No write may be in flight.
func (m *Model) CheckFacets(filter workload.Filter, response *lagboundv1.FacetsResponse) error {
	counts := newFacetCounts()
	for slot := range m.slotCount.Load() {
		listing, exists := m.GetListing(slot)
		if fields := m.generator.ComputeFields(listing); exists && filter.Matches(fields) {
			counts.addListing(fields)
		}
	}
	return counts.checkFacets(response.GetFacets(), 0)
}
