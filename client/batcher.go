package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

const (
	// queuedOperationOverheadBytes estimates the memory of a queued operation beyond its encoded size.
	queuedOperationOverheadBytes = 512
	// finishedOperationBytes of those stay in use until the operation's whole batch has finished.
	finishedOperationBytes = 128
	// stallTimeout is how long after the end of its first attempt a batch counts toward MaxConcurrency.
	// It bounds the rate at which batches that wait for an unavailable shard accumulate.
	stallTimeout = 250 * time.Millisecond
)

// BatcherConfig configures a Batcher. Zero values select the defaults.
type BatcherConfig struct {
	// MaxPendingBytes bounds the memory of queued and in-flight operations. The default is 32 MiB.
	MaxPendingBytes int64
	// MaxConcurrency bounds the batches in flight. The default is 4. A batch whose
	// remaining operations wait for an unavailable shard or node does not count.
	// It also bounds the retries in flight for each shard.
	MaxConcurrency int
}

// Batcher groups individual operations into calls to Client.Write. It adds no
// delay: batches grow only while MaxConcurrency of them are in flight.
//
// An operation is sent after the previous one on its id has finished, so
// operations on one id apply in the order of submission and fail independently.
// Only one that ends in OutcomeUnknown can take effect after its successors.
//
// A Batcher is safe for concurrent use. It has no goroutine while it is idle.
type Batcher struct {
	client     *Client
	config     BatcherConfig
	memory     *semaphore.Weighted
	retrySlots retrySlots
	// callbackMutex serializes callbacks, and guards each runningBatch. It precedes mutex.
	callbackMutex sync.Mutex

	mutex sync.Mutex
	// ready holds at most one operation per id, and none whose id is in flight.
	ready []*queuedOperation
	// lastByID holds the last unfinished operation on each id.
	lastByID    map[string]*queuedOperation
	workerCount int
}

type queuedOperation struct {
	id        string
	operation *lagboundv1.Operation
	byteCount int64
	callback  func(*lagboundv1.OperationResult)
	// next is the following operation on the same id.
	next *queuedOperation
}

// NewBatcher returns a batcher that writes through c.
func (c *Client) NewBatcher(config BatcherConfig) (*Batcher, error) {
	if config.MaxPendingBytes < 0 || config.MaxConcurrency < 0 {
		return nil, fmt.Errorf("MaxPendingBytes is %d and MaxConcurrency is %d, expected no negative value",
			config.MaxPendingBytes, config.MaxConcurrency)
	}
	config.MaxPendingBytes = cmp.Or(config.MaxPendingBytes, 32<<20)
	config.MaxConcurrency = cmp.Or(config.MaxConcurrency, 4)
	return &Batcher{
		client: c, config: config, memory: semaphore.NewWeighted(config.MaxPendingBytes), lastByID: map[string]*queuedOperation{},
		retrySlots: retrySlots{countPerShard: config.MaxConcurrency, byFirstHash: map[uint64]chan struct{}{}},
	}, nil
}

