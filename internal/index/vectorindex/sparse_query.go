package vectorindex

import (
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/index/vectorindex/planner"
)

// countQueryComponents returns planner.Search.NonzeroCount. It omits negligible components, unless most rows have
// extended codes: among rows that share the query's large components, such as a year, the small ones decide the order.
func (s *search) countQueryComponents() int {
	query, nonzeroCount, largeCount := s.request.Embedding, 0, 0
	threshold := planner.NegligibleShare * vector.FindLargestMagnitude(query)
	for _, value := range query {
		if value != 0 {
			nonzeroCount++
		}
		if max(value, -value) > threshold {
			largeCount++
		}
	}
	if !planner.IsSparse(largeCount, len(query)) {
		return nonzeroCount
	}
	searcher := s.index.graph.AcquireSearcher(query)
	defer searcher.Release()
	if searcher.AreMostCodesExtended() {
		return nonzeroCount
	}
	return largeCount
}
