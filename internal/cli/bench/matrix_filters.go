package bench

import (
	"context"
	"fmt"
	"slices"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/cli/bench/model"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

// largeK is also the number of records that a paged query reads.
const largeK = 100

// FilterRow is the latency of the reads under one filter class.
type FilterRow struct {
	Class      string                   `json:"class"`
	MatchCount int64                    `json:"match_count"`
	Count      ByProtocol[RequestStats] `json:"count"`
	FirstPage  ByProtocol[RequestStats] `json:"first_page"`
	LaterPages ByProtocol[RequestStats] `json:"later_pages"`
	Searches   []SearchCell             `json:"searches"`
}

// SearchCell is the latency and recall of the searches for K records. Recall is nil if no record matches.
type SearchCell struct {
	K       int                      `json:"k"`
	Recall  *float64                 `json:"recall"`
	Latency ByProtocol[RequestStats] `json:"latency"`
}

// filterRun measures one class against the model's answers.
type filterRun struct {
	matrixRun
	class      workload.FilterClass
	matchCount int64
	// neighbors has the largeK nearest listings of the first searches.
	neighbors [][]model.Neighbor
	// prices has the largeK lowest prices, in order.
	prices []int64
}

func (m matrixRun) measureFilters(ctx context.Context) (rows []FilterRow, err error) {
	if count := m.model.GetUnresolvedCount(); count > 0 {
		return nil, fmt.Errorf("%d writes have an unknown outcome; expected 0, because the answers are compared exactly", count)
	}
	// After the lag bound, a bounded read must cover every write.
	coveredTime := time.Now().Add(m.lagBound)
	classes := m.generator.BuildFilterClasses(0.00001, 0.0001, 0.001, 0.01, 0.1, 0.5)
	var searches []model.Search
	queries := m.listRecallQueries()
	for _, class := range classes {
		searches = append(searches, model.BuildSearches(class.Filter, queries)...)
	}
	neighbors, err := m.model.FindNearest(ctx, searches, largeK)
	if err != nil {
		return nil, err
	}
	concurrent.Sleep(ctx, time.Until(coveredTime))
	for i, class := range classes {
		lowestPrices, matchCount := m.model.FindLowestPrices(class.Filter, largeK)
		row, err := filterRun{m, class, matchCount, neighbors[i*len(queries):][:len(queries)], lowestPrices}.measureRow(ctx)
		if err != nil {
			return rows, err
		}
		rows = append(rows, row)
	}
	return rows, nil
}

func (f filterRun) measureRow(ctx context.Context) (FilterRow, error) {
	countName, queryName := f.class.Name+" count", f.class.Name+" query"
	if err := f.runCell(ctx, countName, func(target target, _ int) error { return f.sendCount(ctx, target) }); err != nil {
		return FilterRow{}, err
	}
	if err := f.runCell(ctx, queryName, func(target target, _ int) error { return f.readPages(ctx, target) }); err != nil {
		return FilterRow{}, err
	}
	row := FilterRow{
		Class: f.class.Name, MatchCount: f.matchCount,
		Count: f.getCell(countName), FirstPage: f.getCell(queryName), LaterPages: f.getCell(queryName + laterPageSuffix),
	}
	for _, k := range []int{recallK, largeK} {
		cell, err := f.measureSearches(ctx, k)
		if err != nil {
			return row, err
		}
		row.Searches = append(row.Searches, cell)
	}
	return row, nil
}

func (f filterRun) sendCount(ctx context.Context, target target) error {
	request := &lagboundv1.CountRequest{Filter: f.class.Filter.ToProto()}
	return f.sendRead(ctx, target.requestType, time.Now(), func(ctx context.Context) (func(model.Read) error, error) {
		response, err := target.Count(ctx, request)
		return func(model.Read) error {
			if int64(response.GetCount()) != f.matchCount {
				return fmt.Errorf("count of class %q is %d; expected %d", f.class.Name, response.GetCount(), f.matchCount)
			}
			return nil
		}, err
	})
}

// laterPageSuffix extends the request type of every page but the first.
const laterPageSuffix = " with cursor"

// readPages reads the largeK cheapest listings, queryLimit at a time.
func (f filterRun) readPages(ctx context.Context, target target) error {
	query, requestType := buildQuery(&model.Request{Filter: f.class.Filter, Limit: queryLimit}), target.requestType
	var records []*lagboundv1.Record
	for range largeK / queryLimit {
		err := f.sendRead(ctx, requestType, time.Now(), func(ctx context.Context) (func(model.Read) error, error) {
			response, err := target.Query(ctx, query)
			return func(read model.Read) error {
				records, query.Cursor = append(records, response.GetRecords()...), response.GetNextCursor()
				return read.CheckResults(&model.Request{Filter: f.class.Filter, Limit: largeK}, records)
			}, err
		})
		if err != nil {
			return err
		}
		if requestType = target.requestType + laterPageSuffix; query.GetCursor() == "" {
			break
		}
	}
	hasPrice := func(record *lagboundv1.Record, price int64) bool {
		return workload.DecodeFields(record.GetFields()).Price == price
	}
	if !slices.EqualFunc(records, f.prices, hasPrice) {
		f.reportViolation(
			fmt.Errorf("incomplete result: the %d records in the pages of class %q do not have the %d lowest prices",
				len(records), f.class.Name, len(f.prices)))
	}
	return nil
}

// measureSearches uses a new embedding for each search, and computes recall from the first ones.
func (f filterRun) measureSearches(ctx context.Context, k int) (SearchCell, error) {
	name, resultCount := fmt.Sprintf("%s k=%d", f.class.Name, k), int(min(int64(k), f.matchCount))
	var hitCount, expectedCount int
	err := f.runCell(ctx, name, func(target target, index int) error {
		request := &model.Request{Filter: f.class.Filter, Embedding: f.computeRecallQuery(index), Limit: k}
		records, err := f.sendSearchRequest(ctx, target, time.Now(), request)
		if err != nil {
			return err
		}
		f.checkResultCount(f.class.Name, records, resultCount)
		if index < len(f.neighbors) {
			hitCount += countHits(records, listDistances(f.neighbors[index][:resultCount]))
			expectedCount += resultCount
		}
		return nil
	})
	return SearchCell{K: k, Recall: computeRecall(hitCount, expectedCount), Latency: f.getCell(name)}, err
}
