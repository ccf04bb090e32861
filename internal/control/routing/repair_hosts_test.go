package routing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

func TestSurvivorsReturnToAThirdOfTheSearchesAfterARepair(t *testing.T) {
	// Copyset i has the nodes 3i-2 to 3i. Node 18 is lost, and its four shards are on the nodes 6, 9, 12 and 15.
	state := &metadata.State{ReplicaCount: 3}
	for id := range 17 {
		state.Nodes = append(state.Nodes, metadata.Node{ID: transport.NodeID(id + 1), Copyset: id/3 + 1})
	}
	for i, keyRange := range record.FullRange.Divide(9) {
		last := transport.NodeID(3 * (i + 1))
		shard := metadata.Shard{ID: uint64(i + 1), Range: keyRange, Copyset: i + 1, Members: nodeList{last - 2, last - 1, last}}
		if i >= 5 {
			shard.Copyset, shard.Members = 6, nodeList{16, 17, last - 12}
		}
		state.Shards = append(state.Shards, shard)
	}
	const routerCount, searchCount = 200, 30
	shares := map[transport.NodeID]float64{}
	for range routerCount {
		router := newTestRouter(t, state)
		for range searchCount {
			rangeCount := 0
			for _, assignment := range router.Assign([]record.Range{record.FullRange}) {
				shares[assignment.Node] += 1.0 / (routerCount * searchCount)
				rangeCount += len(assignment.Ranges)
			}
			require.Equal(t, len(state.Shards), rangeCount)
		}
	}
	for node := transport.NodeID(4); node <= 17; node++ {
		require.InDelta(t, 1.0/3, shares[node], 0.08, "node %d", node)
	}
}
