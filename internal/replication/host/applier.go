package host

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

const (
	truncationTicks = 5
	// A replica is behind while a committed entry waits this long for Apply.
	applyBehindTicks = 4
)

const (
	followerBatchBytes    = 64 << 10
	followerBatchInterval = 20 * time.Millisecond
)

// applierState is the work of a group's apply goroutine, which makes all calls
// to the state machine except those for outgoing snapshots.
type applierState struct {
	// machine changes only on the apply goroutine.
	machine StateMachine
	wakeup  chan struct{}
	// queue holds MsgStorageApply messages.
	queue           []*raftpb.Message
	install         *installRequest
	isTruncationDue bool
	// queuedBytes is the size of queue, and startedAt is when the last batch began.
	queuedBytes int64
	startedAt   time.Time
	progress    applyProgress

	// Buffers of the apply goroutine.
	entries  []*raftpb.Entry
	commands []Entry
}

// applyProgress tells whether Apply keeps up with the commit index.
type applyProgress struct {
	// index was the commit index at tick, and is not applied yet.
	index    uint64
	tick     int64
	isBehind bool
}

func (p *applyProgress) update(tick int64, appliedIndex, commitIndex uint64) {
	p.isBehind = tick-p.tick > applyBehindTicks && appliedIndex < commitIndex
	if appliedIndex >= p.index {
		p.index, p.tick = commitIndex, tick
	}
}

// queueApply handles a MsgStorageApply. A batch has a fixed cost, so a follower
// that no call waits for lets small ones accumulate, at most until the next tick.
func (g *Group) queueApply(m *raftpb.Message) {
	a := &g.applier
	a.queue, a.queuedBytes = append(a.queue, m), a.queuedBytes+sumEntryBytes(m.GetEntries())
	isAwaited := g.isLeader() || len(g.proposals) > 0 || len(g.barriers.confirmed) > 0
	if isAwaited || a.queuedBytes >= followerBatchBytes || time.Since(a.startedAt) >= followerBatchInterval {
		a.wake()
	}
}

func (a *applierState) wakeIfQueued() {
	if len(a.queue) > 0 {
		a.wake()
	}
}

func (a *applierState) wake() { concurrent.Signal(a.wakeup) }

func (g *Group) runApplier(gate <-chan struct{}) {
	defer g.stopApplier()
	if gate != nil {
		select {
		case <-gate:
		case <-g.host.ctx.Done():
		}
	}
	// Waiting on one channel is cheaper than a select per batch.
	defer context.AfterFunc(g.host.ctx, g.applier.wake)()
	for g.host.ctx.Err() == nil {
		if g.isRemoved.Load() {
			g.reportFailure(g.destroy())
			return
		}
		g.reportFailure(g.runApplierWork())
		<-g.applier.wakeup
	}
}

func (g *Group) reportFailure(err error) {
	if err != nil {
		g.host.fail(fmt.Errorf("group %d: %w", g.id, err))
	}
}

func (g *Group) stopApplier() {
	g.mutex.Lock()
	g.stopLocked(replica.ErrStopped)
	install := g.applier.install
	g.applier.install = nil
	g.mutex.Unlock()
	if install != nil {
		install.staged.Discard()
		install.result <- replica.ErrStopped
	}
}

func (g *Group) runApplierWork() error {
	g.mutex.Lock()
	queue, install, isTruncationDue := g.applier.queue, g.applier.install, g.applier.isTruncationDue
	g.applier.queue, g.applier.install, g.applier.isTruncationDue = nil, nil, false
	g.applier.queuedBytes, g.applier.startedAt = 0, time.Now()
	g.mutex.Unlock()
	if install != nil {
		// The restarted Raft state machine delivers the queued entries again.
		err := g.installSnapshot(install)
		install.result <- err
		if errors.Is(err, errFenced) {
			return nil // The node's other groups keep running.
		}
		return err
	}
	if err := g.applyQueue(queue); err != nil {
		return err
	}
	if isTruncationDue {
		g.truncateLog()
	}
	return nil
}

func isMembershipEntry(entry *raftpb.Entry) bool { return entry.GetType() == raftpb.EntryConfChange }

