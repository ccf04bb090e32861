package coordinator

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/routing"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// newFixtureWithOutage returns a cluster whose shard 2 is refused, and an id of that shard and of another.
func newFixtureWithOutage(t *testing.T) (f *fixture, affectedID, otherID string) {
	f = newFixture(t, 6)
	f.loadListings(100)
	f.refuseSecondShard(func(transport.NodeID) *apierror.Error { return apierror.New(apierror.Unavailable, "no majority") })
	ids := listIDs(0, 100)
	isAffected := func(id string) bool { return f.router.GetTable().FindShard(record.NewKey(id).Hash()).ID == 2 }
	return f, ids[slices.IndexFunc(ids, isAffected)], ids[slices.IndexFunc(ids, func(id string) bool { return !isAffected(id) })]
}

func (f *fixture) getID(id string) error {
	_, err := f.Get(f.t.Context(), &lagboundv1.GetRequest{Id: id})
	return err
}

// countLongWaits makes 100 concurrent calls, which must be Unavailable, and counts those that take over a second.
func countLongWaits(t *testing.T, call func() error) int {
	var calls sync.WaitGroup
	var count atomic.Int64
	for range 100 {
		calls.Go(func() {
			start := time.Now()
			failure := apierror.From(call(), apierror.InvalidArgument)
			assert.Equal(t, apierror.Unavailable, failure.Code)
			assert.Contains(t, failure.Message, "shard 2: no majority")
			if time.Since(start) > time.Second {
				count.Add(1)
			} else {
				assert.Positive(t, failure.RetryAfter)
			}
		})
		time.Sleep(time.Millisecond)
	}
	calls.Wait()
	return int(count.Load())
}

// H460 and H461.
func TestFewRequestsWaitForAnUnavailableShard(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, affectedID, otherID := newFixtureWithOutage(t)
		getAffected := func() error { return f.getID(affectedID) }
		require.Equal(t, maxWaiterCount, countLongWaits(t, getAffected))
		require.Equal(t, maxLateWaiterCount, countLongWaits(t, getAffected))
		require.Equal(t, maxLateWaiterCount, countLongWaits(t, func() error {
			_, err := f.Count(t.Context(), &lagboundv1.CountRequest{})
			return err
		}))

		start := time.Now()
		require.NoError(t, f.getID(otherID))
		count, err := f.Count(t.Context(), &lagboundv1.CountRequest{AllowPartial: true})
		require.NoError(t, err)
		require.Equal(t, []uint64{2}, count.MissingShards)
		require.Zero(t, time.Since(start))

		f.change(func(data *fakeData) { data.refuse = nil })
		time.Sleep(2 * outageProbeInterval)
		count, err = f.Count(t.Context(), &lagboundv1.CountRequest{AllowPartial: true})
		require.NoError(t, err)
		require.EqualValues(t, 100, count.Count)
	})
}

func TestLoneRequestIsServedAsSoonAsItsShardReturns(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, affectedID, _ := newFixtureWithOutage(t)
		requireCode(t, apierror.Unavailable, f.getID(affectedID))
		f.change(func(data *fakeData) { data.refuse = nil })
		require.NoError(t, f.getID(affectedID))
		require.EqualValues(t, 100, f.countListings())
		require.Nil(t, f.shardOutages.current.Load())
	})
}

func TestOutageIsProbedOnlyWhileRequestsMeetIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, affectedID, _ := newFixtureWithOutage(t)
		requireCode(t, apierror.Unavailable, f.getID(affectedID))
		time.Sleep(2 * outageTTL)
		takeCalls[*peerpb.ReadRequest](f)
		time.Sleep(time.Second)
		require.Empty(t, takeCalls[*peerpb.ReadRequest](f))
	})
}

// H461.
func TestQueryThatWaitsForAShardReleasesItsOtherCalls(t *testing.T) {
	t.Parallel()
	for _, isPaused := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f, _, _ := newFixtureWithOutage(t)
			f.change(func(data *fakeData) { data.paused[2], data.paused[3], data.paused[4] = isPaused, isPaused, isPaused })
			var query sync.WaitGroup
			defer query.Wait()
			query.Go(func() {
				_, err := f.Query(t.Context(), &lagboundv1.QueryRequest{})
				assert.Error(t, err)
			})
			time.Sleep(300 * time.Millisecond)
			limiter := f.fanOut[admission.PlainQueries].bounded
			require.True(t, limiter.available.TryAcquire(limiter.limit-2))
			limiter.available.Release(limiter.limit - 2)
		})
	}
}

// R887.
func TestKeyReadsWaitForAnElectionDuringAnOutageOfTheIndex(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		outages := &shardOutages{}
		failures := []routing.Failure{{Range: record.FullRange, Error: apierror.New(apierror.Unavailable, "down")}}
		outages.storeResults(time.Now(), nil, failures)
		time.Sleep(time.Minute)
		outages.storeResults(time.Now(), failures, nil)
		s := &session{coordinator: &Coordinator{}, retryTimeout: retryTimeout}
		s.coordinator.shardOutages.current.Store(outages.current.Load())
		for range maxWaiterCount {
			require.Empty(t, s.startKeyWait([]record.Key{{}}).listFailures(allRanges))
		}
		require.Equal(t, time.Minute, s.startIndexWait(true).getAge((*outages.current.Load())[0]))
	})
}

// B921.
func TestPartialRequestOmitsAShardWithoutAMajorityOnTime(t *testing.T) {
	t.Parallel()
	for _, hasMajority := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, 6)
			f.loadListings(100)
			voters := f.router.GetTable().Shards[1].Voters
			f.change(func(data *fakeData) {
				data.paused[voters[1]], data.paused[voters[2]] = true, true // With hasMajority, only this node is cut off.
				// The last replica responds, but its reads take seconds: for its barrier, or for their own cost.
				data.getDelay = func(call fakeCall) time.Duration {
					read, isRead := call.message.(*peerpb.ReadRequest)
					_, isCount := call.message.(*peerpb.CountRequest)
					if call.node == voters[0] && (isCount || isRead && !hasMajority && len(read.Keys) > 0) {
						return 2 * time.Second
					}
					return 0
				}
			})
			start := time.Now()
			count, err := f.Count(t.Context(), &lagboundv1.CountRequest{AllowPartial: true})
			require.NoError(t, err)
			require.Equal(t, !hasMajority, slices.Contains(count.MissingShards, 2))
			require.Equal(t, hasMajority, time.Since(start) > partialRetryTimeout+2*silenceTick, time.Since(start))
			time.Sleep(2 * outageTTL)
		})
	}
}

// R990.
func TestLargePartialQueriesAreServedAtTheStartOfAnOutage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 6)
		f.loadListings(10)
		voters := f.router.GetTable().Shards[1].Voters
		f.change(func(data *fakeData) {
			for _, node := range voters {
				data.paused[node] = true
			}
		})
		var queries sync.WaitGroup
		for range 40 {
			queries.Go(func() {
				_, err := f.Query(t.Context(), &lagboundv1.QueryRequest{Limit: new(uint32(1000)), AllowPartial: true})
				assert.NoError(t, err)
			})
			time.Sleep(50 * time.Millisecond)
		}
		queries.Wait()
		time.Sleep(2 * outageTTL)
	})
}
