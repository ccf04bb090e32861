package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/lagbound/lagbound/internal/record"
)

// DeleteGarbage deletes what no replica needs: records outside every replica's
// range, expired generations, and each shard's changes up to the sequence that
// getTruncationPoint returns for it.
func (s *Store) DeleteGarbage(getTruncationPoint func(*ShardState) uint64) error {
	s.ownershipMutex.Lock()
	defer s.ownershipMutex.Unlock()
	return s.deleteGarbageLocked(getTruncationPoint)
}

func (s *Store) deleteGarbageLocked(getTruncationPoint func(*ShardState) uint64) error {
	batch := s.NewBatch()
	err := s.WithView(func(view *View) error {
		states, err := view.ListStates()
		if err != nil {
			return err
		}
		return errors.Join(
			deleteUnownedRecords(view, batch, states),
			deleteExpiredResults(view, batch, states),
			truncateChangeLogs(view, batch, states, getTruncationPoint),
		)
	})
	return errors.Join(err, batch.Commit())
}

// findFirstKey returns the first key in keys, or nil if there is none.
func (v *View) findFirstKey(keys span) ([]byte, error) {
	iterator, err := v.newIterator(keys)
	if err != nil {
		return nil, err
	}
	var key []byte
	if iterator.First() {
		key = bytes.Clone(iterator.Key())
	}
	return key, classifyError(iterator.Close())
}

func deleteUnownedRecords(view *View, batch *Batch, states []*ShardState) error {
	var owned []record.Range
	for _, state := range states {
		owned = append(owned, state.Range)
	}
	for _, unowned := range record.Complement(owned) {
		key, err := view.findFirstKey(newRangeSpan(recordTable, unowned))
		if err != nil {
			return err
		}
		if key != nil {
			batch.DeleteRecords(unowned)
		}
	}
	return nil
}

// visitPrefixes calls visit with the two integers that follow the table byte in
// the table's first key, and then in the first key from the one visit returned.
func (v *View) visitPrefixes(table byte, visit func(first, second uint64) (next []byte)) error {
	for keys := newTableSpan(table); ; {
		key, err := v.findFirstKey(keys)
		if key == nil || err != nil {
			return err
		}
		keys.start = visit(binary.BigEndian.Uint64(key[1:]), binary.BigEndian.Uint64(key[9:]))
	}
}

func deleteExpiredResults(view *View, batch *Batch, states []*ShardState) error {
	var referenced []Generation
	for _, state := range states {
		referenced = append(referenced, state.Generations...)
	}
	return view.visitPrefixes(resultTable, func(shardID, number uint64) []byte {
		keys := newGenerationSpan(Generation{ShardID: shardID, Number: number})
		if !slices.ContainsFunc(referenced, func(g Generation) bool { return g.ShardID == shardID && g.Number == number }) {
			batch.deleteSpan(keys)
		}
		return keys.end
	})
}

func truncateChangeLogs(view *View, batch *Batch, states []*ShardState, getTruncationPoint func(*ShardState) uint64) error {
	points := map[uint64]uint64{}
	for _, state := range states {
		point := min(getTruncationPoint(state), state.Sequence)
		for _, log := range state.listLogs() {
			if previous, exists := points[log.ShardID]; (point < log.LastSequence || log.ShardID == state.ID) && (!exists || point < previous) {
				points[log.ShardID] = point
			}
		}
	}
	return view.visitPrefixes(changeTable, func(shardID, firstChunkEnd uint64) []byte {
		point, isReferenced := points[shardID]
		if !isReferenced {
			point = math.MaxUint64 - 1
		}
		if firstChunkEnd <= point {
			batch.deleteSpan(span{newKey(changeTable, shardID), newKey(changeTable, shardID, point+1)})
		}
		return newKey(changeTable, shardID+1)
	})
}
