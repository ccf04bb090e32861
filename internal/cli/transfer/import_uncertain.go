package transfer

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
)

// keyLifetime is how long a batch may be repeated under its idempotency key.
const keyLifetime = lagboundv1.KeyRepeatWindow

// UncertainPolicy decides about a row whose outcome is unknown, whose idempotency key may have expired, and
// whose record differs from it. Either the row was not applied, or another client has changed the record since.
type UncertainPolicy string

// The policies. The zero value is StopAtUncertain.
const (
	StopAtUncertain UncertainPolicy = "stop"
	RejectUncertain UncertainPolicy = "reject"
	SendUncertain   UncertainPolicy = "send"
)

// readWallClock returns a time whose differences include a suspend of this machine.
func readWallClock() time.Time { return time.Now().Round(0) }

// isKeyExpired also reports true if the clock was set back to before sentAt.
func isKeyExpired(sentAt time.Time) bool {
	age := readWallClock().Sub(sentAt)
	return age < 0 || age >= keyLifetime
}

// resolveUnknown settles the unknown outcomes among updates without their idempotency key.
func resolveUnknown(
	ctx context.Context, cluster Cluster, schema *record.Schema, updates []*update, policy UncertainPolicy,
) error {
	unknown := slices.DeleteFunc(slices.Clone(updates), func(u *update) bool { return !u.isUnknown() })
	var uncertain []*update
	err := readRecords(ctx, cluster, unknown, true, func(pending *update, stored *lagboundv1.Record) {
		switch {
		case pending.matchesRecord(schema, stored):
			pending.outcome = outcomeApplied
		case policy == SendUncertain:
			pending.outcome = outcomeNotApplied
		case policy == RejectUncertain:
			pending.outcome = outcomeAbandoned
		default:
			uncertain = append(uncertain, pending)
		}
	})
	if err != nil || len(uncertain) == 0 {
		return err
	}
	return fmt.Errorf("at least %d rows, from id %q on, were in flight more than %.0f minutes ago, and their records differ: "+
		"either they were not imported, or another client has changed the records since; repeat the command with --resume and "+
		"--uncertain-rows send to import them, or --uncertain-rows reject to list them and keep the records",
		len(uncertain), uncertain[0].operation.Id, keyLifetime.Minutes())
}

// matchesRecord reports whether stored, which is nil for an absent record, already has the content that u sets.
func (u *update) matchesRecord(schema *record.Schema, stored *lagboundv1.Record) bool {
	if stored == nil {
		return false
	}
	operation := u.operation.KeepUnreadParts()
	isPut := operation.Op == lagboundv1.OperationKind_OPERATION_KIND_PUT
	for name, value := range operation.Fields {
		if current := stored.Fields[name]; (value.GetKind() != nil || current != nil) && !proto.Equal(value, current) {
			return false
		}
	}
	for name := range stored.Fields {
		if (isPut || operation.ReplaceFields) && operation.Fields[name] == nil {
			return false
		}
	}
	if !hasEmbeddings(schema, stored, operation) {
		return false
	}
	if u.payloadMembers != "" {
		merged, err := mergePayload(stored.Payload, u.payloadMembers)
		return err == nil && merged == stored.Payload
	}
	setsPayload := isPut || operation.ClearPayload || operation.Payload != ""
	return !setsPayload || operation.Payload == stored.Payload
}

// hasEmbeddings reports whether stored has the embeddings that operation sets, and lacks those that it removes.
func hasEmbeddings(schema *record.Schema, stored *lagboundv1.Record, operation *lagboundv1.Operation) bool {
	for declared := range schema.AllEmbeddings {
		named, isSet := operation.Embeddings[declared.Name]
		values := named.GetValues()
		if declared.Name == record.DefaultEmbeddingName {
			isPut := operation.Op == lagboundv1.OperationKind_OPERATION_KIND_PUT
			values = operation.Embedding
			isSet = isPut && !operation.KeepsOmittedEmbedding() || operation.ClearEmbedding || len(values) > 0
		}
		encode := func(values []float32) []byte { return record.Parts{}.AppendEmbedding(declared.PartID, values) }
		if isSet && !lagboundv1.IsUnreadEmbedding(values) &&
			!bytes.Equal(encode(values), encode(stored.GetEmbeddingValues(declared.Name))) {
			return false
		}
	}
	return true
}
