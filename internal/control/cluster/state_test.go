package cluster

import (
	"fmt"
	"math/rand/v2"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// newTestState returns the first state of nodes with the IDs 1 to nodeCount.
func newTestState(t testing.TB, nodeCount int) *metadata.State {
	options, err := parseInitRequest(nil)
	require.NoError(t, err)
	nodes := make([]metadata.Node, nodeCount)
	for i := range nodes {
		nodes[i] = metadata.Node{ID: transport.NodeID(i + 1), Name: fmt.Sprintf("n%d", i+1), MemoryLimit: 512 << 20}
	}
	return newInitialState(1, nodes, options)
}

func TestStateEncodingAndClone(t *testing.T) {
	state := newTestState(t, 200)
	state.Purges = []metadata.Purge{{ID: 1, Filter: []byte{1}, State: metadata.PurgeRunning}}
	encoded, err := metadata.EncodeState(state)
	require.NoError(t, err)
	clone := state.Clone()
	require.Equal(t, state, clone)
	clone.Shards[0].Target[0], clone.Metadata.Members[0], clone.Purges[0].Filter[0] = 0, 0, 0
	clone.Schema.Fields[0].Name, clone.Nodes[0].Name = "", ""
	decoded, err := metadata.DecodeState(encoded.Data)
	require.NoError(t, err)
	require.Equal(t, decoded.State, state)

	for range 100 {
		hash := rand.Uint64()
		require.True(t, findShardByHash(state, hash).Range.Contains(hash))
	}
	_, err = metadata.DecodeState(encoded.Data[:len(encoded.Data)-1])
	require.Error(t, err)
	clone.Shards = clone.Shards[:199]
	_, err = metadata.EncodeState(clone)
	require.ErrorContains(t, err, "cover all keys")
}

func FuzzDecodeState(f *testing.F) {
	encoded, err := metadata.EncodeState(newTestState(f, 3))
	require.NoError(f, err)
	f.Add(encoded.Data)
	f.Fuzz(func(t *testing.T, data []byte) {
		if state, err := metadata.DecodeState(data); err == nil {
			require.True(t, findShardByHash(state.State, 1<<63).Range.Contains(1<<63))
		}
	})
}

func TestObservationIgnoresOlderReports(t *testing.T) {
	state := newTestState(t, 3)
	observe := func(appliedIndex uint64, nodes ...uint64) {
		info := &peerpb.ShardInfo{
			Id: 1, Range: peerpb.NewRange(state.Shards[0].Range), AppliedIndex: appliedIndex, NextReplicaId: 5,
		}
		for _, node := range nodes {
			info.Members = append(info.Members, &peerpb.Member{Node: node, Learner: node == 4})
		}
		state.ObserveReplicas(map[uint64][]metadata.ReportedReplica{
			1: {{NodeID: 1, ReplicaReport: &peerpb.ReplicaReport{Shard: info}}},
		})
	}
	observe(20, 3, 2, 1, 4)
	observe(19, 1, 2, 3)
	require.Equal(t, []transport.NodeID{1, 2, 3}, state.Shards[0].Members)
	require.Equal(t, []transport.NodeID{4}, state.Shards[0].Learners)
	require.Empty(t, state.Shards[0].InitialNodes)
}

func TestLeaderPauseIsNotDowntime(t *testing.T) {
	var observed liveness
	nodes, now := []metadata.Node{{ID: 1}}, time.Now()
	observed.recordPoll(now, time.Second, nodes, nil)
	observed.recordPoll(now.Add(time.Hour), time.Second, nodes, nil)
	require.InDelta(t, time.Second, observed.downtimes[1], 1)
	observed.recordPoll(now.Add(time.Hour), time.Second, nodes, map[transport.NodeID]*peerpb.NodeReport{1: {}})
	require.Zero(t, observed.downtimes[1])
	require.Zero(t, observed.stableDuration)
}

func TestInitialNodesAreClearedWhenTheLastReplicaAppears(t *testing.T) {
	shard := &newTestState(t, 3).Shards[0]
	report := &peerpb.ReplicaReport{Shard: &peerpb.ShardInfo{
		AppliedIndex: 11, NextReplicaId: 4, Members: []*peerpb.Member{{Node: 1}, {Node: 2}, {Node: 3}},
	}}
	shard.ObserveConfiguration([]metadata.ReportedReplica{
		{NodeID: 1, ReplicaReport: report}, {NodeID: 2, ReplicaReport: report},
	})
	require.Len(t, shard.InitialNodes, 3)
	shard.ObserveConfiguration([]metadata.ReportedReplica{
		{NodeID: 1, ReplicaReport: report}, {NodeID: 2, ReplicaReport: report}, {NodeID: 3, ReplicaReport: report},
	})
	require.Empty(t, shard.InitialNodes)
}

// findShardByHash returns the shard whose range contains hash.
func findShardByHash(s *metadata.State, hash uint64) *metadata.Shard {
	return &s.Shards[sort.Search(len(s.Shards), func(i int) bool { return s.Shards[i].Range.Last >= hash })]
}

func TestOnlyANodeThatStaysAtOneOutdatedVersionIsHung(t *testing.T) {
	const current, trailing, hung, silent = 1, 2, 3, 4
	state := &metadata.State{Version: 100, Nodes: []metadata.Node{{ID: current}, {ID: trailing}, {ID: hung}, {ID: silent}}}
	var states outdatedStates
	for version := range uint64(10) {
		states = states.addPoll(state, map[transport.NodeID]*peerpb.PollResponse{
			current:  {StateVersion: state.Version, Report: &peerpb.NodeReport{}},
			trailing: {StateVersion: 1 + version/2, Report: &peerpb.NodeReport{}},
			hung:     {StateVersion: 1, Report: &peerpb.NodeReport{}},
		}, hungDiskTimeout/2)
		for _, node := range state.Nodes {
			require.Equal(t, node.ID == hung && version >= 2, states[node.ID].isHung(), "node %d, poll %d", node.ID, version)
		}
	}
}

func TestOneNodeWithAHigherStateVersionMakesNoOtherHung(t *testing.T) {
	state := &metadata.State{Version: 100, Nodes: []metadata.Node{{ID: 1}, {ID: 2}, {ID: 3}}}
	for secondVersion, expectedHungCount := range map[uint64]int{100: 0, 200: 1} {
		var states outdatedStates
		for range 3 {
			states = states.addPoll(state, map[transport.NodeID]*peerpb.PollResponse{
				1: {StateVersion: 100, Report: &peerpb.NodeReport{}},
				2: {StateVersion: secondVersion, Report: &peerpb.NodeReport{}},
				3: {StateVersion: 200, Report: &peerpb.NodeReport{}},
			}, hungDiskTimeout)
		}
		require.Len(t, states, expectedHungCount)
		require.Equal(t, expectedHungCount == 1, states[1].isHung())
	}
}
