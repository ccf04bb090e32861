package admission

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

// The errors of QueueLimit.Acquire.
var (
	ErrQueueFull    = errors.New("the queue is full")
	ErrQueueTimeout = errors.New("the wait in the queue has ended")
)

const (
	// A queue stands if no read of a whole queueWindow, and of at least minSampleCount, started within standingDelay.
	// A burst, or a stall of the machine, does not make it stand.
	queueWindow, standingDelay = time.Second, 100 * time.Millisecond
	minSampleCount             = 32
	// A queue that has stood is limited to what it serves in targetQueueDelay. The limit ends
	// limitLifetime after the last window in which it refused one read for each startsPerRefusal.
	targetQueueDelay, limitLifetime = 40 * time.Millisecond, 5 * time.Second
	startsPerRefusal                = 100
	minQueueLength                  = 4
)

// QueueLimit keeps the queue of a saturated semaphore short. A longer one would serve no more reads, and would make
// all of them slow, whereas a prompt refusal lets the caller ask another node. Its zero value is ready for concurrent use.
type QueueLimit struct {
	mutex             sync.Mutex
	length, maxLength int
	// lastChange is that of length.
	lastChange, limitEnd time.Time
	window               queueStatistics
}

type queueStatistics struct {
	start                                  time.Time
	startedCount, quickCount, refusedCount int
	// queuedCount reads have started after a wait, in the queuedTime for which any were waiting.
	queuedCount int
	queuedTime  time.Duration
}

// Acquire takes weight of slots, which must be the same in each call, and returns how long it has waited.
func (l *QueueLimit) Acquire(
	ctx context.Context, slots *semaphore.Weighted, weight int64, timeout time.Duration,
) (time.Duration, error) {
	if slots.TryAcquire(weight) {
		l.recordImmediateStart()
		return 0, nil
	}
	entry := time.Now()
	if !l.tryEnter(entry) {
		return 0, ErrQueueFull
	}
	isAcquired, now := concurrent.AcquireWithin(ctx, slots, weight, timeout), time.Now()
	if l.leave(entry, now, isAcquired); !isAcquired {
		return now.Sub(entry), ErrQueueTimeout
	}
	return now.Sub(entry), nil
}

// recordImmediateStart counts a read that did not join the queue.
func (l *QueueLimit) recordImmediateStart() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.window.startedCount++
	l.window.quickCount++
}

// tryEnter reports whether a read may join the queue. It must then call leave.
func (l *QueueLimit) tryEnter(now time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.advanceLocked(now); now.Before(l.limitEnd) && l.length >= l.maxLength {
		l.window.refusedCount++
		return false
	}
	l.length++
	return true
}

// leave takes the argument of tryEnter as entry.
func (l *QueueLimit) leave(entry, now time.Time, hasStarted bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.advanceLocked(now)
	if l.length--; hasStarted {
		l.window.startedCount++
		l.window.queuedCount++
		if now.Sub(entry) < standingDelay {
			l.window.quickCount++
		}
	}
}

func (l *QueueLimit) advanceLocked(now time.Time) {
	window := &l.window
	if now.After(l.lastChange) {
		if l.length > 0 {
			window.queuedTime += now.Sub(l.lastChange)
		}
		l.lastChange = now
	}
	if now.Sub(window.start) < queueWindow {
		return
	}
	if window.queuedCount >= minSampleCount && window.queuedTime > 0 {
		l.maxLength = max(int(time.Duration(window.queuedCount)*targetQueueDelay/window.queuedTime), minQueueLength)
		if window.quickCount == 0 || window.refusedCount*startsPerRefusal > window.startedCount {
			l.limitEnd = window.start.Add(queueWindow + limitLifetime)
		}
	}
	*window = queueStatistics{start: now}
}
