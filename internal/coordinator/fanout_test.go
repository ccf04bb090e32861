package coordinator

import (
	"strings"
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
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// refuseLargeQuery makes all replicas of one shard refuse one large query as saturated.
func (f *fixture) refuseLargeQuery() {
	f.refuseSecondShard(func(transport.NodeID) *apierror.Error {
		return apierror.NewOverloaded(0, "%s have waited", peerpb.ScanQueueName)
	})
	_, err := f.Query(f.t.Context(), &lagboundv1.QueryRequest{Limit: new(uint32(1000))})
	requireCode(f.t, apierror.Overloaded, err)
	f.change(func(data *fakeData) { data.refuse = nil })
}

// R840.
func TestOverloadOfLargeSearchesWastesNoScanAndSparesTheOthers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const callDelay, offeredCount = 20 * time.Millisecond, 3000
		f := newFixture(t, 6)
		f.loadListings(10)
		f.refuseLargeQuery()
		f.change(func(data *fakeData) { data.callDelay = callDelay })
		embedding := []float32{1, 0, 0, 0}
		var searches sync.WaitGroup
		var servedCount atomic.Int64
		for i := range offeredCount {
			searches.Go(func() {
				_, err := f.Search(t.Context(), &lagboundv1.SearchRequest{Embedding: embedding, Exact: true, K: new(uint32(1000))})
				if err == nil {
					servedCount.Add(1)
				} else if assert.Equal(t, apierror.Overloaded, apierror.From(err, apierror.Unavailable).Code) {
					assert.False(t, strings.Contains(err.Error(), "bytes"), "refused for memory: %v", err)
				}
			})
			if i%100 == 0 {
				searches.Go(func() {
					start := time.Now()
					_, err := f.Search(t.Context(), &lagboundv1.SearchRequest{Embedding: embedding})
					assert.NoError(t, err)
					assert.LessOrEqual(t, time.Since(start), 3*callDelay)
				})
			}
			time.Sleep(time.Millisecond / 2)
		}
		searches.Wait()
		// At least two run at a time, in at most two rounds.
		require.GreaterOrEqual(t, servedCount.Load(), int64(offeredCount*time.Millisecond/2/callDelay))
		scanCount := 0
		for _, calls := range takeCalls[*peerpb.SearchRequest](f) {
			scanCount += len(calls)
		}
		require.Less(t, scanCount, 3*(int(servedCount.Load())+offeredCount/100))
	})
}

func TestRefusedLongScansShedOnlyTheirClass(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 6)
		f.refuseSecondShard(func(transport.NodeID) *apierror.Error {
			return apierror.NewOverloaded(0, "%s have waited", peerpb.LongScanQueueName)
		})
		scannedCount := 0
		for range 500 {
			_, err := f.Count(t.Context(), &lagboundv1.CountRequest{})
			requireCode(t, apierror.Overloaded, err)
			scannedCount += min(1, len(takeCalls[*peerpb.CountRequest](f)))
			time.Sleep(10 * time.Millisecond)
		}
		require.Less(t, scannedCount, 50)

		f.change(func(data *fakeData) { data.refuse = nil })
		for range 20 {
			_, err := f.Query(t.Context(), &lagboundv1.QueryRequest{Consistency: lagboundv1.Consistency_CONSISTENCY_STRONG})
			require.NoError(t, err)
		}
	})
}

// R991.
func TestCheapLargeQueriesAreServedLikePlainOnes(t *testing.T) {
	t.Parallel()
	const callDelay = 20 * time.Millisecond
	for name, load := range map[string]struct {
		requestCount int
		interval     time.Duration
		// followsRefusal starts the load throttleDuration after a refusal.
		followsRefusal bool
	}{
		"burst":                 {requestCount: 180},
		"steady":                {requestCount: 1500, interval: 2 * time.Millisecond},
		"burst after a refusal": {requestCount: 180, followsRefusal: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, 3)
				f.loadListings(10)
				if load.followsRefusal {
					f.refuseLargeQuery()
					time.Sleep(throttleDuration)
				}
				f.change(func(data *fakeData) { data.callDelay = callDelay })
				var requests sync.WaitGroup
				for i := range load.requestCount {
					requests.Go(func() {
						var err error
						if i%2 == 0 {
							_, err = f.Search(t.Context(), &lagboundv1.SearchRequest{Embedding: []float32{1, 0, 0, 0}, Exact: true})
						} else {
							_, err = f.Query(t.Context(), &lagboundv1.QueryRequest{Limit: new(uint32(1000))})
						}
						assert.NoError(t, err)
					})
					time.Sleep(load.interval)
				}
				requests.Wait()
			})
		})
	}
}

// R1105.
func TestLargeQueryThatIsRefusedForMemoryStartsTheThrottle(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		f.loadListings(10)
		request, limiter := &lagboundv1.QueryRequest{Limit: new(uint32(1000))}, f.fanOut[admission.LargeQueries].bounded
		var err error
		for freeBytes := int64(1 << 20); err == nil; freeBytes -= 8 << 10 {
			require.False(t, limiter.isThrottled(), "%d free bytes", freeBytes)
			usedBytes := f.budget.Limit() - f.budget.Used() - freeBytes
			require.NoError(t, f.budget.TryReserve(usedBytes))
			_, err = f.Query(t.Context(), request)
			f.budget.Release(usedBytes)
		}
		requireCode(t, apierror.Overloaded, err)
		require.True(t, limiter.isThrottled(), "%v", err)
	})
}
