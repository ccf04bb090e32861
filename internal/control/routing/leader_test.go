package routing

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// delayedPeers counts the calls to other nodes, and answers each after delay.
type delayedPeers struct {
	firstNode
	grpc.ClientConnInterface
	delay     time.Duration
	callCount atomic.Int64
}

func (p *delayedPeers) GetConnection(transport.NodeID) grpc.ClientConnInterface { return p }

func (p *delayedPeers) Invoke(ctx context.Context, _ string, _, _ any, _ ...grpc.CallOption) error {
	p.callCount.Add(1)
	concurrent.Sleep(ctx, p.delay)
	return ctx.Err()
}

func TestConcurrentCallsToAnIdleLeaderShareAProbe(t *testing.T) {
	const callCount = 100
	for _, delay := range []time.Duration{time.Millisecond, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			// A simulated clock begins before clockOrigin.
			time.Sleep(time.Until(clockOrigin) + time.Hour)
			router, peers := newTestRouter(t, newRingState(3)), &delayedPeers{delay: delay}
			router.transport, router.local.server = peers, peerpb.UnimplementedDataServer{}
			call, results := LeaderCall{Shards: []*Shard{&router.GetTable().Shards[1]}}, make(chan *apierror.Error)
			callLeader := func(ctx context.Context) {
				results <- router.CallLeader(ctx, call, func(context.Context, peerpb.DataClient) error { return nil })
			}
			firstContext, cancelFirst := context.WithCancel(t.Context())
			go callLeader(firstContext)
			synctest.Wait()
			for range callCount {
				go callLeader(t.Context())
			}
			synctest.Wait()
			probeCount := peers.callCount.Load()

			// The probe outlasts the call that started it.
			cancelFirst()
			require.Equal(t, apierror.Unavailable, (<-results).Code)
			for range callCount {
				if failure := <-results; delay < probeTimeout {
					require.Nil(t, failure)
				} else {
					require.Equal(t, apierror.Unavailable, failure.Code)
				}
			}
			require.EqualValues(t, 1, probeCount)
		})
	}
}

func TestSlowCallsPollOnlyWhileTheLeaderIsSilent(t *testing.T) {
	const callDuration, peerCount = 800 * time.Millisecond, 2
	for _, test := range []struct {
		name             string
		replyInterval    time.Duration
		expectedRequests int
	}{
		{"the leader completes other calls", leaderCheckDelay / 2, 0},
		{"the leader only answers probes", time.Hour, peerCount * 3},
	} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(clockOrigin) + time.Hour)
			router, peers := newTestRouter(t, newRingState(3)), &delayedPeers{delay: time.Millisecond}
			router.transport, router.local.server = peers, peerpb.UnimplementedDataServer{}
			call := LeaderCall{Shards: []*Shard{&router.GetTable().Shards[1]}, Repeatable: true}
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			go func() {
				for concurrent.Sleep(ctx, test.replyInterval) {
					_ = router.CallLeader(ctx, call, func(context.Context, peerpb.DataClient) error { return nil })
				}
			}()
			require.Nil(t, router.CallLeader(ctx, call, func(ctx context.Context, _ peerpb.DataClient) error {
				concurrent.Sleep(ctx, callDuration)
				return ctx.Err()
			}))
			require.EqualValues(t, test.expectedRequests, peers.callCount.Load(), test.name)
		})
	}
}

func TestProbesOfManySuspectsHaveABoundedRate(t *testing.T) {
	const nodeCount, duration = 200, time.Minute
	synctest.Test(t, func(t *testing.T) {
		state := newRingState(nodeCount)
		for node := range transport.NodeID(nodeCount) {
			state.Nodes = append(state.Nodes, metadata.Node{ID: node + 1})
		}
		router, peers := newTestRouter(t, state), &delayedPeers{delay: time.Hour}
		router.transport = peers
		for _, node := range state.Nodes[1:] {
			router.markSuspect(node.ID)
		}
		time.Sleep(duration)
		maxProbeCount := int64(duration / suspectProbeSpacing)
		require.LessOrEqual(t, peers.callCount.Load(), maxProbeCount)
		require.Greater(t, peers.callCount.Load(), maxProbeCount/2)
	})
}

// H113
func TestCallWaitsLongerForALeaderWhoseCommitsAreSlow(t *testing.T) {
	for commitMillis, expected := range map[uint64]time.Duration{0: 5 * time.Second, 3000: 12 * time.Second, 1 << 62: 20 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			router := newTestRouter(t, newRingState(3))
			router.transport, router.local.server = &delayedPeers{delay: time.Millisecond}, peerpb.UnimplementedDataServer{}
			call, start := LeaderCall{Shards: []*Shard{&router.GetTable().Shards[1]}, Repeatable: true}, time.Now()
			router.ApplyReport(&peerpb.NodeReport{Node: uint64(call.Shards[0].Leader), CommitDurationMs: commitMillis})
			failure := router.CallLeader(t.Context(), call, func(ctx context.Context, _ peerpb.DataClient) error {
				<-ctx.Done()
				return ctx.Err()
			})
			require.Equal(t, apierror.OutcomeUnknown, failure.Code)
			require.InDelta(t, expected+leaderCheckDelay, time.Since(start), float64(leaderCheckInterval))
		})
	}
}
