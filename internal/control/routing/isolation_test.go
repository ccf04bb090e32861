package routing

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// silentNode is a transport whose calls fail, and whose last frame arrived at lastFrame.
type silentNode struct {
	firstNode
	grpc.ClientConnInterface
	lastFrame time.Time
}

func (n silentNode) GetSilence() time.Duration { return max(time.Since(n.lastFrame), 0) }

func (n silentNode) GetConnection(transport.NodeID) grpc.ClientConnInterface { return n }

func (silentNode) Invoke(context.Context, string, any, any, ...grpc.CallOption) error {
	return net.ErrClosed
}

func TestRequestsEndOnlyOnceTheNodeIsIsolated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state, lastFrame := newRingState(3), time.Now().Add(time.Minute)
		state.ReplicaCount = 3
		router := newTestRouter(t, state)
		router.transport, router.local.server = silentNode{lastFrame: lastFrame}, peerpb.UnimplementedDataServer{}
		ctx, stop, err := router.GuardIsolation(t.Context())
		require.NoError(t, err)
		defer stop()
		<-ctx.Done()
		require.Equal(t, isolationTimeout+isolationProbeInterval, time.Since(lastFrame))
		require.ErrorContains(t, context.Cause(ctx), "no other node")
		time.Sleep(time.Minute)
		_, _, err = router.GuardIsolation(t.Context())
		require.ErrorContains(t, err, "no other node")
		synctest.Wait()

		state.ReplicaCount = 1
		_, _, err = router.GuardIsolation(t.Context())
		require.NoError(t, err)

		state.ReplicaCount, router.transport = 3, silentNode{lastFrame: time.Now()}
		time.Sleep(time.Minute)
		_, stop, err = router.GuardIsolation(t.Context())
		require.NoError(t, err, "one frame ends the isolation")
		stop()
	})
}

func TestNodeWithoutRequestsFindsItsIsolation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state := newRingState(3)
		state.ReplicaCount = 3
		router := newTestRouter(t, state)
		router.transport, router.local.server = silentNode{lastFrame: time.Now()}, peerpb.UnimplementedDataServer{}
		router.lastIsolation.setToNow()
		router.DetectIsolation(t.Context())
		time.Sleep(2 * isolationTimeout)
		require.NoError(t, router.CheckIsolation())
		router.DetectIsolation(t.Context())
		require.ErrorContains(t, router.CheckIsolation(), "no other node")
	})
}

func TestSoleVoterIsNeverIsolated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state := newRingState(3)
		state.ReplicaCount, state.Shards[0].Members = 3, nodeList{1}
		router := newTestRouter(t, state)
		router.transport, router.local.server = silentNode{lastFrame: time.Now()}, peerpb.UnimplementedDataServer{}
		ctx, stop, err := router.GuardIsolation(t.Context())
		require.NoError(t, err)
		defer stop()
		time.Sleep(time.Minute)
		require.NoError(t, context.Cause(ctx))
	})
}

func TestOnlyAZoneWithoutAMajorityIsIgnored(t *testing.T) {
	for zones, expected := range map[string]map[transport.NodeID]bool{
		"abcabc": {1: true, 4: true}, "ababab": nil, "aaaaaa": nil,
	} {
		state := newRingState(6)
		for i, zone := range zones {
			state.Nodes = append(state.Nodes, metadata.Node{ID: transport.NodeID(i + 1), Zone: string(zone)})
		}
		require.Equal(t, expected, newTestRouter(t, state).GetTable().findMinorityZone(1), zones)
	}
}
