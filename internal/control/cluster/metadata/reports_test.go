package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/slowness"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

func TestSilentPeersAreNoSlowNetwork(t *testing.T) {
	// Nodes 4 and 5 share no group with node 1.
	state := &State{
		Nodes:  []Node{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}},
		Shards: []Shard{{Members: []transport.NodeID{1, 2, 3}}, {Members: []transport.NodeID{3, 4, 5}}},
	}
	for name, test := range map[string]struct {
		peerReport         *peerpb.NodeReport
		reported, expected slowness.Cause
	}{
		"one of two peers runs": {&peerpb.NodeReport{}, slowness.Network, slowness.Network},
		"no peer runs":          {nil, slowness.Network, slowness.NotSlow},
		"an unconfirmed copy":   {&peerpb.NodeReport{AwaitedVoters: []uint64{3}}, slowness.Network, slowness.NotSlow},
		"another cause":         {nil, slowness.Disk, slowness.Disk},
	} {
		reports := map[transport.NodeID]*peerpb.NodeReport{
			1: {SlowCause: string(test.reported)}, 2: test.peerReport, 4: {}, 5: {},
		}
		require.Equal(t, test.expected, state.GetSlowCause(1, reports), name)
	}
}

func TestSplitIsIncompleteUntilItsChildCommitsAnEntry(t *testing.T) {
	state := &State{Shards: []Shard{{ID: 1, Range: record.FullRange, SplitID: 2}}}
	halves := record.FullRange.Divide(2)
	reportReplica := func(id, appliedIndex uint64) {
		info := &peerpb.ShardInfo{Id: id, Range: peerpb.NewRange(halves[id-1]), AppliedIndex: appliedIndex}
		state.ObserveReplicas(map[uint64][]ReportedReplica{id: {{1, &peerpb.ReplicaReport{Shard: info}}}})
	}
	require.False(t, state.HasIncompleteSplit(1, record.FullRange), "before the split")
	require.True(t, state.HasIncompleteSplit(1, halves[0]), "before the metadata has the child")
	reportReplica(1, 100)
	reportReplica(2, membership.InitialIndex)
	require.True(t, state.HasIncompleteSplit(1, halves[0]), "before the child's first election")
	reportReplica(2, membership.InitialIndex+1)
	require.False(t, state.HasIncompleteSplit(1, halves[0]))
	require.False(t, state.HasIncompleteSplit(2, halves[1]))
}

func TestConfigurationOfAnOutdatedSoleVoterIsNotObserved(t *testing.T) {
	t.Parallel()
	outdated := &peerpb.ShardInfo{Id: 1, AppliedIndex: 40, NextReplicaId: 6, Members: []*peerpb.Member{{Node: 1}}}
	repaired := &peerpb.ShardInfo{Id: 1, AppliedIndex: 30, NextReplicaId: 7, Members: []*peerpb.Member{{Node: 1}, {Node: 2}}}
	state := &State{Shards: []Shard{{ID: 1}}}
	state.ObserveReplicas(GroupReplicas(map[transport.NodeID]*peerpb.NodeReport{
		1: {Replicas: []*peerpb.ReplicaReport{{Shard: outdated}}},
		2: {Replicas: []*peerpb.ReplicaReport{{Shard: repaired}}},
	}))
	require.Equal(t, []transport.NodeID{1, 2}, state.Shards[0].Members)
}

func TestReplacedMetadataVoterHasAWarningUntilItVotes(t *testing.T) {
	state := &State{Nodes: []Node{{ID: 1, Name: "n1"}, {ID: 2, Name: "n2"}, {ID: 3, Name: "n3"}}}
	state.Metadata.Target, state.Metadata.Members = []transport.NodeID{1, 2, 3}, []transport.NodeID{1, 2, 3}
	reports := map[transport.NodeID]*peerpb.NodeReport{1: {}, 2: {}, 4: {}, 5: {}}
	state.replaceNode(&state.Nodes[2], Node{ID: 4, Name: "n3"})
	for _, voters := range [][]transport.NodeID{{1, 2, 3}, {1, 2}} {
		state.Metadata.Members = voters
		require.Regexp(t, "with 2 of 3 voters .*: n3$", state.DescribeMissingMetadataVoters(reports))
	}
	state.Metadata.Members = []transport.NodeID{1, 2, 4}
	require.Empty(t, state.DescribeMissingMetadataVoters(reports))

	state.Nodes, state.Metadata.Target = append(state.Nodes, Node{ID: 5, Name: "n5"}), []transport.NodeID{1, 2, 5}
	require.Empty(t, state.DescribeMissingMetadataVoters(reports), "during a move")
}
