package coordinator

import (
	"context"
	"slices"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/combining"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/control/routing"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	// Other writes wait while a log entry is replicated and applied, so beside them an elastic write
	// has chunks of smallChunkBytes.
	smallChunkBytes = 32 << 10
	// Each chunk may wait for admission, so a request has small chunks for at most maxSmallChunkDuration.
	maxSmallChunkDuration = time.Second
)

// dispatcher sends the operations of one request to shard leaders.
type dispatcher struct {
	router       *routing.Router
	parts        []writePart
	retryTimeout time.Duration
	isElastic    bool
	// Chunks have at most smallChunkBytes until smallChunkDeadline.
	smallChunkDeadline time.Time
	// logDeadline ends the writeLifetime of a request with an idempotency key.
	logDeadline  time.Time
	leaderClocks *leaderClocks
	callSize     *callSizeLimit
	combiner     *writeCombiner
	self         transport.NodeID
	// embeddingSerial, logicalTypes and isLookup are those of peerpb.WriteRequest.
	logicalTypes    record.LogicalTypeTable
	embeddingSerial uint32
	isLookup        bool
	// corrections are applied when the operations are encoded.
	corrections vector.Corrections
}

func (d *dispatcher) hasIdempotencyKey() bool { return d.parts[0].idempotencyKey != nil }

// attempt is the retry state of a set of operations.
type attempt struct {
	deadline time.Time
	count    int
	// canCombine lets the first calls of a request share those of other requests.
	canCombine bool
}

// shardBatch is the pending operations of one part for one shard, in request order. The first
// chunkSize of them go into the next call.
type shardBatch struct {
	shard      *routing.Shard
	operations []*operation
	chunkSize  int
	chunkBytes int
}

// dispatch finishes operations with one call for each leader. A leader's retries
// and later chunks do not wait for other leaders.
func (d *dispatcher) dispatch(ctx context.Context, operations []*operation, current attempt) {
	operations = d.removeUnsendable(operations)
	if len(operations) == 0 {
		return
	}
	batches := groupByShard(d.router.GetTable(), operations)
	if len(d.parts) > 1 {
		batches = splitByPart(batches)
	}
	var groups [][]shardBatch
	for _, batch := range batches {
		index := slices.IndexFunc(groups, func(group []shardBatch) bool { return group[0].shard.Leader == batch.shard.Leader })
		if index < 0 {
			index, groups = len(groups), append(groups, nil)
		}
		groups[index] = append(groups[index], batch)
	}
	queues := make([]*writeQueue, len(groups))
	if current.canCombine {
		for i, group := range groups {
			queues[i] = d.joinQueue(ctx, group)
		}
		defer func(start time.Time) { d.combiner.Leave(queues, time.Since(start)) }(time.Now())
		current.canCombine = false
	}
	concurrent.RunParallel(len(groups), func(i int) { d.sendBatches(ctx, groups[i], current, queues[i]) })
}

// groupByShard is a stable counting sort.
func groupByShard(table *routing.Table, operations []*operation) []shardBatch {
	if len(operations) == 1 || len(table.Shards) == 1 {
		return []shardBatch{{shard: table.FindShard(operations[0].hash), operations: operations}}
	}
	scratch := make([]int32, len(operations)+len(table.Shards))
	shardIndexes, counts := scratch[:len(operations)], scratch[len(operations):]
	for i, pending := range operations {
		shardIndexes[i] = int32(table.FindIndex(pending.hash))
		counts[shardIndexes[i]]++
	}
	sorted := make([]*operation, len(operations))
	batches := make([]shardBatch, 0, min(len(operations), len(table.Shards)))
	offsets, offset := counts, int32(0)
	for i, count := range counts {
		if count > 0 {
			batches = append(batches, shardBatch{shard: &table.Shards[i], operations: sorted[offset : offset+count]})
		}
		offsets[i] = offset
		offset += count
	}
	for i, pending := range operations {
		sorted[offsets[shardIndexes[i]]] = pending
		offsets[shardIndexes[i]]++
	}
	return batches
}

// splitByPart divides each of batches wherever the part changes.
func splitByPart(batches []shardBatch) (split []shardBatch) {
	for _, batch := range batches {
		start := 0
		for end := 1; end <= len(batch.operations); end++ {
			if end == len(batch.operations) || batch.operations[end].partIndex != batch.operations[start].partIndex {
				split, start = append(split, shardBatch{shard: batch.shard, operations: batch.operations[start:end]}), end
			}
		}
	}
	return split
}

