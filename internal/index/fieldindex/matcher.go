package fieldindex

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
)

// maxRankCount bounds the intervals of countValuesInRanges, which runs in one slice, at about 4 µs each.
const maxRankCount = 256

// Matcher selects the rows that are in a set of key ranges and satisfy a filter.
// It serves one goroutine, which must call Refresh after the table has changed.
type Matcher struct {
	table      *Table
	predicates conjunction
	// requiredColumns must stay indexed while the matcher is in use.
	requiredColumns []*column
	requiredParts   []PartColumn
	namedKeys       []record.Key
	// memberBitmapCount is at most maxMemberBitmaps.
	memberBitmapCount int

	ranges []record.Range // sorted and disjoint
	// excludesRows reports whether a row may be outside ranges, as of insertCount.
	excludesRows bool
	insertCount  uint64

	restrictions   []Restriction
	restrictedRows []uint32
	sample         Sample

	terms []term // set by Estimate
}

// NewMatcher compiles filter, which it retains. It returns ErrNotIndexed for a
// condition on a field that has no column.
func (t *Table) NewMatcher(ranges []record.Range, filter record.Filter) (*Matcher, error) {
	m := &Matcher{table: t, ranges: mergeRanges(ranges), insertCount: t.insertCount}
	var err error
	m.predicates, err = m.compileFilter(filter)
	if err != nil {
		return nil, err
	}
	m.excludesRows = m.hasRowsOutsideRanges()
	return m, nil
}

func (m *Matcher) requireColumn(id record.FieldID) (*column, error) {
	c, err := m.table.findColumn(id)
	if err == nil {
		m.requiredColumns = append(m.requiredColumns, c)
	}
	return c, err
}

// requireSingleValues is requireColumn for a use that needs one value per row.
func (m *Matcher) requireSingleValues(id record.FieldID) (*column, error) {
	c, err := m.requireColumn(id)
	if err == nil && c.lists != nil {
		return nil, fmt.Errorf("field %q is a keyword_list, expected int64 or keyword", c.field.Name)
	}
	return c, err
}

// mergeRanges returns the union of ranges as sorted ranges with gaps between them.
func mergeRanges(ranges []record.Range) []record.Range {
	sorted := slices.Clone(ranges)
	slices.SortFunc(sorted, func(a, b record.Range) int { return cmp.Compare(a.First, b.First) })
	merged := sorted[:0]
	for _, r := range sorted {
		switch last := len(merged) - 1; {
		case r.First > r.Last:
		case last >= 0 && (r.First == 0 || r.First-1 <= merged[last].Last):
			merged[last].Last = max(merged[last].Last, r.Last)
		default:
			merged = append(merged, r)
		}
	}
	return merged
}

// getRangeIntervals returns the intervals of the key index that are in the ranges.
func (m *Matcher) getRangeIntervals() []interval {
	intervals := make([]interval, len(m.ranges))
	for i, r := range m.ranges {
		intervals[i] = interval{bound{}.withHash(r.First, false), bound{}.withHash(r.Last, true)}
	}
	return intervals
}

// Refresh adapts the matcher to the table's current state. It returns
// ErrNotIndexed if a field that the matcher uses was dropped.
func (m *Matcher) Refresh() error {
	for _, c := range m.requiredColumns {
		if c.isClosed {
			return fmt.Errorf("%w: field %q was dropped during the query", ErrNotIndexed, c.field.Name)
		}
	}
	if slices.ContainsFunc(m.requiredParts, PartColumn.IsDropped) {
		return fmt.Errorf("%w: the index of an embedding or a text was dropped during the query", ErrNotIndexed)
	}
	m.predicates.refresh()
	if !m.excludesRows && m.insertCount != m.table.insertCount {
		m.excludesRows, m.insertCount = m.hasRowsOutsideRanges(), m.table.insertCount
	}
	return nil
}

// MatchesAll reports whether the matcher has no condition and no row is outside its ranges.
func (m *Matcher) MatchesAll() bool {
	return len(m.predicates)+len(m.restrictions) == 0 && !m.excludesRows && m.sample == 0
}

// Filter compacts live rows, in order, to those that match.
func (m *Matcher) Filter(rows []uint32) []uint32 { return m.filterExcept(rows, nil) }

// FilterLeaf is Filter for rows that walk has returned since the table last changed.
func (m *Matcher) FilterLeaf(walk *Walk, rows []uint32) []uint32 {
	return m.filterExcept(rows, walk.satisfied)
}

func (m *Matcher) filterExcept(rows []uint32, satisfied predicate) []uint32 {
	return m.filterByRestrictions(m.filterByColumns(m.sample.filterRows(rows), satisfied), nil)
}

func (m *Matcher) filterByColumns(rows []uint32, satisfied predicate) []uint32 {
	rows = rows[:m.predicates.compactRows(rows, satisfied)]
	if m.excludesRows {
		rows = m.filterByRanges(rows)
	}
	return rows
}

func (m *Matcher) filterByRanges(rows []uint32) []uint32 {
	var hashes [filterBatchSize]uint64
	count := 0
	for start := 0; start < len(rows); start += filterBatchSize {
		batch := rows[start:min(len(rows), start+filterBatchSize)]
		for i, row := range batch {
			hashes[i] = m.table.rows.get(row).keyHigh
		}
		for i, row := range batch {
			rows[count] = row
			for _, r := range m.ranges {
				count += convertToInt(hashes[i]-r.First <= r.Last-r.First)
			}
		}
	}
	return rows[:count]
}

// CountByRank returns the exact number of matches from the counts in an ordered index. It reports false if
// they are not intervals of one index.
func (m *Matcher) CountByRank() (count int, ok bool) {
	switch {
	case len(m.predicates) > 1 || len(m.restrictions) > 0 || m.sample > 0:
		return 0, false
	case m.MatchesAll():
		return m.table.GetRowCount(), true
	case !m.excludesRows:
		return m.predicates[0].countByRank()
	case len(m.predicates) == 1:
		return m.countValuesInRanges()
	}
	for _, v := range m.getRangeIntervals() {
		count += m.table.keyIndex.countRows(&v)
	}
	return count, true
}

// countValuesInRanges counts the matches of the only predicate if it lists values, whose rows are in key order.
func (m *Matcher) countValuesInRanges() (count int, ok bool) {
	t := m.predicates[0].buildTerm()
	if t.isPartial || len(t.sources) != 1 {
		return 0, false
	}
	s := &t.sources[0]
	// Each interval reads two leaves, so few rows are cheaper to walk.
	rankCount := s.intervalCount * len(m.ranges)
	if !s.isKeyOrdered || s.acceptsEntry != nil || len(s.filters)+len(s.keys) > 0 || rankCount == 0 ||
		rankCount > maxRankCount || rankCount*leafCapacity > s.length {
		return 0, false
	}
	for _, v := range s.getIntervals() {
		for _, r := range m.ranges {
			count += s.index.countRows(&interval{v.lower.withHash(r.First, false), v.lower.withHash(r.Last, true)})
		}
	}
	return count, true
}

// GetRowCount returns the number of rows in the table.
func (m *Matcher) GetRowCount() int { return m.table.GetRowCount() }
