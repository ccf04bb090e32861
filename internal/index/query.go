package index

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"unsafe"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
	"github.com/lagbound/lagbound/internal/index/rowtable"
)

// matchCost is the cost of offering one match to a query's results, in rows of a walk.
const matchCost = 1

// minOfferedRows is enough rows for their cache misses to overlap.
const minOfferedRows = 64

// positionBytes covers one unit of a query's Limit: two positions, their ranks and a key.
const positionBytes = 240

// QueryRequest asks for the first Limit rows of a scope that follow After.
type QueryRequest struct {
	Scope
	Order record.Order
	// After is nil for the first page.
	After *record.Position
	Limit int
	// Unindexed, if not nil, yields further versions of records to consider.
	Unindexed iter.Seq2[record.Key, record.Fields]
	// IsMaintenance exempts the query from Config.ScanBudget, so that clients' reads can
	// neither delay nor fail the index's writer. The caller bounds the number of such queries.
	IsMaintenance bool
}

// query is the state of one call of Query.
type query struct {
	*rowtable.Reader
	order   *fieldindex.Order
	results rowtable.TopN[record.Position]
	// setWalkEnd, if not nil, ends the current walk at the last result.
	setWalkEnd func(last record.Position)
	matchCount int
	collection rowtable.CollectionPlan
	// firstWalk is that of the first sort key.
	firstWalk *fieldindex.Walk
}

// Query returns the positions of the first matches in the requested order.
func (x *Index) Query(ctx context.Context, request QueryRequest) ([]record.Position, error) {
	if err := rowtable.CheckLimit(request.Limit); err != nil {
		return nil, err
	}
	r, err := x.rows.OpenReader(ctx, &request.Scope, request.estimateQueryBytes())
	if err != nil {
		return nil, err
	}
	q := query{Reader: r, results: rowtable.TopN[record.Position]{
		Limit: request.Limit, Compare: request.Order.Compare,
		GetKey: func(position record.Position) record.Key { return position.Key },
	}}
	defer q.Close()
	err = q.Begin(request.Scope, func() error { return q.plan(&request) })
	complete := false
	if err == nil {
		complete, err = q.walkSortKeys()
	}
	if q.setWalkEnd = nil; err == nil && !complete {
		err = q.CollectRows(q.collection, q.offerRows)
	}
	if err != nil {
		return nil, err
	}
	if request.Unindexed != nil {
		q.offerUnindexed(&request)
	}
	return q.results.Compact(), nil
}

func (q *query) offerUnindexed(request *QueryRequest) {
	for key, fields := range request.Unindexed {
		if !request.Filter.MatchesFields(key, fields) {
			continue
		}
		position := request.Order.GetPosition(key, fields)
		if q.results.Accepts(position) && slices.ContainsFunc(request.Ranges, func(keyRange record.Range) bool {
			return keyRange.Contains(key.Hash())
		}) {
			q.results.Add(position)
		}
	}
}

func (q *query) plan(request *QueryRequest) (err error) {
	if q.order, err = q.Matcher.NewOrder(request.Order); err != nil {
		return err
	}
	q.results.GetRank = q.order.GetRank
	if request.After != nil {
		after, err := q.order.NormalizePosition(*request.After)
		if err != nil {
			return fmt.Errorf("invalid After: %w", err)
		}
		q.results.After = &after
	}
	q.matchCount = q.Matcher.Estimate()
	q.results.Grow(min(2*min(request.Limit, record.MaxResultCount), q.matchCount))
	q.collection = q.PlanCollection()
	q.collection.Cost += matchCost * q.matchCount
	q.firstWalk = q.newKeyWalk(0, q.results.After)
	return nil
}

func (q *query) offerRows(rows []uint32) {
	// Each chunk tightens the bound by which the next one drops rows before it reads their keys.
	for chunk := range slices.Chunk(rows, max(minOfferedRows, q.results.Limit)) {
		for _, row := range q.order.DropRowsAfter(chunk, q.results.GetLast()) {
			if position := q.order.GetPosition(row); q.results.Accepts(position) {
				q.results.Add(fieldindex.ClonePosition(position))
			}
		}
		q.results.CompactIfFillable()
	}
	if last := q.results.GetLast(); last != nil && q.setWalkEnd != nil {
		q.setWalkEnd(*last)
	}
}

func (r *QueryRequest) estimateQueryBytes() int {
	if r.IsMaintenance {
		return 0
	}
	resultBytes := positionBytes
	if r.Order.HasField {
		resultBytes += 2 * record.MaxKeywordBytes
	}
	resultBytes += len(r.Order.TieBreakers) * 2 * (record.MaxKeywordBytes + int(unsafe.Sizeof(record.TieValues{})))
	return r.EstimateScratchBytes() + r.Limit*resultBytes
}
