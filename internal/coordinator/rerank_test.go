package coordinator

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// takeSearchCost returns the records that node 1 was asked for, and whether it ran an exact scan.
func (f *fixture) takeSearchCost() (readCount int, hasExactScan bool) {
	for _, read := range takeCalls[*peerpb.ReadRequest](f)[1] {
		readCount += len(read.Keys) / record.KeySize
	}
	return readCount, slices.ContainsFunc(takeCalls[*peerpb.SearchRequest](f)[1], (*peerpb.SearchRequest).GetExact)
}

func TestOnlyUnrankedSearchesBecomeExact(t *testing.T) {
	for name, test := range map[string]struct {
		getDistance  func(index int) float32
		noise        float32
		staleCount   int
		maxReadCount int
		isExact      bool
	}{
		"ordinary":   {func(i int) float32 { return float32(10 + i) }, 0.01, 0, 10, false},
		"stale":      {func(i int) float32 { return float32(10 + i) }, 0.01, 20, 112, false},
		"duplicates": {func(i int) float32 { return float32(10 + min(i, 5)) }, 0, 0, 300, false},
		"noisy":      {func(i int) float32 { return float32(1000 + i) }, 20, 0, 300, false},
		"unranked":   {func(i int) float32 { return 1000 + float32(i)/1000 }, 20, 0, 15_000, true},
	} {
		t.Run(name, func(t *testing.T) {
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
				require.Equal(t, test.isExact, hasExactScan)
			}
		})
	}
}
