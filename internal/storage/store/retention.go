package store

import (
	"slices"

	"github.com/lagbound/lagbound/internal/storage/datalog"
)

// listChangeSlots returns the segments that hold changes, which the cleaner must
// keep whole.
func listChangeSlots(logs map[uint64]changeLog) map[datalog.Slot]bool {
	slots := map[datalog.Slot]bool{}
	for _, log := range logs {
		for _, run := range log.runs {
			slots[run.last.Slot] = true
		}
	}
	return slots
}

// ListExcessChanges returns, by shard ID, the sequence to truncate up to so that
// the segments that hold changes total at most maxBytes. The oldest segments go
// first. It omits the shards that need no truncation.
func (s *Store) ListExcessChanges(maxBytes uint64) (map[uint64]uint64, error) {
	pinned := s.pinCurrent()
	defer s.pins.remove(pinned)
	isExcess, totalBytes := listChangeSlots(pinned.logs), uint64(0)
	for _, segment := range slices.Backward(s.log.ListSegments()) {
		if slot := datalog.GetSlot(segment.Number); isExcess[slot] {
			totalBytes += segment.Size
			isExcess[slot] = totalBytes > maxBytes
		}
	}
	states, err := pinned.listStates()
	sequences := map[uint64]uint64{}
	for _, state := range states {
		for _, log := range state.listLogs() {
			for _, run := range pinned.logs[log.ShardID].runs {
				if isExcess[run.last.Slot] && run.firstSequence <= log.LastSequence {
					sequences[state.ID] = max(sequences[state.ID], min(run.lastSequence, log.LastSequence))
				}
			}
		}
	}
	return sequences, err
}
