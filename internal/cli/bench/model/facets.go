package model

import (
	"fmt"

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

// CheckFacets checks the counts of the sellers, categories and prices under filter. No write may be in flight.
func (m *Model) CheckFacets(filter workload.Filter, response *lagboundv1.FacetsResponse) error {
	ranges := response.GetFacets()[workload.PriceField].GetBuckets()
	sellerCounts, categoryCounts, rangeCounts := map[string]uint64{}, map[string]uint64{}, make([]uint64, len(ranges))
	for slot := range m.slotCount.Load() {
		listing, exists := m.GetListing(slot)
		fields := m.generator.ComputeFields(listing)
		if !exists || !filter.Matches(fields) {
			continue
		}
		sellerCounts[fields.Seller]++
		categoryCounts[fields.Category]++
		for i, bucket := range ranges {
			if fields.Price >= bucket.GetGte() && (bucket.Lt == nil || fields.Price < *bucket.Lt) {
				rangeCounts[i]++
			}
		}
	}
	for i, bucket := range ranges {
		if bucket.GetCount() != rangeCounts[i] {
			return fmt.Errorf("wrong facet: price has {%v}; expected the count %d", bucket, rangeCounts[i])
		}
	}
	for field, counts := range map[string]map[string]uint64{
		workload.SellerField: sellerCounts, workload.CategoryField: categoryCounts,
	} {
		var lastCount uint64
		for _, bucket := range response.GetFacets()[field].GetBuckets() {
			lastCount = counts[bucket.GetValue()]
			if bucket.GetCount() != lastCount {
				return fmt.Errorf("wrong facet: %s has {%v}; expected the count %d", field, bucket, lastCount)
			}
			delete(counts, bucket.GetValue())
		}
		for value, count := range counts {
			if count > lastCount {
				return fmt.Errorf("wrong facet: %s ends at the count %d, and omits %q with %d", field, lastCount, value, count)
			}
		}
	}
	return nil
}
