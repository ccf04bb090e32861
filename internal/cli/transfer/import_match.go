package transfer

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/coordinator/request"
)

// verifySkipped rejects each skipped row that has its record's source version and other values. A source version
// identifies one state of a row, so such a row is no repeat. It is usually from an export that was edited.
func verifySkipped(ctx context.Context, cluster Cluster, schema *record.Schema, updates []*update) error {
	updates = slices.DeleteFunc(slices.Clone(updates), func(u *update) bool { return !u.isUnverified() })
	return readRecords(ctx, cluster, updates, true, func(skipped *update, stored *lagboundv1.Record) {
		skipped.outcome = outcomeSkipped
		if stored.GetSourceVersion() != skipped.operation.GetSourceVersion() {
			return
		}
		// Another program usually adds an embedding that the source lacks, so that is no sign of an edit.
		if len(skipped.operation.Embedding) == 0 {
			stored.Embedding = nil
		}
		maps.DeleteFunc(stored.Embeddings, func(name string, _ *lagboundv1.Embedding) bool {
			return len(skipped.operation.Embeddings[name].GetValues()) == 0
		})
		if !matchesRecord(schema, []*update{skipped}, stored) {
			skipped.outcome = outcomeDiffering
		}
	})
}

// matchesRecord reports whether updates, applied in order, would leave stored as it is. That is nil for an absent record.
// The record may hold the uncorrected values, as releases before 0.7.0 stored them.
func matchesRecord(schema *record.Schema, updates []*update, stored *lagboundv1.Record) bool {
	if matchesExactly(schema, updates, stored) {
		return true
	}
	uncorrected := make([]*update, len(updates))
	for index, row := range updates {
		uncorrected[index] = &update{operation: cmp.Or(row.uncorrected, row.operation), payloadMembers: row.payloadMembers}
	}
	return matchesExactly(schema, uncorrected, stored)
}

func matchesExactly(schema *record.Schema, updates []*update, stored *lagboundv1.Record) bool {
	if stored == nil {
		return false
	}
	changed := convertToPut(stored)
	for _, applied := range updates {
		if !applied.applyTo(changed) {
			return false
		}
	}
	// The encoding is that of the stored values, which may be rounded.
	var encoder request.OperationEncoder
	expected, expectedError := encoder.Append(nil, schema, record.Key{}, convertToPut(stored))
	actual, actualError := encoder.Append(nil, schema, record.Key{}, changed)
	return expectedError == nil && actualError == nil && bytes.Equal(expected, actual)
}

func convertToPut(stored *lagboundv1.Record) *lagboundv1.Operation {
	put := &lagboundv1.Operation{
		Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: stored.Id, Embedding: stored.Embedding, Payload: stored.Payload,
		Fields: client.Fields{}, Embeddings: map[string]*lagboundv1.Embedding{},
	}
	maps.Copy(put.Fields, stored.Fields)
	maps.Copy(put.Embeddings, stored.Embeddings)
	return put
}

// applyTo changes content, which convertToPut returned, and reports whether the cluster would accept u.
func (u *update) applyTo(content *lagboundv1.Operation) bool {
	if request.OmitsEmbedding(u.operation) && len(content.Embedding) > 0 {
		return false
	}
	operation := u.operation.KeepUnreadParts()
	isPut := operation.Op == lagboundv1.OperationKind_OPERATION_KIND_PUT
	if isPut || operation.ReplaceFields {
		clear(content.Fields)
	}
	maps.Copy(content.Fields, operation.Fields)
	maps.DeleteFunc(content.Fields, func(_ string, value *lagboundv1.Value) bool { return value.GetKind() == nil })
	if operation.ClearEmbedding || len(operation.Embedding) > 0 {
		content.Embedding = operation.Embedding
	}
	for name, embedding := range operation.Embeddings {
		if values := embedding.GetValues(); len(values) == 0 {
			delete(content.Embeddings, name)
		} else if !lagboundv1.IsUnreadEmbedding(values) {
			content.Embeddings[name] = embedding
		}
	}
	var err error
	if u.payloadMembers != "" {
		content.Payload, err = mergePayload(content.Payload, u.payloadMembers)
	} else if isPut || operation.ClearPayload || operation.Payload != "" {
		content.Payload = operation.Payload
	}
	return err == nil
}
