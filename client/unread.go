package client

import (
	"unsafe"

	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// A message cannot distinguish a part that was not read from one that is absent. So the
// client sets an unread part to an empty value with a known address, which assignment
// preserves. The values have no capacity, so nothing is ever written to that address.
var (
	unreadEmbedding = unsafe.Slice(new(float32), 0)
	unreadPayload   = unsafe.String(new(byte), 0)
)

func isUnreadEmbedding(embedding []float32) bool {
	return unsafe.SliceData(embedding) == unsafe.SliceData(unreadEmbedding)
}

func isUnreadPayload(payload string) bool {
	return unsafe.StringData(payload) == unsafe.StringData(unreadPayload)
}

// markUnreadEmbeddings marks the embeddings of the non-nil records, unless withEmbedding is set.
func markUnreadEmbeddings(withEmbedding bool, records ...*lagboundv1.Record) {
	for _, record := range records {
		if record != nil && !withEmbedding {
			record.Embedding = unreadEmbedding
		}
	}
}

// markUnreadParts marks the parts that change omits in a response to request.
func markUnreadParts(request *lagboundv1.ReadChangesRequest, change *lagboundv1.Change) {
	if change.GetDeleted() || change.GetRecord() == nil {
		return
	}
	markUnreadEmbeddings(request.GetWithEmbedding() && change.EmbeddingChanged, change.Record)
	if !request.GetWithPayload() || change.Superseded {
		change.Record.Payload, change.Record.PayloadOmitted = unreadPayload, true
	}
}

// keepUnreadParts converts a put that has an unread part to a patch of all its other parts.
// It returns any other operation as it is.
func keepUnreadParts(operation *lagboundv1.Operation) *lagboundv1.Operation {
	keepsEmbedding, keepsPayload := isUnreadEmbedding(operation.GetEmbedding()), isUnreadPayload(operation.GetPayload())
	if operation.GetOp() != lagboundv1.OperationKind_OPERATION_KIND_PUT || !keepsEmbedding && !keepsPayload {
		return operation
	}
	patch := proto.CloneOf(operation)
	patch.Op, patch.Upsert, patch.ReplaceFields = lagboundv1.OperationKind_OPERATION_KIND_PATCH, true, true
	patch.ClearEmbedding = len(patch.Embedding) == 0 && !keepsEmbedding
	patch.ClearPayload = patch.Payload == "" && !keepsPayload
	return patch
}
