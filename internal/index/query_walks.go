package index

import (
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
)

// walkSortKeys finds the results from ordered indexes. It reports false if every match must be collected instead.
//
// No index has the order of several fields. A walk of the first field's index ends before the value of the last result.
// The rows with that value may be many, so the next field's index is walked in the same way, until it costs less to
// read all rows that still tie. See journal/geo-points.md.
func (q *query) walkSortKeys() (complete bool, err error) {
	// tieWalk, if not nil, yields every result that may be missing.
	var tieWalk *fieldindex.Walk
	walk, start, maxCost := q.firstWalk, q.results.After, q.collection.Cost
	for depth := 0; ; depth++ {
		sortKey := q.order.GetSortKey(depth)
		if sortKey.Near != nil && !sortKey.Descending {
			complete, err = q.walkCircles(depth, start, maxCost)
		} else if complete = false; walk != nil && walk.Length <= maxCost {
			// A filter that correlates with the order makes the walk run long.
			complete, err = q.WalkRows(walk, 2*maxCost, q.results.Limit, q.offerRows)
		}
		if q.setWalkEnd = nil; err != nil || !complete {
			break
		}
		q.results.Compact()
		if !q.hasTies(sortKey) || sortKey.Near != nil || q.results.GetLast() == nil {
			return true, nil
		}
		last := *q.results.GetLast()
		if start != nil && !start.HasEqualValues(last, depth+1) {
			start = nil
		}
		err = q.RunSlice(func() {
			ties, tieCount := q.Matcher.NewTieWalk(sortKey, last.GetSortValue(depth))
			if ties.Length < maxCost {
				tieWalk, maxCost = ties, ties.Length
			}
			q.matchCount = q.matchCount * tieCount / max(1, q.Matcher.GetRowCount())
			walk = q.newKeyWalk(depth+1, start)
		})
		if err != nil {
			return false, err
		}
	}
	if err != nil || tieWalk == nil {
		return false, err
	}
	return q.WalkRows(tieWalk, 2*q.collection.Cost, q.results.Limit, q.offerRows)
}

// hasTies reports whether a later sort key orders the rows that are equal in sortKey.
func (q *query) hasTies(sortKey *fieldindex.Order) bool {
	return sortKey.HasField && len(q.order.TieBreakers) > 0
}

// newKeyWalk returns the walk of the sort key at depth from start, which may be nil, and sets setWalkEnd. It is for
// the rows that equal the last result in the earlier sort keys. It returns nil for a sort key with Near.
func (q *query) newKeyWalk(depth int, start *record.Position) *fieldindex.Walk {
	sortKey := q.order.GetSortKey(depth)
	convertPosition := func(position record.Position) record.Position {
		if q.hasTies(sortKey) {
			position, _ = sortKey.GetTieBounds(position.GetSortValue(depth))
		}
		return position
	}
	if start != nil {
		start = new(convertPosition(*start))
	}
	walk := q.Matcher.NewOrderedWalk(sortKey, start, q.results.Limit, q.matchCount)
	if walk == nil {
		return nil
	}
	var tied record.Position
	if depth > 0 {
		tied = *q.results.GetLast()
		walk.SetEnd(convertPosition(tied))
	}
	q.setWalkEnd = func(last record.Position) {
		// An edit during the walk can put the last result before the tied rows.
		if last.HasEqualValues(tied, depth) {
			walk.SetEnd(convertPosition(last))
		}
	}
	return walk
}
