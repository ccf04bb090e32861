package shard

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/invariant"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/builder"
	"github.com/lagbound/lagbound/internal/replication/host"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/shard/divergence"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// Replica is one node's copy of a shard. It is safe for concurrent use.
type Replica struct {
	set  *Set
	id   uint64
	feed *builder.Feed
	// ctx ends when the replica is destroyed or the node stops.
	ctx    context.Context
	cancel context.CancelFunc

	state      atomic.Pointer[store.ShardState]
	applyMeter admission.Meter
	applyDelay admission.DelayMeter
	proposer   proposer
	freshness  freshness
	probe      probeSchedule
	checksums  checksumSnapshots
	digest     digestState
	shortage   spaceShortage
	undecided  undecidedKeys
	unapplied  unappliedKeys
}

func newReplica(set *Set, state *store.ShardState, feed *builder.Feed) *Replica {
	replica := &Replica{set: set, id: state.ID, feed: feed}
	replica.ctx, replica.cancel = context.WithCancel(set.ctx)
	replica.state.Store(state)
	replica.digest.needsComparison.Store(!set.isOpen.Load())
	replica.loadDigest()
	return replica
}

// GetState returns the state that the store held a moment ago.
func (r *Replica) GetState() *store.ShardState { return r.state.Load() }

// GetFeed returns the replica's connection to the index.
func (r *Replica) GetFeed() *builder.Feed { return r.feed }

// GetApplyRate returns the admission weight per second that the replica can apply.
func (r *Replica) GetApplyRate() float64 { return r.applyMeter.GetRate() }

// Owns reports whether the store still holds this replica's record for hash. A
// view created before the call therefore does.
func (r *Replica) Owns(hash uint64) bool {
	return r.GetState().Range.Contains(hash) && r.ctx.Err() == nil
}

// narrowRange must precede the deletion of the records outside remaining, so that
// no reader takes them for absent.
func (r *Replica) narrowRange(remaining record.Range) {
	narrowed := r.GetState().Clone()
	narrowed.Range = remaining
	r.state.Store(narrowed)
}

// getGroup returns nil for a moment after the replica is created or destroyed.
func (r *Replica) getGroup() *host.Group {
	if group := r.set.config.Host.GetGroup(membership.GroupID(r.id)); r.ctx.Err() == nil {
		return group
	}
	return nil
}

// GetRaftStatus returns the status of the replica's group.
func (r *Replica) GetRaftStatus() replica.Status {
	if group := r.getGroup(); group != nil {
		return group.GetStatus()
	}
	return replica.Status{}
}

func decodeRaftState(state *store.ShardState) (applied membership.AppliedState, err error) {
	if err := applied.UnmarshalBinary(state.Raft); err != nil {
		return applied, fmt.Errorf("shard %d: %w", state.ID, err)
	}
	return applied, nil
}

func (r *Replica) startGroup() error {
	applied, err := decodeRaftState(r.GetState())
	if err != nil {
		return err
	}
	group, err := r.set.config.Host.StartGroup(membership.GroupID(r.id), newRaftMachine(r), applied)
	if err == nil {
		group.SetDiverged(r.GetVerdict() == divergence.Diverged)
	}
	return err
}

// raftMachine is a Replica as its Raft group sees it.
type raftMachine struct {
	replica *Replica
	machine *statemachine.Machine
	durable atomic.Pointer[durableIndex]
}

// durableIndex caches the flushed applied index until the store's next flush.
type durableIndex struct{ index, flushCount uint64 }

func newRaftMachine(replica *Replica) *raftMachine {
	config := statemachine.Config{
		Store: replica.set.config.Store, Limiter: replica.set.config.ApplyLimiter, IsMember: replica.set.isMember,
		OnAbandon: replica.narrowRange, OnCommit: replica.publishCommit, LocateEntry: replica.locateEntry,
	}
	return &raftMachine{replica: replica, machine: statemachine.New(config, replica.GetState())}
}

func (r *Replica) locateEntry(entry statemachine.Entry) (store.SourceLocation, bool) {
	location, exists := r.set.config.Host.LocateEntry(membership.GroupID(r.id), host.Entry(entry))
	return store.SourceLocation(location), exists
}

