package host

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/replication/snapshot"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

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

// snapshotRecipient implements snapshot.Recipient. A snapshot holds only committed
// state, so it is accepted from a deposed leader too.
type snapshotRecipient struct{ host *Host }

func (r snapshotRecipient) Check(sender transport.NodeID, header snapshot.Header) error {
	return cmp.Or(r.host.checkNotBanned(sender), r.host.checkSnapshot(header))
}

func (r snapshotRecipient) Stage(header snapshot.Header, stream io.Reader) (snapshot.Staged, error) {
	staged, err := r.host.config.StageSnapshot(header.Group, header.State, stream)
	return receivedSnapshot{staged, r.host, header}, err
}

// receivedSnapshot implements snapshot.Staged.
type receivedSnapshot struct {
	StagedSnapshot
	host   *Host
	header snapshot.Header
}

func (s receivedSnapshot) Deliver() error {
	failpoint.Reach("host/after-stage")
	return s.host.deliverSnapshot(s.header, s.StagedSnapshot)
}

func (h *Host) checkSnapshot(header snapshot.Header) error {
	stored, g := h.log.GetState(uint64(header.Group)), h.findGroup(header.Group)
	switch {
	case h.ctx.Err() != nil || !h.startup.isComplete():
		return errors.New("the node is starting or has stopped")
	case header.ReplicaID == 0 || header.State.FindNode(h.config.Transport.NodeID()).ReplicaID != header.ReplicaID:
		return fmt.Errorf("the snapshot does not list this node as replica %d", header.ReplicaID)
	case isTombstoned(stored, header.ReplicaID):
		return fmt.Errorf("replica %d was removed from group %d", header.ReplicaID, header.Group)
	case g != nil && g.replicaID != header.ReplicaID:
		return fmt.Errorf("replica %d of group %d is not destroyed yet", g.replicaID, header.Group)
	case g != nil && g.GetStatus().IsLeader:
		return fmt.Errorf("replica %d leads group %d", g.replicaID, header.Group)
	}
	return nil
}

// deliverSnapshot installs or discards staged.
func (h *Host) deliverSnapshot(header snapshot.Header, staged StagedSnapshot) error {
	g, err := h.prepareReplica(header)
	if err != nil {
		staged.Discard()
		return err
	}
	if g != nil {
		return <-g.requestInstall(header, staged)
	}
	failpoint.Reach("host/before-install")
	machine, err := staged.Install()
	failpoint.Reach("host/after-install")
	return <-h.finishReplica(header, machine, err)
}

// prepareReplica returns the running replica. If there is none, it records the
// replica ID in the log, so that StartGroup accepts the replica after a crash
// that follows Install.
func (h *Host) prepareReplica(header snapshot.Header) (*Group, error) {
	h.creationMutex.Lock()
	defer h.creationMutex.Unlock()
	if err := h.checkSnapshot(header); err != nil {
		return nil, err
	}
	if g := h.findGroup(header.Group); g != nil {
		return g, nil
	}
	log := h.log.GetGroup(uint64(header.Group))
	if log.GetState().ReplicaID != header.ReplicaID {
		if err := log.Reset(wal.State{ReplicaID: header.ReplicaID}, wal.EntryID{}); err != nil {
			return nil, err
		}
	} else if base, _ := log.GetBounds(); header.State.Index < base.Index {
		return nil, fmt.Errorf("the snapshot has index %d, and the log starts after %d", header.State.Index, base.Index)
	}
	if err := storeSenderTerm(log, header.SenderTerm); err != nil {
		return nil, err
	}
	h.creating[header.Group] = make(chan struct{})
	return nil, nil
}

// finishReplica starts the replica that Install has created.
func (h *Host) finishReplica(header snapshot.Header, machine StateMachine, err error) <-chan error {
	h.creationMutex.Lock()
	defer h.creationMutex.Unlock()
	defer close(h.creating[header.Group])
	delete(h.creating, header.Group)
	if err == nil {
		if g := h.findGroup(header.Group); g != nil {
			// StartGroup ran during Install. That replica has applied nothing.
			return g.requestInstall(header, installedSnapshot{machine})
		}
		if _, err = h.startGroupLocked(header.Group, machine, header.State, nil); err != nil {
			h.fail(err)
		}
	}
	result := make(chan error, 1)
	result <- err
	return result
}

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

// installSnapshot suspends Raft, moves the state machine ahead, and then
// restarts Raft in the same way as after a crash. It returns errFenced, and keeps
// the data, if the replica was fenced while request was queued.
func (g *Group) installSnapshot(request *installRequest) error {
	g.mutex.Lock()
	g.suspendLocked()
	g.mutex.Unlock()
	if g.GetStatus().IsFenced {
		request.staged.Discard()
		return errFenced
	}
	machine, state := g.applier.machine, g.applied
	err := g.host.log.Sync()
	if err == nil {
		err = storeSenderTerm(g.log, request.SenderTerm)
	}
	_, isInstalled := request.staged.(installedSnapshot)
	if err != nil || (!isInstalled && (request.State.Index <= state.Index || g.containsEntry(request.State))) {
		request.staged.Discard()
		err = cmp.Or(err, g.storeCommit(request.State.Index))
	} else {
		failpoint.Reach("host/before-install")
		if machine, err = request.staged.Install(); err != nil {
			return fmt.Errorf("install the snapshot at index %d: %w", request.State.Index, err)
		}
		failpoint.Reach("host/after-install")
		state = request.State
		err = g.reconcileLog(state)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.applier.machine, g.applied = machine, state
	if err != nil || g.stopErr != nil {
		return err
	}
	if err := g.startNode(); err != nil {
		return err
	}
	g.runLocked(g.releaseBarriers)
	return nil
}

// storeCommit keeps an earlier term's leader from replacing the entries through index,
// which the snapshot's sender counts as acknowledged. A sender of release 0.2.0 gives
// no term that would do so. The group must have no pending write.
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