// applyQueue applies the queued entries in as few batches as possible. A
// membership entry is a batch of its own.
func (g *Group) applyQueue(queue []*raftpb.Message) error {
	entries := g.applier.entries[:0]
	for _, m := range queue {
		entries = append(entries, m.GetEntries()...)
	}
	g.applier.entries = entries
	defer clear(entries)
	if err := g.log.LoadEntries(entries); err != nil {
		return err
	}
	for len(entries) > 0 && !g.isRemoved.Load() {
		count := len(entries)
		if position := slices.IndexFunc(entries, isMembershipEntry); position >= 0 {
			count = max(position, 1)
		}
		var completed []*raftpb.Message
		if count == len(entries) {
			completed = queue
		}
		if err := g.applyBatch(entries[:count], completed); err != nil {
			return err
		}
		if g.applied.Index < entries[count-1].GetIndex() {
			return nil // The replica has stopped, and the next batch would store a stale membership.
		}
		entries = entries[count:]
	}
	return nil
}

// applyBatch applies entries, and then acknowledges the completed messages.
func (g *Group) applyBatch(entries []*raftpb.Entry, completed []*raftpb.Message) error {
	state, last := g.applied, entries[len(entries)-1] // Only this goroutine writes g.applied.
	state.Index, state.Term = last.GetIndex(), last.GetTerm()
	var change *raftpb.ConfChange
	if isMembershipEntry(last) {
		state, change = state.ApplyChange(last.GetData())
	}
	commands := g.applier.commands[:0]
	for _, entry := range entries {
		if !isMembershipEntry(entry) && len(entry.GetData()) > 0 {
			commands = append(commands, Entry{entry.GetIndex(), entry.GetData()})
		}
	}
	g.applier.commands = commands
	defer clear(commands)
	results, err := g.applier.machine.Apply(commands, state)
	if err != nil {
		return fmt.Errorf("apply through index %d: %w", state.Index, err)
	}
	if len(results) != len(commands) {
		return fmt.Errorf("apply through index %d returned %d results, expected %d", state.Index, len(results), len(commands))
	}
	failpoint.Reach("host/after-apply")
	g.log.EvictEntries(state.Index)
	var proposals []proposal
	g.run(func() {
		g.applied, proposals = state, g.takeProposals(state.Index)
		if change != nil {
			g.node.ApplyConfChange(change)
			g.logger.Info("the membership changed", "index", state.Index, "members", state.Members)
		}
		for _, m := range completed {
			g.deliverResponses(m.GetResponses())
		}
		g.publishStatus()
		g.releaseBarriers()
		if state.FindReplica(g.replicaID).ReplicaID == 0 {
			g.removeLocked()
		}
	})
	completeProposals(proposals, entries, commands, results)
	return nil
}

// truncateLog discards the expired entries that neither the state machine nor
// a follower that received a snapshot still needs.
func (g *Group) truncateLog() {
	expiredIndex, durableIndex := g.log.GetExpiredIndex(), g.applier.machine.GetDurableIndex()
	if durableIndex < expiredIndex {
		g.applier.machine.RequestFlush()
	}
	failpoint.Reach("host/before-truncate")
	g.run(func() {
		g.log.Truncate(g.limitTruncation(min(expiredIndex, durableIndex, g.applied.Index)))
	})
}

// destroy writes the tombstone before it deletes the data, so that StartGroup
// finishes the job after a crash.
func (g *Group) destroy() error {
	g.transfers.Wait()
	failpoint.Reach("host/before-tombstone")
	tombstone := wal.State{ReplicaID: max(g.replicaID, g.log.GetState().ReplicaID), IsRemoved: true}
	if err := g.log.Reset(tombstone, wal.EntryID{}); err != nil {
		return err
	}
	failpoint.Reach("host/before-destroy")
	if err := g.applier.machine.Destroy(); err != nil {
		return fmt.Errorf("destroy replica %d: %w", g.replicaID, err)
	}
	failpoint.Reach("host/after-destroy")
	g.logger.Info("destroyed the removed replica", "replica", g.replicaID)
	g.host.mutex.Lock()
	defer g.host.mutex.Unlock()
	delete(g.host.groups, g.id)
	return nil
}