// decodeMembers returns nil if raftState is invalid.
func decodeMembers(raftState []byte) []membership.Member {
	var applied membership.AppliedState
	if applied.UnmarshalBinary(raftState) != nil {
		return nil
	}
	return applied.Members
}

func (s *Set) isMember(raftState []byte) bool {
	isLocal := func(member membership.Member) bool { return member.Node == s.config.NodeID }
	return slices.ContainsFunc(decodeMembers(raftState), isLocal)
}

// listChildMembers returns nil unless command is a split. Its members must be the parent's:
// any other replica deletes the child's records, and its snapshots delete them elsewhere.
func listChildMembers(command statemachine.Command) []membership.Member {
	if split, isSplit := command.(*statemachine.Split); isSplit {
		return decodeMembers(split.Raft)
	}
	return nil
}

func (m *raftMachine) Apply(commands []host.Entry, applied membership.AppliedState) ([]any, error) {
	start, startWeight := time.Now(), m.replica.GetState().Weight
	entries := make([]statemachine.Entry, len(commands))
	for i, command := range commands {
		entries[i] = statemachine.Entry(command)
	}
	raftState, err := applied.MarshalBinary()
	if err != nil {
		return nil, err
	}
	entryResults, err := m.machine.Apply(entries, raftState)
	if err != nil {
		return nil, err
	}
	results := make([]any, len(entryResults))
	for i := range results {
		results[i] = entryResults[i]
	}
	if weight := m.replica.GetState().Weight - startWeight; weight > 0 {
		now := time.Now()
		m.replica.applyMeter.Record(weight, now.Sub(start))
		m.replica.applyDelay.Record(now, now.Sub(start))
	}
	return results, nil
}

func (r *Replica) publishCommit(commit statemachine.Commit) error {
	r.sampleDigest()
	if commit.Child != nil {
		return r.startChild(commit.State, commit.Child)
	}
	if served := r.state.Swap(commit.State).Range; served != commit.State.Range {
		invariant.Failf("shard %d served the range %v while the store held only %v", r.id, served, commit.State.Range)
	}
	if commit.Abandoned != nil {
		r.feed.Reset(commit.State)
	} else {
		r.feed.Publish(commit.State)
	}
	if commit.ChecksumID != 0 {
		return r.keepChecksumSnapshot(commit.ChecksumID)
	}
	return nil
}

func (r *Replica) startChild(parent, child *store.ShardState) error {
	// The child's log must never exist without its state.
	failpoint.Reach("split/before-flush")
	if err := r.set.config.Store.Flush(); err != nil {
		return err
	}
	failpoint.Reach("split/after-flush")
	r.set.mutex.Lock()
	r.state.Store(parent)
	replica := newReplica(r.set, child, r.feed.Split(parent, child))
	replica.freshness.inherit(&r.freshness)
	r.set.insertReplica(replica)
	r.set.mutex.Unlock()
	r.set.config.Logger.Info("split a shard", "shard", parent.ID, "new_shard", child.ID, "new_range", child.Range)
	failpoint.Reach("split/before-start")
	// A snapshot may have started the child's group since addReplica.
	if err := replica.startGroup(); !errors.Is(err, host.ErrGroupExists) {
		return err
	}
	return nil
}

func (m *raftMachine) GetDurableIndex() uint64 {
	config := &m.replica.set.config
	current := durableIndex{flushCount: config.Store.GetFlushCount()}
	if cached := m.durable.Load(); cached != nil && cached.flushCount == current.flushCount {
		return cached.index
	}
	err := config.Store.WithDurableView(func(view *store.View) error {
		state, err := view.GetState(m.replica.id)
		if state == nil {
			return err
		}
		applied, err := decodeRaftState(state)
		current.index = applied.Index
		return err
	})
	if err != nil {
		config.Logger.Error("could not read the durable index, so the Raft log is kept", "shard", m.replica.id, "error", err)
		return 0
	}
	m.durable.Store(&current)
	return current.index
}

func (m *raftMachine) RequestFlush() { m.replica.set.config.Store.RequestFlush() }

func (m *raftMachine) Destroy() error { return m.replica.set.destroyReplica(m.replica) }
