package coordinator

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

func TestWaitingCallsOfVerifyShareTheNextVerification(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1)
		f.change(func(data *fakeData) { data.paused[1] = true })
		var calls sync.WaitGroup
		for range 20 {
			calls.Go(func() {
				response, err := f.Verify(t.Context(), &lagboundv1.VerifyRequest{})
				assert.NoError(t, err)
				assert.True(t, response.GetConsistent())
			})
			synctest.Wait()
		}
		f.change(func(data *fakeData) { data.paused[1] = false })
		calls.Wait()
		// The first verification began before the other calls, so its result is not theirs.
		require.Len(t, takeCalls[*peerpb.VerifyRequest](f)[1], 2)
	})
}

func TestCanceledVerificationDoesNotFailTheWaitingCalls(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		queue := newVerifyQueue()
		var calls sync.WaitGroup
		// The second call times out during the verification that it shares with the third.
		for _, timeout := range []time.Duration{time.Hour, 90 * time.Second, time.Hour} {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				_, err := queue.waitForResult(ctx, func(ctx context.Context) (*lagboundv1.VerifyResponse, error) {
					time.Sleep(time.Minute)
					return &lagboundv1.VerifyResponse{}, ctx.Err()
				})
				assert.Equal(t, timeout == time.Hour, err == nil, "timeout %s: %v", timeout, err)
			})
			synctest.Wait()
		}
		calls.Wait()
	})
}

func TestVerifyBoundsItsChecksumCalls(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1)
		f.change(func(data *fakeData) {
			for len(data.shards) < 4*maxChecksumCalls {
				for index := range len(data.shards) {
					data.splitShard(index)
				}
			}
		})
		_, err := f.Verify(t.Context(), &lagboundv1.VerifyRequest{})
		require.NoError(t, err)
		require.Len(t, takeCalls[*peerpb.VerifyRequest](f)[1][0].GetShardIds(), 4*maxChecksumCalls)
		takeCalls[*peerpb.StartChecksumRequest](f)

		f.change(func(data *fakeData) { data.paused[1] = true })
		_, err = f.Verify(t.Context(), &lagboundv1.VerifyRequest{})
		requireCode(t, apierror.Unavailable, err)
		callCounts := map[uint64]int{}
		for _, call := range takeCalls[*peerpb.StartChecksumRequest](f)[1] {
			callCounts[call.GetChecksumId()]++
		}
		require.GreaterOrEqual(t, len(callCounts), minVerifyAttempts)
		for _, callCount := range callCounts {
			require.LessOrEqual(t, callCount, maxChecksumCalls)
		}
	})
}
