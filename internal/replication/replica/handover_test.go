package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/slowness"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

func TestLeadershipAvoidsSlowNodes(t *testing.T) {
	slow := (&Replica{environment: Environment{IsSlow: true}}).getFlags()
	require.True(t, slow.Has(FlagApplyBehind), "a slow voter must not lead")
	for name, test := range map[string]struct {
		isSlow        bool
		second, third Flags
		target        membership.Target
		expected      []transport.NodeID
	}{
		"slow leader":                {true, slow, 0, membership.Target{PreferredLeader: 1}, []transport.NodeID{3}},
		"no better voter":            {true, slow, FlagApplyBehind, membership.Target{}, nil},
		"slow preferred leader":      {false, slow, slow, membership.Target{PreferredLeader: 2}, nil},
		"stalled preferred leader":   {false, FlagStalled, 0, membership.Target{PreferredLeader: 2}, nil},
		"stalled successor":          {true, FlagStalled, slow, membership.Target{}, []transport.NodeID{2}},
		"recovered preferred leader": {false, 0, 0, membership.Target{PreferredLeader: 2}, []transport.NodeID{2}},
		"only slow voters may remain": {
			false, slow, slow, membership.Target{Nodes: []transport.NodeID{2, 3}, PreferredLeader: 2}, []transport.NodeID{2},
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDriver(t, 1, 3)
			d.becomeLeader()
			d.environment.IsSlow = test.isSlow
			d.step(SetTarget{Target: test.target})
			d.exchangeHeartbeats(HeartbeatTicks, test.second, test.third)
			d.requireSent(raftpb.MsgTimeoutNow, test.expected...)
		})
	}
}

func TestLeadershipGoesToTheFastestVoter(t *testing.T) {
	const slow = FlagSlow | FlagApplyBehind
	current := func(node transport.NodeID) slowness.FasterPeer {
		return slowness.FasterPeer{Node: node, IsCurrent: true}
	}
	type peers = []slowness.FasterPeer
	for name, test := range map[string]struct {
		faster                    peers
		second, third             Flags
		preferredLeader, expected transport.NodeID
	}{
		"two slow voters":             {peers{current(3)}, slow, 0, 1, 3},
		"two faster voters":           {peers{current(3), current(2)}, 0, 0, 1, 3},
		"faster preferred leader":     {peers{current(3), current(2)}, 0, 0, 2, 2},
		"voter that was slow earlier": {peers{current(3)}, slow, slow, 1, 3},
		"all were slow earlier":       {peers{{Node: 3}}, slow, slow, 1, 0},
		"faster node is no member":    {peers{current(4)}, 0, 0, 1, 0},
		"faster voter does not serve": {peers{current(3)}, slow, FlagApplyBehind | FlagIndexUnavailable, 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDriver(t, 1, 3)
			d.becomeLeader()
			d.step(SetTarget{Target: membership.Target{PreferredLeader: 1}})
			d.exchangeHeartbeats(HeartbeatTicks, test.second, test.third)
			d.step(SetTarget{Target: membership.Target{PreferredLeader: test.preferredLeader}})
			d.environment.FasterPeers = test.faster
			d.step(HandOver{RequiresBetterLeader: true})
			if test.expected == 0 {
				d.requireSent(raftpb.MsgTimeoutNow)
			} else {
				d.requireSent(raftpb.MsgTimeoutNow, test.expected)
			}
			require.Equal(t, test.faster[0].Node != 4, d.replica.getFlags().Has(FlagSlow))
		})
	}
}

func TestLeaderWhoseIndexIsBehindHandsOverToAVoterThatServes(t *testing.T) {
	for third, expected := range map[Flags][]transport.NodeID{0: {3}, FlagIndexUnavailable: nil} {
		d := newDriver(t, 1, 3)
		d.becomeLeader()
		d.environment.IsIndexUnavailable = true
		d.exchangeHeartbeats(maxUnavailableIndexTicks-2*HeartbeatTicks, FlagIndexUnavailable, third)
		d.requireSent(raftpb.MsgTimeoutNow)
		d.exchangeHeartbeats(4*HeartbeatTicks, FlagIndexUnavailable, third)
		d.requireSent(raftpb.MsgTimeoutNow, expected...)
	}
}

func TestSlowLeaderHandsOverBeforeItsLastEntryIsAcknowledged(t *testing.T) {
	d := newDriver(t, 1, 3)
	d.becomeLeader()
	d.exchangeHeartbeats(HeartbeatTicks, 0, 0)
	d.step(Propose{Data: []byte("value"), Done: func(any, error) {}})
	d.requireSent(raftpb.MsgApp, 2, 3)
	d.environment.IsSlow = true
	d.step(HandOver{RequiresBetterLeader: true})
	d.requireSent(raftpb.MsgTimeoutNow, 2)
	d.step(HandOver{RequiresBetterLeader: true})
	d.requireSent(raftpb.MsgTimeoutNow)
}

func TestSlowVotersCampaignLastAndInTurn(t *testing.T) {
	var ranks []int64
	for id, isSlow := range []bool{true, true, false} {
		r := newDriver(t, transport.NodeID(id+1), 3).replica
		r.environment.IsSlow = isSlow
		ranks = append(ranks, r.getVoterRank(0))
	}
	require.Equal(t, []int64{3, 4, 2}, ranks)
}

func TestSlowLearnerReportsNoBacklog(t *testing.T) {
	learner := &Replica{id: 1, environment: Environment{IsSlow: true}}
	learner.applied.Members = []membership.Member{{ReplicaID: 1, Node: 1, Learner: true}}
	require.Equal(t, FlagSlow, learner.getFlags())
}

func TestCandidateWaitsForVotesOnSlowDisks(t *testing.T) {
	for syncTicks, isElected := range map[int64]bool{0: false, 12: true} {
		d := newDriver(t, 1, 3)
		d.environment.LongestSyncTicks = syncTicks
		d.receive(raftpb.MsgTimeoutNow, 2, 1, wal.EntryID{})
		d.syncWrites()
		d.advanceTicks(24)
		d.receive(raftpb.MsgVoteResp, 2, 2, wal.EntryID{})
		require.Equal(t, isElected, d.replica.GetStatus().IsLeader)
	}
}

func TestLeadershipAvoidsBrokenLinksAndLaggingIndexes(t *testing.T) {
	third := []transport.NodeID{3}
	for name, test := range map[string]struct {
		silentNodes     []transport.NodeID
		second          Flags
		preferredLeader transport.NodeID
		tickCount       int
		expected        []transport.NodeID
	}{
		"broken link":                 {third, 0, 1, brokenLinkTicks + 2*HeartbeatTicks, []transport.NodeID{2}},
		"follower has yet to notice":  {third, 0, 1, brokenLinkTicks - 2*HeartbeatTicks, nil},
		"third node is down":          {third, FlagMissesVoter, 1, 2 * brokenLinkTicks, nil},
		"preferred, third is down":    {third, FlagMissesVoter, 2, HeartbeatTicks, []transport.NodeID{2}},
		"preferred, with broken link": {nil, FlagMissesVoter, 2, HeartbeatTicks, nil},
		"preferred, index is behind":  {nil, FlagIndexUnavailable, 2, HeartbeatTicks, nil},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDriver(t, 1, 3)
			d.becomeLeader()
			d.environment.SilentNodes = test.silentNodes
			d.step(SetTarget{Target: membership.Target{PreferredLeader: test.preferredLeader}})
			d.exchangeHeartbeats(test.tickCount, test.second)
			d.requireSent(raftpb.MsgTimeoutNow, test.expected...)
		})
	}
}
