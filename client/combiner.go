package client

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/metadata"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/combining"
)

type (
	writeCombiner = combining.Combiner[queueKey, *writePart, writeOutcome]
	writeQueue    = combining.Queue[queueKey, *writePart, writeOutcome]
)

// queueKey separates the requests that could delay or fail each other.
type queueKey struct {
	leader *endpoint
	// shardSet is a hash of the request's shards.
	shardSet uint64
	profile  admission.WriteProfile
	// timeoutClass is a result of combining.ClassifyTimeout.
	timeoutClass int
}

// writePart is the request of one write in a combined call.
type writePart struct {
	lagboundv1.WritePart
	// encoded is a WriteRequest with only the operations. The caller may change those after it has stopped waiting.
	encoded             []byte
	startedAt, deadline time.Time
	// firstIndex is set when the call is sent.
	firstIndex int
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
	part.deadline, _ = ctx.Deadline()
	// Each part is hedged by itself, so that no hedge carries a part whose caller has stopped waiting.
	attempt := *remote
	attempt.sendAsPart = func(ctx context.Context) writeOutcome { return submitPart(ctx, remote, queue, part, size) }
	return attempt.sendAttempt(ctx)
}

// submitPart is remote.send to the leader of queue, for the request that part has encoded.
func submitPart(ctx context.Context, remote *writeRPC, queue *writeQueue, part *writePart, size combining.Size) writeOutcome {
	combined, isSent, err := queue.Submit(ctx, part, size)
	switch {
	case err != nil && isSent:
		return writeOutcome{failure: newError(OutcomeUnknown, "endpoint %s: %s", remote.target.address, err)}
	case err != nil:
		return writeOutcome{failure: newError(Unavailable, "endpoint %s: %s", remote.target.address, err)}
	case combined.failure == nil:
		results := combined.response.Results[part.firstIndex:][:part.OperationCount]
		return writeOutcome{response: &lagboundv1.WriteResponse{Results: results}}
	case combined.failure.IsRetryable():
		return writeOutcome{failure: new(*combined.failure)}
	default:
		// The cause may be in another part, or the node may be of an earlier release.
		queue.Pause()
		return remote.send(ctx, remote.target)
	}
}

// sendParts makes a combined call.
func (c *Client) sendParts(ctx context.Context, key queueKey, parts []*writePart) writeOutcome {
	request := &lagboundv1.WriteRequest{Parts: make([]*lagboundv1.WritePart, len(parts))}
	encoded := make([][]byte, len(parts))
	startedAt, operationCount := parts[0].startedAt, 0
	for i, part := range parts {
		request.Parts[i], encoded[i], part.encoded = &part.WritePart, part.encoded, nil
		part.firstIndex, operationCount = operationCount, operationCount+int(part.OperationCount)
		part.TimeoutMs = uint32(max(time.Until(part.deadline), 0).Milliseconds() + 1)
		// A node must refuse the call if any part is outdated.
		if part.startedAt.Before(startedAt) {
			startedAt = part.startedAt
		}
	}
	request.ProtoReflect().SetUnknown(slices.Concat(encoded...))
	remote := (&writeCall{client: c}).newRPC(ctx, key.leader)
	remote.request, remote.operations = request, make([]*operationState, operationCount) // send only counts them.
	return remote.send(context.WithValue(ctx, callStartKey{}, startedAt), key.leader)
}
