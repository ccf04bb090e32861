package fieldindex

import (
	"cmp"
	"slices"
)

const (
	// sampleSize is the number of rows tested to estimate a conjunction.
	sampleSize = 256
	// minSampleMatches is the least number of matches for which the sample is
	// trusted over the assumption that the conditions are independent.
	minSampleMatches = 4
)

// term is one condition, or the key ranges, as intervals of an ordered index.
type term struct {
	predicate *predicate // nil for the key ranges
	index     *orderedIndex
	intervals []interval
	// rowCount is the estimated number of rows that satisfy the term.
	rowCount int
}

// countMatchingAbsentRows returns the rows that satisfy the term outside its intervals.
func (t *term) countMatchingAbsentRows() int {
	if t.predicate == nil || !t.predicate.matchesAbsent {
		return 0
	}
	return t.index.table.GetRowCount() - t.index.entryCount
}

// getWalkLength returns the rows that a walk of all the term's intervals reads.
func (t *term) getWalkLength() int { return t.rowCount + len(t.intervals)*leafCapacity }

func (m *Matcher) buildTerms() []term {
	terms := make([]term, 0, len(m.predicates)+1)
	for _, p := range m.predicates {
		terms = append(terms, term{predicate: p, index: &p.column.index, intervals: p.getIntervals()})
	}
	if m.excludesRows {
		terms = append(terms, term{index: &m.table.keyIndex, intervals: m.getRangeIntervals()})
	}
	return terms
}

// Estimate returns the approximate number of matches. It also orders the
// conditions by selectivity, and must precede the creation of a Walk.
func (m *Matcher) Estimate() int {
	rowCount := m.table.GetRowCount()
	m.terms = m.buildTerms()
	independentCount := float64(rowCount)
	for i := range m.terms {
		t := &m.terms[i]
		t.rowCount = t.countMatchingAbsentRows()
		for j := range t.intervals {
			t.rowCount += t.index.estimateRows(&t.intervals[j])
		}
		t.rowCount = min(t.rowCount, rowCount)
		independentCount *= float64(t.rowCount) / float64(max(1, rowCount))
	}
	slices.SortFunc(m.terms, func(a, b term) int { return cmp.Compare(a.rowCount, b.rowCount) })
	m.predicates = m.predicates[:0]
	for _, t := range m.terms {
		if t.predicate != nil {
			m.predicates = append(m.predicates, t.predicate)
		}
	}
	if len(m.terms) < 2 || m.terms[0].rowCount < 4*sampleSize {
		return int(independentCount)
	}
	sampledCount, matchCount := m.sampleRows()
	if matchCount < minSampleMatches {
		return min(int(independentCount), minSampleMatches*rowCount/max(1, sampledCount))
	}
	return min(m.terms[0].rowCount, matchCount*rowCount/sampledCount)
}

// sampleRows tests rows from a low-discrepancy sequence over all row numbers.
func (m *Matcher) sampleRows() (sampledCount, matchCount int) {
	const goldenRatio = 0x9e3779b9
	var buffer [sampleSize]uint32
	rows := buffer[:0]
	for i := range uint32(sampleSize) {
		if row := uint32(uint64(i*goldenRatio) * uint64(m.table.GetRowLimit()) >> 32); m.table.IsLive(row) {
			rows = append(rows, row)
		}
	}
	return len(rows), len(m.Filter(rows))
}
