package index

import (
	"context"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
)

// A walk that counts within one slice has at most maxCountWalkLength rows, and the cost of maxCountSlices.
const (
	maxCountWalkLength = 64 << 10
	maxCountSlices     = 4
)

// Count returns the number of keys in scope. A key that is created or deleted meanwhile counts at most once.
func (x *Index) Count(ctx context.Context, scope Scope) (int, error) {
	size := scope.estimateScratchBytes()
	err := x.runShortRead(func() error {
		size += x.estimateRowSetBytes()
		return nil
	})
	if err != nil {
		return 0, err
	}
	r, err := x.openReader(ctx, &scope, size)
	if err != nil {
		return 0, err
	}
	defer r.close()
	var (
		count    int
		complete bool
		plan     collectionPlan
	)
	err = r.beginDistinct(scope, func() (err error) {
		count, complete, err = r.countWithExclusions(r.matcher, scope)
		if complete || err != nil {
			return err
		}
		r.matcher.Estimate()
		plan = r.planCollection()
		count, complete = r.countByWalk(r.matcher, plan.walk)
		return nil
	})
	if err == nil && !complete {
		count, err = r.countDistinctRows(plan)
	}
	if err != nil {
		return 0, err
	}
	return count, nil
}

// countWithExclusions counts by rank. If scope has a condition that only excludes values, it counts without that,
// and subtracts a walk of those values.
func (r *reader) countWithExclusions(matcher *fieldindex.Matcher, scope Scope) (count int, complete bool, err error) {
	count, complete = matcher.CountByRank()
	i := slices.IndexFunc(scope.Filter, func(c record.Condition) bool {
		return len(c.NotIn) > 0 && !c.HasExists && c.Matches(record.Value{})
	})
	if complete || i < 0 || len(scope.Filter) > 2 {
		return count, complete, nil
	}
	others := slices.Delete(slices.Clone(scope.Filter), i, i+1)
	matcher, err = r.index.table.NewMatcher(scope.Ranges, others)
	if err != nil {
		return 0, false, err
	}
	count, complete = matcher.CountByRank()
	if !complete {
		return 0, false, nil
	}
	excluded := record.Condition{Field: scope.Filter[i].Field, HasIn: true, In: scope.Filter[i].NotIn}
	matcher, err = r.index.table.NewMatcher(scope.Ranges, append(others, excluded))
	if err != nil {
		return 0, false, err
	}
	matcher.Estimate()
	if excludedCount, complete := r.countByWalk(matcher, matcher.NewCandidateWalk(nil)); complete {
		return count - excludedCount, true, nil
	}
	return 0, false, nil
}

func (r *reader) countDistinctRows(plan collectionPlan) (count int, err error) {
	err = r.collectDistinctRows(plan, func(rows []uint32) { count += len(rows) })
	return count, err
}

// countByWalk runs within one slice, so that no edit can move a row. It returns 0 and false if walk is nil or too long.
func (r *reader) countByWalk(matcher *fieldindex.Matcher, walk *fieldindex.Walk) (count int, complete bool) {
	if walk == nil || walk.Length > min(maxCountWalkLength, maxCountSlices*r.limitSliceRows(maxCountWalkLength)) {
		return 0, false
	}
	for !walk.IsDone() {
		*r.rows, _ = walk.AppendLeaf((*r.rows)[:0], maxCountWalkLength)
		count += len(matcher.FilterLeaf(walk, *r.rows))
	}
	return count, true
}
