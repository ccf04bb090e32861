package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

// driverGroup holds the replica of node N at index N-1.
type driverGroup []*driver

// advanceTick performs all effects, and drops the messages for which isDelivered is false.
func (g driverGroup) advanceTick(isDelivered func(sender, recipient transport.NodeID) bool) {
	for _, d := range g {
		d.advanceTicks(1)
	}
	for isBusy := true; isBusy; {
		isBusy = false
		for _, d := range g {
			d.syncWrites()
			d.applyEntries()
			messages, sender := d.pending.Messages, d.replica.config.Node
			d.pending.Messages = nil
			for _, m := range messages {
				if isDelivered(sender, m.Node) {
					isBusy = true
					g[m.Node-1].step(Received{Sender: sender, Message: m.Message})
				}
			}
		}
	}
}

// newDriverGroup returns a group of memberCount members, of which node 1 leads.
func newDriverGroup(t *testing.T, memberCount int, isLastALearner bool) (g driverGroup) {
	for i := range memberCount {
		d := newDriver(t, transport.NodeID(i+1), memberCount)
		d.state.Members[memberCount-1].Learner = isLastALearner
		d.crash()
		g = append(g, d)
	}
	g[0].step(Activate{})
	for range ElectionTicks {
		g.advanceTick(func(_, _ transport.NodeID) bool { return true })
	}
	require.True(t, g[0].isLeader())
	return g
}

func (d *driver) isLeader() bool { return d.replica.isLeader() }

// Only node 4 learns that its change is committed, and it gets the longest log.
func TestElectionSucceedsAfterALeaderFailsDuringAChange(t *testing.T) {
	g := newDriverGroup(t, 4, false)
	g[0].step(SetTarget{Target: membership.Target{Nodes: []transport.NodeID{1, 2, 3}}})
	for range 3 * HeartbeatTicks {
		g.advanceTick(func(_, recipient transport.NodeID) bool {
			return recipient == 1 || recipient == 4 || !slices.ContainsFunc(g[recipient-1].log.entries, IsMembershipEntry)
		})
	}
	require.True(t, g[3].state.FindNode(4).Learner)
	require.Greater(t, g[3].replica.lastIndex, g[1].replica.lastIndex)
	require.Equal(t, 4, g[1].state.CountVoters())
	g.requireElectionWithoutFirstNode()
}

// Only node 4 misses that its promotion is committed, and it has the longest log.
func TestElectionSucceedsAfterALearnerMissesItsPromotion(t *testing.T) {
	g := newDriverGroup(t, 4, true)
	g[0].step(SetTarget{Target: membership.Target{Nodes: []transport.NodeID{1, 2, 3, 4}}})
	g[0].advanceTicks(HeartbeatTicks)
	promotion := wal.EntryID{Index: g[0].replica.lastIndex, Term: 2}
	g[0].syncWrites()
	for i, d := range g[1:] {
		m := d.newAppend(2, firstEntry, 0)
		m.Entries = g[0].log.readEntries(promotion.Index, promotion.Index+1)
		d.receiveKind(KindRaft, 0, 1, 2, m)
		if i < 2 {
			d.receiveAppend(1, 2, promotion, promotion.Index)
		} else {
			d.receiveAppend(1, 2, promotion, 0, "a")
		}
	}
	g.requireElectionWithoutFirstNode()
}

// newGroupAfterPromotion returns a group whose three replicas have just applied the promotion of node 3.
func newGroupAfterPromotion(t *testing.T) (g driverGroup, stateBefore membership.AppliedState) {
	g = newDriverGroup(t, 3, true)
	stateBefore = g[0].state
	g[0].step(SetTarget{Target: membership.Target{Nodes: []transport.NodeID{1, 2, 3}}})
	for slices.ContainsFunc(g, func(d *driver) bool { return d.state.CountVoters() < 3 }) {
		g.advanceTick(func(_, _ transport.NodeID) bool { return true })
	}
	return g, stateBefore
}

// The state machines lose the promotion, as they do with all that they have not flushed.
func TestAppliedPromotionSurvivesACrashOfAllReplicas(t *testing.T) {
	g, stateBefore := newGroupAfterPromotion(t)
	for _, d := range g {
		d.state = stateBefore
		d.crash()
	}
	g.requireElectionWithoutFirstNode()
}

// Node 2 has the longest log, and sends no pre-vote to node 3, which alone knows that its promotion is committed.
func TestElectionSucceedsAfterAVoterMissesAPromotion(t *testing.T) {
	g, stateBefore := newGroupAfterPromotion(t)
	_, promotion := g[1].log.GetBounds()
	g[1].receiveAppend(1, 2, promotion, 0, "a")
	g[1].syncWrites()
	g[1].state, g[1].log.state.Commit = stateBefore, stateBefore.Index
	g[1].crash()
	g.requireElectionWithoutFirstNode()
}

