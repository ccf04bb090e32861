package host

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/snapshot"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

// These entries are those of figure 8 of the Raft paper. Node 2 leads term 2, and sends
// earlyEntry to node 1. Node 3 leads term 3, writes conflictingEntry and is paused. Node 2
// leads term 4, and commits earlyEntry by committingEntry with nodes 4 and 5.
var (
	initialEntry     = wal.EntryID{Index: membership.InitialIndex, Term: membership.InitialTerm}
	earlyEntry       = wal.EntryID{Index: membership.InitialIndex + 1, Term: 2}
	conflictingEntry = wal.EntryID{Index: membership.InitialIndex + 1, Term: 3}
	committingEntry  = wal.EntryID{Index: membership.InitialIndex + 2, Term: 4}
)

// startScriptedFollower runs only node 1 of five voters, and has it store earlyEntry.
func startScriptedFollower(t *testing.T, tickInterval time.Duration) *cluster {
	c := newCluster(t)
	c.configure = func(_ nodeID, config *Config) { config.TickInterval = tickInterval }
	c.start(1)
	c.createReplica(1, testGroup, fiveVoterState)
	c.injectAppend(2, initialEntry, earlyEntry, "early", membership.InitialIndex)
	require.NoError(t, c.getProcess(1).host.log.Sync())
	return c
}

// injectMessage delivers m to node 1.
func (c *cluster) injectMessage(sender nodeID, term uint64, kind raftpb.MessageType, m *raftpb.Message) {
	c.injectMessageTo(1, sender, term, kind, m)
}

func (c *cluster) injectMessageTo(recipient, sender nodeID, term uint64, kind raftpb.MessageType, m *raftpb.Message) {
	m.Type, m.From, m.To, m.Term = &kind, new(uint64(sender)), new(uint64(recipient)), &term
	c.getProcess(recipient).host.dispatchMessage(sender, message{replica.Message{Raft: m}, testGroup})
}

func (c *cluster) injectAppend(sender nodeID, previous, id wal.EntryID, command string, commitIndex uint64) {
	c.injectMessage(sender, id.Term, raftpb.MsgApp, &raftpb.Message{
		Index: &previous.Index, LogTerm: &previous.Term, Commit: &commitIndex,
		Entries: []*raftpb.Entry{wal.NewEntry(id, raftpb.EntryNormal, []byte(command))},
	})
}

// waitForApplyTicks waits for the ticks within which node 1 applies what it may.
func (c *cluster) waitForApplyTicks() {
	c.waitUntil("groups are ticked", c.getProcess(1).host.startup.isComplete)
	tick := &c.getProcess(1).host.tick
	lastTick := tick.Load() + replica.ResponsiveTicks
	c.waitUntil("the ticks have passed", func() bool { return tick.Load() > lastTick })
}

// A replica that kept the applied entry and lost the term would take a deposed
// leader's append for proof of data loss.
func TestEntryIsAppliedOnlyAfterTheCommittingTermIsStored(t *testing.T) {
	c := startScriptedFollower(t, testTick)
	c.getProcess(1).isApplyDurable.Store(true)
	c.getProcess(1).logBlocker.block(errorfs.OpFileWriteAt)
	c.injectAppend(2, earlyEntry, committingEntry, "committing", committingEntry.Index)
	c.waitForApplyTicks()
	c.crash(1)
	c.start(1)
	c.injectAppend(3, initialEntry, conflictingEntry, "conflicting", membership.InitialIndex)
	g := c.getGroup(1)
	require.False(t, g.GetStatus().IsFenced)

	c.injectMessage(2, committingEntry.Term, raftpb.MsgApp, &raftpb.Message{
		Index: &initialEntry.Index, LogTerm: &initialEntry.Term, Commit: &committingEntry.Index,
		Entries: []*raftpb.Entry{wal.NewEntry(earlyEntry, raftpb.EntryNormal, []byte("early"))},
	})
	c.waitUntil("the entry is applied", func() bool { return g.GetStatus().AppliedIndex == earlyEntry.Index })
	require.Equal(t, []string{"early"}, c.getProcess(1).getMachine().getData().Values)
}

// The sender counts a snapshot as an acknowledgment, although the recipient may not know its term.
func TestUnneededSnapshotCommitsItsEntry(t *testing.T) {
	c := startScriptedFollower(t, testTick)
	p, state := c.getProcess(1), c.getProcess(1).getMachine().getData().State
	state.Index, state.Term = earlyEntry.Index, earlyEntry.Term
	staged := stagedList{process: p, id: testGroup, data: machineData{state, []string{"early"}}}
	require.NoError(t, p.host.deliverSnapshot(snapshot.Header{Group: testGroup, ReplicaID: 1, State: state}, staged))
	require.Zero(t, p.installCount.Load())
	c.crash(1)
	c.start(1)
	c.injectAppend(3, initialEntry, conflictingEntry, "conflicting", membership.InitialIndex)
	c.injectMessage(2, committingEntry.Term, raftpb.MsgHeartbeat, &raftpb.Message{Commit: &earlyEntry.Index})
	c.waitForApplyTicks()
	require.NotContains(t, c.getProcess(1).getMachine().getData().Values, "conflicting")
}

