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

// firstEntry is the first of term 2.
var firstEntry = wal.EntryID{Index: initialIndex + 1, Term: 2}

func TestEffectsFollowTheirSync(t *testing.T) {
	runScripts(t, map[string]func(*driver){
		"vote": func(d *driver) {
			d.receive(raftpb.MsgVote, 2, 2, initialEntry)
			d.receive(raftpb.MsgVote, 2, 2, initialEntry) // The repeat writes nothing.
			d.requireSent(raftpb.MsgVoteResp)
			d.syncOneWrite()
			d.requireSent(raftpb.MsgVoteResp, 2, 2)
		},
		"acknowledgment": func(d *driver) {
			d.receiveAppend(2, 2, initialEntry, 0, "a")
			d.receiveAppend(2, 2, firstEntry, 0, "b")
			for range 2 {
				d.requireSent(raftpb.MsgAppResp)
				d.syncOneWrite()
				d.requireSent(raftpb.MsgAppResp, 2)
			}
		},
		"vote request follows the entries that it names, and the count follows its term": func(d *driver) {
			d.receiveAppend(2, 2, initialEntry, 0, "a")
			d.receive(raftpb.MsgTimeoutNow, 2, 2, wal.EntryID{})
			d.requireSent(raftpb.MsgVote)
			d.syncOneWrite()
			d.requireSent(raftpb.MsgVote, 2, 3)
			d.receive(raftpb.MsgVoteResp, 2, 3, wal.EntryID{})
			d.receive(raftpb.MsgVoteResp, 3, 3, wal.EntryID{})
			require.False(d, d.replica.GetStatus().IsLeader)
			d.syncOneWrite()
			require.True(d, d.replica.GetStatus().IsLeader)
		},
		"vote for a campaign that a crash erased": func(d *driver) {
			d.receive(raftpb.MsgVoteResp, 2, 3, wal.EntryID{})
			require.Empty(d, d.pending.Writes)
		},
		"apply follows the committing term": func(d *driver) {
			d.receiveAppend(2, 2, initialEntry, 0, "a")
			d.syncWrites()
			d.receiveAppend(2, 4, firstEntry, firstEntry.Index)
			d.advanceTicks(2)
			require.Empty(d, d.pending.Apply)
			d.syncOneWrite()
			require.Len(d, d.pending.Apply, 1)
		},
		"leader sends before its sync, and counts itself after it": func(d *driver) {
			d.becomeLeader()
			d.step(Propose{Data: []byte("a")})
			d.requireSent(raftpb.MsgApp, 2, 3)
			d.receive(raftpb.MsgAppResp, 2, 2, wal.EntryID{Index: firstEntry.Index + 1})
			require.Equal(d, firstEntry.Index, d.replica.GetStatus().CommitIndex)
			d.syncOneWrite()
			d.applyEntries()
			d.requireOutcome("a", nil)
		},
		"commit index is stored once no entry follows": func(d *driver) {
			d.becomeLeader()
			require.EqualValues(d, initialIndex, d.log.state.Commit)
			d.advanceTicks(2)
			d.syncOneWrite()
			require.Equal(d, firstEntry.Index, d.log.state.Commit)
		},
		"suspension drops what waits": func(d *driver) {
			d.receive(raftpb.MsgVote, 2, 2, initialEntry)
			d.step(Suspend{})
			d.syncWrites()
			d.step(Resume{State: d.state})
			d.receive(raftpb.MsgVote, 3, 2, initialEntry)
			d.syncWrites()
			d.requireSent(raftpb.MsgVoteResp)
		},
	})
}

