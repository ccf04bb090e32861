package store

import (
	"errors"
	"sync"
)

var errGroupAborted = errors.New("the store holds an incomplete group of commits")

// groupState belongs to the open Group. A store has at most one.
type groupState struct {
	// mutex is held while a group is open, and precedes writer.mutex. It guards isAborted.
	mutex     sync.Mutex
	isAborted bool
	// Store.directoryMutex guards these. previousStates holds the states from before the group, and is nil outside one.
	shardID        uint64
	previousStates *stateTable
}

// Group is a series of batches of one shard, for writes that are atomic but too large for one batch. Views see
// each batch. A crash, a snapshot and GetDigest see all of them or none, so flushes and snapshots wait for End.
type Group struct{ store *Store }

// BeginGroup waits for the open group. The caller must hold no view, and must call End or Abort.
func (s *Store) BeginGroup(shardID uint64) (*Group, error) {
	if err := s.limitUnflushed(); err != nil {
		return nil, err
	}
	if err := s.lockOutsideGroup(); err != nil {
		return nil, err
	}
	s.directoryMutex.Lock()
	defer s.directoryMutex.Unlock()
	s.flusher.group.shardID, s.flusher.group.previousStates = shardID, new(s.current.states)
	return &Group{s}, nil
}

// lockOutsideGroup acquires the mutex of groups, unless it returns an error.
func (s *Store) lockOutsideGroup() error {
	group := &s.flusher.group
	group.mutex.Lock()
	if group.isAborted {
		group.mutex.Unlock()
		return errGroupAborted
	}
	return nil
}

// Commit is Batch.Commit for a batch of the group, which must delete no range.
func (g *Group) Commit(b *Batch) error { return g.store.commit(b, nil) }

// End completes the group.
func (g *Group) End() {
	s := g.store
	s.directoryMutex.Lock()
	s.flusher.group.previousStates = nil
	s.directoryMutex.Unlock()
	s.flusher.group.mutex.Unlock()
}

// Abort makes all later flushes and snapshots fail, so the next Open discards the group.
func (g *Group) Abort() {
	g.store.flusher.group.isAborted = true
	g.store.flusher.group.mutex.Unlock()
}

// getCompleteVersion returns a version whose state of shardID is not from an incomplete group.
func (s *Store) getCompleteVersion(shardID uint64) version {
	s.directoryMutex.RLock()
	defer s.directoryMutex.RUnlock()
	complete := s.current
	if group := &s.flusher.group; group.previousStates != nil && group.shardID == shardID {
		complete.states = *group.previousStates
	}
	return complete
}
