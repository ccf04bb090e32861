package index

import (
	"context"
	"slices"

	"github.com/lagbound/lagbound/internal/index/fieldindex"
)

const (
	// maxCountWalkLength bounds a walk that counts within one slice.
	maxCountWalkLength = 64 << 10
	// maxCountedRows bounds the matches that a longer walk remembers, because an edit can make it repeat one.
	maxCountedRows = 16 << 10
)

// Count returns the number of rows in scope.
func (x *Index) Count(ctx context.Context, scope Scope) (int, error) {
	r, err := x.openReader(ctx, scope.estimateScratchBytes()+8*maxCountedRows)
	if err != nil {
		return 0, err
	}
	defer r.close()
	var (
		count, estimate int
		complete        bool
		plan            collectionPlan
	)
	err = r.begin(scope, func() error {
		count, complete = r.matcher.CountByRank()
		if complete {
			return nil
		}
		estimate, plan = r.matcher.Estimate(), r.planCollection()
		if plan.walk != nil && plan.walk.Length <= maxCountWalkLength {
			count, complete = r.countByWalk(plan.walk), true
		}
		return nil
	})
	if err == nil && !complete && plan.walk != nil && estimate <= maxCountedRows/2 {
		count, complete, err = r.countDistinctRows(plan)
	}
	if err == nil && !complete {
		err = r.scanRows(func(rows []uint32) { count += len(rows) })
	}
	if err != nil {
		return 0, err
	}
	return count, nil
}

// countDistinctRows returns 0 and false if it finds more than maxCountedRows, or if rows get new numbers.
func (r *reader) countDistinctRows(plan collectionPlan) (count int, complete bool, err error) {
	var matches []uint32
	hasMoves := false
	err = r.collectRows(plan, func(rows []uint32) {
		hasMoves = r.rowMoves.next != nil
		if len(matches) <= maxCountedRows {
			matches = append(matches, rows...)
		}
	})
	if len(matches) > maxCountedRows || hasMoves {
		return 0, false, err
	}
	slices.Sort(matches)
	return len(slices.Compact(matches)), true, err
}

// countByWalk runs within one slice, so that no edit can move a row.
func (r *reader) countByWalk(walk *fieldindex.Walk) (count int) {
	for !walk.IsDone() {
		*r.rows, _ = walk.AppendLeaf((*r.rows)[:0])
		count += len(r.matcher.FilterLeaf(walk, *r.rows))
	}
	return count
}
