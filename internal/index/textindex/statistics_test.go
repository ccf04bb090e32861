package textindex

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/index/textindex/termstats"
)

func TestStatisticsDoNotDependOnTheirPassesOrOnADivisionOfTheRows(t *testing.T) {
	const recordCount = 400
	f := newFixture(t, recordCount, 64<<20, listingLengths)
	documents := make([]Document, recordCount)
	for i := range documents {
		documents[i] = Document{[]byte("coat"), nil}
		for j := range 100 {
			documents[i][1] = fmt.Appendf(documents[i][1], "%d ", 90*i+j)
		}
	}
	prepared, err := f.index.Prepare(documents)
	require.NoError(t, err)
	require.NoError(t, f.index.GrowRows(recordCount))
	for i := range documents {
		prepared.Publish(i, uint32(i))
	}
	prepared.Release()

	buildStatistics := func(scratchBytes int64, isExcluded func(row uint32) bool) *termstats.Statistics {
		source := f.table.newSource()
		source.Filter = filterFunc(func(rows []uint32) []uint32 { return slices.DeleteFunc(rows, isExcluded) })
		statistics, isExact, err := f.index.BuildStatistics(source, memory.NewBudget("scratch", scratchBytes), 1<<30)
		require.NoError(t, err)
		require.True(t, isExact)
		return statistics
	}
	requiredBytes := f.index.EstimateStatisticsBytes()
	whole := buildStatistics(requiredBytes, func(uint32) bool { return false })
	require.Equal(t, recordCount, whole.GetFrequency("coat"))
	merged, err := termstats.Merge([]*termstats.Statistics{
		buildStatistics(requiredBytes/2, func(row uint32) bool { return row%3 == 0 }),
		buildStatistics(requiredBytes/2, func(row uint32) bool { return row%3 != 0 }),
	})
	require.NoError(t, err)
	require.Equal(t, whole.GetDigest(), merged.GetDigest())
}
