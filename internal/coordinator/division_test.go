package coordinator

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/test/testtier"
)

const staleCount = peerpb.MaxCandidateCount + 500

// newStaleFixture returns three nodes whose indexes rank staleCount deleted
// listings before the 20 that exist.
func newStaleFixture(t *testing.T) *fixture {
	f := newFixture(t, 3)
	f.loadListings(staleCount + 20)
	f.deleteUnindexed(staleCount)
	return f
}

// runAfterLongestScan calls action before each scan that follows one for peerpb.MaxCandidateCount candidates.
// Its error replaces that scan's response.
func (f *fixture) runAfterLongestScan(action func(*fakeData, fakeCall) error) {
	f.change(func(data *fakeData) {
		var err error
		hasSeenLongest := false
		data.beforeCall = func(call fakeCall) {
			err = nil
			if message, isScan := call.message.(interface{ GetLimit() uint32 }); isScan && hasSeenLongest {
				err = action(data, call)
			} else if isScan {
				hasSeenLongest = message.GetLimit() == peerpb.MaxCandidateCount
			}
		}
		data.afterCall = func(fakeCall) error { return err }
	})
}

func TestLongScanFindsRecordThatMovesBehindItsEnd(t *testing.T) {
	testtier.RequireIntegration(t)
	for name, listFirstIDs := range map[string]func(*fixture) []string{
		"exact search": func(f *fixture) []string { return f.searchOrigin(&lagboundv1.SearchRequest{Exact: true}) },
		"sorted query": func(f *fixture) []string {
			ids, _ := f.queryPage(&lagboundv1.QueryRequest{OrderBy: byPrice, Limit: new(uint32(10))})
			return ids
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newStaleFixture(t)
				f.runAfterLongestScan(func(data *fakeData, _ fakeCall) error {
					// The first ten listings get the prices and embeddings of m0 to m9.
					for i, id := range listIDs(staleCount, staleCount+10) {
						row := data.frozenIndex[record.NewKey(fmt.Sprint("m", i))]
						row.base.ID = []byte(id)
						data.rows[record.NewKey(id)], data.frozenIndex[record.NewKey(id)] = row, row
					}
					return nil
				})
				require.Equal(t, listIDs(staleCount, staleCount+10), listFirstIDs(f))
			})
		})
	}
}

func TestLongScanFailsOverToAReplicaWithOtherLowerBounds(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newStaleFixture(t)
		expected := listIDs(staleCount, staleCount+10)
		f.runAfterLongestScan(func(data *fakeData, call fakeCall) error {
			if call.node == 1 {
				return apierror.New(apierror.Unavailable, "node 1 has failed")
			}
			// The other nodes' codes give these records a lower bound of 0.
			for _, id := range expected {
				data.frozenIndex[record.NewKey(id)] = data.frozenIndex[record.NewKey("m0")]
			}
			return nil
		})
		require.Equal(t, expected, f.searchOrigin(&lagboundv1.SearchRequest{Exact: true}))
	})
}

// limitRequestMemory makes scans end at about 2,000 candidates in all.
func (f *fixture) limitRequestMemory() { f.budget = memory.NewBudget("requests", 1<<20) }

func TestDividedQueryPagesListEveryRecordOnce(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const deletedCount, recordCount = 6000, 6025
		f := newFixture(t, 5)
		f.loadListings(recordCount)
		f.deleteUnindexed(deletedCount)
		f.limitRequestMemory()
		expected := listIDs(deletedCount, recordCount)
		require.Equal(t, expected, f.queryAllPages(&lagboundv1.QueryRequest{OrderBy: byPrice, Limit: new(uint32(5))}, func() {}))
		require.ElementsMatch(t, expected, f.queryAllPages(&lagboundv1.QueryRequest{Limit: new(uint32(20))}, func() {}))
		require.Equal(t, expected, f.searchAllPages(&lagboundv1.SearchRequest{}, func([]string) {}))
	})
}

func TestExactSearchAmongTiesNeedsBoundedMemory(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, ids := newFixture(t, 1), listIDs(0, 25_000)
		var operations []*lagboundv1.Operation
		for _, id := range ids {
			operations = append(operations, newPut(id, 1, 1, 0, 0, 0))
		}
		f.mustWrite(operations...)
		f.limitRequestMemory()
		slices.SortFunc(ids, func(a, b string) int { return record.NewKey(a).Compare(record.NewKey(b)) })
		require.Equal(t, ids[:10], f.searchOrigin(&lagboundv1.SearchRequest{Exact: true}))
	})
}

// Each seller's first listings are deleted, so its group needs many spares, also on later pages.
func TestGroupedPagesWithManySparesNeedBoundedMemory(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const sellerCount, listingsPerSeller, deletedCount = 30, 300, 200
		f := newFixture(t, 1)
		f.loadSellers(sellerCount*listingsPerSeller, func(i int) string { return fmt.Sprint("s", i/listingsPerSeller) })
		f.buildRealIndex()
		var expected []string
		f.change(func(data *fakeData) {
			for ids := range slices.Chunk(listIDs(0, sellerCount*listingsPerSeller), listingsPerSeller) {
				for _, id := range ids[:deletedCount] {
					delete(data.rows, record.NewKey(id))
				}
				expected = append(expected, ids[deletedCount])
			}
		})
		f.limitRequestMemory()
		for _, isExact := range []bool{true, false} {
			message := &lagboundv1.SearchRequest{K: new(uint32(12)), Exact: isExact, GroupBy: &lagboundv1.GroupBy{Field: "seller"}}
			require.Equal(t, expected, f.searchAllPages(message, func([]string) {}))
		}
	})
}

