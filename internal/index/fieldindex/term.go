package fieldindex

import (
	"cmp"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
)

// term is one condition, or the key ranges, as parts of ordered indexes.
type term struct {
	predicate predicate // nil for the key ranges
	// sources yield each row that satisfies the term once, and no other. If isPartial, they omit some.
	sources   []source
	isPartial bool
	// rowCount is the estimated number of rows that satisfy the term.
	rowCount int
}

// rowFilter compacts rows, in order, to those that it accepts.
type rowFilter func(rows []uint32) []uint32

// source is a part of one ordered index.
type source struct {
	index *orderedIndex
	// getIntervals returns intervalCount intervals, and may be nil if that is 0. They take three times
	// the memory of a filter's values, so only a walk retains them.
	getIntervals  func() []interval
	intervalCount int
	// keys are looked up in the key index.
	keys []record.Key
	// length is the estimated cost of reading the entries, in rows of a walk.
	length int
	// isKeyOrdered means that all rows of each interval have the same value.
	isKeyOrdered bool
	// acceptsEntry, if not nil, accepts one element of each list, and filters restrict the rows.
	acceptsEntry func(element uint32) bool
	filters      []rowFilter
}

func newIntervalTerm(index *orderedIndex, getIntervals func() []interval) term {
	rowCount, intervals := 0, getIntervals()
	for i := range intervals {
		rowCount += index.estimateRows(&intervals[i])
	}
	rowCount = min(rowCount, index.entryCount)
	s := source{index: index, getIntervals: getIntervals, intervalCount: len(intervals), length: rowCount}
	return term{sources: []source{s}, rowCount: rowCount}
}

// getWalkLength returns the rows that a walk of the given share of each of the term's intervals reads.
func (t *term) getWalkLength(share float64) (length int) {
	for i := range t.sources {
		if s := &t.sources[i]; len(s.keys) > 0 {
			length += s.length
		} else {
			length += int(share*float64(s.length)) + s.intervalCount*leafCapacity
		}
	}
	return length
}

// appendTerms appends the term of each predicate, and orders terms and c by selectivity.
func (c conjunction) appendTerms(terms []term) []term {
	for _, p := range c {
		terms = append(terms, p.buildTerm())
	}
	slices.SortFunc(terms, func(a, b term) int { return cmp.Compare(a.rowCount, b.rowCount) })
	next := 0
	for i := range terms {
		if terms[i].predicate != nil {
			c[next] = terms[i].predicate
			next++
		}
	}
	return terms
}

// estimateIndependentRows returns how many of rowCount rows satisfy all terms, if those are independent.
func estimateIndependentRows(terms []term, rowCount int) int {
	count := float64(rowCount)
	for i := range terms {
		count *= float64(min(terms[i].rowCount, rowCount)) / float64(max(1, rowCount))
	}
	return int(count)
}

// findShortestTerm returns the eligible term with the shortest walk among those that are not partial, or nil.
func findShortestTerm(terms []term, isEligible func(*term) bool) (best *term) {
	for i := range terms {
		if t := &terms[i]; !t.isPartial && isEligible(t) && (best == nil || t.getWalkLength(1) < best.getWalkLength(1)) {
			best = t
		}
	}
	return best
}
