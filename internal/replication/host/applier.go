package host

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

const truncationTicks = 5

// applier makes all calls to a group's state machine except those for outgoing snapshots, one at a time.
// It has a goroutine only while it has work.
type applier struct {
	group *Group
	// Group.mutex guards applierWork, isIdle, isWoken, and changes of machine.
	applierWork
	// isIdle means that wake must start run. It is false before start, and after the applier has stopped.
	isIdle bool
	// isWoken means that wake was called since the last takeWork.
	isWoken bool
	// hasSlot means that run must release a slot of the applierQueue.
	hasSlot bool
	// cancelShutdownWake unregisters the call of wake that follows the end of the host's context.
	cancelShutdownWake func() bool
	machine            StateMachine
	// state is what machine has applied.
	state    membership.AppliedState
	commands []Entry
}

type applierWork struct {
	entries         []*raftpb.Entry
	install         *installRequest
	detach          *detachRequest
	isTruncationDue bool
}

// start reports false if the host has stopped. The applier does nothing until gate, if not nil, is closed.
func (a *applier) start(gate <-chan struct{}) bool {
	h := a.group.host
	if !h.tasks.BeginTask() {
		return false
	}
	a.cancelShutdownWake = context.AfterFunc(h.ctx, func() {
		a.group.mutex.Lock()
		defer a.group.mutex.Unlock()
		a.wake()
	})
	if gate == nil {
		a.schedule()
		return true
	}
	h.appliers.pool.Go(func() {
		select {
		case <-gate:
		case <-h.ctx.Done():
		}
		a.schedule()
	})
	return true
}

// wake requires Group.mutex.
func (a *applier) wake() {
	if a.isWoken = true; a.isIdle {
		a.isIdle = false
		a.schedule()
	}
}

// schedule starts run. The metadata group does not wait for the shards.
func (a *applier) schedule() {
	if queue := &a.group.host.appliers; a.group.id == membership.MetadataGroup {
		queue.pool.Go(a.run)
	} else {
		a.hasSlot = true
		queue.addTask(a.run)
	}
}

func (a *applier) releaseSlot() {
	if a.hasSlot {
		a.hasSlot = false
		a.group.host.appliers.releaseSlot()
	}
}

func (a *applier) takeWork() (work applierWork) {
	a.group.mutex.Lock()
	defer a.group.mutex.Unlock()
	work, a.applierWork, a.isWoken = a.applierWork, applierWork{}, false
	return work
}

// run returns once the applier is idle, has stopped, or has yielded its slot.
func (a *applier) run() {
	for a.performNextWork() {
		if !a.hasMoreWork() {
			return
		}
	}
	a.stop()
}

// hasMoreWork reports whether run continues. Otherwise the applier is idle, or queued behind the others.
func (a *applier) hasMoreWork() bool {
	a.group.mutex.Lock()
	defer a.group.mutex.Unlock()
	if a.isWoken && a.hasSlot && !a.group.host.appliers.hasWaitingTask() {
		return true
	}
	a.releaseSlot()
	if a.isIdle = !a.isWoken; a.isWoken {
		a.schedule()
	}
	return false
}

// performNextWork reports false if the applier must stop.
func (a *applier) performNextWork() bool {
	// takeWork resets isWoken, so it precedes the checks of the conditions that a wake signals.
	g, work := a.group, a.takeWork()
	isStopping, isRemoved := g.host.ctx.Err() != nil, g.isRemoved.Load()
	if isStopping || isRemoved || work.detach != nil || work.install != nil {
		a.releaseSlot() // These wait for syncs and transfers.
	}
	switch {
	case isStopping:
		work.refuseRequests()
	case isRemoved:
		g.reportFailure(a.destroyReplica())
		work.refuseRequests()
	case work.detach != nil:
		work.refuseInstall()
		err := a.detachGroup(work.detach.replace)
		g.reportFailure(err)
		work.detach.result <- err
	default:
		g.reportFailure(a.performWork(work))
		return true
	}
	return false
}

func (a *applier) stop() {
	defer a.group.host.tasks.EndTask()
	a.cancelShutdownWake()
	a.group.step(replica.Stop{})
	a.takeWork().refuseRequests()
}

func (w applierWork) refuseRequests() {
	w.refuseInstall()
	if w.detach != nil {
		w.detach.result <- replica.ErrStopped
	}
}

func (w applierWork) refuseInstall() {
	if w.install != nil {
		w.install.staged.Discard()
		w.install.result <- replica.ErrStopped
	}
}

