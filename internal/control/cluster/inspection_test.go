package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

func TestLowerVersionSupersedesOnlyWhatASoleVoterCommittedAlone(t *testing.T) {
	t.Parallel()
	lost := []transport.NodeID{2}
	stored := &State{
		Version: 13, UpdateIDs: []uint64{1, 2, 3}, RecoveredVersion: 10, LostNodes: lost, RetiredNodes: lost,
		Metadata: Shard{Members: []transport.NodeID{1}},
	}
	repaired := &State{Version: 12, UpdateIDs: []uint64{1, 4}, RecoveredVersion: 10, RetiredNodes: lost}
	require.True(t, repaired.supersedes(stored))
	for name, modify := range map[string]func(peer, stored *State){
		"lagging peer":            func(peer, _ *State) { peer.UpdateIDs = []uint64{1, 2} },
		"other metadata recovery": func(peer, _ *State) { peer.RecoveredVersion = 9 },
		"missed shard recovery":   func(peer, _ *State) { peer.RetiredNodes = nil },
		"several metadata voters": func(_, stored *State) { stored.Metadata.Members = []transport.NodeID{1, 3} },
	} {
		peer, stored := repaired.Clone(), stored.Clone()
		modify(peer, stored)
		require.False(t, peer.supersedes(stored), name)
	}
}

func TestConfigurationOfAnOutdatedSoleVoterIsNotObserved(t *testing.T) {
	t.Parallel()
	outdated := &peerpb.ShardInfo{Id: 1, AppliedIndex: 40, NextReplicaId: 6, Members: []*peerpb.Member{{Node: 1}}}
	repaired := &peerpb.ShardInfo{Id: 1, AppliedIndex: 30, NextReplicaId: 7, Members: []*peerpb.Member{{Node: 1}, {Node: 2}}}
	state := &State{Shards: []Shard{{ID: 1}}}
	state.observeReplicas(groupReplicas(map[transport.NodeID]*peerpb.NodeReport{
		1: {Replicas: []*peerpb.ReplicaReport{{Shard: outdated}}},
		2: {Replicas: []*peerpb.ReplicaReport{{Shard: repaired}}},
	}))
	require.Equal(t, []transport.NodeID{1, 2}, state.Shards[0].Members)
}