func TestProposalOutcomes(t *testing.T) {
	proposed := Propose{Data: []byte("a")}
	for name, test := range map[string]struct {
		before, after func(*driver)
		event         Propose
		expected      error
	}{
		"empty":            {expected: ErrDropped},
		"over budget":      {event: Propose{Data: proposed.Data, IsOverBudget: true}, expected: ErrBacklogFull},
		"outdated members": {event: Propose{Data: proposed.Data, Members: []membership.Member{}}, expected: errMembershipChanged},
		"members during a change": {
			before: func(d *driver) {
				d.step(SetTarget{Target: membership.Target{Nodes: []transport.NodeID{1, 2, 3, 4}}})
				d.advanceTicks(HeartbeatTicks)
			},
			event:    Propose{Data: proposed.Data, Members: membership.NewInitialState([]transport.NodeID{1, 2, 3}).Members},
			expected: errMembershipChanged,
		},
		"during a transfer": {before: func(d *driver) { d.step(HandOver{}) }, event: proposed, expected: errTransferring},
		"deposed": {
			before: func(d *driver) { d.receiveAppend(2, 3, firstEntry, 0) }, event: proposed, expected: ErrNotLeader,
		},
		"stopped":            {before: func(d *driver) { d.step(Stop{}) }, event: proposed, expected: ErrNotLeader},
		"stopped afterwards": {after: func(d *driver) { d.step(Stop{}) }, event: proposed, expected: ErrOutcomeUnknown},
		"cut off afterwards": {
			after: func(d *driver) { d.advanceTicks(2 * proposalGraceTicks) },
			event: proposed, expected: ErrOutcomeUnknown,
		},
		"overwritten": {
			after: func(d *driver) {
				d.receiveAppend(2, 3, firstEntry, firstEntry.Index+1, "b")
				d.syncWrites()
				d.applyEntries()
			},
			event: proposed, expected: errOverwritten,
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDriver(t, 1, 3)
			d.becomeLeader()
			if test.before != nil {
				test.before(d)
			}
			d.step(test.event)
			if test.after != nil {
				test.after(d)
			}
			d.requireOutcome(nil, test.expected)
		})
	}
}

func TestElections(t *testing.T) {
	// restartWithBacklog leaves committed entries that are neither applied nor cached.
	restartWithBacklog := func(d *driver, command string) {
		d.receiveAppend(2, 2, initialEntry, firstEntry.Index+1, "a", command)
		d.syncWrites()
		d.evictEntries()
		d.crash()
	}
	runScripts(t, map[string]func(*driver){
		"resignation needs no timeout": func(d *driver) {
			d.receiveAppend(2, 2, initialEntry, 0)
			d.syncWrites()
			d.receiveKind(KindResignation, 0, 2, 0, &raftpb.Message{})
			require.EqualValues(d, 2, d.replica.GetStatus().Leader, "a probe is no resignation")
			d.receiveKind(KindResignation, 0, 2, 2, &raftpb.Message{})
			d.advanceTicks(1)
			d.requireSent(raftpb.MsgPreVote, 2, 3)
		},
		"closed stream needs no timeout": func(d *driver) {
			d.receiveAppend(2, 2, initialEntry, 0)
			d.syncWrites()
			d.step(StreamClosed{Node: 3})
			require.EqualValues(d, 2, d.replica.GetStatus().Leader)
			d.step(StreamClosed{Node: 2})
			d.requireSent(raftpb.MsgPreVote, 2, 3)
			d.advanceTicks(1)
			d.requireSent(raftpb.MsgPreVote, 2, 3)
		},
		"pre-vote that precedes the closed stream is answered": func(d *driver) {
			d.environment.IsSlow = true // Replica 3 then campaigns first.
			d.receiveAppend(2, 2, initialEntry, 0)
			d.syncWrites()
			d.receive(raftpb.MsgPreVote, 3, 3, initialEntry)
			d.requireSent(raftpb.MsgPreVoteResp)
			d.step(StreamClosed{Node: 2})
			d.requireSent(raftpb.MsgPreVoteResp, 3)
			d.requireSent(raftpb.MsgPreVote)
		},
		"pre-vote does not wait for a sync (H467)": func(d *driver) {
			d.environment.IsSlow = true
			d.receiveAppend(2, 2, initialEntry, 0, "a")
			d.step(StreamClosed{Node: 2})
			d.receive(raftpb.MsgPreVote, 3, 3, wal.EntryID{Index: initialIndex + 1, Term: 2})
			d.requireSent(raftpb.MsgPreVoteResp, 3)
		},
		"pre-vote of an earlier tick stays ignored": func(d *driver) {
			d.environment.IsSlow = true
			d.receiveAppend(2, 2, initialEntry, 0)
			d.syncWrites()
			d.receive(raftpb.MsgPreVote, 3, 3, initialEntry)
			d.advanceTicks(1)
			d.step(StreamClosed{Node: 2})
			d.requireSent(raftpb.MsgPreVoteResp)
		},
		"diverged replica does not campaign": func(d *driver) {
			d.environment.IsDiverged = true
			d.step(Activate{})
			d.receive(raftpb.MsgTimeoutNow, 2, 2, wal.EntryID{})
			d.advanceTicks(3 * ElectionTicks)
			require.Empty(d, d.pending.Messages)
		},
		"diverged replica campaigns once it has blocked a leaderless group": func(d *driver) {
			d.environment.IsDiverged = true
			d.receiveAppend(2, 2, initialEntry, 0, "a")
			d.syncWrites()
			isCampaign := func(m Outgoing) bool { return m.Raft.GetType() == raftpb.MsgPreVote }
			for _, expectsCampaign := range []bool{false, true} {
				d.receive(raftpb.MsgPreVote, 3, 3, initialEntry)
				d.advanceTicks(4 * ElectionTicks)
				require.Equal(d, expectsCampaign, slices.ContainsFunc(d.pending.Messages, isCampaign))
			}
		},
		"campaign follows the read of uncached entries": func(d *driver) {
			restartWithBacklog(d, "b")
			d.step(Activate{})
			d.requireSent(raftpb.MsgPreVote)
			d.finishRead()
			d.requireSent(raftpb.MsgPreVote, 2, 3)
		},
		"transfer follows the read of uncached entries": func(d *driver) {
			restartWithBacklog(d, "b")
			d.receive(raftpb.MsgHeartbeat, 2, 2, wal.EntryID{})
			d.receive(raftpb.MsgTimeoutNow, 2, 2, wal.EntryID{})
			d.finishRead()
			d.requireSent(raftpb.MsgVote, 2, 3)
		},
		"campaign waits for an uncached membership change": func(d *driver) {
			restartWithBacklog(d, addLearnerCommand)
			d.step(Activate{})
			d.finishRead()
			d.advanceTicks(2)
			d.requireSent(raftpb.MsgPreVote)
			d.applyEntries()
			d.advanceTicks(2)
			d.requireSent(raftpb.MsgPreVote, 2, 3)
		},
	})
}

