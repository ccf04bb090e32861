package host

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"

	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/slowness"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

// Group runs the local replica of one Raft group. It is safe for concurrent use.
type Group struct {
	host      *Host
	id        membership.GroupID
	replicaID uint64
	log       *wal.GroupLog
	logger    *slog.Logger

	isRemoved, isDiverged, isServing atomic.Bool
	// isInRound means that barrierRounds.groups has the group. The mutex of barrierRounds guards it.
	isInRound bool

	statusMutex sync.Mutex
	// status is written under both mutexes.
	status replica.Status

	// mutex is held from a Step until its effects are queued, which keeps them in order.
	mutex      sync.Mutex
	replica    *replica.Replica
	stopErr    error
	target     membership.Target
	applier    applier
	barriers   barrierState
	transfers  transferSet
	removal    removalCheck
	unapplied  unappliedWrites
	voteFloors voteFloors
	// confirmationAttempt needs no mutex.
	confirmationAttempt confirmationAttempt

	syncMeter, applyMeter slowness.Meter
}

func newGroup(h *Host, id membership.GroupID, machine StateMachine, state membership.AppliedState) (*Group, error) {
	g := &Group{host: h, id: id, log: h.log.GetGroup(uint64(id)), logger: h.config.Logger.With("group", uint64(id))}
	g.applier = applier{group: g, machine: machine, state: state}
	g.unapplied.totalBytes = &h.pendingDiskBytes
	g.transfers.cancels = map[uint64]context.CancelFunc{}
	// A response to a request of an earlier process must match no request of this one.
	g.barriers.lastID = rand.Uint64()
	if err := g.prepareLog(state); err != nil {
		return nil, err
	}
	created, effects, err := replica.New(replica.Config{
		Node: h.config.Transport.NodeID(), Log: g.log, Logger: g.logger,
		MaxUncommittedBytes: uint64(h.config.Budget.Limit() / 2), Seed: rand.Uint64(),
		MaxAbsenceTicks: int64(h.config.MaxAbsence / h.config.TickInterval),
	}, state)
	if err != nil {
		return nil, err
	}
	g.replica, g.replicaID = created, created.GetID()
	g.performEffects(effects, 0)
	return g, nil
}

// prepareLog makes the log continue from state.
func (g *Group) prepareLog(state membership.AppliedState) error {
	reset, err := replica.PrepareLog(g.log, g.host.config.Transport.NodeID(), state)
	if reset == nil {
		return err
	}
	return g.log.Reset(reset.State, reset.Base)
}

// stepAndFlush is step for a goroutine's last event.
func (g *Group) stepAndFlush(event replica.Event) {
	g.step(event)
	g.host.flushPeers()
}

// step passes event to the replica and queues its effects. It never waits for I/O.
func (g *Group) step(event replica.Event) { g.stepReserved(event, 0) }

// stepReserved is step for an event whose entries hold reservedBytes of Host.unsyncedQuota.
func (g *Group) stepReserved(event replica.Event, reservedBytes int64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.performEffects(g.computeEffects(event), reservedBytes)
}

// stepAndInspect calls inspect under the mutex, before the effects are performed.
func (g *Group) stepAndInspect(event replica.Event, inspect func(*replica.Effects)) {
	defer g.host.flushPeers()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	effects := g.computeEffects(event)
	inspect(effects)
	g.performEffects(effects, 0)
}

func (g *Group) stepLocked(event replica.Event) { g.performEffects(g.computeEffects(event), 0) }

func (g *Group) computeEffects(event replica.Event) *replica.Effects {
	environment := g.getEnvironment()
	if g.stopErr == nil && g.host.ctx.Err() != nil {
		g.performEffects(g.replica.Step(environment, replica.Stop{}), 0)
	}
	return g.replica.Step(environment, event)
}

func (g *Group) getEnvironment() replica.Environment {
	h := g.host
	pendingBytes := h.pendingDiskBytes.Load()
	lacksDiskSpace := h.config.LacksDiskSpace(g.id, pendingBytes)
	// unsyncedQuota includes the append that is being stepped. It must not count for lacksDiskSpace, or a
	// replica could refuse it forever while the disk stays above the level at which replicas are given up.
	isDiskCritical := lacksDiskSpace && h.config.IsDiskCritical != nil &&
		h.config.IsDiskCritical(pendingBytes+2*h.unsyncedQuota.used.Load())
	return replica.Environment{
		Now:                  h.readClock(),
		Tick:                 h.tick.Load(),
		IsIdle:               h.isIdle.Load(),
		IsDraining:           h.isDraining.Load(),
		IsDiverged:           g.isDiverged.Load(),
		IsIndexUnavailable:   !g.isServing.Load(),
		IsRecovering:         h.isRecovering.Load(),
		SilentNodes:          h.getSilentNodes(),
		FasterPeers:          h.getFasterPeers(),
		IsUnreachable:        h.isUnreachable(),
		IsSlow:               h.GetSlowCause() != slowness.NotSlow || lacksDiskSpace,
		HasStalled:           h.slowness.hasStalled.Load(),
		LacksDiskSpace:       lacksDiskSpace,
		IsDiskCritical:       isDiskCritical,
		LongestSyncTicks:     h.slowness.longestSyncTicks.Load(),
		AllowsQuorumReads:    h.config.VersionGate.IsActive(version.QuorumReads),
		AllowsJointChanges:   h.config.VersionGate.IsActive(version.JointChanges),
		IsLogNew:             h.startup.isLogNew,
		RequiresConfirmation: h.confirmation.isPending.Load(),
		ConfirmedBy:          *h.startup.confirmedBy.Load(),
	}
}

