package host

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

// Group is the local replica of one Raft group. It is safe for concurrent use.
type Group struct {
	host      *Host
	id        membership.GroupID
	replicaID uint64
	log       *wal.GroupLog
	logger    *slog.Logger
	isRemoved atomic.Bool
	// isDiverged is set by SetDiverged.
	isDiverged atomic.Bool
	// transfers counts the outgoing snapshots.
	transfers sync.WaitGroup

	statusMutex sync.Mutex
	status      replica.Status

	mutex sync.Mutex
	// node is nil while a snapshot is installed, and once stopErr is set.
	node    *raft.RawNode
	stopErr error
	applied membership.AppliedState
	raftView
	// routes holds the nodes of senders that are not applied members yet.
	routes map[uint64]transport.NodeID

	writes     writeState
	reads      readState
	applier    applierState
	proposals  []proposal
	barriers   barrierState
	election   electionState
	leadership leadershipState
	target     target
	// replacedIDs is set by ReplaceReplicas.
	replacedIDs []uint64
}

// raftView mirrors the parts of Raft's state that Ready reports.
type raftView struct {
	hardState wal.State
	softState raft.SoftState
	// lastIndex includes unsynced entries.
	lastIndex uint64
}

func newGroup(h *Host, id membership.GroupID, machine StateMachine, state membership.AppliedState) (*Group, error) {
	if err := state.Validate(); err != nil {
		return nil, err
	}
	g := &Group{
		host:      h,
		id:        id,
		replicaID: state.FindNode(h.config.Transport.NodeID()).ReplicaID,
		log:       h.log.GetGroup(uint64(id)),
		logger:    h.config.Logger.With("group", uint64(id)),
		applied:   state,
		applier:   applierState{machine: machine, wakeup: make(chan struct{}, 1)},
	}
	g.barriers.lastID = newBarrierID()
	stored := g.log.GetState()
	if g.replicaID == 0 || isTombstoned(stored, g.replicaID) {
		g.remove()
		return g, nil
	}
	if stored.IsFenced {
		g.logger.Error("the replica is fenced: a leader contradicted its committed log")
		g.stopLocked(errFenced)
		return g, nil
	}
	if stored.ReplicaID != g.replicaID && state.Index > membership.InitialIndex {
		return nil, fmt.Errorf("%w: replica %d has applied index %d, and the log has no record of it", replica.ErrCorrupt, g.replicaID, state.Index)
	}
	if err := g.reconcileLog(state); err != nil {
		return nil, err
	}
	return g, g.startNode()
}

func isTombstoned(stored wal.State, replicaID uint64) bool {
	return stored.ReplicaID > replicaID || (stored.ReplicaID == replicaID && stored.IsRemoved)
}

// reconcileLog makes the log continue from state. A log that lacks the applied
// entry belongs to a new replica or predates a snapshot, and none of its
// entries past that one can be committed.
func (g *Group) reconcileLog(state membership.AppliedState) error {
	stored := g.log.GetState()
	if stored.ReplicaID != g.replicaID {
		stored = wal.State{ReplicaID: g.replicaID}
	} else if base, _ := g.log.GetBounds(); state.Index < base.Index {
		return fmt.Errorf("%w: the applied index is %d, and the log starts after %d", replica.ErrCorrupt, state.Index, base.Index)
	} else if g.containsEntry(state) {
		return nil
	}
	if stored.Term < state.Term {
		stored.Term, stored.Vote = state.Term, 0
	}
	stored.Commit = state.Index
	return g.log.Reset(stored, wal.EntryID{Index: state.Index, Term: state.Term})
}

func (g *Group) containsEntry(state membership.AppliedState) bool {
	term, err := g.log.Term(state.Index)
	return err == nil && term == state.Term
}

