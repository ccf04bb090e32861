package replica

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// newMovingGroup returns a group whose leader, node 1, has yet to replace source with the learner on node 4.
func newMovingGroup(t *testing.T, source transport.NodeID) driverGroup {
	g := newDriverGroup(t, 4, true)
	nodes := slices.DeleteFunc([]transport.NodeID{1, 2, 3, 4}, func(node transport.NodeID) bool { return node == source })
	for _, d := range g {
		d.environment.AllowsJointChanges = true
		d.step(SetTarget{Target: membership.Target{Nodes: nodes}})
	}
	return g
}

// The source and the destination share a zone. Messages are lost before the outage, so the replicas differ in what they know.
func TestMoveOutlastsTheLossOfAnyZoneAfterAnyMessage(t *testing.T) {
	jointCount := 0
	for seed := range 10 * *seedCount {
		random := rand.New(rand.NewPCG(seed, 2))
		source := transport.NodeID(1 + random.IntN(3))
		g, remainingCount := newMovingGroup(t, source), random.IntN(150)
		for remainingCount > 0 {
			g[0].step(Propose{Data: []byte("a")})
			g.advanceTick(func(_, _ transport.NodeID) bool { remainingCount--; return remainingCount >= 0 && random.IntN(8) > 0 })
		}
		if slices.ContainsFunc(g, func(d *driver) bool { return d.state.IsJoint() }) {
			jointCount++
		}
		lost := transport.NodeID(1 + random.IntN(3))
		isLive := func(node transport.NodeID) bool { return node != lost && (node != 4 || lost != source) }
		var commitIndex uint64
		for _, d := range g {
			commitIndex = max(commitIndex, d.replica.hardState.Commit)
		}
		hasCommitted := func(d *driver) bool {
			return isLive(d.replica.config.Node) && d.isLeader() && d.replica.hardState.Commit > commitIndex+10
		}
		for tickCount := 0; !slices.ContainsFunc(g, hasCommitted); tickCount++ {
			require.Less(t, tickCount, 100*ElectionTicks, "ticks without a commit in seed %d", seed)
			for _, d := range g {
				d.step(Propose{Data: []byte("b")})
			}
			g.advanceTick(func(sender, recipient transport.NodeID) bool { return isLive(sender) && isLive(recipient) })
		}
	}
	require.Greater(t, jointCount, int(*seedCount)/2)
}

func TestLearnerWaitsForASecondOneForABoundedTime(t *testing.T) {
	g := newDriverGroup(t, 4, true)
	g[0].environment.AllowsJointChanges = true
	g[0].step(SetTarget{Target: membership.Target{
		Nodes: []transport.NodeID{1, 2, 3, 4, 5}, Zones: map[transport.NodeID]string{1: "a", 2: "b", 3: "c", 4: "a", 5: "b"},
	}})
	for _, expectedVoterCount := range []int{3, 4} {
		for range maxPartnerWaitTicks {
			g.advanceTick(func(_, recipient transport.NodeID) bool { return recipient != 5 })
		}
		require.Equal(t, expectedVoterCount, g[0].state.CountVoters())
	}
}

func TestForceEndsAJointConfiguration(t *testing.T) {
	for _, survivor := range []transport.NodeID{2, 3, 4} {
		g := newMovingGroup(t, 3)
		d := g[survivor-1]
		for !d.state.IsJoint() {
			g.advanceTick(func(_, _ transport.NodeID) bool { return true })
		}
		d.crash()
		d.step(Force{Tail: d.state, Survivors: []transport.NodeID{survivor}, Command: []byte("forced")})
		for tickCount := 0; !d.isLeader(); tickCount++ {
			require.Less(t, tickCount, 100*ElectionTicks, "ticks without a leader")
			g.advanceTick(func(_, _ transport.NodeID) bool { return false })
		}
		require.Equal(t, []membership.Member{{ReplicaID: uint64(survivor), Node: survivor}}, d.state.Members)
	}
}
