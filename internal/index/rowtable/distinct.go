package rowtable

import (
	"slices"
	"sync"

	"github.com/lagbound/lagbound/internal/index/fieldindex"
)

// BeginDistinct is begin for a read that calls CollectDistinctRows. Its scratch memory must include
// EstimateRowSetBytes.
func (r *Reader) BeginDistinct(scope Scope, plan func() error) error {
	return r.Begin(scope, func() error {
		r.skippedRows = r.table.skippedRows.openSet(r.rowLimit)
		return plan()
	})
}

// CollectDistinctRows passes on each key at most once, and every key that matches throughout the read. It skips
// the rows that were created since the read began, because it may have passed on their keys before a delete.
func (r *Reader) CollectDistinctRows(plan CollectionPlan, consume RowConsumer) error {
	return r.CollectDistinctSelections(plan, consume, nil)
}

// CollectDistinctSelections is CollectDistinctRows, in which a scan may pass any of the rows to consumeSelection instead.
func (r *Reader) CollectDistinctSelections(
	plan CollectionPlan, consume RowConsumer, consumeSelection SelectionConsumer,
) error {
	if plan.ProbesSample {
		// A sample has each row once, and an estimate need not skip the created ones.
		return r.probeSample(consume)
	}
	if plan.Lead != nil && r.getLeadSample() > 0 {
		return r.sampleLead(plan.Lead, consume)
	}
	if plan.IsScan() {
		// A scan repeats no row, so it need not remember them.
		var consumeNewSelection SelectionConsumer
		if consumeSelection != nil {
			consumeNewSelection = func(selection *fieldindex.Selection) int {
				r.skippedRows.removeMembers(selection)
				return consumeSelection(selection)
			}
		}
		return r.scanRowRange(0, r.rowLimit, func(rows []uint32) { consume(r.skippedRows.filterNewRows(rows)) },
			consumeNewSelection)
	}
	if plan.Walk != nil {
		plan.Walk.AllowRepeats()
	}
	return r.CollectRows(plan, func(rows []uint32) { consume(r.skippedRows.addNewRows(rows)) })
}

// CountDistinctRows counts each key at most once, and every key that matches throughout the read.
func (r *Reader) CountDistinctRows(plan CollectionPlan) (count int, err error) {
	if plan.Lead != nil && r.getLeadSample() == 0 {
		return plan.Lead.CountMatches(r.newSource(plan.Lead))
	}
	err = r.CollectDistinctSelections(plan, func(rows []uint32) { count += len(rows) },
		func(selection *fieldindex.Selection) int {
			count += selection.CountRows()
			return 0
		})
	return count, err
}

// EstimateRowSetBytes runs under the lock.
func (t *Table) EstimateRowSetBytes() int { return t.Columns.GetRowLimit() / 8 }

// rowSetRegistry holds the sets that the writer updates when it creates or moves a row. It does so under
// Table.mutex, under which the readers use their sets.
type rowSetRegistry struct {
	// mutex guards the slice, which concurrent readers change.
	mutex sync.Mutex
	sets  []*rowSet
}

func (g *rowSetRegistry) openSet(rowLimit int) *rowSet {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	set := &rowSet{rowLimit: rowLimit}
	g.sets = append(g.sets, set)
	return set
}

func (g *rowSetRegistry) closeSet(set *rowSet) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.sets = slices.DeleteFunc(g.sets, func(other *rowSet) bool { return other == set })
}

// addCreatedRow adds row to every set.
func (g *rowSetRegistry) addCreatedRow(row uint32) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, set := range g.sets {
		set.setRow(row, true)
	}
}

// renumberRow keeps a moved row in the sets that contain it, and out of the others.
func (g *rowSetRegistry) renumberRow(from, to uint32) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, set := range g.sets {
		set.setRow(to, set.containsRow(from))
	}
}

// rowSet is a set of rows that always contains those from rowLimit on. It is a map until a bitmap is cheaper.
type rowSet struct {
	rowLimit int
	sparse   map[uint32]bool
	words    []uint64
}

// reserveRows chooses the representation for count more inserts or lookups.
func (s *rowSet) reserveRows(count int) {
	// An insert into the map takes as long as allocating this many bits.
	const bitsPerInsert = 4096
	switch {
	case s.words != nil:
	case (len(s.sparse)+count)*bitsPerInsert > s.rowLimit:
		s.words = make([]uint64, s.rowLimit/64+1)
		for row, isMember := range s.sparse {
			s.setRow(row, isMember)
		}
		s.sparse = nil
	case s.sparse == nil:
		s.sparse = map[uint32]bool{}
	}
}

func (s *rowSet) containsRow(row uint32) bool {
	switch {
	case int(row) >= s.rowLimit:
		return true
	case s.words == nil:
		return s.sparse[row]
	default:
		return s.words[row/64]>>(row%64)&1 != 0
	}
}

func (s *rowSet) setRow(row uint32, isMember bool) {
	if s.words == nil {
		s.reserveRows(1)
	}
	switch {
	case int(row) >= s.rowLimit:
	case s.words == nil:
		s.sparse[row] = isMember
	case isMember:
		s.words[row/64] |= 1 << (row % 64)
	default:
		s.words[row/64] &^= 1 << (row % 64)
	}
}

// isEmpty ignores the rows from rowLimit on.
func (s *rowSet) isEmpty() bool { return s.words == nil && len(s.sparse) == 0 }

// removeMembers requires that selection lies below rowLimit.
func (s *rowSet) removeMembers(selection *fieldindex.Selection) {
	if !s.isEmpty() {
		s.reserveRows(s.rowLimit)
		selection.Subtract(s.words)
	}
}

// filterNewRows compacts rows to those that are not in the set.
func (s *rowSet) filterNewRows(rows []uint32) []uint32 {
	if s.isEmpty() {
		return slices.DeleteFunc(rows, func(row uint32) bool { return int(row) >= s.rowLimit })
	}
	s.reserveRows(len(rows))
	count := 0
	for _, row := range rows {
		if !s.containsRow(row) {
			rows[count] = row
			count++
		}
	}
	return rows[:count]
}

// addNewRows compacts rows to those that were not in the set, and adds them.
func (s *rowSet) addNewRows(rows []uint32) []uint32 {
	if s.reserveRows(len(rows)); s.words != nil {
		return s.addNewRowsToBitmap(rows)
	}
	added := rows[:0]
	for _, row := range rows {
		if !s.containsRow(row) {
			s.setRow(row, true)
			added = append(added, row)
		}
	}
	return added
}

// addNewRowsToBitmap has no branch on a bit, so that its cache misses overlap.
func (s *rowSet) addNewRowsToBitmap(rows []uint32) []uint32 {
	words, rowLimit, count := s.words, uint32(s.rowLimit), 0
	for _, row := range rows {
		if row < rowLimit {
			word := words[row/64]
			words[row/64], rows[count] = word|1<<(row%64), row
			count += int(^word >> (row % 64) & 1)
		}
	}
	return rows[:count]
}
