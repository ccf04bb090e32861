package dataservice

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

func TestOnlyLargeFiltersWaitForFilterMemory(t *testing.T) {
	f := startSplitFixture(t)
	condition := record.Condition{Field: 1}
	for i := range int64(record.MaxFilterValues) {
		condition.NotIn = append(condition.NotIn, record.NewInt64(i))
	}
	small := record.Filter{condition}
	large := record.Filter{{Field: record.OrField, Alternatives: slices.Repeat([]record.Filter{small}, record.MaxAlternatives)}}
	countMatches := func(filter record.Filter) error {
		scope := &peerpb.Scope{Ranges: []*peerpb.Range{peerpb.NewRange(upperHalf)}, Filter: filter.Encode()}
		_, err := f.service.Count(t.Context(), &peerpb.CountRequest{Scope: scope})
		return err
	}
	require.NoError(t, countMatches(large))
	require.NoError(t, f.service.filters.TryReserve(f.service.filters.Limit()), "the count has released its filter")
	require.NoError(t, countMatches(small))
	require.ErrorContains(t, countMatches(large), "OVERLOADED")
	_, err := f.service.StepPurge(t.Context(), &peerpb.StepPurgeRequest{Filter: large.Encode()})
	require.ErrorContains(t, err, "OVERLOADED")
}