// Submit queues operation, blocking while MaxPendingBytes is in use. If it returns
// nil, callback is later called once with the result, and operation must not be
// modified until then. callback must not block or call the Batcher.
func (b *Batcher) Submit(
	ctx context.Context, operation *lagboundv1.Operation, callback func(*lagboundv1.OperationResult),
) error {
	if callback == nil {
		return newError(InvalidArgument, "callback is nil, so a failure would be lost")
	}
	queued := &queuedOperation{id: operation.GetId(), operation: operation, callback: callback}
	// The operation counts twice, because a request that waits for a node holds an encoded copy.
	queued.byteCount = min(2*int64(measureOperation(operation))+queuedOperationOverheadBytes, b.config.MaxPendingBytes)
	if err := b.memory.Acquire(ctx, queued.byteCount); err != nil {
		return &Error{Code: Unavailable, Message: "operation was not queued: " + err.Error(), cause: err}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if last := b.lastByID[queued.id]; last != nil {
		last.next = queued
	} else {
		b.ready = append(b.ready, queued)
	}
	b.lastByID[queued.id] = queued
	b.startWorkerLocked()
	return nil
}

func (b *Batcher) startWorkerLocked() {
	if len(b.ready) > 0 && b.workerCount < b.config.MaxConcurrency {
		b.workerCount++
		go b.sendBatches()
	}
}

// Write submits operation and waits for its result. If ctx ends meanwhile, the
// error is OutcomeUnknown, and the operation stays queued.
func (b *Batcher) Write(ctx context.Context, operation *lagboundv1.Operation) (*lagboundv1.OperationResult, error) {
	done := make(chan *lagboundv1.OperationResult, 1)
	if err := b.Submit(ctx, operation, func(result *lagboundv1.OperationResult) { done <- result }); err != nil {
		return nil, err
	}
	select {
	case result := <-done:
		if err := GetResultError(result); err != nil {
			return nil, err
		}
		return result, nil
	case <-ctx.Done():
		return nil, &Error{Code: OutcomeUnknown, Message: "operation is still pending: " + ctx.Err().Error(), cause: ctx.Err()}
	}
}

// Flush waits until the callback of every submitted operation has returned.
// Submit blocks meanwhile. Call it before closing the Client.
func (b *Batcher) Flush(ctx context.Context) error {
	if err := b.memory.Acquire(ctx, b.config.MaxPendingBytes); err != nil {
		return &Error{Code: OutcomeUnknown, Message: "operations are still pending: " + err.Error(), cause: err}
	}
	b.memory.Release(b.config.MaxPendingBytes)
	return nil
}

func (b *Batcher) sendBatches() {
	for queued := b.takeBatch(); len(queued) > 0; queued = b.takeBatch() {
		batch := &runningBatch{batcher: b, queued: queued}
		if isReplaced := batch.run(); isReplaced {
			return
		}
	}
}

// releaseSuccessors makes the next operation on the id of each finished one ready.
func (b *Batcher) releaseSuccessors(finished []*queuedOperation) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, queued := range finished {
		if queued.next != nil {
			b.ready = append(b.ready, queued.next)
		} else {
			delete(b.lastByID, queued.id)
		}
	}
	b.startWorkerLocked()
}

// takeBatch returns the next batch. An empty batch ends the calling worker.
func (b *Batcher) takeBatch() []*queuedOperation {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	batchSize := min(len(b.ready), MaxBatchSize)
	if batchSize == 0 {
		b.workerCount--
		return nil
	}
	batch := slices.Clone(b.ready[:batchSize])
	clear(b.ready[:batchSize])
	b.ready = b.ready[batchSize:]
	return batch
}

// runningBatch is one call, whose operations have distinct ids and finish as soon as their results are final.
type runningBatch struct {
	batcher *Batcher
	// queued is nil at the index of a finished operation.
	queued        []*queuedOperation
	retainedBytes int64
	// stallTimer starts a worker that replaces the batch's.
	stallTimer *time.Timer
}

// run returns when all operations have finished, and reports whether another worker has replaced the caller.
func (r *runningBatch) run() (isReplaced bool) {
	operations := make([]*lagboundv1.Operation, len(r.queued))
	for i, queued := range r.queued {
		operations[i] = queued.operation
	}
	// During an outage any number of requests wait.
	write := &writeCall{
		client: r.batcher.client, onAttempt: r.handleAttempt, options: newLowMemoryOptions(), retrySlots: &r.batcher.retrySlots,
	}
	write.run(context.Background(), operations, "")
	var remaining []*operationState
	for i, queued := range r.queued {
		if queued != nil {
			remaining = append(remaining, &write.operations[i])
		}
	}
	r.finishOperations(remaining)
	r.batcher.memory.Release(r.retainedBytes)
	return r.stallTimer != nil && !r.stallTimer.Stop()
}

func (r *runningBatch) handleAttempt(finished []*idGroup, isThrottled bool) {
	states := make([]*operationState, len(finished))
	for i, group := range finished {
		states[i] = group.operations[0]
	}
	r.finishOperations(states)
	r.batcher.callbackMutex.Lock()
	defer r.batcher.callbackMutex.Unlock()
	// More batches would not help a busy cluster.
	if r.stallTimer == nil && !isThrottled {
		r.stallTimer = time.AfterFunc(stallTimeout, r.batcher.sendBatches)
	}
}

// finishOperations reports the results of states, and drops the references to their operations.
func (r *runningBatch) finishOperations(states []*operationState) {
	b := r.batcher
	b.callbackMutex.Lock()
	defer b.callbackMutex.Unlock()
	finished := make([]*queuedOperation, len(states))
	var freedBytes int64
	for i, state := range states {
		queued := r.queued[state.index]
		queued.callback(state.buildResult())
		finished[i], r.queued[state.index] = queued, nil
		*state = operationState{}
		retainedBytes := min(queued.byteCount, finishedOperationBytes)
		r.retainedBytes += retainedBytes
		freedBytes += queued.byteCount - retainedBytes
	}
	b.releaseSuccessors(finished)
	b.memory.Release(freedBytes)
}