func TestRestoredLogs(t *testing.T) {
	requireFence := func(d *driver) {
		d.receiveAppend(3, 4, initialEntry, 0, "conflicting")
		d.syncWrites()
		d.crash()
		d.step(Remove{})
		require.True(d, d.replica.GetStatus().IsFenced)
		require.False(d, d.pending.IsRemoved)
		require.Equal(d, "a", string(d.log.entries[0].GetData()))
	}
	runScripts(t, map[string]func(*driver){
		"contradiction": func(d *driver) {
			d.receiveAppend(2, 2, initialEntry, firstEntry.Index, "a")
			d.syncWrites()
			requireFence(d)
		},
		"contradiction while a write is pending": func(d *driver) {
			d.receiveAppend(2, 2, initialEntry, firstEntry.Index, "a")
			d.syncWrites()
			d.crash()
			d.receive(raftpb.MsgHeartbeat, 3, 4, wal.EntryID{})
			requireFence(d)
		},
		"heartbeat beyond the log": func(d *driver) {
			m := &raftpb.Message{
				Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(2)), Term: new(uint64(2)), Commit: &firstEntry.Index,
			}
			effects := d.replica.Step(d.environment, Received{Sender: 2, Message: Message{Raft: m}})
			require.ErrorIs(d, effects.Failure, ErrStaleDisk)
			require.Empty(d, effects.Messages)
		},
		"vote floor": func(d *driver) {
			d.step(Confirm{VoteFloor: firstEntry})
			d.receive(raftpb.MsgPreVote, 2, 3, initialEntry)
			d.receive(raftpb.MsgPreVote, 3, 3, firstEntry)
			d.requireSent(raftpb.MsgPreVoteResp, 3)
			d.advanceTicks(100 * ElectionTicks)
			d.receive(raftpb.MsgPreVote, 2, 3, initialEntry)
			d.requireSent(raftpb.MsgPreVoteResp)
			d.receive(raftpb.MsgPreVoteResp, 2, 2, wal.EntryID{})
			d.receive(raftpb.MsgHeartbeat, 2, 1, wal.EntryID{})
			d.receive(raftpb.MsgTimeoutNow, 2, 1, wal.EntryID{})
			require.EqualValues(d, 1, d.replica.GetStatus().Term)
			d.step(Confirm{})
			d.receive(raftpb.MsgTimeoutNow, 2, 1, wal.EntryID{})
			require.EqualValues(d, 2, d.replica.GetStatus().Term)
		},
		"terms are skipped without a voter's confirmation": func(d *driver) {
			d.environment.IsLogNew, d.environment.ConfirmedBy = false, map[transport.NodeID]bool{2: true, 3: true}
			d.receive(raftpb.MsgPreVote, 2, 2, initialEntry)
			require.EqualValues(d, 1, d.replica.GetStatus().Term)
			delete(d.environment.ConfirmedBy, 3)
			d.receive(raftpb.MsgPreVote, 2, 2, initialEntry)
			require.Greater(d, d.replica.GetStatus().Term, uint64(skippedTermCount))
		},
		"replica is silent until it is confirmed": func(d *driver) {
			d.environment.RequiresConfirmation = true
			d.step(Activate{})
			d.receive(raftpb.MsgVote, 2, 2, initialEntry)
			d.advanceTicks(3 * ElectionTicks)
			d.requireWitnesses(nil, false, 2, 3)
			require.Empty(d, d.pending.Messages)
			require.Empty(d, d.pending.Writes)
			d.step(Confirm{})
			d.requireSent(raftpb.MsgPreVote, 2, 3)
		},
		"forced copy awaits no voter of the entries that it has given up": func(d *driver) {
			d.environment.RequiresConfirmation = true
			d.step(ObserveVoters{Index: 1000, Voters: []transport.NodeID{1, 2, 3}})
			d.step(Force{Tail: d.state, Survivors: []transport.NodeID{1}, Command: []byte("a")})
			d.syncOneWrite()
			d.applyEntries()
			d.requireWitnesses(nil, false)
			d.crash()
			d.advanceTicks(1)
			d.applyEntries()
			d.requireWitnesses(nil, true, 2, 3, 4)
			d.step(ObserveVoters{Index: 1000, Voters: []transport.NodeID{1, 2, 3}})
			d.requireWitnesses(nil, false, 2, 3)
		},
		"banned voters are no witnesses": func(d *driver) {
			d.requireWitnesses([]transport.NodeID{2}, false, 3)
			d.requireWitnesses([]transport.NodeID{2, 3}, true, 4)
		},
		"forced membership is one write": func(d *driver) {
			forcedIndex := d.step(Force{Tail: d.state, Survivors: []transport.NodeID{1}, Command: []byte("a")}).ForcedIndex
			d.syncOneWrite()
			d.crash()
			d.advanceTicks(1)
			d.applyEntries()
			require.Equal(d, forcedIndex, d.state.Index)
			require.Len(d, d.state.Members, 1)
		},
	})
}