// A fenced replica may hold the only copy of acknowledged writes.
func TestFencedReplicaDiscardsAQueuedSnapshot(t *testing.T) {
	c := startScriptedFollower(t, time.Hour)
	p, g := c.getProcess(1), c.getGroup(1)
	machine, state := p.getMachine(), fiveVoterState
	state.Index, state.Term = conflictingEntry.Index+1, conflictingEntry.Term
	machine.applyMutex.Lock()
	c.injectMessage(2, earlyEntry.Term, raftpb.MsgHeartbeat, &raftpb.Message{Commit: &earlyEntry.Index})
	c.waitUntil("the applier dequeues the entry", func() bool {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		return len(g.applier.entries) == 0
	})
	result := g.requestInstall(snapshot.Header{State: state}, stagedList{
		p, testGroup, machineData{state, []string{"conflicting"}},
	})
	c.injectAppend(3, initialEntry, conflictingEntry, "conflicting", membership.InitialIndex)
	machine.applyMutex.Unlock()

	err := <-result
	require.True(t, g.GetStatus().IsFenced)
	require.Equal(t, []string{"early"}, p.getMachine().getData().Values)
	require.ErrorIs(t, err, replica.ErrFenced)

	require.NoError(t, p.host.log.Sync())
	c.crash(1)
	require.Empty(t, p.failures)
	c.start(1)
	c.getProcess(1).host.completeStartupCheck()
	require.ErrorIs(t, c.getProcess(1).host.deliverSnapshot(c.stageEarlySnapshot()), replica.ErrFenced)
	require.Zero(t, c.getProcess(1).installCount.Load())
	_, last := c.getGroup(1).log.GetBounds()
	require.Equal(t, earlyEntry, last)
}

// On a slow disk, one more sync could outlast the election timeout.
func TestVotesAreCountedWithoutAnotherSync(t *testing.T) {
	const otherGroup = uint64(testGroup + 1)
	c := startScriptedFollower(t, time.Hour) // The election never times out.
	p, g, term := c.getProcess(1), c.getGroup(1), earlyEntry.Term+1
	log := p.host.log
	p.logBlocker.block(errorfs.OpFileSyncData)
	c.injectMessage(2, earlyEntry.Term, raftpb.MsgTimeoutNow, &raftpb.Message{})
	c.waitUntil("the write of the term begins", func() bool { return g.log.GetState().Term == term })
	log.Append(wal.Write{Group: log.GetGroup(otherGroup), State: wal.State{ReplicaID: 1}, Done: func() {}})
	for _, voter := range []nodeID{2, 3} {
		c.injectMessage(voter, term, raftpb.MsgVoteResp, &raftpb.Message{})
	}
	p.logBlocker.blockIf(func(errorfs.OpKind) bool { return log.GetState(otherGroup).ReplicaID != 0 })
	c.waitUntil("node 1 appends as the leader", func() bool { return g.getLastIndex() > earlyEntry.Index })
}

// The other voters can commit an entry that the leader's log lists and has not written yet.
func TestLeaderReadsAheadOnlyStoredEntries(t *testing.T) {
	nodes := []nodeID{1, 2, 3, 4, 5}
	c := newCluster(t)
	// The leader must not hand over before the follower has caught up.
	c.configure = func(_ nodeID, config *Config) { config.TickInterval = defaultTickInterval }
	c.start(nodes...)
	c.createGroup(testGroup, nodes...)
	c.moveLeader(1)
	c.requireAgreement(nodes)
	c.crash(5)
	c.write("stored")
	leader := c.getGroup(1)
	storedIndex := leader.GetStatus().AppliedIndex
	c.getProcess(1).logBlocker.blockIf(func(errorfs.OpKind) bool {
		_, last := leader.log.GetBounds()
		return last.Index > storedIndex
	})
	leader.Propose([]byte("unwritten"), func(any, error) {})
	c.waitUntil("the followers commit the entry", func() bool { return leader.GetStatus().CommitIndex > storedIndex })
	c.start(5)
	c.waitUntil("node 5 catches up", func() bool { return c.getGroup(5).GetStatus().AppliedIndex > storedIndex })
	if failures := c.getProcess(1).failures; len(failures) > 0 {
		t.Fatal(<-failures)
	}
	c.resumeLogs(nodes)
	c.requireAgreement(nodes, "stored", "unwritten")
}

// A stopped host does not record a batch's state, so the next batch would store the earlier membership.
func TestStopBetweenBatchesKeepsAMembershipChange(t *testing.T) {
	requireChangeSurvivesStop(t, "host/after-apply", earlyEntry.Index+1)
}

func TestStopDuringAMembershipChangeKeepsIt(t *testing.T) {
	requireChangeSurvivesStop(t, "host/before-membership-change", earlyEntry.Index)
}

// requireChangeSurvivesStop stops the host at failpointName, once its state machine has applied appliedIndex.
func requireChangeSurvivesStop(t *testing.T, failpointName string, appliedIndex uint64) {
	c := startScriptedFollower(t, testTick)
	p, changeIndex := c.getProcess(1), earlyEntry.Index+1
	defer failpoint.SetHook(func(name string) {
		if name == failpointName && p.getMachine().getData().State.Index == appliedIndex {
			p.host.tasks.Cancel()
		}
	})()
	learner := membership.Member{ReplicaID: 5, Node: 5, Learner: true}
	change, err := proto.Marshal(membership.NewChange(raftpb.ConfChangeAddLearnerNode, learner))
	require.NoError(t, err)
	c.injectMessage(2, earlyEntry.Term, raftpb.MsgApp, &raftpb.Message{
		Index: &earlyEntry.Index, LogTerm: &earlyEntry.Term, Commit: new(changeIndex + 1),
		Entries: []*raftpb.Entry{
			wal.NewEntry(wal.EntryID{Index: changeIndex, Term: earlyEntry.Term}, raftpb.EntryConfChange, change),
			wal.NewEntry(wal.EntryID{Index: changeIndex + 1, Term: earlyEntry.Term}, raftpb.EntryNormal, []byte("later")),
		},
	})
	c.waitUntil("the host stops", func() bool { return p.host.ctx.Err() != nil })
	require.NoError(t, p.host.Close())
	require.Contains(t, p.getMachine().getData().State.Members, learner)
}
