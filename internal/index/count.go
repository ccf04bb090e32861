package index

import (
	"context"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
	"github.com/lagbound/lagbound/internal/index/rowtable"
)

// A walk that counts within one slice has at most maxCountWalkLength rows, and the cost of maxCountSlices.
const (
	maxCountWalkLength = 64 << 10
	maxCountSlices     = 4
)

// Count returns the number of keys in scope. A key that is created or deleted meanwhile counts at most once.
func (x *Index) Count(ctx context.Context, scope Scope) (int, error) {
	size := scope.EstimateScratchBytes()
	err := x.rows.RunShortRead(func() error {
		size += x.rows.EstimateRowSetBytes()
		return nil
	})
	if err != nil {
		return 0, err
	}
	r, err := x.rows.OpenReader(ctx, &scope, size)
	if err != nil {
		return 0, err
	}
	defer r.Close()
	var (
		count    int
		complete bool
		plan     rowtable.CollectionPlan
	)
	err = r.BeginDistinct(scope, func() (err error) {
		count, complete, err = x.countWithExclusions(r, scope)
		if complete || err != nil {
			return err
		}
		r.Matcher.Estimate()
		plan = r.PlanCollection()
		count, complete = countByWalk(r, r.Matcher, plan.Walk)
		return nil
	})
	if err == nil && !complete {
		count, err = r.CountDistinctRows(plan)
	}
	if err != nil {
		return 0, err
	}
	return count, nil
}

// countWithExclusions counts by rank. If scope has a condition that only excludes values, it counts without that,
// and subtracts a walk of those values.
func (x *Index) countWithExclusions(r *rowtable.Reader, scope Scope) (count int, complete bool, err error) {
	count, complete = r.Matcher.CountByRank()
	i := slices.IndexFunc(scope.Filter, func(c record.Condition) bool {
		return len(c.NotIn) > 0 && !c.HasExists && c.Matches(record.Value{})
	})
	if complete || i < 0 || len(scope.Filter) > 2 || len(scope.Restrictions) > 0 || scope.Sample > 0 {
		return count, complete, nil
	}
	others := slices.Delete(slices.Clone(scope.Filter), i, i+1)
	matcher, err := x.table.NewMatcher(scope.Ranges, others)
	if err != nil {
		return 0, false, err
	}
	count, complete = matcher.CountByRank()
	if !complete {
		return 0, false, nil
	}
	excluded := record.Condition{Field: scope.Filter[i].Field, HasIn: true, In: scope.Filter[i].NotIn}
	matcher, err = x.table.NewMatcher(scope.Ranges, append(others, excluded))
	if err != nil {
		return 0, false, err
	}
	matcher.Estimate()
	if excludedCount, complete := countByWalk(r, matcher, matcher.NewCandidateWalk(nil)); complete {
		return count - excludedCount, true, nil
	}
	return 0, false, nil
}

// countByWalk runs within one slice, so that no edit can move a row. It returns 0 and false if walk is nil or too long.
func countByWalk(r *rowtable.Reader, matcher *fieldindex.Matcher, walk *fieldindex.Walk) (count int, complete bool) {
	if walk == nil || walk.Length > min(maxCountWalkLength, maxCountSlices*r.LimitSliceRows(maxCountWalkLength)) {
		return 0, false
	}
	for !walk.IsDone() {
		*r.Rows, _ = walk.AppendLeaf((*r.Rows)[:0], maxCountWalkLength)
		count += len(matcher.FilterLeaf(walk, *r.Rows))
	}
	return count, true
}
