package coordinator

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
)

// omitCopies keeps copyLimit of the sorted candidates at each distance.
func omitCopies(candidates []rank, copyLimit int) (kept []rank) {
	for start, end := 0, 0; start < len(candidates); start = end {
		for end < len(candidates) && candidates[end].distance == candidates[start].distance {
			end++
		}
		if copyLimit == 0 || end-start <= copyLimit {
			kept = append(kept, candidates[start:end]...)
			continue
		}
		for _, candidate := range candidates[start:][:copyLimit] {
			candidate.copySet = uint32(start + 1)
			kept = append(kept, candidate)
		}
	}
	return kept
}

func TestSearchAsksForOmittedCopiesOnlyIfItNeedsThem(t *testing.T) {
	const copyCount, otherCount = 1000, 100
	ids := listIDs(0, copyCount+otherCount)
	for name, test := range map[string]struct {
		// editCopy changes all copies but those with the highest keys, behind the index.
		editCopy     func(f *fixture, id string)
		maxReadCount int
	}{
		"current": {func(*fixture, string) {}, 14},
		"deleted": {func(f *fixture, id string) { f.mustWrite(newDelete(id)) }, len(ids)},
		"edited":  {func(f *fixture, id string) { f.mustWrite(newPut(id, 0, 1e6, 0, 0, 0)) }, len(ids)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, 1)
				for i, id := range ids {
					f.mustWrite(newPut(id, 0, float32(10+max(0, i+1-copyCount)), 0, 0, 0))
				}
				var keptIDs []string
				f.change(func(data *fakeData) {
					data.omitsCopies, data.errorMargin = true, 0.01
					data.freezeIndex()
				})
				// The fake index returns ties in the order of their keys.
				for _, id := range ids[:copyCount] {
					if record.NewKey(id)[0] < 248 {
						test.editCopy(f, id)
					} else {
						keptIDs = append(keptIDs, id)
					}
				}
				require.Greater(t, len(keptIDs), 10)
				require.Subset(t, ids[:copyCount], f.searchOrigin(&lagboundv1.SearchRequest{}))
				readCount, hasExactScan := f.takeSearchCost()
				require.LessOrEqual(t, readCount, test.maxReadCount)
				require.False(t, hasExactScan)
			})
		})
	}
}
