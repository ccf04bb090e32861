package host

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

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
func (g *Group) startTransfer(member membership.Member) bool {
	releaseSlot, hasSlot := g.host.snapshots.TryReserveSend()
	if !hasSlot {
		return false
	}
	ctx, cancel := context.WithCancel(g.host.ctx)
	g.transfers.cancels[member.ReplicaID] = cancel
	g.transfers.running.Add(1)
	release := func() {
		cancel()
		releaseSlot()
		g.transfers.running.Done()
	}
	machine := g.applier.machine
	isStarted := g.host.tasks.Start(func(context.Context) {
		defer release()
		index, err := g.sendSnapshot(ctx, machine, member)
		g.finishTransfer(member, index, err)
	})
	if !isStarted {
		release()
	}
	return isStarted
}

func (g *Group) finishTransfer(member membership.Member, index uint64, err error) {
	finished := replica.TransferFinished{ReplicaID: member.ReplicaID}
	if err != nil {
		g.logger.Info("a snapshot transfer failed and will be retried", "peer", member.Node, "error", err)
	} else {
		g.logger.Info("sent a snapshot", "peer", member.Node, "index", index)
		finished.Index = index
	}
	g.mutex.Lock()
	delete(g.transfers.cancels, member.ReplicaID)
	g.mutex.Unlock()
	g.stepAndFlush(finished)
}

// sendSnapshot returns once the recipient has durably stored the returned index.
func (g *Group) sendSnapshot(ctx context.Context, machine StateMachine, member membership.Member) (index uint64, err error) {
	source, err := machine.OpenSnapshot()
	if err != nil {
		return 0, fmt.Errorf("open the snapshot: %w", err)
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	// A term is stored before what it commits is applied, so it must be read after OpenSnapshot.
	header := snapshot.Header{Group: g.id, ReplicaID: member.ReplicaID, State: source.GetState(), SenderTerm: g.log.GetState().Term}
	if header.State.FindReplica(member.ReplicaID).ReplicaID == 0 {
		machine.RequestFlush()
		return 0, fmt.Errorf("the snapshot at index %d predates replica %d", header.State.Index, member.ReplicaID)
	}
	return header.State.Index, g.host.snapshots.Send(ctx, member.Node, header, source)
}
