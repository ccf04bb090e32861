package fieldindex

import (
	"math/bits"
	"slices"
)

// Selection is a set of rows among the ScanBatchSize from Start. Counting its bits is many times cheaper than listing them.
type Selection struct {
	Start int
	words rowSelection
}

// SelectMatches is AppendMatches into a Selection. It reports false if some condition must be tested row by row.
func (m *Matcher) SelectMatches(selection *Selection, start int) bool {
	if start+ScanBatchSize > m.table.GetRowLimit() || m.excludesRows || m.sample > 0 || len(m.restrictions) > 0 ||
		slices.ContainsFunc(m.predicates, func(p predicate) bool { return p.getScanCost().perRow > 0 }) {
		return false
	}
	selection.Start, selection.words = start, rowSelection(m.table.liveRows.array.Items[start/rowsPerWord:])
	m.predicates.narrowSelection(&selection.words, start)
	return true
}

// Subtract removes the members of a bitmap that begins at row 0.
func (s *Selection) Subtract(bitmap []uint64) {
	s.words.subtract((*rowSelection)(bitmap[s.Start/rowsPerWord:]))
}

// CountRows returns the size of the set.
func (s *Selection) CountRows() (count int) {
	for _, word := range &s.words {
		count += bits.OnesCount64(word)
	}
	return count
}

// AppendRows appends the set in order.
func (s *Selection) AppendRows(rows []uint32) []uint32 { return appendSetBits(rows, &s.words, s.Start) }
