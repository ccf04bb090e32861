package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/control/placement"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

func TestModelCapacityCountsKeywordsAndWeightDoesNot(t *testing.T) {
	state := &State{ReplicaCount: 3}
	for id := range transport.NodeID(5) {
		state.Nodes = append(state.Nodes, Node{ID: id + 1, MemoryLimit: 128 << 20})
	}
	// Each index has 30,000,000 bytes, and a record takes 300 for its row and 300 for its keywords.
	model := NewModel(state, map[transport.NodeID]*peerpb.NodeReport{
		1: {RecordCapacity: 60_000, IndexedRecordCount: 40_000, RowBytes: 300, UsedKeywordBytes: 40_000 * 300},
		2: {RecordCapacity: 100_000, RowBytes: 300},
		// A node of release 0.4.0 reports no sizes. Node 4 is down.
		3: {RecordCapacity: 80_000, Replicas: []*peerpb.ReplicaReport{{Serving: true, RecordCount: 20_000}}},
		5: {RecordCapacity: 20_000, IndexedRecordCount: 80_000, RowBytes: 300, UsedKeywordBytes: 80_000 * 300},
	}, nil)
	for _, node := range model.Nodes {
		require.EqualValues(t, 50_000, node.Capacity, "node %d", node.ID)
		require.Equal(t, model.Nodes[0].Weight, node.Weight, "node %d", node.ID)
	}
}

func TestModelMarksReplicasThatCannotServeAsBlocked(t *testing.T) {
	state := &State{ReplicaCount: 4, Shards: []Shard{{ID: 1}}}
	reports := map[transport.NodeID]*peerpb.NodeReport{}
	for id, replica := range map[transport.NodeID]*peerpb.ReplicaReport{
		1: {Shard: &peerpb.ShardInfo{Id: 1, Leader: 1}, Serving: true},
		2: {Shard: &peerpb.ShardInfo{Id: 1, Leader: 1}},
		3: {Shard: &peerpb.ShardInfo{Id: 1, Leader: 1}, IndexFull: true},
		4: {Shard: &peerpb.ShardInfo{Id: 1}},
	} {
		reports[id] = &peerpb.NodeReport{Replicas: []*peerpb.ReplicaReport{replica}}
	}
	require.ElementsMatch(t, []placement.NodeID{3, 4}, NewModel(state, reports, nil).Shards[0].Blocked)
}
