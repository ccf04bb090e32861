package membership

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/lagbound/lagbound/internal/replication/transport"
)

func TestPlannerReachesTargetWithoutLosingItsMajority(t *testing.T) {
	nodeSets := rapid.SliceOfNDistinct(rapid.Map(rapid.Uint64Range(1, 8), func(id uint64) transport.NodeID {
		return transport.NodeID(id)
	}), 1, 5, rapid.ID)
	rapid.Check(t, func(t *rapid.T) {
		p := Planner{
			State:  NewInitialState(nodeSets.Draw(t, "voters")),
			Leader: 1, Target: Target{Nodes: nodeSets.Draw(t, "target")},
			AllowsJointChanges: rapid.Bool().Draw(t, "allowsJointChanges"),
		}
		var deadNode transport.NodeID
		if last := p.State.Members[len(p.State.Members)-1]; last.ReplicaID >= 3 && !p.Target.includes(last.Node) {
			deadNode = last.Node
			if rapid.Bool().Draw(t, "isRetired") {
				p.Target.Retired = []transport.NodeID{deadNode}
			}
		}
		p.IsServing = func(member Member) bool { return member.Node != deadNode }
		p.GetHealth = func(member Member) Health {
			if member.Node == deadNode {
				return Unresponsive
			}
			return CaughtUp
		}
		for count, next := 0, p.PlanStep(); next != (Step{}); count, next = count+1, p.PlanStep() {
			require.Less(t, count, 30)
			if next.Change == nil {
				p.Leader = next.Transferee
				continue
			}
			require.True(t, applyChange(t, &p.State, next.Change))
			require.True(t, p.State.FindReplica(p.Leader).IsVoter())
			require.True(t, p.State.CountVoters() >= 3 || !p.State.FindNode(deadNode).IsVoter())
		}
		require.Len(t, p.State.Members, len(p.Target.Nodes))
		for _, node := range p.Target.Nodes {
			require.True(t, p.State.FindNode(node).IsVoter())
		}
	})
}
