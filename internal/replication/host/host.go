// Package host runs the Raft groups of one node over one shared log and
// one message stream per peer.
//
// Package replica makes each group's decisions, and Group.performEffects carries them out.
// Whichever goroutine has an event for a group (a proposer, a stream reader, the log
// writer, the ticker) takes the group's mutex, steps the replica and queues the effects.
// After its last event it sends one frame to each peer, for all groups. Syncs, reads and
// Apply run outside that mutex, so none delays a heartbeat.
//
// A node holds either a complete replica or none. It answers messages for an
// absent replica with "no replica", and a snapshot then creates it: the leader's,
// or any replica's while the group has no leader.
package host

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/slowness"
	"github.com/lagbound/lagbound/internal/replication/snapshot"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

// ErrGroupExists reports that StartGroup found the group running.
var ErrGroupExists = errors.New("the group is already running")

// Host runs the groups of one node. It is safe for concurrent use.
type Host struct {
	config   Config
	log      *wal.Log
	tick     atomic.Int64
	openedAt time.Time

	// ctx is that of tasks, and ends when the host closes or fails.
	ctx       context.Context
	tasks     *concurrent.Group
	closeOnce func() error
	// appliers runs the appliers that have work.
	appliers applierQueue
	// isIdle means that every group has a leader and no recent write.
	isIdle       atomic.Bool
	isRecovering atomic.Bool
	isDraining   atomic.Bool
	// unreachableTick is when a peer last flagged its calls to this node as unanswered.
	unreachableTick atomic.Int64
	zones           atomic.Pointer[map[transport.NodeID]string]

	// pendingDiskBytes is what the accepted entries have yet to write: once to the log, and once to a state machine.
	pendingDiskBytes atomic.Int64

	cacheQuota, unsyncedQuota, sendQuota quota
	// inboundFrames is shared by the large frames of all peers, while they are read.
	inboundFrames *memory.Budget
	// loadSlots has an element for each group that holds entries which it read from disk to apply them.
	loadSlots chan struct{}

	startup      startupCheck
	confirmation confirmation
	slowness     slownessMonitor
	peers        peerTable
	rounds       barrierRounds
	snapshots    *snapshot.Service

	// creationMutex serializes the log records that create replicas.
	creationMutex sync.Mutex
	// creating has a channel for each group that Install is creating, which is closed when Install has returned.
	creating map[membership.GroupID]chan struct{}

	mutex  sync.RWMutex // Taken after Group.mutex.
	groups map[membership.GroupID]*Group
}

// Open replays the log and registers the Raft service with config.Transport.
// It returns ErrCorrupt if the log is damaged.
func Open(config Config) (*Host, error) {
	config.setDefaults()
	budget := config.Budget
	h := &Host{
		config:        config,
		openedAt:      time.Now(),
		slowness:      slownessMonitor{detector: slowness.NewDetector(probeTicks * config.TickInterval)},
		groups:        map[membership.GroupID]*Group{},
		peers:         peerTable{outbound: map[transport.NodeID]*peer{}, inbound: map[transport.NodeID]*inboundStream{}},
		creating:      map[membership.GroupID]chan struct{}{},
		inboundFrames: memory.NewBudget("inbound Raft frames", budget.Limit()/2),
		loadSlots:     make(chan struct{}, computeLoadSlotCount(budget.Limit())),
		cacheQuota:    quota{budget: budget, limit: budget.Limit() / 4},
		unsyncedQuota: quota{budget: budget, limit: budget.Limit() * 3 / 8},
		sendQuota:     quota{budget: budget, limit: budget.Limit() * 3 / 8},
	}
	if !h.cacheQuota.tryReserve(h.cacheQuota.limit, h.cacheQuota.limit) {
		return nil, fmt.Errorf("budget %s has no room for an entry cache of %d bytes", budget.Name(), h.cacheQuota.limit)
	}
	var err error
	h.log, err = wal.Open(wal.Config{
		FS: config.FS, Directory: config.Directory, OnFailure: h.fail, OnCommit: h.flushPeers,
		RetainedBytes: config.RetainedLogBytes, CacheBytes: h.cacheQuota.limit, IsTooLarge: config.isLogTooLarge,
		LocalStamp: config.LocalStamp, IsDiskLow: config.IsDiskLow,
	})
	if err != nil {
		h.releaseQuotas()
		return nil, err
	}
	if h.log.HasDiscardedFrame() {
		config.Logger.Warn("discarded the last frame of the Raft log, which is incomplete and was never acknowledged")
	}
	h.startup.isLogNew = h.log.GetStamp().Counter == 1
	h.startup.confirmedBy.Store(&map[transport.NodeID]bool{})
	h.tick.Store(replica.FirstTick)
	h.tasks = concurrent.NewGroup()
	h.ctx = h.tasks.Context()
	h.appliers.pool = concurrent.NewPool(h.ctx)
	h.closeOnce = sync.OnceValue(h.close)
	h.snapshots = snapshot.NewService(config.Transport, h.tasks, snapshotRecipient{h}, config.SnapshotBytesPerSecond)
	peerpb.RegisterHistoryServer(config.Transport, historyService{host: h})
	peerpb.RegisterConfirmationServer(config.Transport, confirmationService{host: h})
	config.Transport.RegisterStream(messageStreamName, h.serveMessageStream)
	return h, nil
}

