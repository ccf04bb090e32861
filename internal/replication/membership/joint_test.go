package membership

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"github.com/lagbound/lagbound/internal/replication/transport"
)

// applyChange returns whether the change is valid.
func applyChange(t require.TestingT, state *AppliedState, change raftpb.ConfChangeI) bool {
	kind, data, err := raftpb.MarshalConfChange(change)
	require.NoError(t, err)
	*state, change = state.ApplyChange(&raftpb.Entry{Type: &kind, Data: data})
	return change != nil
}

// drawZoneTolerantNodes returns 3 or 5 nodes, of which no zone has a majority. Node N is in zone N%zoneCount.
func drawZoneTolerantNodes(t *rapid.T, zoneCount int) (nodes []transport.NodeID) {
	count, countsByZone := rapid.SampledFrom([]int{3, 5}).Draw(t, "count"), map[int]int{}
	for _, node := range rapid.Permutation([]int{1, 2, 3, 4, 5, 6, 7, 8, 9}).Draw(t, "nodes") {
		if len(nodes) < count && countsByZone[node%zoneCount] < count/2 {
			countsByZone[node%zoneCount]++
			nodes = append(nodes, transport.NodeID(node))
		}
	}
	return nodes
}

func TestEveryStepOutlastsTheLossOfAnyZone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zoneCount, zones := rapid.IntRange(3, 4).Draw(t, "zoneCount"), map[transport.NodeID]string{}
		for node := range 10 {
			zones[transport.NodeID(node)] = fmt.Sprint(node % zoneCount)
		}
		var laggingNodes, servingNodes uint64
		p := Planner{
			State: NewInitialState(drawZoneTolerantNodes(t, zoneCount)), Leader: 1, AllowsJointChanges: true,
			IsServing: func(member Member) bool { return servingNodes>>member.Node&1 != 0 },
		}
		p.GetHealth = func(member Member) Health {
			if member.ReplicaID != p.Leader && laggingNodes>>member.Node&1 != 0 {
				return Lagging
			}
			return CaughtUp
		}
		takeStep := func() (hasStep bool) {
			next := p.PlanStep()
			if next.Change != nil {
				require.True(t, applyChange(t, &p.State, next.Change))
			} else if next.Transferee != 0 {
				p.Leader = next.Transferee
			}
			require.True(t, p.State.FindReplica(p.Leader).IsVoter())
			for _, lostZone := range zones {
				isLive := func(member Member) bool { return zones[member.Node] != lostZone }
				require.True(t, p.State.HasQuorum(isLive), "zone %s, members %+v", lostZone, p.State.Members)
			}
			return next != (Step{})
		}
		for range rapid.IntRange(1, 3).Draw(t, "targetCount") {
			p.Target = Target{Nodes: drawZoneTolerantNodes(t, zoneCount), Zones: zones}
			for range rapid.IntRange(0, 12).Draw(t, "stepCount") {
				laggingNodes, servingNodes = rapid.Uint64Range(0, 1023).Draw(t, "lagging"), rapid.Uint64Range(0, 1023).Draw(t, "serving")
				takeStep()
			}
		}
		laggingNodes, servingNodes = 0, 1023
		for count := 0; takeStep(); count++ {
			require.Less(t, count, 40)
		}
		require.Len(t, p.State.Members, len(p.Target.Nodes))
		require.ElementsMatch(t, p.Target.Nodes, ListVoterNodes(p.State.Members))
	})
}

func newStateWithLearners(voterCount int) AppliedState {
	state := NewInitialState([]transport.NodeID{1, 2, 3, 4, 5})
	for i := voterCount; i < len(state.Members); i++ {
		state.Members[i].Learner = true
	}
	return state
}

func TestJointConfigurationNeedsBothMajorities(t *testing.T) {
	state := newStateWithLearners(3)
	require.True(t, applyChange(t, &state, NewJointChange(state.Members[3], state.Members[0])))
	hasQuorum := func(nodes ...transport.NodeID) bool {
		return state.HasQuorum(func(member Member) bool { return slices.Contains(nodes, member.Node) })
	}
	require.True(t, hasQuorum(2, 3))
	require.True(t, hasQuorum(1, 2, 4))
	require.False(t, hasQuorum(1, 2, 5))
	require.False(t, hasQuorum(2, 4, 5))

	var decoded AppliedState
	require.NoError(t, decoded.UnmarshalBinary(state.AppendTo(nil)))
	require.Equal(t, state, decoded)
	require.True(t, applyChange(t, &state, NewJointEnd()))
	require.Equal(t, []transport.NodeID{2, 3, 4}, ListVoterNodes(state.Members))
}

// Raft would panic at most of these.
func TestInvalidJointChangesAreIgnored(t *testing.T) {
	state := newStateWithLearners(3)
	members := state.Members
	for name, change := range map[string]raftpb.ConfChangeI{
		"end without a beginning": NewJointEnd(),
		"one member twice":        NewJointChange(members[3], members[3]),
		"no member":               NewJointChange(members[3], Member{ReplicaID: 9}),
		"promotion of a voter":    NewJointChange(members[3], Member{ReplicaID: 1, Learner: true}),
		"one remaining voter":     NewJointChange(members[1], members[2]),
	} {
		require.False(t, applyChange(t, &state, change), name)
	}
	require.True(t, applyChange(t, &state, NewJointChange(members[3], members[0])))
	require.False(t, applyChange(t, &state, NewJointChange(members[4], members[1])))
	require.False(t, applyChange(t, &state, NewChange(raftpb.ConfChangeAddNode, members[4])))
}

func TestNoJointChangeIsPlannedBeforeTheFinalization(t *testing.T) {
	p := Planner{
		State: newStateWithLearners(3), Leader: 1, Target: Target{Nodes: []transport.NodeID{1, 2, 3, 4, 5}},
		GetHealth: func(Member) Health { return CaughtUp }, IsServing: func(Member) bool { return true },
	}
	require.IsType(t, &raftpb.ConfChange{}, p.PlanStep().Change)
	p.AllowsJointChanges = true
	require.IsType(t, &raftpb.ConfChangeV2{}, p.PlanStep().Change)
}
