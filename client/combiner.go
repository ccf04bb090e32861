package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/metadata"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

const (
	// The calls of a queue are at least its writes' latency divided by concurrentCallCount apart, so that
	// combining adds at most that share to the latency. With no more writes than that in progress, none waits.
	concurrentCallCount = 8
	maxCallInterval     = 32 * time.Millisecond
	// A part of this size has amortized the cost of its call.
	maxPartOperationCount, maxPartBytes = 128, 64 << 10
	// A call is sent early once it has the size of maxPartsFactor such parts.
	maxPartsFactor = 4
	// combiningPause follows the refusal of a combined call, such as by a node of an earlier release.
	combiningPause = 10 * time.Second
)

// combiner merges the small requests that concurrent writes have for the same leader. A write to many shards
// would otherwise cost a call and its packets for every few operations. See journal/combined-writes.md.
type combiner struct {
	// mutex also guards each writeQueue, and each combinedCall until it is sent.
	mutex  sync.Mutex
	queues map[queueKey]*writeQueue
}

// queueKey separates the requests that could delay or fail each other, since a call has one response.
type queueKey struct {
	leader *endpoint
	// shardSet is a hash of the request's shards.
	shardSet uint64
	// A node refuses a request that consists of deletes last.
	isDeleteOnly bool
}

// writeQueue exists while writeCount, the number of writes in progress with a request under key, is above 0.
type writeQueue struct {
	key        queueKey
	writeCount int
	// latency is that of the latest such write, including its requests to other leaders.
	latency time.Duration
	// These are values of readClock.
	lastSentAt, pausedUntil int64
	// pending is the next call, or nil.
	pending *combinedCall
}

// combinedCall is one attempt for each of its parts.
type combinedCall struct {
	parts                     []*writePart
	operationCount, byteCount int
	timer                     *time.Timer
	// cancel is set when the call is sent, and called once no part waits for it.
	cancel      context.CancelFunc
	waiterCount int

	// done is closed once the fields below are final.
	done    chan struct{}
	outcome writeOutcome
	// states records what the hedges may have applied.
	states []operationState
}

// writePart is the request of one write in a combinedCall.
type writePart struct {
	lagboundv1.WritePart
	// encoded is a WriteRequest with only the operations. The caller may change those after it has stopped waiting.
	encoded             []byte
	byteCount           int
	startedAt, deadline time.Time
	// firstIndex is set when the call is sent.
	firstIndex int
}

// joinQueue returns the queue of key, which leaveQueues must release.
func (c *combiner) joinQueue(key queueKey) *writeQueue {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	queue := c.queues[key]
	if queue == nil {
		queue = &writeQueue{key: key}
		c.queues[key] = queue
	}
	queue.writeCount++
	return queue
}

func (c *combiner) leaveQueues(queues []*writeQueue, latency time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, queue := range queues {
		queue.latency = latency
		if queue.writeCount--; queue.writeCount == 0 {
			delete(c.queues, queue.key)
		}
	}
}

// getDelayLocked returns the time until the queue's next call is due.
func (q *writeQueue) getDelayLocked() time.Duration {
	return time.Duration(q.lastSentAt-readClock()) + min(q.latency/concurrentCallCount, maxCallInterval)
}

// mustWait reports whether a request should join the queue's next call. Otherwise it counts as a call of its own.
func (c *combiner) mustWait(queue *writeQueue, deadline time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, delay := readClock(), queue.getDelayLocked()
	if queue.writeCount > concurrentCallCount && now >= queue.pausedUntil && (delay > 0 || queue.pending != nil) &&
		time.Until(deadline) > concurrentCallCount*delay {
		return true
	}
	queue.lastSentAt = now
	return false
}

