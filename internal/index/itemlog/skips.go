package itemlog

import (
	"math/bits"

	"github.com/lagbound/lagbound/internal/base/memory"
)

const (
	// maxSkipCount is the number of the cursor's cycles that leave a written item alone.
	maxSkipCount = 7
	// skipSpeedup multiplies the speed of a cursor that skips, so that the log keeps its size.
	skipSpeedup = 5
	// Smaller items save too few writes to pay for a byte of memory each.
	minSkippedItemBytes = 256
)

// SkipCounts holds, for each item, how often the cursor will pass it before it refreshes it. Every item then stays in
// the log about equally long, whereas a plain cursor also refreshes those that have just changed.
// A count of 0 is always safe. The zero value has no counts, and skips nothing. See journal/write-once.md.
type SkipCounts struct {
	counts *memory.Array[uint8]
}

// EstimateSkipCountsBytes returns what SkipCounts charges for itemCount items of about itemBytes.
func EstimateSkipCountsBytes(itemCount, itemBytes int) int64 {
	if itemBytes < minSkippedItemBytes {
		return 0
	}
	return memory.EstimateArrayBytes(int64(itemCount))
}

// Initialize reserves address space for maxItems items of about itemBytes, unless they are too small to be skipped.
func (s *SkipCounts) Initialize(budget *memory.Budget, maxItems, itemBytes int) (err error) {
	if itemBytes >= minSkippedItemBytes {
		s.counts, err = memory.NewArray[uint8](budget, maxItems)
	}
	return err
}

func (s *SkipCounts) hasCounts() bool { return s != nil && s.counts != nil }

// Grow makes the first itemCount items accessible, or returns memory.ErrExhausted.
func (s *SkipCounts) Grow(itemCount int) error {
	if !s.hasCounts() {
		return nil
	}
	return s.counts.Grow(itemCount)
}

// Truncate releases the memory of the items from itemCount on. It must accompany ChangeSet.Truncate.
func (s *SkipCounts) Truncate(itemCount int) {
	if s.hasCounts() {
		s.counts.Shrink(itemCount)
	}
}

// Close releases the memory.
func (s *SkipCounts) Close() {
	s.counts.Close()
	s.counts = nil
}

// Restore must receive the newest version of an item last, if it receives any. Calls for different items may overlap.
func (s *SkipCounts) Restore(item *Item) {
	if s.hasCounts() {
		s.counts.Items[item.Number] = item.skipCount
	}
}

// computeSkipCount returns the most skips after which the refresh of an item still precedes obsoleteAt.
func (s *state) computeSkipCount(number uint32, obsoleteAt uint64) uint8 {
	return uint8(min(max(int64(obsoleteAt-s.findNextRefresh(number)), 0)/cycleLength, maxSkipCount))
}

// sweep is the movement of the cursor in one checkpoint.
type sweep struct {
	skips   *SkipCounts
	changes *ChangeSet
	// The cursor passes length items from start on, each passCount times.
	start, length, passCount int
	// writtenSkipCount is the count of an item that the checkpoint writes.
	writtenSkipCount uint8
}

// isDue reports whether the sweep refreshes an item that it passes.
func (s *sweep) isDue(number uint32) bool {
	return s.writtenSkipCount == 0 || int(s.skips.counts.Items[number]) < s.passCount
}

// commit updates the counts. It waits for the commit, because those of a failed checkpoint would be too high.
func (s *sweep) commit(itemCount int) {
	if !s.skips.hasCounts() {
		return
	}
	// The array may have been truncated since.
	remainingCount := min(itemCount, s.changes.sealedItemCount)
	counts := s.skips.counts.Items
	for _, passed := range [][2]int{{s.start, s.start + s.length}, {0, s.start + s.length - itemCount}} {
		for number := passed[0]; number < min(passed[1], remainingCount); number++ {
			if s.isDue(uint32(number)) {
				counts[number] = s.writtenSkipCount
			} else {
				counts[number] -= uint8(s.passCount)
			}
		}
	}
	for first := 0; first < remainingCount; first += itemsPerWord {
		for sealed := s.changes.getSealedBits(uint32(first)); sealed != 0; sealed &= sealed - 1 {
			counts[first+bits.TrailingZeros64(sealed)] = s.writtenSkipCount
		}
	}
}
