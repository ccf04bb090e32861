// Package shard runs a node's data replicas. A Replica joins a Raft group to the
// base store and the index builder, and adds read barriers and write admission.
package shard

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/diskspace"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/index/builder"
	"github.com/lagbound/lagbound/internal/replication/host"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// Config configures Open.
type Config struct {
	NodeID    transport.NodeID
	Store     *store.Store
	Builder   *builder.Builder
	Host      *host.Host
	Transport *transport.Transport
	LagBound  time.Duration
	// SourceVersionRetention is how long a deleted id keeps its source version. 0 keeps each shard's last value.
	SourceVersionRetention time.Duration
	// Proposals holds writes from their submission until they are applied.
	Proposals *memory.Budget
	// ApplyLimiter, if not nil, bounds the memory in which all replicas apply their logs.
	ApplyLimiter *statemachine.Limiter
	// CheckWritable returns an error while the cluster refuses clients' writes.
	CheckWritable func() error
	Disk          *diskspace.Budget
	// OnRefusal is called with a short label for each write that gets OVERLOADED or CAPACITY_EXCEEDED.
	OnRefusal func(reason string)
	Logger    *slog.Logger
	// VersionGate selects the version of the entries that a leader proposes.
	VersionGate *version.Gate
}

// Set is all replicas of one node. Their ranges never overlap. It is safe for
// concurrent use.
type Set struct {
	config Config
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	// replicas is in order of range. Both are replaced rather than modified.
	replicas     atomic.Pointer[[]*Replica]
	replicasByID atomic.Pointer[map[uint64]*Replica]

	// mutex serializes changes to replicas, and guards staged.
	mutex  sync.Mutex
	staged []*stagedSnapshot
	// awaitedBytes sums that field of the snapshots that are being received.
	awaitedBytes atomic.Int64
	// checksumTables writes the tables of the snapshots for Checksum commands.
	checksumTables taskQueue
	// isOpen is false while Open adds the stored replicas.
	isOpen atomic.Bool
	// divergedAt is the Unix time at which a replica was last found to have diverged.
	divergedAt atomic.Int64
	// digestScanStartedAt is nil while completeDigests scans no replica.
	digestScanStartedAt atomic.Pointer[time.Time]
	// lastRead is about the time of the latest RecordRead.
	lastRead atomic.Pointer[time.Time]
	// sharedWindow is that of every replica in replicas.
	sharedWindow admission.SharedWindow
	reportDemand chan struct{}
	// probeWakeups is signaled when a probe may be due earlier than runProbes expects.
	probeWakeups chan struct{}
	graphWork    statemachine.GraphWorkClassifier
}

