package cluster

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/test/testtier"
)

// adoptModifiedState makes a modified copy of base the local state of n.
func (n *testNode) adoptModifiedState(base *State, modify func(*State)) {
	state := base.Clone()
	modify(state)
	encoded, err := encodeState(state)
	require.NoError(n.cluster.t, err)
	require.NoError(n.cluster.t, n.adoptState(encoded))
}

func TestEmptyNodeWaitsForALostNodeThatTheSurvivorSeeksByHostName(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for seed, isRefused := range map[string]bool{"n2.example:1": false, "other.example:1": true} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t, 3).initialize()
			c.crashAll()
			c.lookupHost = func(_ context.Context, name string) ([]string, error) {
				return []string{strings.TrimSuffix(name, ".example")}, nil
			}
			// The test's dialer resolves no name, so the lost node gets no invitation and keeps its data.
			survivor, lost, emptied := c.nodes[0], c.nodes[1], c.nodes[2]
			survivor.self.PeerAddress, survivor.join, lost.join, emptied.join = "n1:2", []string{seed}, nil, nil
			survivor.start()
			survivor.adoptModifiedState(survivor.newIncarnationState().State, func(state *State) {
				state.recordRecovery([]transport.NodeID{lost.self.ID, emptied.self.ID}, nil)
			})
			lost.start()
			emptied.wipe()
			emptied.self.PeerAddress = "n3:2"
			err := emptied.start().checkSeedsNotInCopy("n1:2", map[string]*peerpb.DiscoverResponse{
				"n2:1": {Node: newDescriptor(lost.self), ClusterId: lost.GetState().ClusterID},
			})
			require.ErrorContains(t, err, "are in different incarnations")
			require.Equal(t, isRefused, errors.Is(err, ErrJoinRefused), "--join %s: %v", seed, err)
		})
	}
}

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
