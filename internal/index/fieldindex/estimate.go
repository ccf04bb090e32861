package fieldindex

const (
	// sampleSize is the number of rows tested to estimate a conjunction.
	sampleSize = 256
	// minSampleMatches is the least number of matches for which the sample is
	// trusted over the assumption that the conditions are independent.
	minSampleMatches = 4
)

// Estimate returns the approximate number of matches. It also orders the
// conditions by selectivity, and must precede the creation of a Walk.
func (m *Matcher) Estimate() int {
	count := m.estimateColumnMatches()
	for _, restriction := range m.restrictions {
		count = count * restriction.EstimateMatches() / max(1, m.table.GetRowCount())
	}
	return count >> m.sample
}

func (m *Matcher) estimateColumnMatches() int {
	rowCount := m.table.GetRowCount()
	m.terms = make([]term, 0, len(m.predicates)+1)
	if m.excludesRows {
		m.terms = append(m.terms, newIntervalTerm(&m.table.keyIndex, m.getRangeIntervals))
	}
	m.terms = m.predicates.appendTerms(m.terms)
	independentCount := estimateIndependentRows(m.terms, rowCount)
	if len(m.terms) < 2 || m.terms[0].rowCount < 4*sampleSize {
		return independentCount
	}
	sampledCount, matchCount := m.sampleRows()
	if matchCount < minSampleMatches {
		return min(independentCount, minSampleMatches*rowCount/max(1, sampledCount))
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
	return len(rows), len(m.filterByColumns(rows, nil))
}
