package host

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/snapshot"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

// snapshotRecipient implements snapshot.Recipient. A snapshot holds only committed
// state, so it is accepted from a deposed leader too.
type snapshotRecipient struct{ host *Host }

// Check fences the local replica if the snapshot would replace committed entries that it lacks.
func (r snapshotRecipient) Check(sender transport.NodeID, header snapshot.Header) error {
	if err := cmp.Or(r.host.checkNotBanned(sender), r.host.checkSnapshot(header)); err != nil {
		return err
	}
	if g := r.host.findGroup(header.Group); g != nil {
		g.step(replica.CompareHistory{Node: sender, History: header.History})
		if g.GetStatus().IsFenced {
			return replica.ErrFenced
		}
	}
	return nil
}

func (r snapshotRecipient) Stage(header snapshot.Header, stream io.Reader) (snapshot.Staged, error) {
	staged, err := r.host.config.StageSnapshot(header.Group, header.State, stream)
	return receivedSnapshot{staged, r.host, header}, err
}

func (r snapshotRecipient) IsSilent(peer transport.NodeID) bool {
	return slices.Contains(r.host.getSilentNodes(), peer)
}

// receivedSnapshot implements snapshot.Staged.
type receivedSnapshot struct {
	StagedSnapshot
	host   *Host
	header snapshot.Header
}

func (s receivedSnapshot) Deliver() error {
	failpoint.Reach("host/after-stage")
	if err := s.host.deliverSnapshot(s.header, s.StagedSnapshot); err != nil {
		return err
	}
	return s.host.log.GetGroup(uint64(s.header.Group)).ExtendHistory(s.header.History)
}

func (h *Host) checkSnapshot(header snapshot.Header) error {
	stored, g := h.log.GetState(uint64(header.Group)), h.findGroup(header.Group)
	switch {
	case h.ctx.Err() != nil || !h.startup.isComplete():
		return errors.New("the node is starting or has stopped")
	case g == nil && h.confirmation.refusesNewReplicas.Load():
		return errors.New("the node's log is unconfirmed, and may lack the votes of the replica")
	case header.ReplicaID == 0 || header.State.FindNode(h.config.Transport.NodeID()).ReplicaID != header.ReplicaID:
		return fmt.Errorf("the snapshot does not list this node as replica %d", header.ReplicaID)
	case replica.IsTombstoned(stored, header.ReplicaID):
		return fmt.Errorf("replica %d was removed from group %d", header.ReplicaID, header.Group)
	case g != nil && g.replicaID != header.ReplicaID:
		return fmt.Errorf("replica %d of group %d is not destroyed yet", g.replicaID, header.Group)
	case g != nil && header.IsForMissingReplica:
		return fmt.Errorf("replica %d of group %d has been created meanwhile", g.replicaID, header.Group)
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
		_, err = h.startGroupLocked(header.Group, machine, header.State, nil)
		if err != nil {
			h.fail(err)
		}
	}
	result := make(chan error, 1)
	result <- err
	return result
}
