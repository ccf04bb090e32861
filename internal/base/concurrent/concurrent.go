// Package concurrent holds the primitives for waiting and for running
// goroutines that other packages share.
package concurrent

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
)

// Sleep waits for duration, and reports false if ctx has ended.
func Sleep(ctx context.Context, duration time.Duration) bool {
	if duration > 0 {
		timer := time.NewTimer(duration)
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// WaitForTick sleeps until the wall clock is at a multiple of interval, and reports
// false if ctx has ended. Periodic tasks that use it, with multiples of 100 ms, share
// one wake-up of an idle process, which costs more than their work. A clock error
// only moves one tick.
func WaitForTick(ctx context.Context, interval time.Duration) bool {
	return Sleep(ctx, GetTickDelay(interval))
}

// GetTickDelay returns how long WaitForTick would sleep.
func GetTickDelay(interval time.Duration) time.Duration {
	delay := interval - time.Duration(time.Now().UnixNano())%interval
	if delay < min(interval/16, time.Millisecond) { // The previous tick's timer fired early.
		delay += interval
	}
	return delay
}

// GetElapsedTime includes a suspend of the machine, which stops only the monotonic clock.
// A wrong wall clock can only overstate the result.
func GetElapsedTime(start, end time.Time) time.Duration {
	return max(end.Sub(start), end.Round(0).Sub(start.Round(0)))
}

// AcquireWithin acquires weight from available, and reports false if timeout
// elapses or ctx ends first. It does not allocate unless it has to wait.
func AcquireWithin(ctx context.Context, available *semaphore.Weighted, weight int64, timeout time.Duration) bool {
	if available.TryAcquire(weight) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return available.Acquire(ctx, weight) == nil
}

// Signal sends to wakeups, whose capacity is 1, unless a signal is pending. It never blocks.
func Signal(wakeups chan<- struct{}) {
	select {
	case wakeups <- struct{}{}:
	default:
	}
}
