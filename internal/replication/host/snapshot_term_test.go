package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/snapshot"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

// These tests use the entries of startScriptedFollower. Node 2 leads terms 2 and 4, node 3
// is the deposed leader of term 3, and node 4 sends node 1 a snapshot that ends at earlyEntry.
const snapshotSender nodeID = 4

var fiveVoterState = membership.NewInitialState([]nodeID{1, 2, 3, 4, 5})

// startSnapshotPair runs an empty node 1, and snapshotSender with earlyEntry in its log.
// No tick elapses and node 1 sends nothing, so only a snapshot can tell it the sender's term.
func startSnapshotPair(t *testing.T) *cluster {
	c := newCluster(t)
	c.configure = func(_ nodeID, config *Config) { config.TickInterval = time.Hour }
	c.block(1, snapshotSender)
	c.start(1, snapshotSender)
	c.createReplica(snapshotSender, testGroup, fiveVoterState)
	c.injectEarlyEntry(snapshotSender)
	return c
}

func (c *cluster) injectEarlyEntry(recipient nodeID) {
	c.injectMessageTo(recipient, 2, earlyEntry.Term, raftpb.MsgApp, &raftpb.Message{
		Index: &initialEntry.Index, LogTerm: &initialEntry.Term,
		Entries: []*raftpb.Entry{wal.NewEntry(earlyEntry, raftpb.EntryNormal, []byte("early"))},
	})
	require.NoError(c.t, c.getProcess(recipient).host.log.Sync())
}

// waitUntilApplied steps ticks until node has applied index.
func (c *cluster) waitUntilApplied(node nodeID, index uint64) {
	g := c.getGroup(node)
	c.waitUntil("the entry is applied", func() bool {
		g.step(replica.Tick{})
		return g.GetStatus().AppliedIndex >= index
	})
}

// hookedMachine calls beforeOpen before it opens a snapshot.
type hookedMachine struct {
	StateMachine
	beforeOpen func()
}

func (m hookedMachine) OpenSnapshot() (snapshot.Source, error) {
	m.beforeOpen()
	return m.StateMachine.OpenSnapshot()
}

// sendEarlySnapshot has the sender learn the committing term after its transfer has begun.
func (c *cluster) sendEarlySnapshot() error {
	machine := hookedMachine{c.getProcess(snapshotSender).getMachine(), func() {
		c.injectMessageTo(snapshotSender, 2, committingEntry.Term, raftpb.MsgHeartbeat, &raftpb.Message{Commit: &earlyEntry.Index})
		c.waitUntilApplied(snapshotSender, earlyEntry.Index)
	}}
	sender := c.getGroup(snapshotSender)
	_, err := sender.sendSnapshot(sender.host.ctx, machine, replica.Transfer{Member: fiveVoterState.FindNode(1)})
	return err
}

func TestDeposedLeaderDoesNotFenceASnapshotRecipient(t *testing.T) {
	for name, test := range map[string]struct {
		hasReplica, hasEntry, crashesAfterInstall, crashesAfterReply bool
	}{
		"new replica":                           {},
		"new replica, crash after install":      {crashesAfterInstall: true},
		"replaced data":                         {hasReplica: true},
		"replaced data, crash after install":    {hasReplica: true, crashesAfterInstall: true},
		"discarded snapshot":                    {hasReplica: true, hasEntry: true},
		"discarded snapshot, crash after reply": {hasReplica: true, hasEntry: true, crashesAfterReply: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startSnapshotPair(t)
			if test.hasReplica {
				c.createReplica(1, testGroup, fiveVoterState)
			}
			if test.hasEntry {
				c.injectEarlyEntry(1)
			}
			if test.crashesAfterInstall {
				c.crashAt("host/after-install", func() { _ = c.sendEarlySnapshot() }) // The crash fails the transfer.
			} else {
				require.NoError(t, c.sendEarlySnapshot())
			}
			if test.crashesAfterReply {
				c.crash(1)
				c.start(1)
			}

			c.injectAppend(3, initialEntry, conflictingEntry, "conflicting", membership.InitialIndex)
			require.False(t, c.getGroup(1).GetStatus().IsFenced, "the leader of term 3 fenced the replica")

			c.injectAppend(2, earlyEntry, committingEntry, "committing", committingEntry.Index)
			c.waitUntilApplied(1, committingEntry.Index)
			require.Equal(t, []string{"early", "committing"}, c.getProcess(1).getMachine().getData().Values)
		})
	}
}

func TestSnapshotChangesTermAndVoteOnlyForAHigherSenderTerm(t *testing.T) {
	const storedTerm, storedVote = 5, 3
	for name, test := range map[string]struct {
		senderTerm                 uint64
		expectedTerm, expectedVote uint64
		isRefused                  bool
	}{
		"lower":       {4, storedTerm, storedVote, false},
		"equal":       {5, storedTerm, storedVote, false},
		"higher":      {6, 6, 0, false},
		"overflowing": {18446744073709551615, storedTerm, storedVote, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startSnapshotPair(t)
			c.createReplica(1, testGroup, fiveVoterState)
			c.injectMessage(storedVote, storedTerm, raftpb.MsgVote, &raftpb.Message{
				Index: &initialEntry.Index, LogTerm: &initialEntry.Term,
			})
			require.NoError(t, c.getProcess(1).host.log.Sync())

			header, _ := c.stageEarlySnapshot()
			header.SenderTerm = test.senderTerm
			source := listSnapshot{machineData{header.State, []string{"early"}}}
			err := c.getProcess(snapshotSender).host.snapshots.Send(t.Context(), 1, header, source)
			if values := c.getProcess(1).getMachine().getData().Values; test.isRefused {
				require.ErrorContains(t, err, "expected one term")
				require.Empty(t, values)
			} else {
				require.NoError(t, err)
				require.Equal(t, []string{"early"}, values)
			}
			stored := c.getGroup(1).log.GetState()
			require.Equal(t, test.expectedTerm, stored.Term)
			require.Equal(t, test.expectedVote, stored.Vote)
		})
	}
}
