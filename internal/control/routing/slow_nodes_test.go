package routing

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/slowness"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// degradedSecondNode answers each call with the report of node 2.
type degradedSecondNode struct {
	firstNode
	grpc.ClientConnInterface
	degradedReport *peerpb.NodeReport
	degradedUntil  time.Time
}

func (n degradedSecondNode) GetConnection(transport.NodeID) grpc.ClientConnInterface { return n }

func (n degradedSecondNode) Invoke(_ context.Context, _ string, _, response any, _ ...grpc.CallOption) error {
	report := response.(*peerpb.NodeReport)
	report.Node = 2
	if time.Now().Before(n.degradedUntil) {
		proto.Merge(report, n.degradedReport)
	}
	return nil
}

// newRouterWithDegradedNode returns a router whose node 2 sends report for a minute.
func newRouterWithDegradedNode(t *testing.T, report *peerpb.NodeReport) *Router {
	state := newRingState(4)
	state.Nodes = []metadata.Node{{ID: 1}, {ID: 2}}
	router := newTestRouter(t, state)
	router.transport = degradedSecondNode{degradedReport: report, degradedUntil: time.Now().Add(time.Minute)}
	return router
}

func TestSlowNodeIsASuspectUntilItRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router := newRouterWithDegradedNode(t, &peerpb.NodeReport{SlowCause: string(slowness.Disk)})
		router.ApplyReport(&peerpb.NodeReport{Node: 1, SlowCause: string(slowness.Network)})
		router.ApplyReport(&peerpb.NodeReport{Node: 2, SlowCause: string(slowness.Disk)})
		time.Sleep(59 * time.Second)
		require.False(t, router.isSuspect(1))
		require.True(t, router.isSuspect(2))
		time.Sleep(2 * time.Second)
		require.False(t, router.isSuspect(2))
	})
}

func TestSuspectStaysOneUntilAllItsReplicasServe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router := newRouterWithDegradedNode(t, &peerpb.NodeReport{Replicas: []*peerpb.ReplicaReport{{Serving: true}, {}}})
		router.markSuspect(2)
		time.Sleep(59 * time.Second)
		require.True(t, router.isSuspect(2))

		router.getHealth(3).suspect.Store(true)
		router.getHealth(3).failedProbe.Store(true)
		require.Equal(t, []transport.NodeID{2}, router.listEligibleNodes(&Shard{Voters: []transport.NodeID{2, 3}}, nil))
		time.Sleep(2 * time.Second)
		require.False(t, router.isSuspect(2))
	})
}

// H601.
func TestCallsWithoutAHedgeLeaveASlowNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(clockOrigin.Add(time.Hour))) // A simulated clock begins in 2000.
		router := newRouterWithDegradedNode(t, &peerpb.NodeReport{SlowCause: string(slowness.Disk)})
		callCounts := map[transport.NodeID]int{}
		for range 100 {
			failures := router.CallAnyReplica(t.Context(), &Shard{Voters: []transport.NodeID{2, 3}}, time.Second,
				func(_ context.Context, node transport.NodeID) (*peerpb.Refusal, error) {
					callCounts[node]++
					time.Sleep(map[transport.NodeID]time.Duration{2: hedgeDelay / 4, 3: time.Millisecond}[node])
					return nil, nil
				})
			require.Nil(t, failures)
			synctest.Wait()
		}
		require.Equal(t, map[transport.NodeID]int{2: 1, 3: 99}, callCounts)
	})
}
