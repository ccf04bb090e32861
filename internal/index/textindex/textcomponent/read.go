package textcomponent

import (
	"context"
	"math"

	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/internal/index/textindex"
	"github.com/lagbound/lagbound/internal/index/textindex/textquery"
)

// The costs from which a read chooses between its two plans, in nanoseconds.
const (
	// listNanoseconds is for one term in one segment, and testNanoseconds for the filter on a match of the text.
	listNanoseconds, testNanoseconds = 1000, 15
	// scoreNanoseconds is for one row of the filter that is looked up in the text.
	scoreNanoseconds = 150
)

// Request selects the rows of a scope whose text matches a query.
type Request struct {
	rowtable.Scope
	Query textquery.Query
}

// read either tests the filter on the matches of the text, or scores the rows of a selective filter.
type read struct {
	rows *rowtable.Reader
	text *textindex.Reader
	// filterPlan is nil if the text leads.
	filterPlan *rowtable.CollectionPlan
	scores     []float64
}

// runRead calls run once rows has begun. The read ends after about resultLimit matches.
func (c *Component) runRead(rows *rowtable.Reader, query textquery.Query, resultLimit int, run func(*read) error) error {
	text, err := c.index.OpenReader(query)
	if err != nil {
		return err
	}
	defer text.Close()
	r := &read{rows: rows, text: text}
	if err := rows.RunSlice(func() { c.choosePlan(r, query.CountTerms(), resultLimit) }); err != nil {
		return err
	}
	return run(r)
}

func (c *Component) choosePlan(r *read, termCount, resultLimit int) {
	if r.rows.Matcher.MatchesAll() {
		return
	}
	// A search keeps several times as many rows as it returns, while its minimum score rises.
	const keptRowsPerResult = 8
	filterCount := float64(max(1, r.rows.Matcher.Estimate()))
	maxTestCount := keptRowsPerResult * float64(resultLimit) * float64(c.environment.Rows.Columns.GetRowCount()) / filterCount
	listCost, filterCost := float64(listNanoseconds*termCount*c.index.GetStats().SegmentCount), scoreNanoseconds*filterCount
	if filterCost >= listCost+testNanoseconds*maxTestCount {
		return
	}
	plan := r.rows.PlanCollection()
	filterCost += float64(rowtable.WalkRowNanoseconds * plan.Cost)
	if filterCost < listCost+testNanoseconds*min(maxTestCount, float64(r.text.EstimateMatches())) {
		r.filterPlan = &plan
	}
}

func (r *read) getScope() textindex.Scope {
	return textindex.Scope{RunSlice: r.rows.RunSlice, Filter: r.rows.Matcher}
}

// scoreRows compacts rows to the matches of the text, and returns their scores too.
func (r *read) scoreRows(rows []uint32) (matches []uint32, scores []float64) {
	r.scores = append(r.scores[:0], make([]float64, len(rows))...)
	r.text.ScoreRows(rows, r.scores)
	matches, scores = rows[:0], r.scores[:0]
	for i, score := range r.scores {
		if score > 0 {
			matches, scores = append(matches, rows[i]), append(scores, score)
		}
	}
	return matches, scores
}

func (r *read) collectDistinctRows(consume rowtable.RowConsumer) error {
	if r.filterPlan == nil {
		return r.text.VisitMatches(r.getScope(), func(rows []uint32) { consume(r.rows.SelectNewRows(rows)) })
	}
	return r.rows.CollectDistinctRows(*r.filterPlan, func(rows []uint32) {
		matches, _ := r.scoreRows(rows)
		consume(matches)
	})
}

// CollectDistinctRows is rowtable.Reader.CollectDistinctRows for the rows that also match query, as facets need.
// rows must have begun with BeginDistinct, and its scratch memory must include textindex.Index.EstimateReaderBytes.
func (c *Component) CollectDistinctRows(rows *rowtable.Reader, query textquery.Query, consume rowtable.RowConsumer) error {
	return c.runRead(rows, query, math.MaxInt, func(r *read) error { return r.collectDistinctRows(consume) })
}

// Count counts each key at most once, and every key that matches throughout the call.
func (c *Component) Count(ctx context.Context, request Request) (count int, err error) {
	table, scratchBytes := c.environment.Rows, request.EstimateScratchBytes()+c.index.EstimateReaderBytes(true)
	if err := table.RunShortRead(func() error { scratchBytes += table.EstimateRowSetBytes(); return nil }); err != nil {
		return 0, err
	}
	rows, err := table.OpenReader(ctx, &request.Scope, scratchBytes)
	if err != nil {
		return 0, err
	}
	defer rows.Close()
	if err := rows.BeginDistinct(request.Scope, func() error { return nil }); err != nil {
		return 0, err
	}
	err = c.runRead(rows, request.Query, math.MaxInt, func(r *read) (err error) {
		if r.filterPlan != nil {
			return r.collectDistinctRows(func(rows []uint32) { count += len(rows) })
		}
		count, err = r.text.CountMatches(r.getScope())
		return err
	})
	return count, err
}
