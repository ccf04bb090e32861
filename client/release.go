package client

import (
	"maps"

	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// A node of release 0.3.0 drops the parts of a message that it does not know. That would widen a filter, repeat a page
// or clear a field. The functions here add lagboundv1.ReleaseKey to such requests, so that it refuses them.

type filteredRequest interface {
	proto.Message
	GetFilter() Filter
}

// guardFilter returns a marked copy of a request whose filter has All or Exists, and any other request as it is.
func guardFilter[Request any](request Request) Request {
	filtered, hasFilter := any(request).(filteredRequest)
	if !hasFilter {
		return request
	}
	for _, condition := range filtered.GetFilter() {
		if condition != nil && (condition.All != nil || condition.Exists != nil || condition.AnyOf != nil) {
			marked := proto.Clone(filtered).(filteredRequest)
			marked.GetFilter()[lagboundv1.ReleaseKey] = &lagboundv1.Condition{}
			return marked.(Request)
		}
	}
	return request
}

// guardSearch returns a marked copy of a search that has a Cursor or GroupBy, and any other search as it is.
func guardSearch(request *lagboundv1.SearchRequest) *lagboundv1.SearchRequest {
	if request.GetCursor() == "" && request.GetGroupBy() == nil {
		return request
	}
	marked := &lagboundv1.SearchRequest{Filter: Filter{lagboundv1.ReleaseKey: {}}}
	proto.Merge(marked, request)
	return marked
}

// guardLists returns a marked copy of an operation that has a keyword list, and any other operation as it is.
func guardLists(o *lagboundv1.Operation) *lagboundv1.Operation {
	for _, value := range o.GetFields() {
		if value.GetKeywordList() != nil {
			fields := maps.Clone(o.Fields)
			fields[lagboundv1.ReleaseKey] = Null()
			// proto.Clone would also copy the embedding and the values.
			return &lagboundv1.Operation{
				Op: o.Op, Id: o.Id, Fields: fields, Embedding: o.Embedding, Payload: o.Payload, IfVersion: o.IfVersion,
				ClearEmbedding: o.ClearEmbedding, ClearPayload: o.ClearPayload,
				Upsert: o.Upsert, ReplaceFields: o.ReplaceFields,
			}
		}
	}
	return o
}
