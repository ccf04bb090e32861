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
	summary, err := request.ParseSummary(session.schema, true, nil, message.SampleSize)
	if err != nil {
		return nil, err
	}
	result, err := session.summarizeSelection(ctx, &selection, &summary)
	if err != nil {
		return nil, err
	}
	return &lagboundv1.CountResponse{
		Count: result.Count, Estimated: result.Estimated,
		TextMatch: result.TextMatch, Corrections: result.Corrections, IncompleteTerms: result.IncompleteTerms,
		MissingRanges: result.MissingRanges, MissingShards: result.MissingShards,
		MissingShardsUnconfirmed: result.MissingShardsUnconfirmed,
	}, nil
}

// countByFilter is Count for a filter that is already validated.
func (c *Coordinator) countByFilter(ctx context.Context, filter record.Filter) (uint64, error) {
	session, err := c.startSession()
	if err != nil {
		return 0, err
	}
	selection := &request.Selection{Filter: filter, EncodedFilter: filter.Encode()}
	result, err := session.summarizeSelection(ctx, selection, &request.Summary{HasCount: true})
	return result.GetCount(), err
}

// gatherCounts returns the number of matches outside the ranges that failed. sampleSize is 0 for an exact count.
func (s *session) gatherCounts(
	ctx context.Context, selection *request.Selection, assignments []routing.Assignment, sampleSize uint32,
) (count uint64, failures []routing.Failure) {
	gather := routing.Gather[*peerpb.CountResponse]{
		Router: s.router, PassesBarrier: true, CallTimeout: s.indexTimeout, RetryTimeout: s.retryTimeout,
		NewCall: func(ranges []record.Range) routing.Call[*peerpb.CountResponse] {
			message := &peerpb.CountRequest{Scope: newMatchScope(selection, ranges), SampleSize: sampleSize}
			return routing.NewCall(routing.CountMethod, message,
				func(response *peerpb.CountResponse) (*peerpb.CountResponse, error) { return response, nil })
		},
	}
	parts, failures := gather.Run(ctx, assignments)
	for _, part := range parts {
		count += part.Response.Count
		s.profiler.addCall(part.Node, part.Response.Profile)
	}
	return count, failures
}