// Start lets the host exchange messages. Call it once, after StartGroup for
// every stored replica.
func (h *Host) Start() {
	incomplete := h.listGroupsWithoutEarlierTerms()
	h.beginStartupCheck()
	h.tasks.Start(h.runTicker)
	h.tasks.Start(func(ctx context.Context) { h.restoreHistories(ctx, incomplete) })
}

// StartGroup runs a stored, bootstrapped or split-off replica whose state is
// durable. It may be called from another group's Apply. If the replica has been
// removed from its group, the returned group is stopped and its state machine
// is destroyed in the background.
func (h *Host) StartGroup(id membership.GroupID, machine StateMachine, state membership.AppliedState) (*Group, error) {
	h.creationMutex.Lock()
	defer h.creationMutex.Unlock()
	return h.startGroupLocked(id, machine, state, h.creating[id])
}

// startGroupLocked starts a group that applies nothing until applyGate, if not
// nil, is closed.
func (h *Host) startGroupLocked(
	id membership.GroupID, machine StateMachine, state membership.AppliedState, applyGate <-chan struct{},
) (*Group, error) {
	if h.findGroup(id) != nil {
		return nil, fmt.Errorf("start group %d: %w", id, ErrGroupExists)
	}
	g, err := newGroup(h, id, machine, state)
	if err != nil {
		return nil, fmt.Errorf("start group %d: %w", id, err)
	}
	h.mutex.Lock()
	h.groups[id] = g
	h.mutex.Unlock()
	if !g.applier.start(applyGate) {
		return nil, fmt.Errorf("start group %d: %w", id, replica.ErrStopped)
	}
	if h.startup.isComplete() {
		g.stepAndFlush(replica.Activate{})
	}
	return g, nil
}

// GetGroup returns the node's replica of a group, or nil.
func (h *Host) GetGroup(id membership.GroupID) *Group {
	if g := h.findGroup(id); g != nil && !g.isRemoved.Load() {
		return g
	}
	return nil
}

// findGroup also returns a removed replica until it is destroyed.
func (h *Host) findGroup(id membership.GroupID) *Group {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.groups[id]
}

func (h *Host) listGroups() []*Group {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return slices.Collect(maps.Values(h.groups))
}

// RemoveGroup destroys the local replica in the background if its replica ID is below
// belowReplicaID, once a majority of the group has its committed entries. The caller
// must know that the group has removed that replica.
func (h *Host) RemoveGroup(id membership.GroupID, belowReplicaID uint64) error {
	if h.ctx.Err() != nil {
		return replica.ErrStopped
	}
	if g := h.findGroup(id); g != nil && g.replicaID < belowReplicaID {
		g.beginRemoval()
	}
	return nil
}

// HandOverLeadership stops the host from campaigning, and returns once it
// leads no group that has another responsive voter, or ctx ends.
func (h *Host) HandOverLeadership(ctx context.Context) {
	h.isDraining.Store(true)
	for {
		isPending := false
		for _, g := range h.listGroups() {
			g.stepAndInspect(replica.HandOver{}, func(effects *replica.Effects) {
				isPending = isPending || effects.IsHandingOver
			})
		}
		if !isPending || !concurrent.Sleep(ctx, h.config.TickInterval/4) {
			return
		}
	}
}

// Close stops all groups and closes the log. When it returns, no state machine
// method is running. It must not be called from one.
func (h *Host) Close() error { return h.closeOnce() }

func (h *Host) close() error {
	h.tasks.Stop()
	h.appliers.pool.Wait()
	defer h.releaseQuotas()
	return h.log.Close()
}

func (h *Host) releaseQuotas() {
	for _, q := range []*quota{&h.cacheQuota, &h.unsyncedQuota, &h.sendQuota} {
		q.release(q.used.Load())
	}
}

// fail stops the host and reports err, unless it has stopped already.
func (h *Host) fail(err error) {
	if errors.Is(err, wal.ErrClosed) || !h.tasks.Cancel() {
		return // The log reports its own failure.
	}
	h.config.Logger.Error("Raft has stopped on this node", "error", err)
	if h.config.OnFailure != nil {
		go h.config.OnFailure(err)
	}
}

// SetRecovering says whether the node is catching up after a restart. While it is,
// its replicas count as behind: they hand over leadership and get none.
func (h *Host) SetRecovering(isRecovering bool) { h.isRecovering.Store(isRecovering) }

// VerifyLog reads the whole log. Damage stops the host, as it would at the next read or restart.
func (h *Host) VerifyLog(ctx context.Context) error {
	err := h.log.VerifySegments(ctx)
	if errors.Is(err, wal.ErrCorrupt) {
		h.fail(err)
	}
	return err
}

// LocateEntry returns where the data of a group's entry is durable. It returns false once the entry has left the log.
func (h *Host) LocateEntry(id membership.GroupID, entry Entry) (wal.DataLocation, bool) {
	return h.log.GetGroup(uint64(id)).LocateData(wal.EntryID{Index: entry.Index, Term: entry.Term}, len(entry.Data))
}
