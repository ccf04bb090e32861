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

// newLeaderWithTarget returns the leader of voterCount voters, whose target has replicaCount nodes.
func newLeaderWithTarget(t *testing.T, voterCount, replicaCount int) *driver {
	d := newDriver(t, 1, voterCount)
	d.becomeLeader()
	d.step(SetTarget{Target: membership.Target{Nodes: []transport.NodeID{1, 2, 3, 4, 5}[:replicaCount]}})
	return d
}

// replicateFor runs for tickCount ticks, in which replica i+2 acknowledges every entry with flags[i].
func (d *driver) replicateFor(tickCount int, flags ...Flags) {
	for range tickCount {
		d.syncWrites()
		for i := range flags {
			response := &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), Index: new(d.replica.lastIndex)}
			d.receiveKind(KindRaft, flags[i], uint64(i)+2, 2, response)
		}
		d.applyEntries()
		d.advanceTicks(1)
	}
}

func TestReplacementsKeepAMajorityOfTheTarget(t *testing.T) {
	for name, test := range map[string]struct {
		voterCount, replicaCount int
		replacedIDs              []uint64
		expectedVoterCount       int
	}{
		"one of three":         {3, 3, []uint64{3}, 2},
		"two of three at once": {3, 3, []uint64{2, 3}, 3},
		"a second of three":    {2, 3, []uint64{2}, 2},
		"one of two":           {2, 2, []uint64{2}, 2},
		"two of four":          {4, 4, []uint64{3, 4}, 4},
		"two of five":          {5, 5, []uint64{4, 5}, 4},
	} {
		t.Run(name, func(t *testing.T) {
			d := newLeaderWithTarget(t, test.voterCount, test.replicaCount)
			d.step(ReplaceReplicas{ReplicaIDs: test.replacedIDs})
			d.replicateFor(4*ElectionTicks, make([]Flags, test.voterCount-1)...)
			require.Equal(t, test.expectedVoterCount, d.state.CountVoters())
		})
	}
}

func TestFullVoterDoesNotCountTowardAMajority(t *testing.T) {
	for name, isLeaderFull := range map[string]bool{"leader": true, "follower": false} {
		t.Run(name, func(t *testing.T) {
			d, follower := newLeaderWithTarget(t, 3, 3), newDriver(t, 2, 3)
			d.environment.LacksDiskSpace, follower.environment.LacksDiskSpace = isLeaderFull, !isLeaderFull
			follower.receive(raftpb.MsgHeartbeat, 1, 2, wal.EntryID{})
			d.step(ReplaceReplicas{ReplicaIDs: []uint64{3}})
			d.replicateFor(ElectionTicks, follower.pending.Messages[0].Flags, 0)
			require.False(t, slices.ContainsFunc(d.log.entries, IsMembershipEntry))
		})
	}
}

func TestOutcomeAwaitsThreeOfFourReplicasDuringAReplacement(t *testing.T) {
	d := newLeaderWithTarget(t, 3, 4)
	d.step(Propose{Data: []byte("a")})
	d.replicateFor(HeartbeatTicks, 0)
	require.Empty(t, d.pending.Outcomes)
	d.replicateFor(1, 0, 0)
	d.requireOutcome("a", nil)

	d.step(Propose{Data: []byte("b")})
	d.replicateFor(2*proposalGraceTicks, 0)
	d.requireOutcome(nil, ErrOutcomeUnknown)
}
