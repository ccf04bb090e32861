package fieldindex

import (
	"math"
	"slices"
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/base/record"
)

// coverageCache remembers ranges that contain every row. Most requests name all of a node's ranges, and proving
// that no row is outside them costs up to a fifth of a graph search.
type coverageCache struct {
	ranges atomic.Pointer[[]record.Range]
}

func (c *coverageCache) recordInsert(hash uint64) {
	containsHash := func(r record.Range) bool { return r.Contains(hash) }
	if ranges := c.ranges.Load(); ranges != nil && !slices.ContainsFunc(*ranges, containsHash) {
		c.ranges.Store(nil)
	}
}

func (m *Matcher) hasRowsOutsideRanges() bool {
	if covering := m.table.coverage.ranges.Load(); covering != nil && slices.Equal(*covering, m.ranges) {
		return false
	}
	if m.hasRowsInGaps() {
		return true
	}
	if m.table.keyIndex.entryCount == m.table.GetRowCount() { // During a load, the key index lacks rows.
		m.table.coverage.ranges.Store(new(m.ranges))
	}
	return false
}

// hasRowsInGaps counts the rows in each gap between the ranges.
func (m *Matcher) hasRowsInGaps() bool {
	var gap interval
	for _, r := range m.ranges {
		gap.upper = bound{}.withHash(r.First, false)
		if m.table.keyIndex.countRows(&gap) > 0 {
			return true
		}
		gap.lower = bound{}.withHash(r.Last, true)
	}
	gap.upper = bound{}.withHash(math.MaxUint64, true)
	return m.table.keyIndex.countRows(&gap) > 0
}
