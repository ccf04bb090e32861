package store

import (
	"cmp"
	"slices"

	"github.com/lagbound/lagbound/internal/storage/datalog"
)

// changeSlots holds, for each segment that retained changes depend on, the last such
// sequence of each shard's log. The cleaner must keep these segments whole.
type changeSlots map[datalog.Slot]map[uint64]uint64

func (c changeSlots) add(slot datalog.Slot, shardID, sequence uint64) {
	if c[slot] == nil {
		c[slot] = map[uint64]uint64{}
	}
	c[slot][shardID] = sequence
}

// listChangeSlotsLocked also forgets the blobUses of truncated changes. It requires writer.mutex.
func (s *Store) listChangeSlotsLocked() changeSlots {
	slots := changeSlots{}
	for shardID, log := range s.current.logs.iterateLogs() {
		for i, run := range log.runs {
			if i+1 == len(log.runs) || log.runs[i+1].last.Slot != run.last.Slot {
				slots.add(run.last.Slot, shardID, run.lastSequence)
			}
		}
	}
	for slot, usage := range s.writer.usage {
		for shardID, sequence := range usage.lastSequences {
			if s.current.logs.getLog(shardID).hasChangeUpTo(sequence) {
				slots.add(slot, shardID, sequence)
			} else {
				delete(usage.lastSequences, shardID)
			}
		}
	}
	return slots
}

// changeSegment is a segment with its entry of changeSlots.
type changeSegment struct {
	datalog.Segment
	lastSequences map[uint64]uint64
}

// getLastSequence returns the last change of state that may depend on the segment, or 0.
func (c *changeSegment) getLastSequence(state *ShardState) (sequence uint64) {
	for _, log := range state.listLogs() {
		sequence = max(sequence, min(c.lastSequences[log.ShardID], log.LastSequence))
	}
	return sequence
}

// listChangeSegments returns the segments that retained changes depend on, in the order of their last writes.
func (s *Store) listChangeSegments() (segments []changeSegment) {
	s.writer.mutex.Lock()
	slots := s.listChangeSlotsLocked()
	s.writer.mutex.Unlock()
	for _, segment := range s.log.ListSegments() {
		if lastSequences := slots[datalog.GetSlot(segment.Number)]; lastSequences != nil {
			segments = append(segments, changeSegment{segment, lastSequences})
		}
	}
	slices.SortFunc(segments, func(a, b changeSegment) int {
		return cmp.Compare(a.WrittenAt.GetAddress(), b.WrittenAt.GetAddress())
	})
	return segments
}

// ListExcessChanges returns, by shard ID, the sequence to truncate up to so that the segments
// that hold changes and their embeddings total at most maxBytes. The oldest segments go
// first. It omits the shards that need no truncation.
func (s *Store) ListExcessChanges(maxBytes uint64) (map[uint64]uint64, error) {
	segments := s.listChangeSegments()
	pinned := s.pinCurrent()
	defer s.pins.remove(pinned)
	states, err := pinned.listStates()
	sequences, totalBytes := map[uint64]uint64{}, uint64(0)
	for _, segment := range slices.Backward(segments) {
		totalBytes += segment.GetDiskBytes()
		if totalBytes <= maxBytes {
			continue
		}
		for _, state := range states {
			sequence := segment.getLastSequence(state)
			if sequence > sequences[state.ID] && pinned.hasChangeUpTo(state, sequence) {
				sequences[state.ID] = sequence
			}
		}
	}
	return sequences, err
}

func (v *version) hasChangeUpTo(state *ShardState, sequence uint64) bool {
	return slices.ContainsFunc(state.listLogs(), func(log Ancestor) bool {
		return v.logs.getLog(log.ShardID).hasChangeUpTo(min(sequence, log.LastSequence))
	})
}
