package multiraft

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

// snapshotSlots bounds the concurrent transfers of a node.
type snapshotSlots struct {
	sendCount atomic.Int32

	mutex     sync.Mutex
	receiving map[GroupID]bool

	// creating holds a channel for each group that Install is creating, which is
	// closed when Install has returned. Host.creationMutex guards it.
	creating map[GroupID]chan struct{}
}

func (s *snapshotSlots) acquire(id GroupID) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.receiving[id] || len(s.receiving) >= maxConcurrentSnapshots {
		return fmt.Errorf("the node is receiving %d snapshots; the limit is %d, and one per group", len(s.receiving), maxConcurrentSnapshots)
	}
	s.receiving[id] = true
	return nil
}

func (s *snapshotSlots) release(id GroupID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.receiving, id)
}

// installRequest asks a group's apply goroutine to install a snapshot.
type installRequest struct {
	snapshotHeader
	staged StagedSnapshot
	result chan error
}

// installedSnapshot is a snapshot that has replaced the replica's data already.
type installedSnapshot struct{ machine StateMachine }

func (s installedSnapshot) Install() (StateMachine, error) { return s.machine, nil }
func (s installedSnapshot) Discard()                       {}

// receiveSnapshot replies once the replica durably holds the snapshot's index.
// A snapshot holds only committed state, so it is accepted from a deposed leader too.
func (h *Host) receiveSnapshot(stream grpc.ServerStream, abort func()) error {
	reader := &chunkReader{stream: stream, timeout: time.AfterFunc(snapshotStallTimeout, abort)}
	defer reader.timeout.Stop()
	senderTerm, err := readSenderTerm(stream.Context())
	if err != nil {
		return err
	}
	header := snapshotHeader{senderTerm: senderTerm}
	if err := stream.RecvMsg(consumer(header.decode)); err != nil {
		return err
	}
	if err := h.checkSnapshot(header); err != nil {
		return err
	}
	if err := h.snapshots.acquire(header.group); err != nil {
		return err
	}
	defer h.snapshots.release(header.group)
	reader.timeout.Stop()
	staged, err := h.config.StageSnapshot(header.group, header.state, reader)
	if err != nil {
		return err
	}
	// Only a cleanly ended stream is complete.
	_, err = io.Copy(io.Discard, reader)
	if err := cmp.Or(err, h.checkNotBanned(transport.GetStreamSender(stream))); err != nil {
		staged.Discard()
		return err
	}
	failpoint.Reach("multiraft/after-stage")
	if err := h.deliverSnapshot(header, staged); err != nil {
		return err
	}
	return stream.SendMsg([]byte{})
}

func (h *Host) checkSnapshot(header snapshotHeader) error {
	stored, g := h.log.GetState(uint64(header.group)), h.findGroup(header.group)
	switch {
	case h.ctx.Err() != nil || !h.startup.isComplete():
		return errors.New("the node is starting or has stopped")
	case header.replicaID == 0 || header.state.findNode(h.config.Transport.NodeID()).ReplicaID != header.replicaID:
		return fmt.Errorf("the snapshot does not list this node as replica %d", header.replicaID)
	case isTombstoned(stored, header.replicaID):
		return fmt.Errorf("replica %d was removed from group %d", header.replicaID, header.group)
	case g != nil && g.replicaID != header.replicaID:
		return fmt.Errorf("replica %d of group %d is not destroyed yet", g.replicaID, header.group)
	case g != nil && g.GetStatus().IsLeader:
		return fmt.Errorf("replica %d leads group %d", g.replicaID, header.group)
	}
	return nil
}

// deliverSnapshot installs or discards staged.
func (h *Host) deliverSnapshot(header snapshotHeader, staged StagedSnapshot) error {
	g, err := h.prepareReplica(header)
	if err != nil {
		staged.Discard()
		return err
	}
	if g != nil {
		return <-g.requestInstall(header, staged)
	}
	failpoint.Reach("multiraft/before-install")
	machine, err := staged.Install()
	failpoint.Reach("multiraft/after-install")
	return <-h.finishReplica(header, machine, err)
}

// prepareReplica returns the running replica. If there is none, it records the
// replica ID in the log, so that StartGroup accepts the replica after a crash
// that follows Install.
func (h *Host) prepareReplica(header snapshotHeader) (*Group, error) {
	h.creationMutex.Lock()
	defer h.creationMutex.Unlock()
	if err := h.checkSnapshot(header); err != nil {
		return nil, err
	}
	if g := h.findGroup(header.group); g != nil {
		return g, nil
	}
	log := h.log.GetGroup(uint64(header.group))
	if log.GetState().ReplicaID != header.replicaID {
		if err := log.Reset(wal.State{ReplicaID: header.replicaID}, wal.EntryID{}); err != nil {
			return nil, err
		}
	} else if base, _ := log.GetBounds(); header.state.Index < base.Index {
		return nil, fmt.Errorf("the snapshot has index %d, and the log starts after %d", header.state.Index, base.Index)
	}
	if err := storeSenderTerm(log, header.senderTerm); err != nil {
		return nil, err
	}
	h.snapshots.creating[header.group] = make(chan struct{})
	return nil, nil
}

// finishReplica starts the replica that Install has created.
func (h *Host) finishReplica(header snapshotHeader, machine StateMachine, err error) <-chan error {
	h.creationMutex.Lock()
	defer h.creationMutex.Unlock()
	defer close(h.snapshots.creating[header.group])
	delete(h.snapshots.creating, header.group)
	if err == nil {
		if g := h.findGroup(header.group); g != nil {
			// StartGroup ran during Install. That replica has applied nothing.
			return g.requestInstall(header, installedSnapshot{machine})
		}
		if _, err = h.startGroupLocked(header.group, machine, header.state, nil); err != nil {
			h.fail(err)
		}
	}
	result := make(chan error, 1)
	result <- err
	return result
}

func (g *Group) requestInstall(header snapshotHeader, staged StagedSnapshot) <-chan error {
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
		err = storeSenderTerm(g.log, request.senderTerm)
	}
	_, isInstalled := request.staged.(installedSnapshot)
	if err != nil || (!isInstalled && (request.state.Index <= state.Index || g.containsEntry(request.state))) {
		request.staged.Discard()
		err = cmp.Or(err, g.storeCommit(request.state.Index))
	} else {
		failpoint.Reach("multiraft/before-install")
		if machine, err = request.staged.Install(); err != nil {
			return fmt.Errorf("install the snapshot at index %d: %w", request.state.Index, err)
		}
		failpoint.Reach("multiraft/after-install")
		state = request.state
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

// chunkReader reads a stream's messages as bytes. timeout runs while it waits.
type chunkReader struct {
	stream  grpc.ServerStream
	timeout *time.Timer
	unread  bytes.Buffer
	err     error
}

func (r *chunkReader) Read(data []byte) (int, error) {
	for r.unread.Len() == 0 && r.err == nil {
		r.timeout.Reset(snapshotStallTimeout)
		r.err = r.stream.RecvMsg(consumer(func(chunk []byte) error {
			_, err := r.unread.Write(chunk)
			return err
		}))
		r.timeout.Stop()
	}
	if r.unread.Len() == 0 {
		return 0, r.err
	}
	return r.unread.Read(data)
}
