package store

import (
	"math"

	"github.com/lagbound/lagbound/internal/base/invariant"
	"github.com/lagbound/lagbound/internal/storage/datalog"
)

// checkFlushedVersion checks the current version before a flush makes it durable.
// The caller holds flusher.mutex and writer.mutex.
func (s *Store) checkFlushedVersion() {
	durable := &s.flusher.durable.version
	if s.current.number < durable.number || s.current.end.GetAddress() < durable.end.GetAddress() {
		invariant.Failf("version %d ends at %v, and the durable version %d at %v",
			s.current.number, s.current.end, durable.number, durable.end)
	}
	if invariant.Expensive && s.current.replacement == nil {
		s.checkUsage()
	}
}

// checkUsage requires exact counts of live bytes, because the cleaner deletes a segment that has none.
func (s *Store) checkUsage() {
	entries, _ := s.directory.AppendRange(nil, 0, math.MaxUint64, math.MaxInt32)
	if len(entries) != s.directory.GetCount() {
		invariant.Failf("the directory lists %d entries, and counts %d", len(entries), s.directory.GetCount())
	}
	uncountedBytes := map[datalog.Slot]int64{}
	for _, entry := range entries {
		uncountedBytes[entry.Location.GetSlot()] += getItemBytes(entry.Location)
	}
	for slot, usage := range s.writer.usage {
		uncountedBytes[slot] -= usage.itemBytes
	}
	for slot, difference := range uncountedBytes {
		if difference != 0 {
			invariant.Failf("the live items in slot %d differ from its usage by %d bytes", slot, difference)
		}
	}
}
