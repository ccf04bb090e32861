package coordinator

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/coordinator/request"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/test/testtier"
)

// takeSearchCost returns the records that node 1 was asked for, and whether it ran an exact scan.
func (f *fixture) takeSearchCost() (readCount int, hasExactScan bool) {
	for _, read := range takeCalls[*peerpb.ReadRequest](f)[1] {
		readCount += len(read.Keys) / record.KeySize
	}
	return readCount, slices.ContainsFunc(takeCalls[*peerpb.SearchRequest](f)[1], (*peerpb.SearchRequest).GetExact)
}

func TestOnlyUnrankedSearchesBecomeExact(t *testing.T) {
	testtier.RequireIntegration(t)
	for name, test := range map[string]struct {
		getDistance  func(index int) float32
		noise        float32
		staleCount   int
		maxReadCount int
		isExact      bool
	}{
		"ordinary":   {func(i int) float32 { return float32(10 + i) }, 0.01, 0, 10, false},
		"stale":      {func(i int) float32 { return float32(10 + i) }, 0.01, 20, 112, false},
		"many stale": {func(i int) float32 { return float32(10 + i) }, 0.01, 1000, 5000, false},
		"duplicates": {func(i int) float32 { return float32(10 + max(min(i, 5), i-150)) }, 0, 0, 300, false},
		"all tied":   {func(i int) float32 { return float32(10 + min(i, 5)) }, 0, 0, 15_000, true},
		"noisy":      {func(i int) float32 { return float32(1000 + i) }, 20, 0, 300, false},
		"unranked":   {func(i int) float32 { return 1000 + float32(i)/1000 }, 20, 0, 15_000, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f, ids := newFixture(t, 1), listIDs(0, 6000)
				for i, id := range ids {
					f.mustWrite(newPut(id, 0, test.getDistance(i), 0, 0, 0))
				}
				f.change(func(data *fakeData) {
					data.distanceNoise, data.errorMargin = test.noise, max(0.01, test.noise)
					data.freezeIndex()
				})
				for _, id := range ids[:test.staleCount] {
					f.mustWrite(newPut(id, 0, 1e6, 0, 0, 0))
				}
				for _, k := range []uint32{1, 10} {
					found := f.searchOrigin(&lagboundv1.SearchRequest{K: &k})
					require.Equal(t, ids[test.staleCount:][:min(k, 5)], found[:min(k, 5)])
					readCount, hasExactScan := f.takeSearchCost()
					require.LessOrEqual(t, readCount, test.maxReadCount)
					// With k = 1, the result ends before the ties.
					require.Equal(t, test.isExact && (k > 1 || test.noise > 0), hasExactScan)
				}
			})
		})
	}
}

func TestOnlyFrequentLargeErrorsWidenTheMargin(t *testing.T) {
	const maxReadCount = 2500
	ranking := &searchRanking{Search: &request.Search{K: 10}, rerankCount: 14, metric: vector.Cosine, dimensions: 768}
	// The frontier is 4 margins behind the result. Aligned errors would reach 16.
	last, frontier := rank{distance: 0.1}, rank{distance: 0.104, errorMargin: 0.001}
	readUntilFinal := func(largeErrorCount int) (readCount int, err error) {
		progress := readProgress{distanceErrors: newDistanceErrors()}
		for isFinal := false; !isFinal && err == nil && progress.readCount < maxReadCount; {
			distance := frontier.distance + float64(progress.readCount%2)*1e-5
			if progress.readCount < largeErrorCount {
				distance -= 0.008
			}
			progress.distanceErrors.addRecord(frontier, distance)
			progress.readCount, progress.matchCount = progress.readCount+1, progress.matchCount+1
			isFinal, err = ranking.isResultFinal(last, frontier, progress)
		}
		return progress.readCount, err
	}
	// An unindexed edit that moves a record nearer has such an error.
	for _, editedCount := range []int{1, 10} {
		readCount, err := readUntilFinal(editedCount)
		require.NoError(t, err)
		require.LessOrEqual(t, readCount, 40*editedCount)
	}
	_, err := readUntilFinal(maxReadCount)
	require.ErrorIs(t, err, errUnranked)
}
