package textcomponent_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/internal/index/textindex/textcomponent"
	"github.com/lagbound/lagbound/internal/index/textindex/textquery"
)

// sliceProbe is a restriction that accepts every row, and a context whose Err starts a slice.
type sliceProbe struct {
	context.Context
	// No method of RestrictionReader that enumerates rows is called, because the probe never leads.
	rowtable.RestrictionReader
	rowNanoseconds                       int
	rowCount, maxRowCount, totalRowCount int
}

func (p *sliceProbe) Err() error { p.rowCount = 0; return nil }

func (p *sliceProbe) EstimateScratchBytes() int                       { return 0 }
func (p *sliceProbe) OpenReader() (rowtable.RestrictionReader, error) { return p, nil }
func (p *sliceProbe) EstimateCost() (int, int)                        { return 0, p.rowNanoseconds }
func (p *sliceProbe) EstimateMatches() int                            { return 1 << 30 }
func (p *sliceProbe) Close()                                          {}

func (p *sliceProbe) FilterRows(rows []uint32) []uint32 {
	p.rowCount, p.totalRowCount = p.rowCount+len(rows), p.totalRowCount+len(rows)
	p.maxRowCount = max(p.maxRowCount, p.rowCount)
	return rows
}

type readFunction func(context.Context, index.Scope) (result any, _ error)

// listReads returns every kind of read that evaluates query.
func (f *fixture) listReads(query textquery.Query) map[string]readFunction {
	newSearch := func(request textcomponent.SearchRequest) readFunction {
		return func(ctx context.Context, scope index.Scope) (any, error) {
			scope.Boosts = request.Boosts
			request.Scope, request.Query, request.Limit = scope, query, 1000
			return f.text.Search(ctx, request)
		}
	}
	addFilter := func(scope index.Scope) index.Scope {
		scope.Restrictions = append(scope.Restrictions, f.text.NewFilter(query))
		return scope
	}
	return map[string]readFunction{
		"search":         newSearch(textcomponent.SearchRequest{}),
		"boosted search": newSearch(textcomponent.SearchRequest{Scope: index.Scope{Boosts: priceBoosts}}),
		"grouped search": newSearch(textcomponent.SearchRequest{
			Grouping: &rowtable.Grouping{Grouping: record.Grouping{Field: priceField, Limit: 1}, MaxCandidateCount: 2000},
		}),
		"search with exclusions": newSearch(textcomponent.SearchRequest{
			Excluded: textquery.Query{Clauses: []textquery.Clause{{{{Text: "w1", Weight: 1}}}}},
		}),
		"count": func(ctx context.Context, scope index.Scope) (any, error) { return f.index.Count(ctx, addFilter(scope)) },
		"sampled count": func(ctx context.Context, scope index.Scope) (any, error) {
			scope.Sample = 3
			_, err := f.index.Count(ctx, addFilter(scope))
			return nil, err // Each plan draws another sample.
		},
		"facets": func(ctx context.Context, scope index.Scope) (any, error) {
			return f.index.CountFacets(ctx, addFilter(scope), []index.Facet{{Field: priceField, Boundaries: []int64{100, 5000}}})
		},
		"query": func(ctx context.Context, scope index.Scope) (any, error) {
			return f.index.Query(ctx, index.QueryRequest{Scope: addFilter(scope), Limit: 1000})
		},
	}
}

func TestEveryTextReadLimitsTheCostlyRowsOfASlice(t *testing.T) {
	// A slice has 11 such rows, and may complete a word of a bitmap or a leaf of an ordered index.
	const rowNanoseconds, maxRowCount = 50_000, 11 + 128
	f := newFixture(t)
	f.putRecords(0, 12_000, 0, true)
	f.finishMerges()
	queries := []textquery.Query{frequentTermQuery, {Clauses: []textquery.Clause{{{{Text: "w9", Weight: 1}}}}}}
	for range 3 {
		queries = append(queries, generateQuery(f.random))
	}
	for i, query := range queries {
		for name, read := range f.listReads(query) {
			for _, priceLimit := range []int64{300, 1 << 30} {
				scope, probe := newScope(record.FullRange, priceLimit), &sliceProbe{Context: t.Context(), rowNanoseconds: rowNanoseconds}
				expected, err := read(t.Context(), scope)
				require.NoError(t, err)
				scope.Restrictions = []rowtable.Restriction{probe}
				actual, err := read(probe, scope)
				require.NoError(t, err)
				require.Equal(t, expected, actual, "%s, query %d, priceLimit=%d", name, i, priceLimit)
				assert.LessOrEqual(t, probe.maxRowCount, maxRowCount, "%s, query %d, priceLimit=%d", name, i, priceLimit)
				if i == 0 && priceLimit > 300 {
					assert.Greater(t, probe.totalRowCount, 2*maxRowCount, name)
				}
			}
		}
	}
}

func TestConsecutiveReadsOfARequestBecomeLongTogether(t *testing.T) {
	f := newFixture(t)
	f.putRecords(0, 500, 0, true)
	errLong, scope := errors.New("the request is long"), newScope(record.FullRange, 1<<30)
	scope.Restrictions = []rowtable.Restriction{&sliceProbe{rowNanoseconds: 50_000}}
	scope.Progress, scope.OnLongRead = new(rowtable.Progress), func() error { return errLong }
	var err error
	for i := 0; i < rowtable.LongReadSlice && err == nil; i++ {
		_, err = f.text.Search(t.Context(), textcomponent.SearchRequest{Scope: scope, Query: frequentTermQuery, Limit: 100})
	}
	require.ErrorIs(t, err, errLong)
}
