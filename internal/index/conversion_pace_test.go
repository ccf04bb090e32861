package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/test/testtier"
)

func TestWritesWaitForAConversionOnlyIfMemoryIsShort(t *testing.T) {
	testtier.RequireIntegration(t)
	testtier.SkipUnderRaceDetector(t)
	t.Parallel()
	const rowCount = 17_000
	config := newConfig(t, conversionDimensions, 64<<20)
	x, budget := newIndex(t, config), config.Budget
	insertClustered(t, x, 0, rowCount, 0)
	var withheldBytes int64
	defer func() { budget.Release(withheldBytes) }()
	fillBudget := func(percent int64) {
		size := budget.Limit()*percent/100 - budget.Used()
		require.NoError(t, budget.TryReserve(size))
		withheldBytes += size
	}
	runTask := func(task component.Task) bool {
		hasWorked, err := x.RunTask(task)
		require.NoError(t, err)
		return hasWorked
	}

	fillBudget(52)
	insertClustered(t, x, rowCount, rowCount+1000, 0)
	require.Less(t, getShortCodeShare(t, x), 0.001)

	usedBytes := budget.Used()
	for getShortCodeShare(t, x) < 0.3 {
		require.True(t, runTask(component.FillCache))
	}
	require.Greater(t, budget.Used(), usedBytes, "the converted slots keep their int8 codes")
	require.False(t, runTask(component.ReleaseDropped))
	fillBudget(82)
	usedBytes = budget.Used()
	require.True(t, runTask(component.ReleaseDropped))
	require.Less(t, budget.Used(), usedBytes-rowCount/4*conversionDimensions)

	share := getShortCodeShare(t, x)
	var deletes []Change
	for number := range 1000 {
		deletes = append(deletes, Change{Key: getKey(number), Deleted: true})
	}
	require.NoError(t, x.Apply(deletes))
	require.InDelta(t, share, getShortCodeShare(t, x), 0, "a delete needs no memory")
	insertClustered(t, x, rowCount+1000, rowCount+2000, 0)
	require.InDelta(t, share+0.2, getShortCodeShare(t, x), 0.03)
	requireValidStructure(t, x)
}

func TestLoadWithoutSpareTimeConvertsBeforeItsMemoryIsFull(t *testing.T) {
	testtier.RequireIntegration(t)
	testtier.SkipUnderRaceDetector(t)
	t.Parallel()
	config := newConfig(t, conversionDimensions, 48<<20)
	x := newIndex(t, config)
	expectedCapacity := x.GetStats().RecordCapacity
	for start := 0; start+1000 < expectedCapacity; start += 500 {
		insertClustered(t, x, start, start+500, 0)
		require.InEpsilon(t, expectedCapacity, x.GetStats().RecordCapacity, 0.01, "after %d records", start)
		if getShortCodeShare(t, x) < 1 {
			require.Less(t, config.Budget.Used(), config.Budget.Limit()*83/100)
		}
	}
	require.InDelta(t, 1, getShortCodeShare(t, x), 0)
	require.False(t, x.GetStats().LacksCells)
	requireValidStructure(t, x)
}
