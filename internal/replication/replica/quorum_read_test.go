package replica

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

// followQuorumLeader makes the replica follow replica 2 in term 2, with commands stored and not committed.
func (d *driver) followQuorumLeader(commands ...string) {
	d.receiveKind(KindRaft, FlagQuorumReads, 2, 2, d.newAppend(2, initialEntry, initialIndex, commands...))
	d.syncWrites()
	d.pending.Messages = nil
}

// receiveBound delivers a message of follower 3 in term 2 for the read id.
func (d *driver) receiveBound(kind Kind, id, durableIndex uint64) {
	d.receiveBoundFrom(3, kind, id, durableIndex)
}

// receiveBoundFrom delivers a message of the follower from in term 2. It has no context if id is zero.
func (d *driver) receiveBoundFrom(from uint64, kind Kind, id, durableIndex uint64) {
	m := &raftpb.Message{Index: &durableIndex, Commit: &durableIndex}
	if id != 0 {
		m.Context = binary.LittleEndian.AppendUint64(nil, id)
	}
	d.receiveKind(kind, 0, from, 2, m)
}

// receiveLeaderBound delivers the response of leader 2 in term 2 for the read id.
func (d *driver) receiveLeaderBound(id, commitIndex, votersHash uint64) {
	d.receiveKind(KindBoundResponse, FlagQuorumReads, 2, 2, &raftpb.Message{
		Index: &commitIndex, RejectHint: &votersHash, Context: binary.LittleEndian.AppendUint64(nil, id),
	})
}

// readBelowVoteFloor completes a read at initialIndex+3, which the replica lacks, below a vote floor at initialIndex+5.
func (d *driver) readBelowVoteFloor(leadersVotersHash uint64) {
	d.step(Confirm{VoteFloor: wal.EntryID{Index: initialIndex + 5, Term: 2}})
	d.followQuorumLeader("a")
	d.step(RequestReadIndex{ID: 7})
	d.receiveBound(KindBoundResponse, 7, initialIndex+3)
	d.receiveLeaderBound(7, initialIndex+2, leadersVotersHash)
	d.pending.Messages = nil
}

// requireBounds checks the bounds in the messages of kind since its last call.
func (d *driver) requireBounds(kind Kind, expected ...uint64) {
	d.Helper()
	var bounds []uint64
	for _, m := range d.pending.Messages {
		if m.Kind == kind {
			bounds = append(bounds, m.Raft.GetIndex())
		}
	}
	require.Equal(d, expected, bounds)
	d.pending.Messages = nil
}

