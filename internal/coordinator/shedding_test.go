package coordinator

import (
	"sync"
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

// refuseSecondShard makes each replica of shard 2 answer with the result of getRefusal.
func (f *fixture) refuseSecondShard(getRefusal func(transport.NodeID) *apierror.Error) {
	f.change(func(data *fakeData) {
		data.refuse = func(node transport.NodeID, shard *fakeShard) *apierror.Error {
			if shard.keyRange == data.shards[1].keyRange {
				return getRefusal(node)
			}
			return nil
		}
	})
}

func TestQueriesThatASaturatedShardWouldRefuseScanNothing(t *testing.T) {
	t.Parallel()
	for message, isShed := range map[string]bool{peerpb.ScanQueueName + " have waited": true, "no scan memory": false} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, 6)
			f.refuseSecondShard(func(transport.NodeID) *apierror.Error { return apierror.NewOverloaded(0, "%s", message) })
			scannedCount := 0
			for range 500 {
				_, err := f.Count(t.Context(), &lagboundv1.CountRequest{})
				requireCode(t, apierror.Overloaded, err)
				scannedCount += min(1, len(takeCalls[*peerpb.CountRequest](f)))
				time.Sleep(10 * time.Millisecond)
			}
			require.Equal(t, isShed, scannedCount < 50, "%d queries have scanned", scannedCount)

			f.change(func(data *fakeData) { data.refuse = nil })
			time.Sleep(5 * time.Second)
			f.countListings()
		})
	}
}

func TestOverloadBesideAFailedReplicaIsNotRetried(t *testing.T) {
	t.Parallel()
	for failedNode := range transport.NodeID(3) {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, 6)
			f.refuseSecondShard(func(node transport.NodeID) *apierror.Error {
				if node == failedNode+2 {
					return apierror.New(apierror.Unavailable, "down")
				}
				return apierror.NewOverloaded(0, "saturated")
			})
			for range 10 {
				start := time.Now()
				_, err := f.Count(t.Context(), &lagboundv1.CountRequest{})
				requireCode(t, apierror.Overloaded, err)
				require.Zero(t, time.Since(start))
			}
		})
	}
}

func TestSaturatedFanOutLimiterKeepsItsQueueShort(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const queryDuration = 20 * time.Millisecond
		limiter := newFanOutLimiter(admission.PlainQueries) // It runs 4 queries at a time, or 200 a second.
		var queries sync.WaitGroup
		defer queries.Wait()
		for i := range 3000 {
			queries.Go(func() {
				start := time.Now()
				_ = limiter.run(t.Context(), limiter.limit/4, &shardWait{}, func() error { time.Sleep(queryDuration); return nil })
				assert.True(t, i < 1500 || time.Since(start) < 4*queryDuration)
			})
			time.Sleep(2 * time.Millisecond)
		}
	})
}
