package coordinator

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

func (f *fixture) listNearestIDs(count uint32) []string {
	f.t.Helper()
	response, err := f.Search(f.t.Context(), &lagboundv1.SearchRequest{Embedding: make([]float32, 4), K: &count})
	require.NoError(f.t, err)
	return extractIDs(response.Records)
}

func (f *fixture) listCheapestIDs(count uint32) []string {
	ids, _ := f.queryPage(&lagboundv1.QueryRequest{OrderBy: byPrice, Limit: &count})
	return ids
}

func TestAttachedRecordsReplaceTheReadOfCandidates(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 12)
		f.loadListings(200)
		require.Equal(t, listIDs(0, 5), f.listNearestIDs(5))
		require.Equal(t, listIDs(0, 5), f.listCheapestIDs(5))
		require.Empty(t, takeCalls[*peerpb.ReadRequest](f))

		f.change((*fakeData).freezeIndex)
		f.mustWrite(newDelete("m0"), newPut("m1", 1000, 1000, 0, 0, 0))
		require.Equal(t, listIDs(2, 4), f.listNearestIDs(2))
		require.Equal(t, listIDs(2, 4), f.listCheapestIDs(2))
	})
}

func TestOnlyNodesThatAttachNothingAreRead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 12)
		f.loadListings(200)
		silent := map[transport.NodeID]bool{}
		for node := range transport.NodeID(11) {
			silent[node+2] = true
		}
		f.change(func(data *fakeData) { data.attachesNothing = silent })
		require.Equal(t, listIDs(0, 5), f.listNearestIDs(5))
		require.Equal(t, listIDs(0, 5), f.listCheapestIDs(5))
		readNodes := slices.Collect(maps.Keys(takeCalls[*peerpb.ReadRequest](f)))
		require.NotEmpty(t, readNodes)
		require.NotContains(t, readNodes, transport.NodeID(1))
	})
}

func TestNoRecordIsAttachedWhereItWouldCostMoreThanARead(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		nodeCount     int
		withEmbedding bool
		usedBytes     int64
	}{
		"all shards are local":       {nodeCount: 3},
		"the result has embeddings":  {nodeCount: 6, withEmbedding: true},
		"half of the budget is used": {nodeCount: 6, usedBytes: 16 << 20},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, test.nodeCount)
			f.loadListings(50)
			require.NoError(t, f.budget.TryReserve(test.usedBytes))
			defer f.budget.Release(test.usedBytes)
			response, err := f.Query(t.Context(), &lagboundv1.QueryRequest{OrderBy: byPrice, WithEmbedding: test.withEmbedding})
			require.NoError(t, err, name)
			require.Equal(t, listIDs(0, 50), extractIDs(response.Records), name)
			for _, calls := range takeCalls[*peerpb.QueryRequest](f) {
				require.Zero(t, calls[0].Scope.Attachment.GetCount(), name)
			}
		})
	}
}

func TestAttachedCountIsTheLeastThatFewNodesExceed(t *testing.T) {
	t.Parallel()
	const trialCount = 2000
	random := rand.New(rand.NewPCG(1, 2))
	for _, nodeCount := range []int{2, 10, 20, 70} {
		for _, totalCount := range []int{5, 14, 25, computeRerankCount(record.MaxResultCount)} {
			count, overflowCount, fullCount := computeAttachedCount(totalCount, 1/float64(nodeCount)), 0, 0
			for range trialCount {
				heldCounts := make([]int, nodeCount)
				for range totalCount {
					node := random.IntN(nodeCount)
					if heldCounts[node]++; heldCounts[node] == count {
						fullCount++
					} else if heldCounts[node] == count+1 {
						overflowCount++
					}
				}
			}
			require.Less(t, float64(overflowCount)/trialCount, 1.25*maxExpectedOverflows, "%d of %d", count, totalCount)
			require.Greater(t, float64(fullCount)/trialCount, 0.75*maxExpectedOverflows, "%d of %d", count, totalCount)
		}
	}
	require.Equal(t, 14, computeAttachedCount(14, 1))
	require.Zero(t, computeAttachedCount(0, 0.5))
}

func TestScansOfALongBatchHaveAttachedRecords(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 15)
		f.loadListings(200)
		f.applyLoad(&peerpb.NodeLoad{ProcessorUse: 0.95, QueryRate: 1000}, f.Coordinator)
		require.Equal(t, listIDs(0, 2), f.listNearestIDs(2))
		require.Positive(t, f.countBatchedCalls())
		require.Empty(t, takeCalls[*peerpb.ReadRequest](f))
	})
}
