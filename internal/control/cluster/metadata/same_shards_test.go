package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

func TestFindNodesWithSameShards(t *testing.T) {
	type ids = []transport.NodeID
	first, second, third := record.Range{Last: 9}, record.Range{First: 10, Last: 19}, record.Range{First: 20, Last: 29}
	// Node 4 succeeds node 3, and is in the Target of one shard so far. Node 2 has a shard of another copyset.
	state := &State{
		ReplicaCount: 3, RetiredNodes: ids{3},
		Nodes: []Node{{ID: 1, Copyset: 1}, {ID: 2, Copyset: 1}, {ID: 4, Copyset: 1}, {ID: 5}},
		Shards: []Shard{
			{Range: first, Copyset: 1, Target: ids{1, 2, 4}, Members: ids{1, 2, 3}},
			{Range: second, Copyset: 1, Target: ids{1, 2, 3}, Members: ids{1, 2, 3}},
			{Range: third, Copyset: 2, Target: ids{2, 6, 7}, Members: ids{2, 6, 7}},
		},
	}
	ranges, peers := state.FindNodesWithSameShards(4)
	require.Equal(t, []record.Range{first, second}, ranges)
	require.Equal(t, ids{1}, peers)

	ranges, peers = state.FindNodesWithSameShards(5)
	require.Empty(t, ranges, "ranges of an idle node")
	require.Empty(t, peers, "peers of an idle node")

	state.Nodes[3].Copyset = 1
	ranges, peers = state.FindNodesWithSameShards(4)
	require.Equal(t, []record.Range{first}, ranges, "ranges in a copyset of four nodes")
	require.Empty(t, peers, "peers in a copyset of four nodes")
}
