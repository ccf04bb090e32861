package host

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/invariant"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/snapshot"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

var errUnappliedSplit = errors.New("the replica must first apply a split that its log contains")

// installRequest asks a group's apply goroutine to install a snapshot.
type installRequest struct {
	snapshot.Header
	staged StagedSnapshot
	result chan error
}

// installedSnapshot is a snapshot that has replaced the replica's data already.
type installedSnapshot struct{ machine StateMachine }

func (s installedSnapshot) Install() (StateMachine, error) { return s.machine, nil }
func (s installedSnapshot) Discard()                       {}

func (g *Group) requestInstall(header snapshot.Header, staged StagedSnapshot) <-chan error {
	request := &installRequest{header, staged, make(chan error, 1)}
	g.mutex.Lock()
	err := g.stopErr
	if err == nil {
		g.applier.install = request
		g.applier.wake()
	}
	g.mutex.Unlock()
	if err != nil {
		staged.Discard()
		request.result <- err
	}
	return request.result
}

// installSnapshot suspends the replica, moves the state machine ahead, and then
// resumes in the same way as after a crash. It returns replica.ErrFenced, and keeps
// the data, if the replica was fenced while request was queued. It returns errUnappliedSplit
// if the snapshot would discard a split, because the child's majority may need this node's records.
func (a *applier) installSnapshot(request *installRequest) error {
	g := a.group
	failpoint.Reach("host/before-suspend-for-install")
	g.stepAndInspect(replica.Suspend{}, func(*replica.Effects) { a.entries = nil })
	if g.GetStatus().IsFenced {
		request.staged.Discard()
		return replica.ErrFenced
	}
	err := g.host.log.Sync()
	if err == nil {
		err = storeSenderTerm(g.log, request.SenderTerm)
	}
	splitIndex := a.findUnappliedSplit(request.staged)
	switch needsSnapshot := err == nil && a.needsSnapshot(request); {
	case needsSnapshot && splitIndex != 0:
		request.staged.Discard()
		return a.resumeThroughSplit(splitIndex)
	case needsSnapshot:
		err = a.replaceMachine(request)
	default:
		request.staged.Discard()
		err = cmp.Or(err, g.storeCommit(request.State.Index))
	}
	if err != nil {
		return err
	}
	g.checkNotFenced("acknowledges a snapshot")
	if committed := max(g.log.GetState().Commit, a.state.Index); committed < request.State.Index {
		invariant.Failf("group %d acknowledges a snapshot at index %d, and has committed only %d",
			g.id, request.State.Index, committed)
	}
	g.stepAndFlush(replica.Resume{State: a.state})
	return nil
}

func (a *applier) needsSnapshot(request *installRequest) bool {
	_, isInstalled := request.staged.(installedSnapshot)
	return isInstalled || (request.State.Index > a.state.Index && !replica.ContainsEntry(a.group.log, request.State))
}

// findUnappliedSplit returns the index of the last split of staged for which hasUnappliedEntry holds, or 0.
func (a *applier) findUnappliedSplit(staged StagedSnapshot) (index uint64) {
	if lister, canSplit := staged.(SplitLister); canSplit {
		for _, split := range lister.ListSplitEntries() {
			if a.hasUnappliedEntry(split.Index, split.Term) {
				index = split.Index
			}
		}
	}
	return index
}

func (a *applier) hasUnappliedEntry(index, term uint64) bool {
	return index > a.state.Index && replica.ContainsEntry(a.group.log, membership.AppliedState{Index: index, Term: term})
}

// resumeThroughSplit makes the suspended replica apply its log through splitIndex, and returns errUnappliedSplit.
func (a *applier) resumeThroughSplit(splitIndex uint64) error {
	if err := a.group.storeCommit(splitIndex); err != nil {
		return err
	}
	a.group.stepAndFlush(replica.Resume{State: a.state})
	return fmt.Errorf("%w, at index %d", errUnappliedSplit, splitIndex)
}

func (a *applier) replaceMachine(request *installRequest) error {
	a.group.checkNotFenced("replaces its data")
	a.checkLogDiscard()
	failpoint.Reach("host/before-install")
	machine, err := request.staged.Install()
	if err != nil {
		return fmt.Errorf("install the snapshot at index %d: %w", request.State.Index, err)
	}
	failpoint.Reach("host/after-install")
	a.group.mutex.Lock()
	a.machine, a.state = machine, request.State
	a.group.mutex.Unlock()
	return a.group.prepareLog(a.state)
}

// storeCommit makes the entries through index final, because the snapshot's sender counts them as
// acknowledged. The group must have no pending write.
func (g *Group) storeCommit(index uint64) error {
	stored := g.log.GetState()
	stored.Commit = max(stored.Commit, index)
	return g.log.SetState(stored)
}

// storeSenderTerm durably raises the stored term to senderTerm. It must precede every other
// effect of a snapshot: a later term may have committed the snapshot's last entry, and the
// leader of a term in between would fence the replica. Raft must not be running on log.
func storeSenderTerm(log *wal.GroupLog, senderTerm uint64) error {
	stored := log.GetState()
	if stored.Term >= senderTerm {
		return nil
	}
	stored.Term, stored.Vote = senderTerm, 0
	return log.SetState(stored)
}