func TestQuorumReads(t *testing.T) {
	runScripts(t, map[string]func(d *driver){
		"two followers read and commit without the leader": func(d *driver) {
			d.followQuorumLeader("a", "b")
			d.step(RequestReadIndex{ID: 7})
			d.requireBounds(KindBoundRequest, initialIndex+2, initialIndex+2)
			d.receiveBound(KindBoundResponse, 7, initialIndex+1)
			require.Equal(d, []ReadIndex{{ID: 7, Index: initialIndex + 2}}, d.pending.ReadIndexes)
			require.EqualValues(d, initialIndex+1, d.replica.GetStatus().CommitIndex)
			d.requireSent(raftpb.MsgAppResp)
		},
		"last voter excludes an entry that only one follower has": func(d *driver) {
			d.followQuorumLeader("a", "b")
			d.step(RequestReadIndex{ID: 7})
			d.receiveBound(KindBoundResponse, 7, initialIndex+1)
			d.receiveLeaderBound(7, initialIndex, 0)
			require.Equal(d, []ReadIndex{{ID: 7, Index: initialIndex + 2}, {ID: 7, Index: initialIndex + 1}}, d.pending.ReadIndexes)
		},
		"followers without an entry of the term prove nothing": func(d *driver) {
			d.followQuorumLeader()
			d.step(RequestReadIndex{ID: 7})
			d.receiveBound(KindBoundResponse, 7, 0)
			require.Empty(d, d.pending.ReadIndexes)
		},
		"follower reports the sync that a reader awaits": func(d *driver) {
			d.followQuorumLeader("a")
			d.receiveAppend(2, 2, wal.EntryID{Index: initialIndex + 1, Term: 2}, initialIndex, "b")
			d.receiveBound(KindBoundRequest, 7, initialIndex+2)
			d.requireBounds(KindBoundResponse, initialIndex+1)
			d.syncWrites()
			d.requireBounds(KindBoundResponse, initialIndex+2)
			require.EqualValues(d, initialIndex+2, d.replica.GetStatus().CommitIndex)
		},
		"followers leave a membership change to the leader": func(d *driver) {
			d.followQuorumLeader(addLearnerCommand, "a")
			d.receiveBound(KindBoundRequest, 7, initialIndex+2)
			require.EqualValues(d, initialIndex, d.replica.GetStatus().CommitIndex)
		},
		"bound covers the vote floor": func(d *driver) {
			d.followQuorumLeader("a")
			d.step(Confirm{VoteFloor: wal.EntryID{Index: initialIndex + 5, Term: 2}})
			d.receiveBound(KindBoundRequest, 7, 0)
			d.requireBounds(KindBoundResponse, initialIndex+5)
		},
		"read lowers the floor of the bound, and not that of votes": func(d *driver) {
			d.readBelowVoteFloor(d.replica.hashVoters())
			d.receiveBound(KindBoundRequest, 8, 0)
			d.requireBounds(KindBoundResponse, initialIndex+3)
			require.True(d, d.replica.isBelowVoteFloor(wal.EntryID{Index: initialIndex + 4, Term: 2}))
		},
		"read by outdated voters keeps the floor": func(d *driver) {
			d.readBelowVoteFloor(newDriver(d.T, 1, 4).replica.hashVoters())
			d.receiveBound(KindBoundRequest, 8, 0)
			d.requireBounds(KindBoundResponse, initialIndex+5)
		},
		"leader names no voters between the commit and the apply of a change": func(d *driver) {
			d.becomeLeader()
			hash := d.replica.hashVoters()
			d.replica.takeStep(membership.Step{Change: membership.NewChange(raftpb.ConfChangeAddLearnerNode, d.state.Members[2])})
			d.step(SetTarget{})
			d.syncWrites()
			require.Equal(d, hash, d.replica.hashVoters())
			d.receive(raftpb.MsgAppResp, 2, 2, wal.EntryID{Index: initialIndex + 2})
			require.Zero(d, d.replica.hashVoters())
			d.syncWrites()
			d.applyEntries()
			require.NotContains(d, []uint64{0, hash}, d.replica.hashVoters())
		},
		"replica with a vote floor of a later term does not count": func(d *driver) {
			d.followQuorumLeader("a")
			d.step(Confirm{VoteFloor: wal.EntryID{Index: initialIndex + 1, Term: 3}})
			d.receiveBound(KindBoundRequest, 7, 0)
			d.requireBounds(KindBoundResponse)
			d.step(RequestReadIndex{ID: 8})
			d.receiveBound(KindBoundResponse, 8, initialIndex+1)
			require.Empty(d, d.pending.ReadIndexes)
		},
		"unconfirmed replica reports no bound": func(d *driver) {
			d.followQuorumLeader("a")
			d.crash()
			d.environment.RequiresConfirmation = true
			d.receiveBound(KindBoundRequest, 7, initialIndex+1)
			d.step(RequestReadIndex{ID: 8})
			require.Empty(d, d.pending.Messages)
		},
		"no bound is sent before the leader allows it": func(d *driver) {
			d.environment.AllowsQuorumReads = true
			d.receiveAppend(2, 2, initialEntry, initialIndex, "a")
			d.step(RequestReadIndex{ID: 7})
			d.requireSent(raftpb.MsgReadIndex, 2)
			d.requireBounds(KindBoundRequest)
		},
		"leader sends no bound before the finalization": func(d *driver) {
			d.becomeLeader()
			d.step(RequestReadIndex{ID: 7})
			require.False(d, d.pending.Messages[0].Flags.Has(FlagQuorumReads))
			d.requireBounds(KindBoundRequest)
		},
		"answer to Raft's ReadIndex covers the followers' commits": func(d *driver) {
			d.environment.AllowsQuorumReads = true
			d.becomeLeader()
			d.step(Propose{Data: []byte("a")})
			d.pending.Messages = nil
			d.receiveKind(KindRaft, 0, 2, 0, &raftpb.Message{
				Type: raftpb.MsgReadIndex.Enum(), LogTerm: new(uint64(2)), Entries: []*raftpb.Entry{{Data: make([]byte, 8)}},
			})
			d.requireBounds(KindRaft, initialIndex+2)
		},
	})
}

