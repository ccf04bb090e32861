package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

func TestStatusMarksUnknownFiguresAndListsProblemNodesFirst(t *testing.T) {
	const live = lagboundv1.NodeState_NODE_STATE_LIVE
	status := &lagboundv1.StatusResponse{
		MissingShards: []uint64{2},
		RecordCount:   7, MaxIndexLagMs: 3, LagBoundMs: 5000,
		Nodes: []*lagboundv1.NodeStatus{
			{Name: "n10", State: live, RefusalCounts: map[string]uint64{"capacity": 2}},
			{Name: "n11", State: lagboundv1.NodeState_NODE_STATE_DOWN},
			{Name: "n12", State: live, DiskBytes: 9, DiskCapacityBytes: 9},
			{Name: "n2", State: live, RefusalCounts: map[string]uint64{"capacity": 3, "index_lag": 1}},
			{Name: "n9", State: live},
		},
		Shards: []*lagboundv1.ShardStatus{
			{Id: 1, Leader: "n2", RecordCount: 7, Replicas: []*lagboundv1.ReplicaStatus{
				{Node: "n2", State: lagboundv1.ReplicaState_REPLICA_STATE_SERVING, IndexLagMs: 3},
			}},
			{Id: 2, Replicas: []*lagboundv1.ReplicaStatus{
				{Node: "n11", State: lagboundv1.ReplicaState_REPLICA_STATE_DOWN},
				{Node: "n9", State: lagboundv1.ReplicaState_REPLICA_STATE_RECOVERING},
			}},
		},
	}
	for _, expected := range []string{
		`Records +7, but unknown in 1 of 2 shards`, `Index lag +3 ms, but unknown in 1 of 2 shards`,
		`Repair +1 of 3 replicas serving, 1 recovering`, `Refused writes +capacity 5, index_lag 1 `,
		`\nn9 .*\nn11 .*\nn12 .*\nn2 .*\nn10 `, `\n2 +\S+ +unknown`,
	} {
		require.Regexp(t, expected, formatStatus(status))
	}
	shards := status.GetShards()
	status.Shards = shards[1:]
	require.Regexp(t, `Records +unknown\nIndex lag +unknown \(`, formatStatus(status))
	status.Shards = shards[:1]
	require.Regexp(t, `Records +7\nIndex lag +3 ms \(`, formatStatus(status))
	require.NotContains(t, formatStatus(status), "Repair")
}
