package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/control/placement"
)

func TestRepairStopsWaitingForNodesThatStayUnready(t *testing.T) {
	t.Parallel()
	observed := liveness{lastPoll: time.Now()}
	// Node 4 is lost, and node 3 is the only destination and the only ready node.
	planTargetAfter := func(delay time.Duration, serving ...placement.NodeID) []placement.NodeID {
		model := &placement.Cluster{ReplicaCount: 3, InitialNodeCount: 4, ReplaceAfter: time.Minute}
		for id := range placement.NodeID(4) {
			model.Nodes = append(model.Nodes, placement.Node{ID: id + 1, Weight: 1000, Capacity: 1000})
		}
		model.Nodes[3].Downtime = time.Hour
		model.Shards = []placement.Shard{{
			ID: 1, Fraction: 1, Voters: []placement.NodeID{1, 2, 4}, Target: []placement.NodeID{1, 2, 4}, Serving: serving,
		}}
		observed.lastPoll = observed.lastPoll.Add(delay)
		observed.runPlanner(model)
		return model.Shards[0].Target
	}
	waiting, repaired := []placement.NodeID{1, 2, 4}, []placement.NodeID{1, 2, 3}
	require.Equal(t, waiting, planTargetAfter(0))
	require.Equal(t, waiting, planTargetAfter(10*time.Minute))
	require.Equal(t, repaired, planTargetAfter(10*time.Minute))
	require.Equal(t, repaired, planTargetAfter(time.Second, 1, 2))
	require.Equal(t, waiting, planTargetAfter(time.Second), "the wait restarts after a node was ready")
}
