// Package combining merges the small requests that concurrent writes have for the same leader into one call.
// A write to many shards would otherwise cost a call and its packets for every few operations.
// See journal/combined-writes.md.
package combining

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// ConcurrentCallCount divides the latency of a queue's writes into the least interval between its calls, so that
	// combining adds at most that share to the latency. With no more writes than that in progress, none waits.
	ConcurrentCallCount = 8
	// DefaultMaxInterval is the default of Combiner.MaxInterval.
	DefaultMaxInterval = 32 * time.Millisecond
	// MaxPartOperationCount and maxPartBytes are the sizes at which a request has amortized the cost of its call.
	MaxPartOperationCount, maxPartBytes = 128, 64 << 10
	// CallSizeFactor times either of those makes a call due at once.
	CallSizeFactor = 4
	// pauseDuration is the effect of Pause.
	pauseDuration = 10 * time.Second
)

// Size measures a request.
type Size struct{ OperationCount, ByteCount int }

func (s Size) reaches(factor int) bool {
	return s.OperationCount >= factor*MaxPartOperationCount || s.ByteCount >= factor*maxPartBytes
}

// ClassifyTimeout returns a member for a Key, which is equal only for timeouts within 9% of each other. A call is
// canceled once its last part has timed out, and only that keeps a node which resumes from applying the others.
func ClassifyTimeout(ctx context.Context) int {
	const classesPerDoubling = 8
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		return -1
	}
	return int(classesPerDoubling * math.Log2(float64(max(time.Until(deadline).Milliseconds(), 1))))
}

// Combiner has a queue for each Key. Since a call has one Result, the keys must separate the requests
// that could delay or fail each other. It is safe for concurrent use.
type Combiner[Key comparable, Part comparable, Result any] struct {
	// Send makes one call for at least one part. ctx ends once no part waits for it.
	Send func(ctx context.Context, key Key, parts []Part) Result
	// MaxInterval, unless it is 0, replaces DefaultMaxInterval as the longest wait of a request.
	MaxInterval time.Duration

	// mutex also guards each Queue, and each call until it is sent.
	mutex  sync.Mutex
	queues map[Key]*Queue[Key, Part, Result]
}

// Queue exists while a write with a request under its Key is in progress.
type Queue[Key comparable, Part comparable, Result any] struct {
	Key      Key
	combiner *Combiner[Key, Part, Result]

	writeCount int
	// latency is that of the latest write, including its requests to other leaders.
	latency                 time.Duration
	lastSentAt, pausedUntil time.Time
	// pending is the next call, or nil.
	pending *call[Part, Result]
}

type call[Part comparable, Result any] struct {
	parts []Part
	size  Size
	timer *time.Timer
	// cancel is set when the call is sent.
	cancel      context.CancelFunc
	waiterCount int
	// done is closed once result is final.
	done   chan struct{}
	result Result
}

// Join adds a write to the queue of key, which Leave must release.
func (c *Combiner[Key, Part, Result]) Join(key Key) *Queue[Key, Part, Result] {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	queue := c.queues[key]
	if queue == nil {
		if c.queues == nil {
			c.queues = map[Key]*Queue[Key, Part, Result]{}
		}
		queue = &Queue[Key, Part, Result]{Key: key, combiner: c}
		c.queues[key] = queue
	}
	queue.writeCount++
	return queue
}

// Leave ends a write that has joined queues, which may include nil.
func (c *Combiner[Key, Part, Result]) Leave(queues []*Queue[Key, Part, Result], latency time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, queue := range queues {
		if queue == nil {
			continue
		}
		queue.latency = latency
		if queue.writeCount--; queue.writeCount == 0 {
			delete(c.queues, queue.Key)
		}
	}
}

// getDelayLocked returns the time until the queue's next call is due.
func (q *Queue[Key, Part, Result]) getDelayLocked(now time.Time) time.Duration {
	maxInterval := q.combiner.MaxInterval
	if maxInterval == 0 {
		maxInterval = DefaultMaxInterval
	}
	return max(q.lastSentAt.Add(min(q.latency/ConcurrentCallCount, maxInterval)).Sub(now), 0)
}

// MustWait reports whether a request should go to Submit. Otherwise the caller sends it alone. q may be nil.
func (q *Queue[Key, Part, Result]) MustWait(ctx context.Context, size Size) bool {
	if q == nil || size.reaches(1) {
		return false
	}
	deadline, hasDeadline := ctx.Deadline()
	q.combiner.mutex.Lock()
	defer q.combiner.mutex.Unlock()
	now := time.Now()
	delay := q.getDelayLocked(now)
	if q.writeCount > ConcurrentCallCount && !now.Before(q.pausedUntil) && (delay > 0 || q.pending != nil) &&
		(!hasDeadline || deadline.Sub(now) > ConcurrentCallCount*delay) {
		return true
	}
	q.lastSentAt = now
	return false
}

// Pause makes MustWait false for a while, because the leader has refused a combined call.
func (q *Queue[Key, Part, Result]) Pause() {
	q.combiner.mutex.Lock()
	defer q.combiner.mutex.Unlock()
	q.pausedUntil = time.Now().Add(pauseDuration)
}

// Submit adds part to the next call, and returns that call's result. If ctx ends first, it returns the cause.
// Send then gets the part, and may still read it, only if isSent is true.
func (q *Queue[Key, Part, Result]) Submit(ctx context.Context, part Part, size Size) (result Result, isSent bool, _ error) {
	shared := q.addPart(part, size)
	select {
	case <-shared.done:
		return shared.result, true, nil
	case <-ctx.Done():
	}
	q.combiner.mutex.Lock()
	defer q.combiner.mutex.Unlock()
	shared.waiterCount--
	if isSent = shared.cancel != nil; !isSent {
		shared.parts = slices.DeleteFunc(shared.parts, func(other Part) bool { return other == part })
	} else if shared.waiterCount == 0 {
		shared.cancel()
	}
	return result, isSent, context.Cause(ctx)
}

func (q *Queue[Key, Part, Result]) addPart(part Part, size Size) *call[Part, Result] {
	q.combiner.mutex.Lock()
	defer q.combiner.mutex.Unlock()
	shared := q.pending
	if shared == nil {
		shared = &call[Part, Result]{done: make(chan struct{})}
		shared.timer = time.AfterFunc(q.getDelayLocked(time.Now()), func() { q.sendCall(shared) })
		q.pending = shared
	}
	shared.parts, shared.waiterCount = append(shared.parts, part), shared.waiterCount+1
	shared.size = Size{shared.size.OperationCount + size.OperationCount, shared.size.ByteCount + size.ByteCount}
	if shared.size.reaches(CallSizeFactor) {
		if q.pending = nil; shared.timer.Stop() {
			go q.sendCall(shared)
		}
	}
	return shared
}

func (q *Queue[Key, Part, Result]) sendCall(shared *call[Part, Result]) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer close(shared.done)
	q.combiner.mutex.Lock()
	if shared.cancel, q.lastSentAt = cancel, time.Now(); q.pending == shared {
		q.pending = nil
	}
	q.combiner.mutex.Unlock()
	if len(shared.parts) > 0 {
		shared.result = q.combiner.Send(ctx, q.Key, shared.parts)
	}
}
