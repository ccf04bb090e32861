package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// queuedOperationOverheadBytes estimates the memory of a queued operation beyond its encoded size.
const queuedOperationOverheadBytes = 512

// BatcherConfig configures a Batcher. Zero values select the defaults.
type BatcherConfig struct {
	// MaxPendingBytes bounds the memory of queued and in-flight operations. The default is 32 MiB.
	MaxPendingBytes int64
	// MaxConcurrency bounds the batches in flight. The default is 4.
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
	client *Client
	config BatcherConfig
	memory *semaphore.Weighted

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
		return nil, fmt.Errorf("MaxPendingBytes is %d and MaxConcurrency is %d, expected no negative value", config.MaxPendingBytes, config.MaxConcurrency)
	}
	config.MaxPendingBytes = cmp.Or(config.MaxPendingBytes, 32<<20)
	config.MaxConcurrency = cmp.Or(config.MaxConcurrency, 4)
	return &Batcher{client: c, config: config, memory: semaphore.NewWeighted(config.MaxPendingBytes), lastByID: map[string]*queuedOperation{}}, nil
}

// Submit queues operation, blocking while MaxPendingBytes is in use. If it returns
// nil, callback is later called once with the result, and operation must not be
// modified until then. callback must not block or call the Batcher.
func (b *Batcher) Submit(ctx context.Context, operation *lagboundv1.Operation, callback func(*lagboundv1.OperationResult)) error {
	if callback == nil {
		return newError(InvalidArgument, "callback is nil, so a failure would be lost")
	}
	queued := &queuedOperation{id: operation.GetId(), operation: operation, callback: callback}
	queued.byteCount = min(int64(proto.Size(operation))+queuedOperationOverheadBytes, b.config.MaxPendingBytes)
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
	if len(b.ready) > 0 && b.workerCount < b.config.MaxConcurrency {
		b.workerCount++
		go b.sendBatches()
	}
	return nil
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
	for batch := b.takeBatch(nil); len(batch) > 0; batch = b.takeBatch(batch) {
		operations := make([]*lagboundv1.Operation, len(batch))
		for i, queued := range batch {
			operations[i] = queued.operation
		}
		response := b.client.writeOperations(context.Background(), operations, "", false)
		for i, queued := range batch {
			queued.callback(response.Results[i])
			b.memory.Release(queued.byteCount)
		}
	}
}

// takeBatch releases the successors of the finished operations, and returns the
// next batch. An empty batch ends the calling worker.
func (b *Batcher) takeBatch(finished []*queuedOperation) []*queuedOperation {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, queued := range finished {
		if queued.next != nil {
			b.ready = append(b.ready, queued.next)
		} else {
			delete(b.lastByID, queued.id)
		}
	}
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