// A node of release 0.3.0 limits no group, so a page that cannot fill reads every match.
func TestGroupedSearchOfOutdatedNodesNeedsBoundedMemory(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1)
		f.loadSellers(20_000, func(i int) string { return fmt.Sprint("s", i%10) })
		f.limitRequestMemory()
		groupBy := &lagboundv1.GroupBy{Field: "seller", Limit: new(uint32(2))}
		require.Equal(t, listIDs(0, 20), f.searchOrigin(&lagboundv1.SearchRequest{K: new(uint32(24)), GroupBy: groupBy}))
	})
}

func TestLongScanIsRefusedEarlyOrFinishes(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1)
		var operations []*lagboundv1.Operation
		for _, id := range listIDs(0, 10_000) {
			operations = append(operations, newPut(id, 1, 1, 0, 0, 0))
		}
		f.mustWrite(operations...)
		const budgetBytes = 4 << 20
		coordinator := f.startCoordinatorWithBudget(1, budgetBytes)
		budget, successCount, refusalCount := coordinator.budget, 0, 0
		for otherBytes := int64(0); otherBytes < budgetBytes; otherBytes += budgetBytes / 16 {
			require.NoError(t, budget.TryReserve(otherBytes))
			_, err := coordinator.Search(t.Context(), &lagboundv1.SearchRequest{Embedding: make([]float32, 4), Exact: true})
			budget.Release(otherBytes)
			if readCount, _ := f.takeSearchCost(); err == nil {
				successCount++
			} else {
				refusalCount++
				requireCode(t, apierror.Overloaded, err)
				require.LessOrEqual(t, readCount*(candidateBytes+seenKeyBytes), budgetBytes/16, otherBytes)
			}
			waitUntilReleased(t, budget)
		}
		require.GreaterOrEqual(t, successCount, 8)
		require.Positive(t, refusalCount)
	})
}

func TestConcurrentLongScansAllFinish(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const searchCount = 8
		f := newFixture(t, 1)
		var operations []*lagboundv1.Operation
		for _, id := range listIDs(0, 10_000) {
			operations = append(operations, newPut(id, 1, 1, 0, 0, 0))
		}
		f.mustWrite(operations...)
		coordinator := f.startCoordinatorWithBudget(1, 4<<20)
		// Every search finds the permit taken, and must wait for it without memory.
		require.True(t, coordinator.longScanShares.TryAcquire(longScanShareCount))
		results := make(chan error, searchCount)
		for range searchCount {
			go func() {
				_, err := coordinator.Search(t.Context(), &lagboundv1.SearchRequest{Embedding: make([]float32, 4), Exact: true})
				results <- err
			}()
			synctest.Wait()
		}
		require.Empty(t, results)
		require.Zero(t, coordinator.budget.Used())
		coordinator.longScanShares.Release(longScanShareCount)
		for range searchCount {
			require.NoError(t, <-results)
		}
		require.True(t, coordinator.longScanShares.TryAcquire(longScanShareCount))
	})
}

func TestLongScanWaitsBrieflyForAPermit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const searchCount = 3
		f := newFixture(t, 1)
		var operations []*lagboundv1.Operation
		for _, id := range listIDs(0, 5000) {
			operations = append(operations, newPut(id, 1, 1, 0, 0, 0))
		}
		f.mustWrite(operations...)
		coordinator := f.startCoordinatorWithBudget(1, 4<<20)
		require.True(t, coordinator.longScanShares.TryAcquire(longScanShareCount))
		failures, start := make(chan error, searchCount), time.Now() // The clock is simulated.
		for range searchCount {
			go func() {
				_, err := coordinator.Search(t.Context(), &lagboundv1.SearchRequest{Embedding: make([]float32, 4), Exact: true})
				failures <- err
			}()
			synctest.Wait()
		}
		var delays []time.Duration
		for range searchCount {
			delays = append(delays, requireCode(t, apierror.Overloaded, <-failures).RetryAfter)
		}
		require.Equal(t, 500*time.Millisecond, time.Since(start))
		require.ElementsMatch(t, []time.Duration{500 * time.Millisecond, time.Second, 1500 * time.Millisecond}, delays)
	})
}

func TestScanThatIsRefusedWhileItGrowsWaitsForAPermit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1)
		var operations []*lagboundv1.Operation
		for _, id := range listIDs(0, 5000) {
			operations = append(operations, newPut(id, 1, 1, 0, 0, 0))
		}
		f.mustWrite(operations...)
		// The free memory suffices for hundreds of candidates, but not for the threshold of a long scan.
		const budgetBytes, otherBytes = 16 << 20, 15 << 20
		coordinator := f.startCoordinatorWithBudget(1, budgetBytes)
		reads := coordinator.budget.GetShare(memory.Reads)
		require.NoError(t, reads.TryReserve(otherBytes))
		const remainingBytes = 8 << 20
		time.AfterFunc(longScanMemoryTimeout/2, func() { reads.Release(otherBytes - remainingBytes) })
		_, err := coordinator.Search(t.Context(), &lagboundv1.SearchRequest{Embedding: make([]float32, 4), Exact: true})
		reads.Release(remainingBytes)
		require.NoError(t, err)
	})
}
