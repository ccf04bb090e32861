package client

import (
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
)

// A node of release 0.3.0 drops the parts of a message that it does not know. That would widen a filter, repeat a page
// or half apply a patch. The functions here add lagboundv1.ReleaseKey to such requests, so that it refuses them.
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
	if purge, isPurge := any(request).(*lagboundv1.CreatePurgeRequest); isPurge {
		return any(guardPurge(purge)).(Request)
	}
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

// guardPurge returns a copy of request with the filter in the field that every release reads, marked if necessary.
func guardPurge(request *lagboundv1.CreatePurgeRequest) *lagboundv1.CreatePurgeRequest {
	filter := request.GetFilter()
	if len(filter) == 0 {
		filter = request.GetLegacyFilter()
	}
	guarded := &lagboundv1.CreatePurgeRequest{LegacyFilter: filter, DryRun: request.GetDryRun()}
	if request != nil && request.MaxCount != nil && !request.GetDryRun() {
		// Release 0.5.0 would ignore the limit, but refuses a request that has both filters.
		guarded.Filter, guarded.MaxCount = filter, request.MaxCount
	}
	if hasDroppableParts(&lagboundv1.CreatePurgeRequest{Filter: filter}) {
		guarded.ProtoReflect().SetUnknown(encodeReleaseEntry(guarded, "legacy_filter"))
	}
	return guarded
}

// guardInit returns a marked copy of a request with a field that 0.3.0 and 0.4.0 drop, and any other request as it is.
func guardInit(request *lagboundv1.InitRequest) *lagboundv1.InitRequest {
	if len(request.GetUnindexedFields()) == 0 && len(request.GetExpectedRecordCounts()) == 0 {
		return request
	}
	marked := proto.CloneOf(request)
	proto.Merge(marked, &lagboundv1.InitRequest{
		Schema: &lagboundv1.Schema{Fields: map[string]string{lagboundv1.InitReleaseKey: "int64"}},
	})
	return marked
}

func hasPatchOptions(o *lagboundv1.Operation) bool { return o.GetUpsert() || o.GetReplaceFields() }

// guardOperation returns a marked copy of an operation with a part that 0.3.0 drops, and any other operation as it is.
func guardOperation(o *lagboundv1.Operation) *lagboundv1.Operation {
	needsMark := hasPatchOptions(o)
	for _, value := range o.GetFields() {
		needsMark = needsMark || value.GetKeywordList() != nil
	}
	if !needsMark {
		return o
	}
	marked := &lagboundv1.Operation{
		Op: o.Op, Id: o.Id, Fields: o.Fields, Embedding: o.Embedding, Payload: o.Payload, IfVersion: o.IfVersion,
		ClearEmbedding: o.ClearEmbedding, ClearPayload: o.ClearPayload,
		Upsert: o.Upsert, ReplaceFields: o.ReplaceFields,
	}
	marked.ProtoReflect().SetUnknown(operationMark)
	return marked
}

// decodeOperationError explains the error with which 0.3.0 refuses the mark of a patch's options.
func decodeOperationError(operation *lagboundv1.Operation, message *lagboundv1.Error) *Error {
	if hasPatchOptions(operation) && message.Code == InvalidArgument && strings.Contains(message.Message, lagboundv1.ReleaseKey) {
		return newError(InvalidArgument, "%s: a node refused the key %s", record.UpgradeRequiredMessage, lagboundv1.ReleaseKey)
	}
	return decodeError(message)
}