func TestFollowersOfFiveVotersReadAndCommitWithoutTheLeader(t *testing.T) {
	d := newDriver(t, 1, 5)
	d.followQuorumLeader("a")
	d.step(RequestReadIndex{ID: 7})
	d.pending.Messages = nil
	d.receiveBoundFrom(3, KindBoundResponse, 7, initialIndex+2)
	require.Empty(t, d.pending.ReadIndexes)
	d.receiveBoundFrom(4, KindBoundResponse, 7, initialIndex+1)
	require.Equal(t, []ReadIndex{{ID: 7, Index: initialIndex + 2}}, d.pending.ReadIndexes)
	d.requireBounds(KindBoundRequest, initialIndex+2, initialIndex+2) // To followers 4 and 5.

	d.receiveAppend(2, 2, wal.EntryID{Index: initialIndex + 1, Term: 2}, initialIndex, "b")
	d.syncWrites()
	d.receiveBoundFrom(4, KindBoundResponse, 0, initialIndex+2)
	require.EqualValues(t, initialIndex, d.replica.GetStatus().CommitIndex, "follower 5 has not reported")
	d.receiveBoundFrom(5, KindBoundResponse, 0, initialIndex+2)
	require.EqualValues(t, initialIndex+2, d.replica.GetStatus().CommitIndex)
}

func TestReadOfFiveVotersExcludesAnEntryThatOneFollowerLacks(t *testing.T) {
	d := newDriver(t, 1, 5)
	d.followQuorumLeader("a", "b")
	d.step(RequestReadIndex{ID: 7})
	d.receiveBoundFrom(3, KindBoundResponse, 7, initialIndex+1)
	d.receiveLeaderBound(7, initialIndex+1, 0)
	require.Equal(t, []ReadIndex{{ID: 7, Index: initialIndex + 1}}, d.pending.ReadIndexes)
}

func TestFollowerAnswersARequestWithoutAContextOnceItHasTheEntry(t *testing.T) {
	d := newDriver(t, 1, 5)
	d.followQuorumLeader("a")
	d.receiveBoundFrom(3, KindBoundRequest, 0, initialIndex+1)
	d.requireBounds(KindBoundResponse, initialIndex+1)
	d.receiveBoundFrom(3, KindBoundRequest, 0, initialIndex+2)
	d.receiveBoundFrom(4, KindBoundRequest, 0, initialIndex+2)
	d.requireBounds(KindBoundResponse)
	d.receiveAppend(2, 2, wal.EntryID{Index: initialIndex + 1, Term: 2}, initialIndex, "b")
	d.syncWrites()
	d.requireBounds(KindBoundResponse, initialIndex+2, initialIndex+2)
}

func TestUnappliedEntriesIncludeThoseThatAreNotDurable(t *testing.T) {
	d := newDriver(t, 1, 3)
	d.followQuorumLeader("a")
	d.receiveAppend(2, 2, wal.EntryID{Index: initialIndex + 1, Term: 2}, initialIndex, "b", "c")
	entries, isComplete := d.replica.ListUnapplied(0, initialIndex+2, MaxApplyingBytes)
	require.True(t, isComplete)
	require.Len(t, entries, 2)
	require.Equal(t, "b", string(entries[1].GetData()))

	_, isComplete = d.replica.ListUnapplied(0, initialIndex+4, MaxApplyingBytes)
	require.False(t, isComplete, "an entry has not arrived")
	d.evictEntries()
	_, isComplete = d.replica.ListUnapplied(0, initialIndex+2, MaxApplyingBytes)
	require.False(t, isComplete, "an entry is only on disk")
}
