package routing

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

func TestSlowReplicaCallsShareTheirProbes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = 100
		router, peers := newTestRouter(t, newRingState(3)), &delayedPeers{delay: time.Hour}
		router.transport, router.local.server = peers, peerpb.UnimplementedDataServer{}
		shard, results := &Shard{Voters: []transport.NodeID{2}}, make(chan []*apierror.Error, callCount)
		waitForCancellation := func(ctx context.Context, _ transport.NodeID) (*peerpb.Refusal, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		start := time.Now()
		for range callCount {
			go func() { results <- router.CallAnyReplica(t.Context(), shard, time.Hour, waitForCancellation) }()
		}
		for range callCount {
			require.Len(t, <-results, 1)
		}
		require.Equal(t, probeTimeout+maxReplicaProbeFailures*probeTimeout+suspectInterval, time.Since(start))
		require.EqualValues(t, maxReplicaProbeFailures, peers.callCount.Load())
	})
}