// performEffects starts all that a Step asked for. The results that are known at once are stepped too.
func (g *Group) performEffects(effects *replica.Effects, reservedBytes int64) {
	g.reportFailure(effects.Failure)
	if effects.HasNewStatus {
		g.publishStatus()
	}
	if effects.Stopped != nil {
		g.stopErr, g.applier.entries = effects.Stopped, nil
		g.barriers.failAll(g.stopErr)
		g.transfers.cancelExcept(nil)
	}
	if effects.IsRemoved {
		g.isRemoved.Store(true)
		g.applier.wake()
	}
	if effects.RemovalReporter != 0 {
		g.beginRemovalLocked(effects.RemovalReporter)
	}
	results := g.sendMessages(effects.Messages)
	g.appendWrites(effects.Writes, reservedBytes)
	if effects.Apply != nil {
		g.applier.entries = effects.Apply
		g.applier.wake()
	}
	if effects.Outcomes != nil {
		go reportOutcomes(effects.Outcomes)
	}
	if effects.AreReadIndexesVoid {
		g.barriers.voidConfirmed()
	}
	for _, read := range effects.ReadIndexes {
		g.confirmBarrier(read)
	}
	g.barriers.releaseThrough(g.status.AppliedIndex)
	g.unapplied.releaseThrough(g.status.AppliedIndex)
	if g.stopErr != nil {
		g.unapplied.releaseThrough(membership.MaxRaftValue)
	}
	if read := effects.Read; read != nil {
		g.host.tasks.Start(func(context.Context) { g.readLog(*read) })
	}
	if effects.TruncateIndex != 0 {
		g.log.Truncate(effects.TruncateIndex)
	}
	for _, transfer := range effects.Transfers {
		if g.startTransfer(transfer) {
			results = append(results, replica.TransferStarted{ReplicaID: transfer.ReplicaID})
		}
	}
	// Each of these steps overwrites effects.
	if effects.HasNewLeader || effects.AreReadIndexesVoid {
		g.resendBarrier()
	}
	for _, result := range results {
		g.stepLocked(result)
	}
}

// appendWrites releases reservedBytes once the entries are durable, or at once if there are none.
func (g *Group) appendWrites(writes []replica.Write, reservedBytes int64) {
	unsynced := &g.host.unsyncedQuota
	for _, write := range writes {
		var heldBytes int64
		if len(write.Entries) > 0 {
			heldBytes, reservedBytes = reservedBytes, 0
		}
		logBytes := g.unapplied.addEntries(write.Entries)
		g.host.pendingDiskBytes.Add(logBytes)
		g.host.slowness.logBytes.Add(logBytes)
		g.host.isIdle.Store(false)
		start := g.host.readClock()
		g.syncMeter.Begin(start)
		g.host.log.Append(wal.Write{Group: g.log, State: write.State, Entries: write.Entries, Done: func() {
			unsynced.release(heldBytes)
			g.host.pendingDiskBytes.Add(-logBytes)
			g.mutex.Lock()
			defer g.mutex.Unlock()
			g.syncMeter.Finish(start, g.host.readClock())
			g.stepLocked(replica.Written{})
		}})
	}
	unsynced.release(reservedBytes)
}

func (g *Group) sendMessages(messages []replica.Outgoing) (drops []replica.Event) {
	for _, m := range messages {
		if !g.host.send(m.Node, message{m.Message, g.id}, m.IsDeferrable) && m.GetAppendBytes() > 0 {
			drops = append(drops, replica.AppendDropped{ReplicaID: m.Raft.GetTo()})
		}
	}
	return drops
}

func (g *Group) readLog(read replica.Read) {
	entries, err := g.log.Entries(read.Low, read.High, read.MaxBytes)
	// A snapshot or the replica's removal may have reset the log since the read was requested.
	isDiscarded := errors.Is(err, raft.ErrCompacted) || errors.Is(err, raft.ErrUnavailable)
	if !isDiscarded && g.GetStatus().Term == read.Term {
		g.reportFailure(err)
	}
	g.stepAndFlush(replica.ReadFinished{Entries: entries})
}

func (g *Group) reportFailure(err error) {
	if err != nil {
		g.host.fail(fmt.Errorf("group %d: %w", g.id, err))
	}
}

// GetStatus returns the replica's current view. It never waits for Raft.
func (g *Group) GetStatus() replica.Status {
	g.statusMutex.Lock()
	defer g.statusMutex.Unlock()
	return g.status
}

func (g *Group) publishStatus() {
	status := g.replica.GetStatus()
	g.statusMutex.Lock()
	defer g.statusMutex.Unlock()
	g.status = status
	g.checkAgainstPeers()
}
