package index

import (
	"context"
	"math/bits"

	"github.com/lagbound/lagbound/internal/index/fieldindex"
)

// chooseSample returns the sparsest sample of matchCount rows that is expected to exceed sampleSize by a quarter.
func chooseSample(matchCount, sampleSize int) fieldindex.Sample {
	return fieldindex.Sample(max(0, bits.Len(uint(matchCount/(sampleSize+sampleSize/4)))-1))
}

// countSample calls count with denser samples of scope, until it returns more than sampleSize or has counted all rows.
// It returns the last sample, by which the counts must be shifted. See journal/sampled-counts.md.
func (x *Index) countSample(
	ctx context.Context, scope Scope, sampleSize int, count func(Scope) (int, error),
) (fieldindex.Sample, error) {
	if sampleSize > 0 {
		estimate, err := x.estimateMatches(ctx, scope)
		if err != nil {
			return 0, err
		}
		scope.Sample = chooseSample(estimate, sampleSize)
	}
	for {
		sampledCount, err := count(scope)
		if err != nil || scope.Sample == 0 || sampledCount > sampleSize {
			return scope.Sample, err
		}
		scope.Sample = min(scope.Sample-1, chooseSample(sampledCount<<scope.Sample, sampleSize))
	}
}

func (x *Index) estimateMatches(ctx context.Context, scope Scope) (estimate int, _ error) {
	r, err := x.rows.OpenReader(ctx, &scope, scope.EstimateScratchBytes())
	if err != nil {
		return 0, err
	}
	defer r.Close()
	err = r.Begin(scope, func() error { estimate = r.Matcher.Estimate(); return nil })
	return estimate, err
}

// EstimateCount is Count from a sample of more than sampleSize matches. It is exact if they are no more than that, if
// sampleSize is 0, or if the scope is so simple that an index or a bitmap has its count.
func (x *Index) EstimateCount(ctx context.Context, scope Scope, sampleSize int) (count int, _ error) {
	if len(scope.Filter) == 0 && len(scope.Restrictions) <= 1 {
		sampleSize = 0
	}
	sample, err := x.countSample(ctx, scope, sampleSize, func(scope Scope) (_ int, err error) {
		count, err = x.Count(ctx, scope)
		return count, err
	})
	return count << sample, err
}

// EstimateFacets is CountFacets from a sample of more than sampleSize matches. It is exact if they are no more than
// that, or if sampleSize is 0.
func (x *Index) EstimateFacets(
	ctx context.Context, scope Scope, facets []Facet, sampleSize int,
) (result FacetResult, _ error) {
	sample, err := x.countSample(ctx, scope, sampleSize, func(scope Scope) (_ int, err error) {
		result, err = x.CountFacets(ctx, scope, facets)
		return result.Count, err
	})
	result.Count <<= sample
	for _, facet := range result.Facets {
		for i := range facet.Counts {
			facet.Counts[i] <<= sample
		}
	}
	return result, err
}
