package replica

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/invariant"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

// LogReset discards a log's entries, restarts it after Base, and stores State.
type LogReset struct {
	State wal.State
	Base  wal.EntryID
}

// PrepareLog returns the reset, if any, that must be durable before node's replica runs from state.
// A log that lacks the applied entry belongs to a new replica or predates a snapshot, and none of
// its entries past that one can be committed.
func PrepareLog(log Log, node transport.NodeID, state membership.AppliedState) (*LogReset, error) {
	if err := state.Validate(); err != nil {
		return nil, err
	}
	stored, id := log.GetState(), state.FindNode(node).ReplicaID
	base, _ := log.GetBounds()
	switch {
	case IsTombstoned(stored, id) || stored.IsFenced:
		return nil, nil
	case stored.ReplicaID != id && state.Index > membership.InitialIndex:
		return nil, fmt.Errorf("%w: replica %d has applied index %d, and the log has no record of it",
			ErrCorrupt, id, state.Index)
	case stored.ReplicaID != id:
		stored = wal.State{ReplicaID: id}
	case state.Index < base.Index:
		return nil, fmt.Errorf("%w: the applied index is %d, and the log starts after %d", ErrCorrupt, state.Index, base.Index)
	case ContainsEntry(log, state):
		return nil, nil
	}
	if stored.Term < state.Term {
		stored.Term, stored.Vote = state.Term, 0
	}
	stored.Commit = state.Index
	return &LogReset{stored, wal.EntryID{Index: state.Index, Term: state.Term}}, nil
}

// IsTombstoned reports whether a log in state stored may never again belong to replicaID.
func IsTombstoned(stored wal.State, replicaID uint64) bool {
	return replicaID == raft.None || stored.ReplicaID > replicaID || (stored.ReplicaID == replicaID && stored.IsRemoved)
}

// ContainsEntry reports whether log holds the last entry that state has applied.
func ContainsEntry(log Log, state membership.AppliedState) bool {
	term, err := log.Term(state.Index)
	return err == nil && term == state.Term
}

// startNode creates Raft's state machine from the log and r.applied.
func (r *Replica) startNode() (err error) {
	_, last := r.config.Log.GetBounds()
	r.hardState, r.lastIndex = r.config.Log.GetState(), last.Index
	r.lastMembershipIndex = last.Index
	r.resetQuorumReads(false)
	r.outbox.start(durableState{r.hardState, last})
	// The commit index is stored only along with other changes.
	r.hardState.Commit = max(r.hardState.Commit, r.applied.Index)
	if r.hardState.Commit > last.Index {
		return fmt.Errorf("%w: commit index %d exceeds last index %d", ErrCorrupt, r.hardState.Commit, last.Index)
	}
	r.node, err = raft.NewRawNode(&raft.Config{
		ID:                        r.id,
		ElectionTick:              ElectionTicks,
		HeartbeatTick:             HeartbeatTicks,
		Storage:                   storage{r.config.Log, r},
		Applied:                   r.applied.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             failpoint.Vary[uint64](maxAppendBytes, 64),
		MaxCommittedSizePerReady:  failpoint.Vary[uint64](MaxApplyingBytes, 64),
		MaxUncommittedEntriesSize: r.config.MaxUncommittedBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger{r.config.Logger},
	})
	r.effects.HasNewStatus = true
	return err
}

// suspend discards Raft's state machine and the work that depends on it.
func (r *Replica) suspend() {
	r.node, r.softState = nil, raft.SoftState{}
	r.outbox.discardMessages()
	r.applying.discardEntries()
	r.failProposals()
	r.effects.HasNewStatus = true
}

func (r *Replica) resume(state membership.AppliedState) {
	if r.stopErr != nil {
		return
	}
	if r.node != nil {
		invariant.Failf("replica %d resumes without being suspended", r.id)
	}
	r.applied = state
	if err := r.startNode(); err != nil {
		r.fail(err)
	}
}

func (r *Replica) stop(err error) {
	if r.stopErr == nil {
		r.stopErr, r.effects.Stopped = err, err
		r.suspend()
	}
}

func (r *Replica) fail(err error) {
	r.effects.Failure = err
	r.stop(ErrStopped)
}

// remove spares a fenced replica, which may hold the only copy of acknowledged writes.
func (r *Replica) remove() {
	if !errors.Is(r.stopErr, ErrFenced) {
		r.stop(errRemoved)
		r.effects.IsRemoved = true
	}
}
