package coordinator

import (
	"context"
	"slices"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/control/routing"
	"github.com/lagbound/lagbound/internal/coordinator/request"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// queryRanking ranks records by position. It is immutable during a query.
type queryRanking struct{ *request.Query }

func (r queryRanking) newRequest(ranges []record.Range, plan scan) *peerpb.QueryRequest {
	message := &peerpb.QueryRequest{
		Scope: newScope(&r.Selection, ranges), Descending: r.Order.Descending, Limit: uint32(plan.limit),
	}
	message.Scope.Attachment = plan.attachment
	if r.Order.HasField {
		message.OrderField, message.OrderExtension = new(uint32(r.Order.Field)), r.Order.EncodeExtension()
	}
	if r.Cursor != nil {
		message.After = r.Cursor.Position.Append(nil)
	}
	if r.Cursor != nil {
		for _, watermark := range r.Cursor.Watermarks {
			if slices.ContainsFunc(ranges, watermark.Range.ToRange().Overlaps) {
				message.Scope.MinWatermarks = append(message.Scope.MinWatermarks, watermark)
			}
		}
	}
	return message
}

func (r queryRanking) newScanCall(ranges []record.Range, plan scan) routing.Call[scanReply] {
	return routing.NewCall(routing.QueryMethod, r.newRequest(ranges, plan), plan.decodeQueryResponse)
}

func (s scan) decodeQueryResponse(response *peerpb.QueryResponse) (scanReply, error) {
	reply := scanReply{scan: s, watermarks: response.Watermarks, startToken: response.StartToken, profile: response.Profile}
	reply.records, reply.candidates = response.Records, make([]rank, 0, min(s.limit, len(response.Positions)/record.KeySize))
	decoder := wire.NewDecoder(response.Positions)
	for decoder.HasMore() {
		reply.candidates = append(reply.candidates, rank{Position: record.ReadPosition(&decoder)})
	}
	if decoder.Err() != nil {
		return scanReply{}, newMalformedResponseError("query candidates")
	}
	return reply, nil
}

func (r queryRanking) compareRanks(a, b rank) int { return r.Order.Compare(a.Position, b.Position) }

func (r queryRanking) rankRecord(key record.Key, base record.Record, _ *peerpb.StoredRecord) (rank, bool) {
	position := r.Order.GetPosition(key, base.Fields)
	isAfterCursor := r.Cursor == nil || r.Order.Compare(position, r.Cursor.Position) > 0
	return rank{Position: position}, isAfterCursor && r.Filter.Matches(key, &base)
}

// isResultFinal keeps a record that moved beyond the frontier from ending a page:
// its position would become a cursor that skips the unread candidates.
func (r queryRanking) isResultFinal(last, frontier rank, _ readProgress) (bool, error) {
	return r.compareRanks(last, frontier) <= 0, nil
}

// Query returns one page of the records that match a filter.
func (c *Coordinator) Query(ctx context.Context, message *lagboundv1.QueryRequest) (*lagboundv1.QueryResponse, error) {
	ctx = peerpb.WithStartTime(ctx, time.Now())
	session, err := c.startSession()
	if err != nil {
		return nil, err
	}
	defer session.memory.release()
	query, err := request.ParseQuery(session.schema, session.clusterID, message)
	if err != nil {
		return nil, err
	}
	// Otherwise a record edited just before paging began could move behind the
	// cursor when the index catches up.
	query.Strong = query.Strong || query.Order.HasField && query.Cursor == nil
	session.projection = query.Projection
	session.classifyQuery(query.Limit, false, !query.Summary.IsEmpty())
	session.startProfiler(ctx, message.Profile)
	var page *collector
	var summary *lagboundv1.FacetsResponse
	resolved, response := *query, &lagboundv1.QueryResponse{}
	response.MissingShards, err = session.runWithText(ctx, &query.Selection,
		func(ctx context.Context, assignments []routing.Assignment) error {
			selection, err := session.resolveTextFilter(ctx, assignments, &query.Selection,
				func(selection *request.Selection) (_ bool, err error) {
					page = session.newQueryCollector(query, selection, message.WithEmbedding)
					summary, err = session.summarizeMatches(ctx, assignments, selection, &query.Summary,
						func() error { return page.collect(ctx, assignments) })
					return len(page.hits) > 0, err
				})
			resolved.Selection = *selection
			return err
		})
	if err != nil {
		return nil, err
	}
	response.MissingRanges, response.MissingShardsUnconfirmed = session.missing.ranges, session.missing.isUnconfirmed
	response.TextMatch, response.Corrections, response.IncompleteTerms = describeTextMatch(&resolved.Selection)
	response.Count, response.Facets, response.IncompleteFacets, response.Estimated = describeSummary(&query.Summary, summary)
	response.NextCursor = encodeNextCursor(&resolved, page)
	if response.Records, err = session.convertHits(ctx, page.hits); err != nil {
		return nil, err
	}
	if message.Profile {
		response.Profile = session.profiler.BuildProfile()
	}
	return response, nil
}

// newQueryCollector returns a collector for query with the resolved selection.
func (s *session) newQueryCollector(query *request.Query, selection *request.Selection, withEmbedding bool) *collector {
	resolved := *query
	resolved.Selection = *selection
	return &collector{
		session: s, ranking: queryRanking{&resolved}, callTimeout: s.indexTimeout, awaitsIndex: query.Strong,
		read: baseRead{withEmbedding: withEmbedding}, textFilter: selection.TextFilter,
		resultLimit: query.Limit, firstBatchSize: query.Limit, firstScanLimit: query.Limit + max(4, query.Limit/8),
	}
}

// encodeNextCursor returns "" if no record follows the collected page.
func encodeNextCursor(query *request.Query, page *collector) string {
	if !page.hasUntakenCandidates() && page.matchCount <= query.Limit {
		return ""
	}
	cursor := request.Cursor{Position: page.hits[query.Limit-1].Position}
	if query.Cursor != nil {
		cursor.Watermarks = query.Cursor.Watermarks
	} else if query.Strong {
		cursor.Watermarks = page.watermarks
	}
	return query.EncodeCursor(cursor)
}
