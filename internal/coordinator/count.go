package coordinator

import (
	"context"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/routing"
	"github.com/lagbound/lagbound/internal/coordinator/request"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// Count counts the records that match a filter.
func (c *Coordinator) Count(ctx context.Context, message *lagboundv1.CountRequest) (*lagboundv1.CountResponse, error) {
	session, err := c.startSession()
	if err != nil {
		return nil, err
	}
	selection, err := request.ParseSelection(session.schema, message)
	if err != nil {
		return nil, err
	}
	return session.countMatches(ctx, &selection)
}

// countByFilter is Count for a filter that is already validated.
func (c *Coordinator) countByFilter(ctx context.Context, filter record.Filter) (uint64, error) {
	session, err := c.startSession()
	if err != nil {
		return 0, err
	}
	response, err := session.countMatches(ctx, &request.Selection{Filter: filter, EncodedFilter: filter.Encode()})
	return response.GetCount(), err
}

func (s *session) countMatches(ctx context.Context, selection *request.Selection) (*lagboundv1.CountResponse, error) {
	// Counted rows are not validated against the base store, so only an index that
	// has caught up counts no deleted record.
	selection.Strong = true
	var resolved *request.Selection
	response := &lagboundv1.CountResponse{}
	missingShards, err := s.runWithText(ctx, selection,
		func(ctx context.Context, assignments []routing.Assignment) (err error) {
			resolved, err = s.resolveTextFilter(ctx, assignments, selection, func(selection *request.Selection) (bool, error) {
				var failures []routing.Failure
				response.Count, failures = s.gatherCounts(ctx, selection, assignments)
				return response.Count > 0, s.checkFailures(failures)
			})
			return err
		})
	if err != nil {
		return nil, err
	}
	response.TextMatch, response.Corrections, response.IncompleteTerms = describeTextMatch(resolved)
	response.MissingShards = missingShards
	response.MissingRanges, response.MissingShardsUnconfirmed = s.missing.ranges, s.missing.isUnconfirmed
	return response, nil
}

// gatherCounts returns the number of matches outside the ranges that failed.
func (s *session) gatherCounts(
	ctx context.Context, selection *request.Selection, assignments []routing.Assignment,
) (count uint64, failures []routing.Failure) {
	gather := routing.Gather[uint64]{
		Router: s.router, PassesBarrier: true, CallTimeout: s.indexTimeout, RetryTimeout: s.retryTimeout,
		NewCall: func(ranges []record.Range) routing.Call[uint64] {
			return routing.NewCall(routing.CountMethod, &peerpb.CountRequest{Scope: newScope(selection, ranges)},
				func(response *peerpb.CountResponse) (uint64, error) { return response.Count, nil })
		},
	}
	parts, failures := gather.Run(ctx, assignments)
	for _, part := range parts {
		count += part.Response
	}
	return count, failures
}
