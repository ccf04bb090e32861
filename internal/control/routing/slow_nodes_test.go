package routing

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/lagbound/lagbound/internal/control/cluster"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/slowness"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// slowSecondNode answers each call with the report of node 2.
type slowSecondNode struct {
	firstNode
	grpc.ClientConnInterface
	slowUntil time.Time
}

func (n slowSecondNode) GetConnection(transport.NodeID) grpc.ClientConnInterface { return n }

func (n slowSecondNode) Invoke(_ context.Context, _ string, _, response any, _ ...grpc.CallOption) error {
	report := response.(*peerpb.NodeReport)
	report.Node = 2
	if time.Now().Before(n.slowUntil) {
		report.SlowCause = string(slowness.Disk)
	}
	return nil
}

func TestSlowNodeIsASuspectUntilItRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state := newRingState(4)
		state.Nodes = []cluster.Node{{ID: 1}, {ID: 2}}
		router := newTestRouter(t, state)
		router.transport = slowSecondNode{slowUntil: time.Now().Add(time.Minute)}
		router.ApplyReport(&peerpb.NodeReport{Node: 1, SlowCause: string(slowness.Network)})
		router.ApplyReport(&peerpb.NodeReport{Node: 2, SlowCause: string(slowness.Disk)})
		time.Sleep(59 * time.Second)
		require.False(t, router.isSuspect(1))
		require.True(t, router.isSuspect(2))
		time.Sleep(2 * time.Second)
		require.False(t, router.isSuspect(2))
	})
}
