package store

import (
	"errors"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/storage/keydir"
	"github.com/lagbound/lagbound/internal/storage/resultstore"
)

// DeleteGarbage deletes what no replica needs: records outside every replica's
// range, expired generations, and each shard's changes up to the sequence that
// getTruncationPoint returns for it. It flushes the store.
func (s *Store) DeleteGarbage(getTruncationPoint func(*ShardState) uint64) error {
	s.ownershipMutex.Lock()
	defer s.ownershipMutex.Unlock()
	return s.deleteGarbageLocked(getTruncationPoint)
}

// KeepAllChanges is the getTruncationPoint with which DeleteGarbage truncates no change log.
func KeepAllChanges(*ShardState) uint64 { return 0 }

func (s *Store) deleteGarbageLocked(getTruncationPoint func(*ShardState) uint64) error {
	batch := s.NewBatch()
	var states []*ShardState
	var logs logTable
	err := s.WithView(func(view *View) (err error) {
		if states, err = view.ListStates(); err != nil {
			return err
		}
		logs = view.pin.logs
		return deleteUnownedRecords(view, batch, states)
	})
	if err != nil {
		return err
	}
	batch.edit.truncations = listTruncations(logs, states, getTruncationPoint)
	if len(batch.edit.truncations)+len(batch.edit.replacedRanges) > 0 {
		err = batch.Commit()
		concurrent.Signal(s.maintenance.wakeups)
	}
	return errors.Join(err, s.deleteExpiredResults())
}

func deleteUnownedRecords(view *View, batch *Batch, states []*ShardState) error {
	var owned []record.Range
	for _, state := range states {
		owned = append(owned, state.Range)
	}
	for _, unowned := range record.Complement(owned) {
		err := view.scanEntries(unowned, func(entries []keydir.Entry) (bool, error) {
			if len(entries) > 0 {
				batch.DeleteRecords(unowned)
			}
			return len(entries) == 0, nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// droppedResultsInterval is the least time between two checks of deleteDroppedResults.
const droppedResultsInterval = 5 * time.Second

// deleteDroppedResults frees the generations that the states have dropped since its last check. DeleteGarbage
// does so too, but follows only changes of records.
func (s *Store) deleteDroppedResults() error {
	m := &s.maintenance
	// An install holds the mutex for long, and needs checkpoints and the cleaner meanwhile.
	if time.Since(m.groupsCheckedAt) < droppedResultsInterval || !s.ownershipMutex.TryLock() {
		return nil
	}
	defer s.ownershipMutex.Unlock()
	m.groupsCheckedAt = time.Now()
	pinned := s.pinCurrent()
	number := pinned.number
	if number == m.groupsVersionNumber && m.referencedGroups != nil {
		s.pins.remove(pinned)
		return nil
	}
	states, err := s.listStatesAndUnpin(pinned)
	if err != nil {
		return err
	}
	if len(removeReferencedGroups(slices.Clone(m.referencedGroups), states)) > 0 {
		if err := s.deleteExpiredResults(); err != nil {
			return err
		}
	}
	m.referencedGroups, m.groupsVersionNumber = listResultGroups(states...), number
	return nil
}

// deleteExpiredResults lists the groups before the states. A listed group comes
// from a durable commit, so a later durable version that omits it has expired it.
func (s *Store) deleteExpiredResults() error {
	if err := s.Flush(); err != nil {
		return err
	}
	groups, err := s.results.ListGroups()
	if err != nil {
		return err
	}
	states, err := s.listStatesAndUnpin(s.pinDurable())
	if err != nil {
		return err
	}
	if groups = removeReferencedGroups(groups, states); len(groups) == 0 {
		return nil
	}
	if err := s.results.DeleteGroups(groups); err != nil {
		return err
	}
	batch := s.NewBatch()
	batch.edit.deletedGroups = groups
	return batch.Commit()
}

func removeReferencedGroups(groups []resultstore.Group, states []*ShardState) []resultstore.Group {
	isReferenced := map[resultstore.Group]bool{}
	for _, group := range listResultGroups(states...) {
		isReferenced[group] = true
	}
	return slices.DeleteFunc(groups, func(group resultstore.Group) bool { return isReferenced[group] })
}

func listTruncations(
	logs logTable, states []*ShardState, getTruncationPoint func(*ShardState) uint64,
) (truncations []truncation) {
	points := map[uint64]uint64{}
	for _, state := range states {
		point := min(getTruncationPoint(state), state.Sequence)
		for _, log := range state.listLogs() {
			if previous, exists := points[log.ShardID]; (point < log.LastSequence || log.ShardID == state.ID) &&
				(!exists || point < previous) {
				points[log.ShardID] = point
			}
		}
	}
	for shardID, log := range logs.iterateLogs() {
		point, isReferenced := points[shardID]
		if !isReferenced {
			point = log.getLastRun().lastSequence
		}
		if log.runs[0].lastSequence <= point {
			truncations = append(truncations, truncation{shardID, point})
		}
	}
	return truncations
}