// Open attaches the stored replicas to the builder and starts their Raft groups.
func Open(config Config) (*Set, error) {
	s := &Set{config: config, reportDemand: make(chan struct{}, 1), probeWakeups: make(chan struct{}, 1)}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.publishReplicas(nil)
	s.lastRead.Store(&time.Time{})
	s.tasks.Go(s.runProbes)
	var states []*store.ShardState
	err := config.Store.WithView(func(view *store.View) (err error) {
		states, err = view.ListStates()
		return err
	})
	for i := 0; err == nil && i < len(states); i++ {
		err = s.addReplica(states[i], config.Builder.Attach(states[i])).startGroup()
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	s.isOpen.Store(true)
	s.tasks.Go(s.completeDigests)
	s.tasks.Go(s.runChecksumExpiry)
	s.tasks.Go(s.runComparisons)
	s.tasks.Go(s.runClockEntries)
	return s, nil
}

// Close stops background work. The Raft host must be closed first.
func (s *Set) Close() {
	s.cancel()
	s.tasks.Wait()
	for _, replica := range s.List() {
		replica.checksums.expire(time.Time{})
	}
}

// Bootstrap creates an empty replica durably, unless the node has that shard.
func (s *Set) Bootstrap(id uint64, keyRange record.Range, initial membership.AppliedState) error {
	replica, err := s.createEmptyReplica(id, keyRange, initial)
	if replica == nil {
		return err
	}
	return replica.startGroup()
}

func (s *Set) createEmptyReplica(id uint64, keyRange record.Range, initial membership.AppliedState) (*Replica, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The shard's leader may have been faster, and sent a snapshot.
	if len(s.Find(keyRange)) > 0 || s.findStagedLocked(keyRange) != nil {
		return nil, nil
	}
	state := store.NewShardState(id, keyRange)
	var err error
	if state.Raft, err = initial.MarshalBinary(); err != nil {
		return nil, err
	}
	batch := s.config.Store.NewBatch()
	batch.SetState(state)
	if err := batch.Commit(); err != nil {
		return nil, err
	}
	if err := s.config.Store.Flush(); err != nil {
		return nil, err
	}
	return s.addReplica(state, s.config.Builder.Attach(state)), nil
}

// VerifyRaftLog is host.Host.VerifyLog.
func (s *Set) VerifyRaftLog(ctx context.Context) error { return s.config.Host.VerifyLog(ctx) }

// SetRecovering makes the node's replicas avoid leadership, or ends that.
func (s *Set) SetRecovering(isRecovering bool) { s.config.Host.SetRecovering(isRecovering) }

// List returns the replicas in order of range. The caller must not modify it.
func (s *Set) List() []*Replica { return *s.replicas.Load() }

// Get returns the replica of shard id, or nil.
func (s *Set) Get(id uint64) *Replica {
	return (*s.replicasByID.Load())[id]
}

// publishReplicas requires the mutex, except during Open.
func (s *Set) publishReplicas(replicas []*Replica) {
	replicasByID := make(map[uint64]*Replica, len(replicas))
	for _, replica := range replicas {
		replicasByID[replica.id] = replica
	}
	s.replicasByID.Store(&replicasByID)
	s.replicas.Store(&replicas)
}

// Find returns the replicas that overlap keyRange, in order.
func (s *Set) Find(keyRange record.Range) []*Replica {
	var found []*Replica
	for _, replica := range s.FindWithPredecessor(keyRange) {
		if replica.GetState().Range.Overlaps(keyRange) {
			found = append(found, replica)
		}
	}
	return found
}

// FindWithPredecessor is like Find, but if no replica contains keyRange.First, it includes the one
// before that key, whose range may reveal a split. The caller must not modify the result.
func (s *Set) FindWithPredecessor(keyRange record.Range) []*Replica {
	replicas := s.List()
	countThrough := func(hash uint64) int {
		return sort.Search(len(replicas), func(i int) bool { return replicas[i].GetState().Range.First > hash })
	}
	replicas = replicas[:countThrough(keyRange.Last)]
	return replicas[max(countThrough(keyRange.First)-1, 0):]
}

// addReplica requires the mutex, except during Open.
func (s *Set) addReplica(state *store.ShardState, feed *builder.Feed) *Replica {
	return s.insertReplica(newReplica(s, state, feed))
}

func (s *Set) insertReplica(replica *Replica) *Replica {
	replica.setSharedWindow(&s.sharedWindow)
	replicas := append(slices.Clone(s.List()), replica)
	slices.SortFunc(replicas, func(a, b *Replica) int { return cmp.Compare(a.GetState().Range.First, b.GetState().Range.First) })
	s.publishReplicas(replicas)
	concurrent.Signal(s.probeWakeups)
	return replica
}

// destroyReplica deletes a replica and its records durably.
func (s *Set) destroyReplica(replica *Replica) error {
	if _, err := s.replaceReplica(replica, nil); err != nil {
		return err
	}
	s.config.Logger.Info("removed a replica", "shard", replica.id)
	return nil
}

// replaceReplica durably replaces a stopped replica by those of states, and deletes its records outside their ranges.
func (s *Set) replaceReplica(replica *Replica, states []*store.ShardState) (added []*Replica, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// Readers must learn that the replica is gone before its records are.
	replica.cancel()
	replica.setSharedWindow(nil)
	replicas := slices.DeleteFunc(slices.Clone(s.List()), func(other *Replica) bool { return other == replica })
	s.publishReplicas(replicas)
	replica.feed.Reset(replica.GetState())
	replica.checksums.expire(time.Time{})
	if err := replica.feed.DiscardCheckpointIfDiverged(); err != nil {
		return nil, err
	}

	batch := s.config.Store.NewBatch()
	keptRanges := record.Complement([]record.Range{replica.GetState().Range})
	batch.DeleteState(replica.id)
	for _, state := range states {
		batch.SetState(state)
		keptRanges = append(keptRanges, state.Range)
	}
	for _, keyRange := range record.Complement(keptRanges) {
		batch.DeleteRecords(keyRange)
	}
	if err := batch.Commit(); err != nil {
		return nil, fmt.Errorf("delete the replica of shard %d: %w", replica.id, err)
	}
	replica.feed.Detach()
	if err := s.config.Store.Flush(); err != nil {
		return nil, err
	}
	for _, state := range states {
		added = append(added, s.addReplica(state, s.config.Builder.Attach(state)))
	}
	return added, nil
}
