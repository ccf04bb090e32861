package dataservice

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// scanQueueTimeout is how long a read waits for a slot before it is refused.
const scanQueueTimeout = 500 * time.Millisecond

// scanQueue bounds the concurrent reads of the index, which leaves processors to Raft. Every read starts in a short
// slot, and changes to a long one after some milliseconds, so a cheap read never waits for a long scan.
type scanQueue struct {
	short, long *semaphore.Weighted
	shortLimit  admission.QueueLimit
	// delay measures the waits for a slot.
	delay admission.DelayMeter
}

func newScanQueue(processorCount int) *scanQueue {
	return &scanQueue{
		short: semaphore.NewWeighted(int64(min(max(processorCount*7/8, 2), 32))),
		long:  semaphore.NewWeighted(int64(min(max(processorCount/2, 2), 16))),
	}
}

// runRead calls read with a scope that has only OnLongRead and Progress, or IsLong. A long read that must wait for a
// slot or for scratch memory is ended and then repeated, so that it holds neither a short slot nor that memory meanwhile.
func (q *scanQueue) runRead(ctx context.Context, read func(index.Scope) error) error {
	err := q.runInSlot(ctx, q.short, peerpb.ScanQueueName, read)
	if errors.Is(err, index.ErrRepeatAsLong) {
		return q.runInSlot(ctx, q.long, peerpb.LongScanQueueName, read)
	}
	return err
}

func (q *scanQueue) acquireSlot(ctx context.Context, slots *semaphore.Weighted, name string) error {
	limit := &q.shortLimit
	if slots == q.long {
		limit = new(admission.QueueLimit) // A few callers of long scans make a standing queue, so it is never limited.
	}
	waited, err := limit.Acquire(ctx, slots, 1, scanQueueTimeout)
	if waited > 0 {
		q.delay.Record(time.Now(), waited)
	}
	switch {
	case errors.Is(err, admission.ErrQueueFull):
		return apierror.NewOverloaded(overloadRetryDelay, "%s arrive faster than this node serves them", name)
	case err != nil:
		return apierror.NewOverloaded(overloadRetryDelay, "%s have waited more than %s on this node", name, scanQueueTimeout)
	}
	return nil
}

func (q *scanQueue) runInSlot(
	ctx context.Context, slots *semaphore.Weighted, name string, read func(index.Scope) error,
) error {
	if err := q.acquireSlot(ctx, slots, name); err != nil {
		return err
	}
	defer func() { slots.Release(1) }()
	if slots == q.long {
		return read(index.Scope{IsLong: true})
	}
	return read(index.Scope{Progress: new(rowtable.Progress), OnLongRead: sync.OnceValue(func() error {
		if !q.long.TryAcquire(1) {
			return index.ErrRepeatAsLong
		}
		slots.Release(1)
		slots = q.long
		return nil
	})})
}
