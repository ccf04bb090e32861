package client

import (
	"context"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// NewUpdateOperation returns the operation that writes back a record that was read
// and then modified. It replaces the fields and the payload. It keeps the stored
// embeddings that modified lacks, and a payload that ReadChanges omitted.
// It fails with VersionConflict or NotFound if the record has changed since the read.
func NewUpdateOperation(modified *lagboundv1.Record) *lagboundv1.Operation {
	patch := &lagboundv1.Operation{
		Op: lagboundv1.OperationKind_OPERATION_KIND_PATCH, Id: modified.GetId(), IfVersion: new(modified.GetVersion()),
		Fields: modified.GetFields(), ReplaceFields: true, Embedding: modified.GetEmbedding(), Embeddings: modified.GetEmbeddings(),
		Payload: modified.GetPayload(), ClearPayload: modified.GetPayload() == "" && !modified.GetPayloadOmitted(),
	}
	return patch.KeepUnreadParts()
}

// Update applies NewUpdateOperation(modified). It is retried like a Write.
func (c *Client) Update(ctx context.Context, modified *lagboundv1.Record) (*lagboundv1.PatchResponse, error) {
	return c.writePatch(ctx, NewUpdateOperation(modified), "")
}
