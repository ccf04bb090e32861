package fieldindex

import (
	"slices"

	"github.com/lagbound/lagbound/internal/index/tags"
)

// disjunction matches the rows that match any of its alternatives.
type disjunction struct {
	table        *Table
	alternatives []conjunction
}

func (d *disjunction) refresh() {
	for _, alternative := range d.alternatives {
		alternative.refresh()
	}
}

func (d *disjunction) filter(rows []uint32) []uint32 {
	return filterByAlternatives(rows, d.alternatives, true)
}

// filterByAlternatives compacts rows to those that match any of alternatives, or unless keepsMatches, none.
func filterByAlternatives(rows []uint32, alternatives []conjunction, keepsMatches bool) []uint32 {
	var unmatchedBuffer, matchBuffer [filterBatchSize]uint32
	count := 0
	for start := 0; start < len(rows); start += filterBatchSize {
		batch := rows[start:min(len(rows), start+filterBatchSize)]
		kept := append(unmatchedBuffer[:0], batch...)
		for _, alternative := range alternatives {
			matchCount := alternative.compactRows(append(matchBuffer[:0], kept...), nil)
			kept = removeSubsequence(kept, matchBuffer[:matchCount])
		}
		if keepsMatches {
			kept = removeSubsequence(batch, kept)
		}
		count += copy(rows[count:], kept)
	}
	return rows[:count]
}

func removeSubsequence(rows, removed []uint32) []uint32 {
	count, next := 0, 0
	for i, row := range rows {
		if next == len(removed) {
			return rows[:count+copy(rows[count:], rows[i:])]
		}
		isRemoved := convertToInt(row == removed[next])
		rows[count] = row
		count, next = count+1-isRemoved, next+isRemoved
	}
	return rows[:count]
}

func (d *disjunction) getScanCost() (cost scanCost) {
	for _, alternative := range d.alternatives {
		for _, p := range alternative {
			part := p.getScanCost()
			cost = scanCost{cost.pass + part.pass, cost.perRow + part.perRow, cost.columns | part.columns}
		}
	}
	return cost
}

func (d *disjunction) narrowSelection(selected *rowSelection, start int) {
	var union rowSelection
	for _, alternative := range d.alternatives {
		matches := *selected
		alternative.narrowSelection(&matches, start)
		union.unite(&matches)
	}
	*selected = union
}

// buildTerm walks the most selective condition of each alternative. A row is taken from the first alternative that
// it matches. The estimate assumes that the alternatives are disjoint, and their conditions independent.
func (d *disjunction) buildTerm() term {
	union := term{predicate: d}
	for i, alternative := range d.alternatives {
		terms := alternative.appendTerms(nil)
		union.rowCount += estimateIndependentRows(terms, d.table.GetRowCount())
		best := findShortestTerm(terms, func(*term) bool { return true })
		if best == nil {
			union.isPartial = true
			continue
		}
		keepOwnRows := func(rows []uint32) []uint32 {
			return filterByAlternatives(rows[:alternative.compactRows(rows, best.predicate)], d.alternatives[:i], false)
		}
		for _, s := range best.sources {
			s.filters = append(slices.Clip(s.filters), keepOwnRows)
			// Every earlier alternative tests the rows too, though mostly in the cache.
			s.length += s.length * i / 2
			union.sources = append(union.sources, s)
		}
	}
	return union
}

// getIntervals returns, in order, disjoint intervals of the index of c that hold all matches. It reports false if an
// alternative does not restrict c to present values.
func (d *disjunction) getIntervals(c *column) (_ []interval, ok bool) {
	var intervals []interval
	for _, alternative := range d.alternatives {
		p := alternative.findValuePredicate(c)
		if p == nil || p.matchesAbsent {
			return nil, false
		}
		intervals = append(intervals, p.getIntervals()...)
	}
	return mergeIntervals(intervals), true
}

func mergeIntervals(intervals []interval) []interval {
	slices.SortFunc(intervals, func(a, b interval) int {
		return convertToInt(b.lower.precedes(&a.lower)) - convertToInt(a.lower.precedes(&b.lower))
	})
	merged := intervals[:0]
	for _, v := range intervals {
		if last := len(merged) - 1; last < 0 || merged[last].upper.precedes(&v.lower) {
			merged = append(merged, v)
		} else if merged[last].upper.precedes(&v.upper) {
			merged[last].upper = v.upper
		}
	}
	return merged
}

func (d *disjunction) countByRank() (count int, ok bool) { return 0, false }

func (d *disjunction) appendTagConditions(conditions []tags.Condition) []tags.Condition {
	alternatives := make([][]tags.Condition, len(d.alternatives))
	for i, alternative := range d.alternatives {
		alternatives[i] = alternative.appendTagConditions(nil)
		if len(alternatives[i]) == 0 {
			return conditions
		}
	}
	return append(conditions, tags.Condition{Alternatives: alternatives})
}