func (a *applier) performWork(work applierWork) error {
	if work.install != nil {
		// The resumed replica delivers work.entries again.
		err := a.installSnapshot(work.install)
		work.install.result <- err
		if errors.Is(err, replica.ErrFenced) || errors.Is(err, errUnappliedSplit) {
			return nil // The node's other groups keep running.
		}
		return err
	}
	if err := a.applyEntries(work.entries); err != nil {
		return err
	}
	if work.isTruncationDue {
		a.truncateLog()
	}
	return nil
}

// computeLoadSlotCount lets loaded entries take about a quarter of budgetBytes.
func computeLoadSlotCount(budgetBytes int64) int64 {
	return max(budgetBytes/4/replica.MaxApplyingBytes, 2)
}

// applyEntries uses as few batches as possible. A membership entry is a batch of its own.
func (a *applier) applyEntries(entries []*raftpb.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	g, start := a.group, a.group.host.readClock()
	g.mutex.Lock()
	g.applyMeter.Begin(start)
	g.mutex.Unlock()
	defer func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.applyMeter.Finish(start, g.host.readClock())
	}()
	// No budget counts uncached entries, and after a restart every group has them.
	if g.id != membership.MetadataGroup && wal.CountLoaded(entries) < len(entries) {
		g.host.loadSlots <- struct{}{}
		defer func() { <-g.host.loadSlots }()
	}
	if err := g.log.LoadEntries(entries); err != nil {
		return err
	}
	for len(entries) > 0 && !g.isRemoved.Load() && g.host.ctx.Err() == nil {
		count := len(entries)
		if position := slices.IndexFunc(entries, replica.IsMembershipEntry); position >= 0 {
			count = max(position, 1)
		}
		applied, err := a.applyBatch(entries[:count])
		if err != nil {
			return fmt.Errorf("apply through index %d: %w", applied.State.Index, err)
		}
		a.state, entries = applied.State, entries[count:]
		g.checkAppliedState(applied.State)
		failpoint.Reach("host/after-apply")
		var outcomes []replica.Outcome
		g.stepAndInspect(applied, func(effects *replica.Effects) { outcomes, effects.Outcomes = effects.Outcomes, nil })
		reportOutcomes(outcomes)
		g.log.EvictEntries(a.state.Index)
	}
	return nil
}

func (a *applier) applyBatch(entries []*raftpb.Entry) (applied replica.Applied, err error) {
	last := entries[len(entries)-1]
	applied.Entries, applied.State = entries, a.state
	applied.State.Index, applied.State.Term = last.GetIndex(), last.GetTerm()
	if replica.IsMembershipEntry(last) {
		failpoint.Reach("host/before-membership-change")
		applied.State, applied.Change = applied.State.ApplyChange(last)
	}
	a.commands = a.commands[:0]
	for _, entry := range entries {
		if replica.IsCommand(entry) {
			a.commands = append(a.commands, Entry{entry.GetIndex(), entry.GetTerm(), entry.GetData()})
		}
	}
	defer clear(a.commands)
	applied.Results, err = a.machine.Apply(a.commands, applied.State)
	if err == nil && len(applied.Results) != len(a.commands) {
		err = fmt.Errorf("the state machine returned %d results, expected %d", len(applied.Results), len(a.commands))
	}
	return applied, err
}

// truncateLog offers the expired entries that the state machine no longer needs.
func (a *applier) truncateLog() {
	expiredIndex, durableIndex := a.group.log.GetExpiredIndex(), a.machine.GetDurableIndex()
	if durableIndex < expiredIndex {
		a.machine.RequestFlush()
	}
	failpoint.Reach("host/before-truncate")
	a.group.step(replica.Truncate{Index: min(expiredIndex, durableIndex), ExcessIndex: a.group.log.GetExcessIndex()})
	a.group.host.log.RequestTrim()
}

// destroyReplica writes the tombstone before it deletes the data, so that StartGroup
// finishes the job after a crash.
func (a *applier) destroyReplica() error {
	g := a.group
	g.transfers.running.Wait()
	g.checkNotFenced("deletes its data")
	a.checkLogDiscard()
	failpoint.Reach("host/before-tombstone")
	tombstone := wal.State{ReplicaID: max(g.replicaID, g.log.GetState().ReplicaID), IsRemoved: true}
	if err := g.log.Reset(tombstone, wal.EntryID{}); err != nil {
		return err
	}
	failpoint.Reach("host/before-destroy")
	if err := a.machine.Destroy(); err != nil {
		return fmt.Errorf("destroy replica %d: %w", g.replicaID, err)
	}
	failpoint.Reach("host/after-destroy")
	g.logger.Info("destroyed the removed replica", "replica", g.replicaID)
	g.host.mutex.Lock()
	defer g.host.mutex.Unlock()
	delete(g.host.groups, g.id)
	return nil
}
