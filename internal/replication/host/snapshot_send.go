package host

import (
	"context"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/snapshot"
)

const (
	// missingVoterTicks lets a voter create its replica by bootstrap or split
	// before it is sent a snapshot.
	missingVoterTicks       = 20
	minSnapshotBackoffTicks = 4
	maxSnapshotBackoffTicks = 60
	// minCatchUpTicks, plus twice the transfer's duration, is how long the log is
	// kept for a follower after its snapshot.
	minCatchUpTicks = 600
)

// startTransfers sends a snapshot to each responsive follower that has no
// replica or needs truncated entries.
func (g *Group) startTransfers(tick int64) {
	base, _ := g.log.GetBounds()
	for replicaID, f := range g.leadership.followers {
		member := g.applied.FindReplica(replicaID)
		isMissing := tick-f.lastMissingTick <= responsiveTicks && (member.Learner || tick-f.firstMissingTick >= missingVoterTicks)
		isTruncated := g.isLeader() && g.isResponsive(f) && f.next <= base.Index
		if (isMissing || isTruncated) && f.cancelTransfer == nil && tick >= f.nextSnapshotTick {
			g.startTransfer(member, f, tick)
		}
	}
}

func (g *Group) startTransfer(member membership.Member, f *follower, startTick int64) {
	releaseSlot, hasSlot := g.host.snapshots.TryReserveSend()
	if !hasSlot {
		return
	}
	g.transfers.Add(1)
	ctx, cancel := context.WithCancel(g.host.ctx)
	f.cancelTransfer = cancel
	release := func() {
		cancel()
		releaseSlot()
		g.transfers.Done()
	}
	machine := g.applier.machine
	if !g.host.tasks.Start(func(context.Context) {
		defer release()
		index, err := g.sendSnapshot(ctx, machine, member)
		g.finishTransfer(member, f, startTick, index, err)
	}) {
		release()
	}
}

func (g *Group) finishTransfer(member membership.Member, f *follower, startTick int64, index uint64, err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	tick := g.host.tick.Load()
	f.cancelTransfer = nil
	if err != nil {
		g.logger.Info("a snapshot transfer failed and will be retried", "peer", member.Node, "error", err)
		f.snapshotBackoffTicks = min(max(2*f.snapshotBackoffTicks, minSnapshotBackoffTicks), maxSnapshotBackoffTicks)
		f.nextSnapshotTick = tick + f.snapshotBackoffTicks
		return
	}
	g.logger.Info("sent a snapshot", "peer", member.Node, "index", index)
	f.snapshotBackoffTicks, f.nextSnapshotTick, f.lastMissingTick = 0, tick+responsiveTicks, 0
	f.match, f.responseTick, f.catchUpTick = index, tick, tick+minCatchUpTicks+2*(tick-startTick)
	g.runLocked(func() {
		// The follower has stored a committed index, which holds in any term.
		if g.isLeader() {
			g.stepRaft(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &member.ReplicaID, To: &g.replicaID, Term: new(g.hardState.Term), Index: &index})
		}
	})
}

func (g *Group) cancelTransfers() {
	for _, f := range g.leadership.followers {
		if f.cancelTransfer != nil {
			f.cancelTransfer()
		}
	}
}

// limitTruncation lowers index to keep the entries that follow a snapshot which
// is in transfer, or whose recipient is still catching up.
func (g *Group) limitTruncation(index uint64) uint64 {
	limit, tick := index, g.host.tick.Load()
	for _, f := range g.leadership.followers {
		switch {
		case f.cancelTransfer != nil:
			return 0
		case tick < f.catchUpTick && tick-f.responseTick <= 4*electionTicks:
			limit = min(limit, f.match)
		}
	}
	return limit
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