// encodeChunk sets chunkSize and chunkBytes, and returns that chunk as a message.
func (b *shardBatch) encodeChunk(idempotencyKey []byte, maxBytes int) *peerpb.ShardWrite {
	size, hasOrdinals := 0, false
	for _, pending := range b.operations {
		if b.chunkSize > 0 && size+len(pending.encoded) > maxBytes {
			break
		}
		b.chunkSize++
		size += len(pending.encoded)
		hasOrdinals = hasOrdinals || pending.ordinal > 0 || pending.hasSuccessor
	}
	b.chunkBytes = size
	write := &peerpb.ShardWrite{IdempotencyKey: idempotencyKey, Operations: b.operations[0].encoded}
	if b.chunkSize > 1 {
		write.Operations = make([]byte, 0, size)
		for _, pending := range b.operations[:b.chunkSize] {
			write.Operations = append(write.Operations, pending.encoded...)
		}
	}
	if hasOrdinals {
		write.Ordinals, write.HasSuccessors = make([]uint32, b.chunkSize), make([]bool, b.chunkSize)
		for i := range write.Ordinals {
			write.Ordinals[i], write.HasSuccessors[i] = b.operations[i].ordinal, b.operations[i].hasSuccessor
		}
	}
	return write
}

// splitBatches returns the batches whose first operations fit in one call of maxBytes, which are at
// least one, and the others.
func splitBatches(batches []shardBatch, maxBytes int) (fitting, postponed []shardBatch) {
	for i, batch := range batches {
		if maxBytes -= len(batch.operations[0].encoded); maxBytes < 0 && i > 0 {
			return batches[:i], batches[i:]
		}
	}
	return batches, nil
}

// sendBatches sends the first chunk of each batch that fits in the call to their common leader, and
// dispatches what is then left.
func (d *dispatcher) sendBatches(ctx context.Context, batches []shardBatch, current attempt, queue *writeQueue) {
	batches, postponed := splitBatches(batches, d.callSize.getBytes())
	start := time.Now()
	response, callError := d.callLeader(ctx, batches, queue)
	d.recordCallSize(batches, len(postponed) > 0, response, callError, time.Since(start))
	var remaining []*operation
	hasRetry, mustWait := false, false
	for i := range batches {
		batch := &batches[i]
		cause := callError
		if cause == nil {
			cause = d.applyResult(batch, response.Results[i])
		}
		if cause == nil {
			remaining = append(remaining, batch.operations[batch.chunkSize:]...)
			continue
		}
		if cause.Code == apierror.OutcomeUnknown {
			for _, pending := range batch.operations[:batch.chunkSize] {
				pending.mayBeApplied = true
			}
		}
		isRetryable := cause.Code == apierror.Unavailable || cause.Code == apierror.OutcomeUnknown && d.hasIdempotencyKey()
		// The first retry after a wrong guess of the leader must not wait.
		routeChanged := cause.Code != apierror.Overloaded && d.router.CheckRouteChanged(batch.shard)
		if !isRetryable || ctx.Err() != nil || time.Now().After(current.deadline) {
			batch.fail(routing.NewShardError(batch.shard.ID, routing.AddIsolationCause(ctx, cause)))
			continue
		}
		remaining = append(remaining, batch.operations...)
		hasRetry, mustWait = true, mustWait || !routeChanged
	}
	var unsent []*operation
	for _, batch := range postponed {
		if callError != nil && !hasRetry {
			batch.fail(routing.NewShardError(batch.shard.ID, routing.AddIsolationCause(ctx, callError)))
		} else {
			unsent = append(unsent, batch.operations...)
		}
	}
	if hasRetry && callError == nil {
		d.dispatch(ctx, unsent, current) // A shard that refuses would otherwise fill every call.
	} else {
		remaining = append(remaining, unsent...)
	}
	if len(remaining) == 0 {
		return
	}
	if !hasRetry {
		current = attempt{deadline: time.Now().Add(d.retryTimeout)}
	} else if mustWait {
		routing.WaitBeforeRetry(ctx, current.count)
		current.count++
	}
	d.dispatch(ctx, remaining, current)
}