// sendCombined is remote.sendAttempt, but may share a call with other requests in queue. byteCount is that of its groups.
func (w *writeCall) sendCombined(
	ctx context.Context, remote *writeRPC, queue *writeQueue, codec *writeCodec, byteCount int,
) writeOutcome {
	c, request := &w.client.combiner, remote.request
	deadline, _ := ctx.Deadline()
	if queue == nil || remote.target != queue.key.leader || remote.state.FailureCount > 0 ||
		len(request.Operations) >= maxPartOperationCount || byteCount >= maxPartBytes || !c.mustWait(queue, deadline) {
		return remote.sendAttempt(ctx)
	}
	part := &writePart{byteCount: byteCount, startedAt: ctx.Value(callStartKey{}).(time.Time), deadline: deadline}
	part.IdempotencyKey, part.OperationCount = request.IdempotencyKey, uint32(len(request.Operations))
	var err error
	if part.encoded, err = codec.encodeOperations(request.Operations, 0); err != nil {
		return remote.sendAttempt(ctx)
	}
	call := w.addPart(queue, part)
	select {
	case <-call.done:
	case <-ctx.Done():
		code := Unavailable
		if isSent := c.abandonPart(call, part); isSent {
			code = OutcomeUnknown
		}
		return writeOutcome{failure: newError(code, "endpoint %s: %s", remote.target.address, context.Cause(ctx))}
	}
	for i, state := range remote.operations {
		state.mayBeApplied = state.mayBeApplied || call.states[part.firstIndex+i].mayBeApplied
	}
	switch failure := call.outcome.failure; {
	case failure == nil:
		results := call.outcome.response.Results[part.firstIndex:][:part.OperationCount]
		return writeOutcome{response: &lagboundv1.WriteResponse{Results: results}}
	case failure.IsRetryable():
		return writeOutcome{failure: new(*failure)}
	default:
		// The cause may be in another part.
		return remote.sendAttempt(ctx)
	}
}

// canCombine reports whether the requests of a write with ctx may share calls.
func (w *writeCall) canCombine(ctx context.Context) bool {
	_, hasMetadata := metadata.FromOutgoingContext(ctx)
	return !hasMetadata && !w.isBulk() && w.client.pool.binding.acceptsWriteParts.Load()
}

func (w *writeCall) addPart(queue *writeQueue, part *writePart) *combinedCall {
	client := w.client
	client.combiner.mutex.Lock()
	defer client.combiner.mutex.Unlock()
	call := queue.pending
	if call == nil {
		call = &combinedCall{done: make(chan struct{})}
		call.timer = time.AfterFunc(queue.getDelayLocked(), func() { client.sendParts(queue, call) })
		queue.pending = call
	}
	call.parts, call.waiterCount = append(call.parts, part), call.waiterCount+1
	call.operationCount, call.byteCount = call.operationCount+int(part.OperationCount), call.byteCount+part.byteCount
	if call.operationCount >= maxPartsFactor*maxPartOperationCount || call.byteCount >= maxPartsFactor*maxPartBytes {
		if queue.pending = nil; call.timer.Stop() {
			go client.sendParts(queue, call)
		}
	}
	return call
}

// abandonPart ends the wait for call, and reports whether that has been sent.
func (c *combiner) abandonPart(call *combinedCall, part *writePart) (isSent bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	call.waiterCount--
	if call.cancel == nil {
		call.parts = slices.DeleteFunc(call.parts, func(other *writePart) bool { return other == part })
	} else if call.waiterCount == 0 {
		call.cancel()
	}
	return call.cancel != nil
}

// sendParts makes the attempt of call.
func (c *Client) sendParts(queue *writeQueue, call *combinedCall) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer close(call.done)
	c.combiner.mutex.Lock()
	if call.cancel, queue.lastSentAt = cancel, readClock(); queue.pending == call {
		queue.pending = nil
	}
	c.combiner.mutex.Unlock()
	if len(call.parts) == 0 {
		return
	}
	request := &lagboundv1.WriteRequest{Parts: make([]*lagboundv1.WritePart, len(call.parts))}
	encoded := make([][]byte, len(call.parts))
	startedAt, deadline, operationCount := call.parts[0].startedAt, call.parts[0].deadline, 0
	for i, part := range call.parts {
		request.Parts[i], encoded[i], part.encoded = &part.WritePart, part.encoded, nil
		part.firstIndex, operationCount = operationCount, operationCount+int(part.OperationCount)
		// A node must refuse the call if any part is outdated.
		if part.startedAt.Before(startedAt) {
			startedAt = part.startedAt
		}
		if part.deadline.After(deadline) {
			deadline = part.deadline
		}
	}
	request.ProtoReflect().SetUnknown(slices.Concat(encoded...))
	ctx, cancelDeadline := context.WithDeadline(context.WithValue(ctx, callStartKey{}, startedAt), deadline)
	defer cancelDeadline()
	remote := (&writeCall{client: c}).newRPC(ctx, queue.key.leader)
	remote.request, remote.operations = request, make([]*operationState, operationCount)
	call.states = make([]operationState, operationCount)
	for i := range call.states {
		remote.operations[i] = &call.states[i]
	}
	remote.target = queue.key.leader
	if call.outcome = remote.sendAttempt(ctx); call.outcome.failure != nil && !call.outcome.failure.IsRetryable() {
		c.combiner.mutex.Lock()
		defer c.combiner.mutex.Unlock()
		queue.pausedUntil = readClock() + int64(combiningPause)
	}
}
