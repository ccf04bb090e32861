package client

import (
	"context"
	"strings"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/admission"
)

// queryShedders keeps the index queries that the cluster would refuse in the client. A refusal costs a node up to
// a tenth of a query, so the retries of an overload would otherwise take most of its CPU time.
type queryShedders [admission.QueryClassCount]admission.Shedder

// findShedder returns nil unless request needs all shards. The refusal of a key read says nothing about other keys.
func (s *queryShedders) findShedder(request any) *admission.Shedder {
	switch request := request.(type) {
	case *lagboundv1.SearchRequest:
		return &s[admission.ClassifyQuery(int(request.GetK()), request.GetExact(), request.GetCount() || len(request.GetFacets()) > 0)]
	case *lagboundv1.QueryRequest:
		return &s[admission.ClassifyQuery(int(request.GetLimit()), false, request.GetCount() || len(request.GetFacets()) > 0)]
	case *lagboundv1.CountRequest, *lagboundv1.FacetsRequest:
		return &s[admission.SummaryQueries]
	}
	return nil
}

// isSaturation reports whether failure predicts the refusal of other queries of shedder. The sizes of plain
// queries differ widely, so one that lacks memory says nothing about the next.
func (s *queryShedders) isSaturation(shedder *admission.Shedder, failure *Error) bool {
	return failure.Code == Overloaded &&
		(shedder != &s[admission.PlainQueries] || strings.Contains(failure.Message, admission.QueryQueueName))
}

// sendUnlessShed is sendGatedAttempt, unless the cluster has lately refused too many queries of the same class.
func (r *rpc[Request, Response]) sendUnlessShed(ctx context.Context) outcome[Response] {
	shedder := r.client.queryShedders.findShedder(r.request)
	if shedder == nil {
		return r.sendGatedAttempt(ctx)
	}
	if shedder.HasExcessRefusals(time.Now()) {
		failure := newError(Overloaded, "not sent, because the cluster is refusing many of this client's queries")
		failure.RetryAfter = admission.ShedRetryDelay
		return outcome[Response]{failure: failure}
	}
	result := r.sendGatedAttempt(ctx)
	if result.failure == nil {
		shedder.Record(time.Now(), 1)
	} else if r.client.queryShedders.isSaturation(shedder, result.failure) {
		shedder.Record(time.Now(), 0)
	}
	return result
}

// isClusterOverloaded reports whether r will probably wait in a queue, at any endpoint. Health checks wait there too,
// so most hedges would be needless, and would add to the overload.
func (r *rpc[Request, Response]) isClusterOverloaded() bool {
	shedder := r.client.queryShedders.findShedder(r.request)
	return shedder != nil && shedder.HasRecentRefusals(time.Now())
}
