package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/wal"
)

func TestFullFollowerAcceptsOnlyWhatReadsNeed(t *testing.T) {
	for name, test := range map[string]struct {
		flags                     Flags
		isCritical                bool
		earlierCount, storedCount int
	}{
		"first entry of the term":         {0, true, 0, 1},
		"earlier entries":                 {FlagAwaitingFirstCommit, false, 2, 3},
		"earlier entries after a commit":  {0, false, 2, 0},
		"earlier entries, critical space": {FlagAwaitingFirstCommit, true, 2, 0},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDriver(t, 1, 3)
			d.environment.LacksDiskSpace, d.environment.IsDiskCritical = true, test.isCritical
			m := d.newAppend(2, initialEntry, initialIndex, []string{"a", "b"}[:test.earlierCount]...)
			previous := wal.EntryID{Index: initialIndex + uint64(test.earlierCount)}
			m.Entries = append(m.Entries, d.newAppend(3, previous, initialIndex, "", "c").Entries...)
			d.receiveKind(KindRaft, test.flags, 2, 3, m)
			d.syncWrites()
			require.Len(t, d.log.entries, test.storedCount)
			for _, sent := range d.pending.Messages {
				require.EqualValues(t, initialIndex+test.storedCount, sent.Raft.GetIndex())
			}
		})
	}
}

func TestLeaderAwaitsItsFirstCommitOnlyOnce(t *testing.T) {
	d := newDriver(t, 1, 3)
	d.step(Activate{})
	for _, kind := range []raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgVoteResp} {
		require.False(t, d.replica.getFlags().Has(FlagAwaitingFirstCommit))
		d.receive(kind, 2, 2, wal.EntryID{})
		d.syncWrites()
	}
	last := d.pending.Messages[len(d.pending.Messages)-1]
	require.Equal(t, raftpb.MsgApp, last.Raft.GetType())
	require.True(t, last.Flags.Has(FlagAwaitingFirstCommit))
	d.receive(raftpb.MsgAppResp, 2, 2, wal.EntryID{Index: initialIndex + 1})
	require.False(t, d.replica.getFlags().Has(FlagAwaitingFirstCommit))
}

func TestLeaderDropsProposalsThatFullFollowersWouldRefuse(t *testing.T) {
	for name, test := range map[string]struct {
		flags     []Flags
		isDropped bool
	}{
		"one full":             {[]Flags{FlagLacksDiskSpace, 0}, false},
		"two full":             {[]Flags{FlagLacksDiskSpace, FlagLacksDiskSpace}, true},
		"one full, one silent": {[]Flags{FlagLacksDiskSpace}, true},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDriver(t, 1, 3)
			d.becomeLeader()
			d.exchangeHeartbeats(2*ElectionTicks, test.flags...)
			if d.step(Propose{Data: []byte("a")}); test.isDropped {
				d.requireOutcome(nil, errDisksFull)
			} else {
				require.Empty(t, d.pending.Outcomes)
			}
		})
	}
}
