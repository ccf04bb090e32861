package metadata

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// The model's disks have each of 16 equal parts of the keys from its assignment until the node's next report.
func TestStoredKeyFractionsBoundEachDisk(t *testing.T) {
	const nodeCount = 5
	parts := []record.Range{record.FullRange}
	for len(parts) < 16 {
		parts = append(parts[1:], parts[0].Divide(2)...)
	}
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawNode := func() transport.NodeID { return transport.NodeID(1 + random.IntN(nodeCount)) }
		state := &State{ClusterVersion: version.Current, Shards: []Shard{{Range: record.FullRange, Target: []transport.NodeID{1}}}}
		disks := map[transport.NodeID]map[record.Range]bool{}
		for id := transport.NodeID(1); id <= nodeCount; id++ {
			state.Nodes, disks[id] = append(state.Nodes, Node{ID: id}), map[record.Range]bool{}
		}
		storeAssignedParts := func() {
			for _, shard := range state.Shards {
				for _, part := range parts {
					if shard.Range.Covers(part) {
						for _, id := range shard.Target {
							disks[id][part] = true
						}
					}
				}
			}
		}
		storeAssignedParts()
		for range 100 {
			previous, index := state, random.IntN(len(state.Shards))
			state = previous.Clone()
			var cleaned transport.NodeID
			switch shard := state.Shards[index]; {
			case random.IntN(3) == 0:
				cleaned = drawNode()
				clear(disks[cleaned])
				storeAssignedParts()
				report := &peerpb.NodeReport{}
				for part := range disks[cleaned] {
					report.Replicas = append(report.Replicas, &peerpb.ReplicaReport{Shard: &peerpb.ShardInfo{Range: peerpb.NewRange(part)}})
				}
				state.ObserveFormerReplicas(map[transport.NodeID]*peerpb.NodeReport{cleaned: report})
			case random.IntN(4) == 0 && !slices.Contains(parts, shard.Range):
				halves := shard.Range.Divide(2)
				state.Shards[index].Range = halves[0]
				state.Shards = slices.Insert(state.Shards, index+1, Shard{Range: halves[1], Target: []transport.NodeID{drawNode()}})
			default:
				state.Shards[index].Target = []transport.NodeID{drawNode(), drawNode()}
			}
			state.RecordFormerReplicas(previous)
			storeAssignedParts()
			fractions := state.GetStoredKeyFractions()
			for id, disk := range disks {
				stored := float64(len(disk)) / float64(len(parts))
				require.GreaterOrEqual(t, fractions[id], stored, "seed %d, node %d", seed, id)
				require.True(t, id != cleaned || fractions[id] == stored, "seed %d: a report must make the bound exact", seed)
			}
		}
	}
}

func TestStoredKeyFractionsAreUnknownBeforeTheFinalization(t *testing.T) {
	previous := &State{Nodes: []Node{{ID: 1}, {ID: 2}}, Shards: []Shard{{Range: record.FullRange, Target: []transport.NodeID{1}}}}
	state := previous.Clone()
	state.Shards[0].Target = []transport.NodeID{2}
	state.RecordFormerReplicas(previous)
	require.Nil(t, state.FormerKeyFractions)
	require.Nil(t, state.GetStoredKeyFractions())
}

// W731: node 1 may have had the second half too, and the spare may have had both.
func TestEveryMemberMayBeReplacedBeforeTheFinalization(t *testing.T) {
	halves := record.FullRange.Divide(2)
	state := &State{ClusterVersion: version.Previous, Nodes: []Node{{ID: 1}, {ID: 2}, {ID: 3, IsSpare: true}}, Shards: []Shard{
		{Range: halves[0], Target: []transport.NodeID{1}}, {Range: halves[1], Target: []transport.NodeID{2}},
	}}
	require.Equal(t, []transport.NodeID{1, 2, 3}, state.ListReplacedMembers())
}

// W730
func TestMemberIsReplacedFromTheMoveOfItsFirstReplica(t *testing.T) {
	halves, former, next := record.FullRange.Divide(2), []transport.NodeID{1, 2}, []transport.NodeID{2, 3}
	state := &State{ClusterVersion: version.Current, Nodes: []Node{{ID: 1}, {ID: 2}, {ID: 3, IsSpare: true}}}
	state.Shards = []Shard{{Range: halves[0], Target: former, Members: former}, {Range: halves[1], Target: former, Members: former}}
	require.Empty(t, state.ListReplacedMembers())

	state.Shards[0].Target = next
	require.Equal(t, []transport.NodeID{1, 3}, state.ListReplacedMembers(),
		"the group may already have removed node 1, and have sent its snapshot to node 3 (W1102)")

	moved := state.Clone()
	moved.Shards[0].Members = next
	moved.RecordFormerReplicas(state)
	require.Equal(t, []transport.NodeID{1}, moved.ListReplacedMembers())
}

// W731
func TestKeysOfADepartedNodeCountUntilEveryMemberReports(t *testing.T) {
	halves := record.FullRange.Divide(2)
	previous := &State{ClusterVersion: version.Current, Nodes: []Node{{ID: 1}, {ID: 2}, {ID: 3}}, Shards: []Shard{
		{Range: halves[0], Target: []transport.NodeID{1}}, {Range: halves[1], Target: []transport.NodeID{2}},
	}}
	state := previous.Clone()
	state.Nodes, state.Shards[0].Target = state.Nodes[1:], []transport.NodeID{3}
	state.Shards[0].Members, state.Shards[1].Members = state.Shards[0].Target, state.Shards[1].Target
	state.RecordFormerReplicas(previous)
	state.ObserveFormerReplicas(map[transport.NodeID]*peerpb.NodeReport{3: {}})
	require.Equal(t, map[transport.NodeID]float64{departedMembers: 0.5, 2: 0.5, 3: 0.5}, state.GetStoredKeyFractions())
	require.Contains(t, state.ListReplacedMembers(), transport.NodeID(2))

	state.ObserveFormerReplicas(map[transport.NodeID]*peerpb.NodeReport{2: {}, 3: {}})
	require.Empty(t, state.FormerKeyFractions)
	require.Empty(t, state.ListReplacedMembers())
}
