package client

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// A node of release 0.3.0 drops the parts of a message that it does not know. That would widen a filter, repeat a page
// or clear a field. The functions here add lagboundv1.ReleaseKey to such requests, so that it refuses them.
// The key is an unknown field of a shallow copy, which is marshaled like one more entry of the map.

var operationMark = encodeReleaseEntry(&lagboundv1.Operation{}, "fields")

// encodeReleaseEntry returns the wire form of an entry with ReleaseKey and no value in a map of message.
func encodeReleaseEntry(message proto.Message, mapName string) []byte {
	field := message.ProtoReflect().Descriptor().Fields().ByTextName(mapName)
	entry := protowire.AppendTag(nil, field.MapKey().Number(), protowire.BytesType)
	entry = protowire.AppendString(entry, lagboundv1.ReleaseKey)
	return protowire.AppendBytes(protowire.AppendTag(nil, field.Number(), protowire.BytesType), entry)
}

type filteredRequest interface {
	proto.Message
	GetFilter() Filter
}

func hasDroppableParts(request filteredRequest) bool {
	for _, condition := range request.GetFilter() {
		if condition != nil && (condition.All != nil || condition.Exists != nil || condition.AnyOf != nil) {
			return true
		}
	}
	search, _ := request.(*lagboundv1.SearchRequest)
	return search.GetCursor() != "" || search.GetGroupBy() != nil
}

// guardFilter returns a marked copy of a request with a part that 0.3.0 drops, and any other request as it is.
func guardFilter[Request any](request Request) Request {
	filtered, hasFilter := any(request).(filteredRequest)
	if !hasFilter || !hasDroppableParts(filtered) {
		return request
	}
	marked := filtered.ProtoReflect().New()
	for field, value := range filtered.ProtoReflect().Range {
		marked.Set(field, value)
	}
	marked.SetUnknown(encodeReleaseEntry(filtered, "filter"))
	return marked.Interface().(Request)
}

// guardLists returns a marked copy of an operation that has a keyword list, and any other operation as it is.
func guardLists(o *lagboundv1.Operation) *lagboundv1.Operation {
	for _, value := range o.GetFields() {
		if value.GetKeywordList() != nil {
			marked := &lagboundv1.Operation{
				Op: o.Op, Id: o.Id, Fields: o.Fields, Embedding: o.Embedding, Payload: o.Payload, IfVersion: o.IfVersion,
				ClearEmbedding: o.ClearEmbedding, ClearPayload: o.ClearPayload,
				Upsert: o.Upsert, ReplaceFields: o.ReplaceFields,
			}
			marked.ProtoReflect().SetUnknown(operationMark)
			return marked
		}
	}
	return o
}
