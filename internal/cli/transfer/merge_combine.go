package transfer

import (
	"maps"
	"slices"
	"strings"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/coordinator/request"
)

// A merge is conditional on the version that it read, so a request can hold only one for each id. The rows of an id
// that share a round with a merge are therefore sent as one update. It is applied only if each row would be.
// Otherwise it has no effect, and the rows take a round each.

// combineMerges takes the updates of a round, and replaces those of each id with a merge by one.
func combineMerges(updates []*update) []*update {
	result := make([]*update, 0, len(updates))
	for _, group := range groupByID(updates) {
		if len(group) > 1 && slices.ContainsFunc(group, (*update).isMerge) {
			result = append(result, combineRows(group))
		} else {
			result = append(result, group...)
		}
	}
	return result
}

// combineRows takes patches of one id without source versions, which all have the same outcome.
func combineRows(rows []*update) *update {
	first := rows[0].operation
	operation := &lagboundv1.Operation{
		Op: first.Op, Id: first.Id, Upsert: first.Upsert,
		Fields: client.Fields{}, Embeddings: map[string]*lagboundv1.Embedding{},
	}
	combined := &update{operation: operation, combinedRows: rows, outcome: rows[0].outcome, isInRound: true}
	var members []string
	for _, row := range rows {
		patch := row.operation.KeepUnreadParts()
		maps.Copy(operation.Fields, patch.Fields)
		if patch.ClearEmbedding || len(patch.Embedding) > 0 {
			operation.Embedding, operation.ClearEmbedding = patch.Embedding, patch.ClearEmbedding
		}
		for name, embedding := range patch.Embeddings {
			if !lagboundv1.IsUnreadEmbedding(embedding.GetValues()) {
				operation.Embeddings[name] = embedding
			}
		}
		if row.isMerge() {
			members = append(members, row.payloadMembers[1:len(row.payloadMembers)-1])
		}
		combined.isKeyIndexUnknown = combined.isKeyIndexUnknown || row.isKeyIndexUnknown
	}
	// mergePayload applies repeated keys in order.
	combined.payloadMembers = "{" + strings.Join(members, ",") + "}"
	return combined
}

// areAllValid reports whether the record is within the limits after each of rows. stored is nil if it is absent.
func areAllValid(schema *record.Schema, rows []*update, stored *lagboundv1.Record) bool {
	if stored == nil {
		stored = &lagboundv1.Record{Id: rows[0].operation.Id}
	}
	content := convertToPut(stored)
	content.Embedding = nil // It was not read.
	var encoder request.OperationEncoder
	var encoded []byte
	for _, row := range rows {
		if !row.applyTo(content) {
			return false
		}
		var err error
		if encoded, err = encoder.Append(encoded[:0], schema, record.Key{}, content); err != nil {
			return false
		}
	}
	return true
}

// copyOutcomesToRows gives the rows of each combined update its outcome.
func copyOutcomesToRows(updates []*update) {
	for _, combined := range updates {
		for _, row := range combined.combinedRows {
			if combined.outcome == outcomeRejected && combined.needsSeparateRounds {
				row.outcome, row.needsSeparateRounds, row.isKeyIndexUnknown = outcomeNotApplied, true, false
			} else {
				row.outcome, row.rejectionCause = combined.outcome, combined.rejectionCause
			}
		}
	}
}