func TestPrepareLog(t *testing.T) {
	stored := wal.State{ReplicaID: 1, Term: 3, Vote: 2, Commit: 20}
	for name, test := range map[string]struct {
		stored      wal.State
		applied     wal.EntryID
		expected    *wal.State
		expectedErr error
	}{
		"new replica":          {wal.State{}, initialEntry, &wal.State{ReplicaID: 1, Term: 1, Commit: initialIndex}, nil},
		"lost log":             {wal.State{}, firstEntry, nil, ErrCorrupt},
		"state before the log": {stored, firstEntry, nil, ErrCorrupt},
		"state in the log":     {stored, wal.EntryID{Index: 20, Term: 2}, nil, nil},
		"snapshot keeps the vote": {
			stored, wal.EntryID{Index: 30, Term: 3}, &wal.State{ReplicaID: 1, Term: 3, Vote: 2, Commit: 30}, nil,
		},
		"snapshot of a later term": {stored, wal.EntryID{Index: 30, Term: 4}, &wal.State{ReplicaID: 1, Term: 4, Commit: 30}, nil},
		"tombstone":                {wal.State{ReplicaID: 1, IsRemoved: true}, initialEntry, nil, nil},
		"fence":                    {wal.State{ReplicaID: 1, IsFenced: true}, wal.EntryID{Index: 30, Term: 4}, nil, nil},
	} {
		state := membership.NewInitialState([]transport.NodeID{1})
		state.Index, state.Term = test.applied.Index, test.applied.Term
		reset, err := PrepareLog(&memoryLog{state: test.stored, base: wal.EntryID{Index: 20, Term: 2}}, 1, state)
		require.ErrorIs(t, err, test.expectedErr, name)
		if test.expected == nil {
			require.Nil(t, reset, name)
		} else {
			require.Equal(t, &LogReset{*test.expected, test.applied}, reset, name)
		}
	}
}

