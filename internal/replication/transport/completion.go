package transport

import (
	"sync"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

// CompletedCall is a call whose Wait does not block.
type CompletedCall struct {
	Tag        int
	ReturnedAt time.Time
}

// CompletionQueue lets one goroutine wait for many calls, without a wake-up for each.
type CompletionQueue struct {
	wakeup chan struct{}

	mutex     sync.Mutex
	completed []CompletedCall
	// takenCount of the completed calls were returned by TakeCalls.
	takenCount, awaitedCount int
}

// NewCompletionQueue returns a queue for callCount calls.
func NewCompletionQueue(callCount int) *CompletionQueue {
	return &CompletionQueue{wakeup: make(chan struct{}, 1), completed: make([]CompletedCall, 0, callCount)}
}

// AwaitCount returns a channel that receives once count calls have completed in all. It may
// receive earlier, as it does after a failure.
func (q *CompletionQueue) AwaitCount(count int) <-chan struct{} {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.awaitedCount = count
	if len(q.completed) >= count {
		concurrent.Signal(q.wakeup)
	}
	return q.wakeup
}

// TakeCalls returns the calls that have completed since it last returned.
func (q *CompletionQueue) TakeCalls() []CompletedCall {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	taken := q.completed[q.takenCount:]
	q.takenCount = len(q.completed)
	return taken
}

// Completion names a call in a queue. Its zero value reports nothing.
type Completion struct {
	Queue *CompletionQueue
	Tag   int
}

// ReportReturn adds the call to its queue.
func (c Completion) ReportReturn(hasFailed bool) {
	q := c.Queue
	if q == nil {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.completed = append(q.completed, CompletedCall{c.Tag, time.Now()})
	if hasFailed || len(q.completed) == q.awaitedCount {
		concurrent.Signal(q.wakeup)
	}
}