func (d *dispatcher) callLeader(
	ctx context.Context, batches []shardBatch, queue *writeQueue,
) (*peerpb.WriteResponse, *apierror.Error) {
	message := &peerpb.WriteRequest{
		Writes: make([]*peerpb.ShardWrite, len(batches)), EmbeddingSerial: new(d.embeddingSerial), IsLookup: d.isLookup,
		LogicalTypes: []byte(d.logicalTypes),
	}
	call := routing.LeaderCall{Shards: make([]*routing.Shard, len(batches)), Repeatable: d.hasIdempotencyKey()}
	maxBytes := min(peerpb.MaxShardWriteBytes, d.callSize.getBytes()/len(batches))
	if d.isElastic && time.Now().Before(d.smallChunkDeadline) {
		maxBytes = min(maxBytes, smallChunkBytes)
	}
	var size combining.Size
	for i := range batches {
		key := d.parts[batches[i].operations[0].partIndex].idempotencyKey
		message.Writes[i], call.Shards[i] = batches[i].encodeChunk(key, maxBytes), batches[i].shard
		message.Writes[i].Elastic = d.isElastic
		size.OperationCount, size.ByteCount = size.OperationCount+batches[i].chunkSize, size.ByteCount+batches[i].chunkBytes
	}
	response := (&leaderRequest{dispatcher: d, message: message, call: call}).sendCombined(ctx, queue, size)
	return response.WriteResponse, response.cause
}

// recordCallSize passes the outcome of callLeader to d.callSize.
func (d *dispatcher) recordCallSize(
	batches []shardBatch, isShortened bool, response *peerpb.WriteResponse, cause *apierror.Error, duration time.Duration,
) {
	byteCount, hasResults := 0, cause == nil
	for i, batch := range batches {
		byteCount, isShortened = byteCount+batch.chunkBytes, isShortened || batch.chunkSize < len(batch.operations)
		if hasResults && response.Results[i].Refusal != nil && (cause == nil || cause.Code != apierror.OutcomeUnknown) {
			cause = routing.GetRefusalError(response.Results[i].Refusal)
		}
	}
	d.callSize.recordCall(byteCount, isShortened, duration, cause)
}

// applyResult finishes the batch's first chunk, or returns why it is unfinished.
func (d *dispatcher) applyResult(batch *shardBatch, result *peerpb.ShardWriteResult) *apierror.Error {
	if result.Refusal != nil {
		d.router.ApplyHints(result.Refusal.Shards...)
		return routing.GetRefusalError(result.Refusal)
	}
	chunk := batch.operations[:batch.chunkSize]
	if len(result.Versions) != len(chunk) || len(result.Found) != len(chunk) ||
		slices.ContainsFunc(result.Errors, func(failure *peerpb.OperationError) bool { return int(failure.Index) >= len(chunk) }) ||
		slices.ContainsFunc(result.Details, func(detail *peerpb.OperationDetail) bool { return int(detail.Index) >= len(chunk) }) {
		return apierror.New(apierror.OutcomeUnknown, "the leader's result does not match the %d operations sent", len(chunk))
	}
	for _, failure := range result.Errors {
		cause := apierror.FromProto(failure.Error)
		if cause.Code != apierror.Overloaded {
			chunk[failure.Index].fail(cause)
			continue
		}
		// The log entry ended early, so the next chunk starts with this operation.
		if failure.Index == 0 {
			return apierror.New(apierror.Unavailable, "%s", cause.Message)
		}
		batch.chunkSize = int(failure.Index)
		break
	}
	for i, pending := range chunk[:batch.chunkSize] {
		pending.version, pending.found = result.Versions[i], result.Found[i]
	}
	for _, detail := range result.Details {
		chunk[detail.Index].detail = detail
	}
	moveCreatesFirst(chunk, batch.chunkSize, result.Errors)
	return nil
}

// moveCreatesFirst reorders the deferred operations, which are chunk[first:]. A full shard marks those on absent
// records, and refuses any number of them in one entry if they are consecutive. The order on each id is kept.
func moveCreatesFirst(chunk []*operation, first int, failures []*peerpb.OperationError) {
	var creates, others []*operation
	for _, failure := range failures {
		switch index := int(failure.Index); {
		case index < first:
		case failure.Error.GetReason() == lagboundv1.ErrorReason_ERROR_REASON_INDEX_FULL:
			creates = append(creates, chunk[index])
		default:
			others = append(others, chunk[index])
		}
	}
	if len(creates)+len(others) == len(chunk)-first {
		copy(chunk[first:], append(creates, others...))
	}
}

// fail ends all operations of the batch. Those after the first chunk were not sent.
func (b *shardBatch) fail(cause *apierror.Error) {
	for i, pending := range b.operations {
		if i == b.chunkSize && cause.Code == apierror.OutcomeUnknown {
			cause = apierror.New(apierror.Unavailable,
				"not applied, because the outcome of earlier operations is unknown: %s", cause.Message)
		}
		pending.fail(cause)
	}
}
