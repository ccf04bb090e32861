package fieldindex

// restrictionNanoseconds is the cost of Restriction.FilterRows for one row.
const restrictionNanoseconds = 8

// Restriction is a condition that a structure other than the columns evaluates. Its methods run under the lock.
type Restriction interface {
	// FilterRows compacts live rows, in order, to those that match.
	FilterRows(rows []uint32) []uint32
	// EstimateMatches returns the approximate number of matches among all rows.
	EstimateMatches() int
}

// AddRestriction makes each match also satisfy restriction. It must precede Estimate.
func (m *Matcher) AddRestriction(restriction Restriction) {
	m.restrictions = append(m.restrictions, restriction)
}

// filterByRestrictions does not test satisfied, which may be nil. It copies rows, so that they can stay on the stack.
func (m *Matcher) filterByRestrictions(rows []uint32, satisfied Restriction) []uint32 {
	for _, restriction := range m.restrictions {
		if restriction != satisfied && len(rows) > 0 {
			m.restrictedRows = append(m.restrictedRows[:0], rows...)
			rows = rows[:copy(rows, restriction.FilterRows(m.restrictedRows))]
		}
	}
	return rows
}

// Remainder is a Matcher for rows that are known to satisfy one of its restrictions.
type Remainder struct {
	matcher   *Matcher
	satisfied Restriction
	sample    Sample
}

// OmitRestriction returns the remainder for satisfied, which was passed to AddRestriction.
func (m *Matcher) OmitRestriction(satisfied Restriction) Remainder {
	return Remainder{m, satisfied, m.sample}
}

// OmitSample returns the remainder for rows that are already a sample.
func (r Remainder) OmitSample() Remainder { return Remainder{r.matcher, r.satisfied, 0} }

// Filter is Matcher.Filter.
func (r Remainder) Filter(rows []uint32) []uint32 {
	return r.matcher.filterByRestrictions(r.matcher.filterByColumns(r.sample.filterRows(rows), nil), r.satisfied)
}

// MatchesAll is Matcher.MatchesAll.
func (r Remainder) MatchesAll() bool {
	return len(r.matcher.predicates) == 0 && !r.matcher.excludesRows && len(r.matcher.restrictions) == 1 &&
		r.sample == 0
}
