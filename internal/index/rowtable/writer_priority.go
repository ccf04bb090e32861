package rowtable

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

const (
	// After a costly slice that delayed the writer, costly reads pause for pauseFactor times its duration.
	pauseFactor = 2
	// A slice below minPausedSlice takes about as long as one of the writer, and causes no pause.
	minPausedSlice = 200 * time.Microsecond
	// maxPause bounds the pause after a slice in which the process was suspended.
	maxPause = time.Second
)

// writerPriority leaves most of the time to a busy writer. Table.mutex alone admits one slice of every read between
// two slices of the writer, so the writer's rate would fall with the duration of those slices.
type writerPriority struct {
	isWriterWaiting atomic.Bool
	// pauseEnd is nil before the first pause.
	pauseEnd atomic.Pointer[time.Time]
}

// getRemainingPause is positive while no costly slice may start.
func (p *writerPriority) getRemainingPause() time.Duration {
	if end := p.pauseEnd.Load(); end != nil {
		return time.Until(*end)
	}
	return 0
}

// recordSlice runs under the shared lock, at the end of a costly slice.
func (p *writerPriority) recordSlice(duration time.Duration) {
	if duration < minPausedSlice || !p.isWriterWaiting.Load() {
		return
	}
	end := time.Now().Add(min(pauseFactor*duration, maxPause))
	for {
		previous := p.pauseEnd.Load()
		if previous != nil && previous.After(end) || p.pauseEnd.CompareAndSwap(previous, &end) {
			return
		}
	}
}

// runCostlySlice is RunShared outside the pauses. It returns the duration of read.
func (t *Table) runCostlySlice(ctx context.Context, read func() error) (duration time.Duration, err error) {
	for isPaused := true; isPaused && err == nil; {
		if pause := t.priority.getRemainingPause(); pause > 0 && !concurrent.Sleep(ctx, pause) {
			return 0, ctx.Err()
		}
		err = t.RunShared(func() error {
			// A pause may have begun during the wait for the lock.
			if isPaused = t.priority.getRemainingPause() > 0; isPaused {
				return nil
			}
			start := time.Now()
			err := read()
			duration = time.Since(start)
			t.priority.recordSlice(duration)
			return err
		})
	}
	return duration, err
}