// startNode creates the Raft state machine from the log and g.applied. The
// group must have no pending write.
func (g *Group) startNode() (err error) {
	_, last := g.log.GetBounds()
	g.raftView = raftView{hardState: g.log.GetState(), lastIndex: last.Index}
	g.writes.storedTerm = g.hardState.Term
	// The commit index is stored only along with other changes.
	g.hardState.Commit = max(g.hardState.Commit, g.applied.Index)
	if g.hardState.Commit > last.Index {
		return fmt.Errorf("%w: commit index %d exceeds last index %d", replica.ErrCorrupt, g.hardState.Commit, last.Index)
	}
	g.node, err = raft.NewRawNode(&raft.Config{
		ID:                        g.replicaID,
		ElectionTick:              electionTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   storage{g.log, g},
		Applied:                   g.applied.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxCommittedSizePerReady:  maxApplyingBytes,
		MaxUncommittedEntriesSize: uint64(g.host.config.Budget.Limit() / 2),
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger{g.logger},
	})
	g.publishStatus()
	return err
}

// run is step followed by Host.flushPeers.
func (g *Group) run(function func()) {
	g.step(function)
	g.host.flushPeers()
}

// step calls function under the group's mutex and queues Raft's output. It does
// nothing if the replica is suspended or stopped.
func (g *Group) step(function func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.runLocked(function)
}

func (g *Group) runLocked(function func()) {
	if g.node == nil || g.host.ctx.Err() != nil {
		return
	}
	// The library panics on a broken invariant or a failed read.
	if err := concurrent.CatchPanic(func() error {
		function()
		g.handleReady()
		return nil
	}); err != nil {
		g.reportFailure(err)
		g.stopLocked(replica.ErrStopped)
	}
}

// suspendLocked discards the Raft state machine and the work that depends on it.
func (g *Group) suspendLocked() {
	g.node, g.softState, g.applier.queue, g.writes.heldMessages = nil, raft.SoftState{}, nil, nil
	g.failProposals()
	g.publishStatus()
}

func (g *Group) stopLocked(err error) {
	if g.stopErr == nil {
		g.stopErr = err
		g.suspendLocked()
		g.failBarriers(err)
		g.cancelTransfers()
	}
}

// remove stops a replica that has left its group, and has it destroyed.
func (g *Group) remove() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.removeLocked()
}

func (g *Group) removeLocked() {
	if !errors.Is(g.stopErr, errFenced) {
		g.stopLocked(fmt.Errorf("%w: it was removed from group %d", replica.ErrStopped, g.id))
		g.isRemoved.Store(true)
		g.applier.wake()
	}
}

// GetStatus returns the replica's current view. It never waits for Raft.
func (g *Group) GetStatus() replica.Status {
	g.statusMutex.Lock()
	defer g.statusMutex.Unlock()
	return g.status
}

func (g *Group) publishStatus() {
	status := replica.Status{
		Leader:        g.findRoute(g.softState.Lead),
		IsLeader:      g.isLeader(),
		Term:          g.hardState.Term,
		CommitIndex:   g.hardState.Commit,
		AppliedIndex:  g.applied.Index,
		Members:       g.applied.Members,
		NextReplicaID: g.applied.NextReplicaID,
		IsFenced:      g.stopErr != nil && errors.Is(g.stopErr, errFenced),
	}
	g.statusMutex.Lock()
	defer g.statusMutex.Unlock()
	g.status = status
}

func (g *Group) isLeader() bool { return g.softState.RaftState == raft.StateLeader }

// findRoute returns the node of a replica, or zero.
func (g *Group) findRoute(replicaID uint64) transport.NodeID {
	if node := g.applied.FindReplica(replicaID).Node; node != 0 {
		return node
	}
	return g.routes[replicaID]
}

func (g *Group) handleTick(tick int64) {
	g.applier.progress.update(tick, g.applied.Index, g.hardState.Commit)
	g.applier.progress.isBehind = g.applier.progress.isBehind || g.host.isRecovering.Load()
	if g.isLeader() {
		g.tickLeader(tick)
	} else {
		g.tickFollower(tick)
	}
	if g.softState.Lead == raft.None {
		g.createMissingVoters(tick)
	}
	g.tickBarriers(tick)
	g.storeIdleCommit(tick)
	g.applier.wakeIfQueued()
	if tick-g.reads.tick > responsiveTicks {
		g.reads.entries = nil
	}
	if tick%truncationTicks == 0 && g.log.GetExpiredIndex() > 0 {
		g.applier.isTruncationDue = true
		g.applier.wake()
	}
}