func TestFollowerReadIndexNeedsAMajority(t *testing.T) {
	for name, test := range map[string]struct {
		voterCount   int
		followerTerm uint64
		expected     []transport.NodeID
	}{
		"two of three":          {3, 2, []transport.NodeID{2}},
		"two of five":           {5, 2, nil},
		"sent in an older term": {3, 1, nil},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDriver(t, 1, test.voterCount)
			d.becomeLeader()
			d.receiveKind(KindRaft, 0, 2, 0, &raftpb.Message{
				Type: raftpb.MsgReadIndex.Enum(), LogTerm: &test.followerTerm, Entries: []*raftpb.Entry{{Data: make([]byte, 8)}},
			})
			d.requireSent(raftpb.MsgReadIndexResp, test.expected...)
		})
	}
}

func TestLeaderActions(t *testing.T) {
	runScripts(t, map[string]func(*driver){
		"uncached entries are read outside the step": func(d *driver) {
			d.becomeLeader()
			d.step(Propose{Data: []byte("a")})
			d.syncWrites()
			d.requireSent(raftpb.MsgApp, 2, 3)
			d.evictEntries()
			d.step(AppendDropped{ReplicaID: 2})
			d.exchangeHeartbeats(1, 0)
			d.requireSent(raftpb.MsgApp)
			d.finishRead()
			d.requireSent(raftpb.MsgApp, 2)
		},
		"log is kept for a missing replica's snapshot": func(d *driver) {
			d.becomeLeader()
			for range MissingVoterTicks {
				require.Empty(d, d.pending.Transfers)
				d.receiveKind(KindNoReplica, 0, 3, 0, &raftpb.Message{})
				d.exchangeHeartbeats(1, 0)
			}
			require.Equal(d, []Transfer{{d.state.Members[2], true}}, d.pending.Transfers)
			d.step(TransferStarted{ReplicaID: 3})
			snapshotIndex := d.replica.applied.Index
			d.commitWithSecondVoter()
			require.Equal(d, snapshotIndex, d.offerTruncation(0))
			d.step(TransferFinished{ReplicaID: 3, Index: snapshotIndex})
			d.commitWithSecondVoter()
			require.Equal(d, snapshotIndex, d.offerTruncation(0))
		},
		"draining voter is no successor": func(d *driver) {
			d.becomeLeader()
			d.exchangeHeartbeats(1, FlagDraining, FlagDraining)
			require.False(d, d.step(HandOver{}).IsHandingOver)
			d.exchangeHeartbeats(1, FlagDraining, 0)
			require.True(d, d.step(HandOver{}).IsHandingOver)
			d.requireSent(raftpb.MsgTimeoutNow, 3)
		},
		"unreachable leader hands over to a reachable voter": func(d *driver) {
			d.becomeLeader()
			d.environment.IsUnreachable = true
			d.exchangeHeartbeats(HeartbeatTicks, FlagUnreachable, FlagUnreachable)
			d.requireSent(raftpb.MsgTimeoutNow)
			d.exchangeHeartbeats(HeartbeatTicks, FlagUnreachable, 0)
			d.requireSent(raftpb.MsgTimeoutNow, 3)
		},
		"leader without a majority resigns": func(d *driver) {
			d.becomeLeader()
			d.advanceTicks(ElectionTicks + HeartbeatTicks)
			require.False(d, d.replica.GetStatus().IsLeader)
			require.Equal(d, KindResignation, d.pending.Messages[len(d.pending.Messages)-1].Kind)
		},
	})
}

// requireWitnesses checks ListWitnesses in a cluster of four nodes with three replicas.
func (d *driver) requireWitnesses(banned []transport.NodeID, expectsSoleSurvivor bool, expected ...transport.NodeID) {
	isBanned := func(node transport.NodeID) bool { return slices.Contains(banned, node) }
	witnesses, isSoleSurvivor := d.replica.ListWitnesses([]transport.NodeID{1, 2, 3, 4}, 3, isBanned)
	require.ElementsMatch(d, expected, witnesses)
	require.Equal(d, expectsSoleSurvivor, isSoleSurvivor)
}
