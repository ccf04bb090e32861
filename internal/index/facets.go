package index

import (
	"context"
	"errors"
	"fmt"

	"github.com/lagbound/lagbound/internal/index/fieldindex"
	"github.com/lagbound/lagbound/internal/index/rowtable"
)

// maxShortFacetValues is the number of values that are counted in about the time of a search.
const maxShortFacetValues = 128 << 10

// With a match in every maxRowsPerDenseMatch rows, testing whole columns costs less than gathering the matches' values.
const maxRowsPerDenseMatch = 12

// ErrFacetTooLarge reports a facet whose Limit or Values alone exceed Config.ScanBudget. No coordinator asks for one.
var ErrFacetTooLarge = errors.New("a facet's counters exceed this node's scan memory")

// Facet says how to count one field.
type Facet = fieldindex.Facet

// FacetResult is the number of rows in a scope, and the counts of each Facet.
type FacetResult struct {
	Count  int
	Facets []fieldindex.FacetCounts
}

// CountFacets counts the rows in scope by the values of some fields. Like Count, it counts each key at most once.
// If the counters of all facets exceed half of Config.ScanBudget, it reads the rows several times.
func (x *Index) CountFacets(ctx context.Context, scope Scope, facets []Facet) (FacetResult, error) {
	size, limit := scope.EstimateScratchBytes(), x.rows.GetScanLimit()
	counterBytes := 0
	err := x.rows.RunShortRead(func() error {
		size += x.rows.EstimateRowSetBytes()
		for i := range facets {
			counterBytes += x.table.EstimateFacetBytes(&facets[i])
		}
		return nil
	})
	if err != nil {
		return FacetResult{}, err
	}
	if counterBytes > limit/2 && len(facets) > 1 {
		first, err := x.CountFacets(ctx, scope, facets[:len(facets)/2])
		if err != nil {
			return FacetResult{}, err
		}
		second, err := x.CountFacets(ctx, scope, facets[len(facets)/2:])
		return FacetResult{Count: first.Count, Facets: append(first.Facets, second.Facets...)}, err
	}
	if counterBytes > limit {
		return x.countFacetInParts(ctx, scope, facets[0], size+limit)
	}
	r, err := x.rows.OpenReader(ctx, &scope, size+counterBytes)
	if err != nil {
		return FacetResult{}, err
	}
	defer r.Close()
	return x.countFacets(r, scope, facets)
}

// countFacetInParts reads the rows once for each part of the keywords whose counters fit in Config.ScanBudget.
// All passes share one reservation, so that no later one is refused.
func (x *Index) countFacetInParts(ctx context.Context, scope Scope, facet Facet, size int) (FacetResult, error) {
	scratch, err := x.rows.ReserveScratch(ctx, &scope, size)
	if err != nil {
		return FacetResult{}, err
	}
	defer x.rows.ReleaseScratch(scratch)
	var parts []Facet
	err = x.rows.RunShortRead(func() error {
		limit := x.rows.GetScanLimit()
		if parts = x.table.PartitionFacet(facet, limit); parts == nil {
			return fmt.Errorf("%w: %d values need over %d bytes", ErrFacetTooLarge, facet.Limit+len(facet.Values), limit)
		}
		return nil
	})
	if err != nil {
		return FacetResult{}, err
	}
	merged := FacetResult{Facets: make([]fieldindex.FacetCounts, 1)}
	for _, part := range parts {
		r := x.rows.OpenUnchargedReader(ctx)
		result, err := x.countFacets(r, scope, []Facet{part})
		r.Close()
		if err != nil {
			return FacetResult{}, err
		}
		merged.Count, merged.Facets[0] = result.Count, facet.MergeCounts(merged.Facets[0], result.Facets[0])
	}
	return merged, nil
}

func (x *Index) countFacets(r *rowtable.Reader, scope Scope, facets []Facet) (FacetResult, error) {
	scan := facetScan{Reader: r, table: x.table, facets: facets}
	if err := scan.countMatches(scope); err != nil {
		return FacetResult{}, err
	}
	return scan.selectCounts()
}

// facetScan is the state of one pass of CountFacets.
type facetScan struct {
	*rowtable.Reader
	table      *fieldindex.Table
	facets     []Facet
	counters   []fieldindex.FacetCounter
	matchCount int
	// selectedRows is the buffer of countSelection.
	selectedRows []uint32
}

func (s *facetScan) countMatches(scope Scope) error {
	var plan rowtable.CollectionPlan
	var countSelection rowtable.SelectionConsumer
	isLong := false
	err := s.BeginDistinct(scope, func() error {
		matchCount := s.Matcher.Estimate()
		if matchCount*maxRowsPerDenseMatch >= s.table.GetRowLimit() {
			countSelection = s.countSelection
		}
		valueCount := matchCount * len(s.facets)
		plan = s.PlanCollection()
		isLong = valueCount+plan.Cost > maxShortFacetValues
		// The values of a walk's rows are scattered in memory, and a scan reads them in order.
		if plan.Walk != nil && (plan.Cost+valueCount/2)*rowtable.WalkRowNanoseconds > s.Matcher.EstimateScanNanoseconds() {
			plan = rowtable.CollectionPlan{}
		}
		return s.createCounters()
	})
	if err == nil && isLong {
		err = s.MarkLong()
	}
	if err != nil {
		return err
	}
	return s.CollectDistinctSelections(plan, s.countRows, countSelection)
}

func (s *facetScan) countSelection(selection *fieldindex.Selection) int {
	s.selectedRows = selection.AppendRows(s.selectedRows[:0])
	s.matchCount += len(s.selectedRows)
	for _, counter := range s.counters {
		counter.CountSelection(selection, s.selectedRows)
	}
	return len(s.selectedRows)
}

func (s *facetScan) createCounters() error {
	for i := range s.facets {
		counter, err := s.Matcher.NewFacetCounter(&s.facets[i])
		if err != nil {
			return err
		}
		s.counters = append(s.counters, counter)
		s.AddRowCost(s.table.EstimateFacetNanoseconds(&s.facets[i]))
	}
	return nil
}

func (s *facetScan) countRows(rows []uint32) {
	s.matchCount += len(rows)
	const batchSize, prefetchDistance = fieldindex.FacetBatchSize, 2 * fieldindex.FacetBatchSize
	for start := -prefetchDistance; start < len(rows); start += batchSize {
		for _, counter := range s.counters {
			if ahead := start + prefetchDistance; ahead < len(rows) {
				counter.PrefetchRows(rows[ahead:min(len(rows), ahead+batchSize)])
			}
			if start >= 0 {
				counter.CountRows(rows[start:min(len(rows), start+batchSize)])
			}
		}
	}
}

func (s *facetScan) selectCounts() (FacetResult, error) {
	result := FacetResult{Count: s.matchCount, Facets: make([]fieldindex.FacetCounts, len(s.counters))}
	for i, counter := range s.counters {
		for isDone := false; !isDone; {
			if err := s.RunSlice(func() { result.Facets[i], isDone = counter.SelectCounts() }); err != nil {
				return FacetResult{}, err
			}
		}
	}
	return result, nil
}
