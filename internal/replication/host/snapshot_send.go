package host

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/time/rate"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/snapshot"
)

// transferSet holds a group's outgoing snapshots. Group.mutex guards cancels.
type transferSet struct {
	running sync.WaitGroup
	// cancels is keyed by the recipient's replica ID.
	cancels map[uint64]context.CancelFunc
}

func (s *transferSet) cancelExcept(members []membership.Member) {
	for replicaID, cancel := range s.cancels {
		if !slices.ContainsFunc(members, func(member membership.Member) bool { return member.ReplicaID == replicaID }) {
			cancel()
		}
	}
}

// startTransfer reports whether a replica.TransferFinished will follow.
func (g *Group) startTransfer(recipient replica.Transfer) bool {
	releaseSlot, hasSlot := g.host.snapshots.TryReserveSend()
	if !hasSlot {
		return false
	}
	ctx, cancel := context.WithCancel(g.host.ctx)
	g.transfers.cancels[recipient.ReplicaID] = cancel
	g.transfers.running.Add(1)
	release := func() {
		cancel()
		releaseSlot()
		g.transfers.running.Done()
	}
	machine := g.applier.machine
	isStarted := g.host.tasks.Start(func(context.Context) {
		defer release()
		index, err := g.sendSnapshot(ctx, machine, recipient)
		g.finishTransfer(recipient, index, err)
	})
	if !isStarted {
		release()
	}
	return isStarted
}

func (g *Group) finishTransfer(recipient replica.Transfer, index uint64, err error) {
	finished := replica.TransferFinished{ReplicaID: recipient.ReplicaID}
	if err != nil {
		g.logger.Info("a snapshot transfer failed and will be retried", "peer", recipient.Node, "error", err)
	} else {
		g.logger.Info("sent a snapshot", "peer", recipient.Node, "index", index)
		finished.Index = index
	}
	g.mutex.Lock()
	delete(g.transfers.cancels, recipient.ReplicaID)
	g.mutex.Unlock()
	g.stepAndFlush(finished)
}

// sendSnapshot returns once the recipient has durably stored the returned index.
func (g *Group) sendSnapshot(
	ctx context.Context, machine StateMachine, recipient replica.Transfer,
) (index uint64, err error) {
	source, err := machine.OpenSnapshot()
	if err != nil {
		return 0, fmt.Errorf("open the snapshot: %w", err)
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	// A term is stored before what it commits is applied, so it must be read after OpenSnapshot.
	header := snapshot.Header{
		Group: g.id, ReplicaID: recipient.ReplicaID, State: source.GetState(), SenderTerm: g.log.GetState().Term,
	}
	header.IsForMissingReplica, header.History = recipient.IsMissing, g.getHistory()
	if header.History == nil {
		return 0, errors.New("the replica has stopped, or is installing a snapshot")
	}
	if header.State.FindReplica(recipient.ReplicaID).ReplicaID == 0 {
		machine.RequestFlush()
		return 0, fmt.Errorf("the snapshot at index %d predates replica %d", header.State.Index, recipient.ReplicaID)
	}
	return header.State.Index, g.host.snapshots.Send(ctx, recipient.Node, header, source)
}

// GetSnapshotLimiter returns the limit of Config.SnapshotBytesPerSecond, for other transfers to share.
func (h *Host) GetSnapshotLimiter() *rate.Limiter { return h.snapshots.GetLimiter() }
