package client

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/metadata"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/combining"
)

type (
	writeCombiner = combining.Combiner[queueKey, *writePart, combinedOutcome]
	writeQueue    = combining.Queue[queueKey, *writePart, combinedOutcome]
)

// queueKey separates the requests that could delay or fail each other.
type queueKey struct {
	leader *endpoint
	// shardSet is a hash of the request's shards.
	shardSet uint64
	// A node refuses a request that consists of deletes last.
	isDeleteOnly bool
}

// writePart is the request of one write in a combined call.
type writePart struct {
	lagboundv1.WritePart
	// encoded is a WriteRequest with only the operations. The caller may change those after it has stopped waiting.
	encoded   []byte
	startedAt time.Time
	// firstIndex is set when the call is sent.
	firstIndex int
}

// combinedOutcome is that of one attempt for each part.
type combinedOutcome struct {
	writeOutcome
	// states records what the hedges may have applied.
	states []operationState
}

// canCombine reports whether the requests of a write with ctx may share calls.
func (w *writeCall) canCombine(ctx context.Context) bool {
	_, hasMetadata := metadata.FromOutgoingContext(ctx)
	return !hasMetadata && !w.isBulk() && w.client.pool.binding.acceptsWriteParts.Load()
}

// sendCombined is remote.sendAttempt, but may share a call with other requests in queue. byteCount is that of its groups.
func sendCombined(ctx context.Context, remote *writeRPC, queue *writeQueue, codec *writeCodec, byteCount int) writeOutcome {
	request := remote.request
	size := combining.Size{OperationCount: len(request.Operations), ByteCount: byteCount}
	if queue == nil || remote.target != queue.Key.leader || remote.state.FailureCount > 0 || !queue.MustWait(ctx, size) {
		return remote.sendAttempt(ctx)
	}
	part := &writePart{startedAt: ctx.Value(callStartKey{}).(time.Time)}
	part.IdempotencyKey, part.OperationCount = request.IdempotencyKey, uint32(len(request.Operations))
	var err error
	if part.encoded, err = codec.encodeOperations(request.Operations, 0); err != nil {
		return remote.sendAttempt(ctx)
	}
	combined, isSent, err := queue.Submit(ctx, part, size)
	if err != nil {
		code := Unavailable
		if isSent {
			code = OutcomeUnknown
		}
		return writeOutcome{failure: newError(code, "endpoint %s: %s", remote.target.address, err)}
	}
	for i, state := range remote.operations {
		state.mayBeApplied = state.mayBeApplied || combined.states[part.firstIndex+i].mayBeApplied
	}
	switch {
	case combined.failure == nil:
		results := combined.response.Results[part.firstIndex:][:part.OperationCount]
		return writeOutcome{response: &lagboundv1.WriteResponse{Results: results}}
	case combined.failure.IsRetryable():
		return writeOutcome{failure: new(*combined.failure)}
	default:
		// The cause may be in another part, or the node may be of an earlier release.
		queue.Pause()
		return remote.sendAttempt(ctx)
	}
}

// sendParts makes the attempt of a combined call.
func (c *Client) sendParts(ctx context.Context, key queueKey, parts []*writePart) combinedOutcome {
	request := &lagboundv1.WriteRequest{Parts: make([]*lagboundv1.WritePart, len(parts))}
	encoded := make([][]byte, len(parts))
	startedAt, operationCount := parts[0].startedAt, 0
	for i, part := range parts {
		request.Parts[i], encoded[i], part.encoded = &part.WritePart, part.encoded, nil
		part.firstIndex, operationCount = operationCount, operationCount+int(part.OperationCount)
		// A node must refuse the call if any part is outdated.
		if part.startedAt.Before(startedAt) {
			startedAt = part.startedAt
		}
	}
	request.ProtoReflect().SetUnknown(slices.Concat(encoded...))
	remote, states := (&writeCall{client: c}).newRPC(ctx, key.leader), make([]operationState, operationCount)
	remote.target, remote.request, remote.operations = key.leader, request, make([]*operationState, operationCount)
	for i := range states {
		remote.operations[i] = &states[i]
	}
	return combinedOutcome{remote.sendAttempt(context.WithValue(ctx, callStartKey{}, startedAt)), states}
}
