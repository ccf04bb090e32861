package coordinator

import (
	"context"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/combining"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/routing"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

type (
	writeCombiner = combining.Combiner[writeQueueKey, *leaderRequest, leaderResponse]
	writeQueue    = combining.Queue[writeQueueKey, *leaderRequest, leaderResponse]
)

// writeQueueKey has what the requests of a combined call must agree on.
type writeQueueKey struct {
	leader transport.NodeID
	// shardSet is a hash of the shards and their terms. An unavailable shard must not delay the writes to others.
	shardSet        uint64
	logicalTypes    record.LogicalTypeTable
	embeddingSerial uint32
	isRepeatable    bool
	profile         admission.WriteProfile
	timeoutClass    int
}

// leaderRequest is one dispatcher's call to a leader.
type leaderRequest struct {
	dispatcher *dispatcher
	message    *peerpb.WriteRequest
	call       routing.LeaderCall
	// firstIndex is that of its first result in a combined call.
	firstIndex int
}

type leaderResponse struct {
	*peerpb.WriteResponse
	cause *apierror.Error
}

// joinQueue returns nil unless the call for batches, which have one leader, may be combined with others.
func (d *dispatcher) joinQueue(ctx context.Context, batches []shardBatch) *writeQueue {
	key := writeQueueKey{
		leader: batches[0].shard.Leader, logicalTypes: d.logicalTypes, embeddingSerial: d.embeddingSerial,
		isRepeatable: d.hasIdempotencyKey(), timeoutClass: combining.ClassifyTimeout(ctx),
	}
	if key.leader == d.self {
		return nil
	}
	const hashMultiplier = 0x9e3779b97f4a7c15
	for i, batch := range batches {
		if i == 0 || batch.shard != batches[i-1].shard {
			key.shardSet = (key.shardSet*hashMultiplier+batch.shard.ID)*hashMultiplier + batch.shard.Term
		}
		hasPutOrPatch := slices.ContainsFunc(batch.operations, func(pending *operation) bool { return !pending.isDelete })
		key.profile.AddCommand(len(batch.operations), !hasPutOrPatch)
	}
	return d.combiner.Join(key)
}

// sendCombined is sendToLeader, but may share a call with other requests in queue.
func (r *leaderRequest) sendCombined(ctx context.Context, queue *writeQueue, size combining.Size) leaderResponse {
	if !queue.MustWait(ctx, size) {
		return r.sendToLeader(ctx, r.dispatcher.logDeadline)
	}
	combined, isSent, err := queue.Submit(ctx, r, size)
	switch {
	case err != nil && isSent:
		combined.cause = apierror.New(apierror.OutcomeUnknown, "the request ended during the call to the leader: %v", err)
	case err != nil:
		combined.cause = apierror.New(apierror.Unavailable, "the request ended before the call to the leader: %v", err)
	case combined.cause == nil:
		combined.WriteResponse = &peerpb.WriteResponse{Results: combined.Results[r.firstIndex:][:len(r.message.Writes)]}
	}
	return combined
}

// sendLeaderRequests makes one call for requests.
func sendLeaderRequests(ctx context.Context, _ writeQueueKey, requests []*leaderRequest) leaderResponse {
	first := requests[0]
	message := &peerpb.WriteRequest{EmbeddingSerial: first.message.EmbeddingSerial, LogicalTypes: first.message.LogicalTypes}
	logDeadline := first.dispatcher.logDeadline
	for _, request := range requests {
		request.firstIndex, message.Writes = len(message.Writes), append(message.Writes, request.message.Writes...)
		if request.dispatcher.logDeadline.Before(logDeadline) {
			logDeadline = request.dispatcher.logDeadline
		}
	}
	return (&leaderRequest{dispatcher: first.dispatcher, message: message, call: first.call}).sendToLeader(ctx, logDeadline)
}

func (r *leaderRequest) sendToLeader(ctx context.Context, logDeadline time.Time) (response leaderResponse) {
	d, leader := r.dispatcher, r.call.Shards[0].Leader
	if r.call.Repeatable {
		r.message.Deadline = d.leaderClocks.convertDeadline(leader, logDeadline)
	}
	response.cause = d.router.CallLeader(ctx, r.call, func(ctx context.Context, client peerpb.DataClient) (err error) {
		response.WriteResponse, err = client.Write(ctx, r.message)
		return err
	})
	d.leaderClocks.recordReading(leader, response.GetStartToken())
	if response.cause == nil && len(response.Results) != len(r.message.Writes) {
		response.cause = apierror.New(apierror.OutcomeUnknown, "the leader returned %d results, expected %d",
			len(response.Results), len(r.message.Writes))
	}
	return response
}
