package index

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
)

// matchCost is the cost of offering one match to a query's results, in rows of a walk.
const matchCost = 1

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
	*reader
	order   *fieldindex.Order
	results topN[record.Position]
	// orderedWalk is nil if collecting every match is expected to cost less.
	orderedWalk *fieldindex.Walk
	collection  collectionPlan
}

func checkLimit(limit int) error {
	if limit < 1 {
		return fmt.Errorf("limit is %d, expected at least 1", limit)
	}
	return nil
}

// Query returns the positions of the first matches in the requested order.
func (x *Index) Query(ctx context.Context, request QueryRequest) ([]record.Position, error) {
	if err := checkLimit(request.Limit); err != nil {
		return nil, err
	}
	r, err := x.openReader(ctx, &request.Scope, request.estimateScratchBytes())
	if err != nil {
		return nil, err
	}
	q := query{reader: r, results: topN[record.Position]{
		limit: request.Limit, compare: request.Order.Compare,
		getKey: func(position record.Position) record.Key { return position.Key },
	}}
	defer q.close()
	err = q.begin(request.Scope, func() error { return q.plan(&request) })
	complete := false
	if err == nil && q.orderedWalk != nil {
		// A filter that correlates with the order makes the walk run long.
		complete, err = q.walkRows(q.orderedWalk, 2*q.collection.cost, request.Limit, q.offerRows)
	}
	if err == nil && !complete {
		err = q.collectRows(q.collection, q.offerRows)
	}
	if err != nil {
		return nil, err
	}
	if request.Unindexed != nil {
		q.offerUnindexed(&request)
	}
	return q.results.compact(), nil
}

func (q *query) offerUnindexed(request *QueryRequest) {
	for key, fields := range request.Unindexed {
		if !request.Filter.Matches(key, fields) {
			continue
		}
		position := request.Order.GetPosition(key, fields)
		if q.results.accepts(position) && slices.ContainsFunc(request.Ranges, func(keyRange record.Range) bool { return keyRange.Contains(key.Hash()) }) {
			q.results.add(position)
		}
	}
}

func (q *query) plan(request *QueryRequest) (err error) {
	if q.order, err = q.matcher.NewOrder(request.Order); err != nil {
		return err
	}
	q.results.getRank = q.order.GetRank
	if request.After != nil {
		after, err := q.order.NormalizePosition(*request.After)
		if err != nil {
			return fmt.Errorf("invalid After: %w", err)
		}
		q.results.after = &after
	}
	matchCount := q.matcher.Estimate()
	q.results.items = make([]record.Position, 0, min(2*min(request.Limit, record.MaxResultCount), matchCount))
	q.collection = q.planCollection()
	q.collection.cost += matchCost * matchCount
	if walk := q.matcher.NewOrderedWalk(q.order, q.results.after, request.Limit, matchCount); walk.Length <= q.collection.cost {
		q.orderedWalk = walk
	}
	return nil
}

func (q *query) offerRows(rows []uint32) {
	for _, row := range q.order.DropRowsAfter(rows, q.results.getLast()) {
		if position := q.order.GetPosition(row); q.results.accepts(position) {
			q.results.add(fieldindex.ClonePosition(position))
		}
	}
	q.results.compactIfFillable()
	if last := q.results.getLast(); last != nil && q.orderedWalk != nil {
		q.orderedWalk.SetEnd(*last)
	}
}