func (g driverGroup) requireElectionWithoutFirstNode() {
	for tickCount := 0; !slices.ContainsFunc(g[1:], (*driver).isLeader); tickCount++ {
		require.Less(g[0], tickCount, 100*ElectionTicks, "ticks without a leader")
		g.advanceTick(func(sender, recipient transport.NodeID) bool { return sender != 1 && recipient != 1 })
	}
}

// The leader loses the removal of node 2, and with it the commit of the demotion. Node 2 has both.
func TestLastVoterIsElectedAfterAPowerLossDuringAMove(t *testing.T) {
	g := newDriverGroup(t, 2, false)
	deliverAll := func(_, _ transport.NodeID) bool { return true }
	g[0].step(SetTarget{Target: membership.Target{Nodes: []transport.NodeID{1}}})
	for g[0].state.CountVoters() == 2 {
		g.advanceTick(deliverAll)
	}
	g[0].advanceTicks(HeartbeatTicks)
	for _, m := range g[0].pending.Messages {
		g[1].step(Received{Sender: 1, Message: m.Message})
	}
	g[0].state = membership.NewInitialState([]transport.NodeID{1, 2})
	g[0].crash()
	require.Greater(t, g[1].replica.lastIndex, g[0].replica.lastIndex)
	for tickCount := 0; !g[0].isLeader(); tickCount++ {
		require.Less(t, tickCount, 100*ElectionTicks, "ticks without a leader")
		g.advanceTick(deliverAll)
	}
}

func TestImportThatRequiresProgressNeverMakesTheLogLessRecent(t *testing.T) {
	d := newDriver(t, 1, 3)
	importEntries := func(term uint64, commands ...string) wal.EntryID {
		d.step(Import{
			Previous: initialEntry, Entries: d.newAppend(term, initialEntry, 0, commands...).Entries, RequiresProgress: true,
		})
		d.syncWrites()
		_, last := d.log.GetBounds()
		return last
	}
	d.receiveAppend(2, 3, initialEntry, 0, "a")
	stored := wal.EntryID{Index: initialIndex + 1, Term: 3}
	require.Equal(t, stored, importEntries(3, "a", "b"), "with a leader")
	d.crash()
	require.Equal(t, stored, importEntries(2, "c", "d"), "of an earlier term")
	require.Equal(t, wal.EntryID{Index: initialIndex + 1, Term: 4}, importEntries(4, "e"))
}

func TestLearnerIsPromotedIfItsDelayIsBounded(t *testing.T) {
	for name, test := range map[string]struct {
		getAcknowledgedCount func(proposedCount int) int
		expectedVoterCount   int
	}{
		"constant delay of a second": {func(count int) int { return count - 20 }, 2},
		"growing delay":              {func(count int) int { return count/4 - 10 }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			d := newLeaderWithTarget(t, 1, 2)
			for count := range 400 {
				d.step(Propose{Data: []byte("a")})
				index := initialIndex + uint64(max(test.getAcknowledgedCount(count), 0))
				d.receive(raftpb.MsgAppResp, 2, 2, wal.EntryID{Index: index})
				d.replicateFor(1)
			}
			require.Equal(t, test.expectedVoterCount, d.state.CountVoters())
		})
	}
}

// A sole voter that promoted a silent replica would lose its majority, and with it the means to end that silence.
func TestLearnerThatHasOnlyTakenASnapshotIsNotPromoted(t *testing.T) {
	d := newLeaderWithTarget(t, 1, 2)
	d.replicateFor(ElectionTicks)
	require.Len(t, d.state.Members, 2)
	d.step(TransferFinished{ReplicaID: 2, Index: d.replica.lastIndex})
	d.replicateFor(ElectionTicks)
	require.Equal(t, 1, d.state.CountVoters())
	d.replicateFor(ElectionTicks, 0)
	require.Equal(t, 2, d.state.CountVoters())
}

func TestOnlyServingVoterStaysUntilAnotherServes(t *testing.T) {
	g := newDriverGroup(t, 2, true)
	g[1].environment.IsIndexUnavailable = true
	for _, expectedVoterCount := range []int{2, 1} {
		for range 10 * ElectionTicks {
			for _, d := range g {
				d.step(SetTarget{Target: membership.Target{Nodes: []transport.NodeID{2}}})
			}
			g.advanceTick(func(_, _ transport.NodeID) bool { return true })
		}
		require.Equal(t, expectedVoterCount, g[1].state.CountVoters())
		g[1].environment.IsIndexUnavailable = false
	}
}
