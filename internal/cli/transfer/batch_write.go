package transfer

import (
	"context"
	"fmt"
	"slices"
	"strings"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/record"
)

// update is the combined effect of a batch's valid rows with one id.
type update struct {
	operation *lagboundv1.Operation
	positions []int64
	// payloadMembers is the JSON object to merge into the stored payload, or empty.
	payloadMembers string
	// rejectionCause is set if the update cannot be applied.
	rejectionCause string
}

func (u *update) isRejected() bool { return u.rejectionCause != "" }

func listIDs(updates []*update) []string {
	ids := make([]string, len(updates))
	for index, listed := range updates {
		ids[index] = listed.operation.Id
	}
	return ids
}

// writeUpdates repeats the write while the cluster makes progress or is merely overloaded.
// Each call to Write already backs off as the cluster requests. On success, the
// updates that were not applied have moved from b.updates to b.rejections.
func (b *batch) writeUpdates(ctx context.Context, cluster Cluster, idempotencyKey string) error {
	for pending := slices.Clone(b.updates); len(pending) > 0; {
		err := mergeStoredPayloads(ctx, cluster, pending)
		if err == nil {
			pending, err = sendUpdates(ctx, cluster, slices.DeleteFunc(pending, (*update).isRejected), idempotencyKey)
		}
		if (err != nil || len(pending) > 0) && ctx.Err() != nil {
			return ctx.Err()
		}
		if err != nil && client.GetCode(err) != client.Overloaded {
			return err
		}
	}
	for _, finished := range b.updates {
		if finished.isRejected() {
			for _, position := range finished.positions {
				b.rejections = append(b.rejections, Rejection{position, finished.rejectionCause})
			}
		}
	}
	b.updates = slices.DeleteFunc(b.updates, (*update).isRejected)
	return nil
}

// sendUpdates makes one call to Write, and returns the updates to retry.
func sendUpdates(ctx context.Context, cluster Cluster, updates []*update, idempotencyKey string) ([]*update, error) {
	if len(updates) == 0 {
		return nil, nil
	}
	request := &lagboundv1.WriteRequest{IdempotencyKey: idempotencyKey, Elastic: true}
	for _, pending := range updates {
		request.Operations = append(request.Operations, pending.operation)
	}
	response, err := cluster.Write(ctx, request)
	if err != nil {
		return updates, err
	}
	var retried []*update
	var lastFailure error
	for index, result := range response.GetResults() {
		sent, failure := updates[index], result.GetError()
		// The key identifies the rows, so its reuse means that an earlier attempt applied
		// them, with a payload that was merged from an earlier version.
		if failure == nil || strings.HasPrefix(failure.GetMessage(), record.ReusedKeyMessage) {
			continue
		}
		if strings.HasPrefix(failure.GetMessage(), record.UpgradeRequiredMessage) {
			return updates, fmt.Errorf("%w; finish the upgrade, or use --mode replace if the rows are whole records",
				client.GetResultError(result))
		}
		switch failure.GetCode() {
		case client.InvalidArgument, client.NotFound:
			sent.rejectionCause = failure.GetMessage()
		case client.Unavailable, client.OutcomeUnknown:
			retried, lastFailure = append(retried, sent), client.GetResultError(result)
		case client.Overloaded, client.VersionConflict:
			retried = append(retried, sent)
		default:
			return updates, client.GetResultError(result)
		}
	}
	if len(retried) < len(updates) {
		return retried, nil
	}
	return retried, lastFailure
}
