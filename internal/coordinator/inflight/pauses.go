package inflight

import (
	"context"
	"sync"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

const tickInterval = time.Second

// pauseDetector notices when the process has not run for more than maxSocketWait.
type pauseDetector struct {
	stop context.CancelFunc

	mutex                sync.Mutex
	runningAt, resumedAt time.Time
}

func startPauseDetector() *pauseDetector {
	ctx, cancel := context.WithCancel(context.Background())
	d := &pauseDetector{stop: cancel, runningAt: time.Now()}
	go func() {
		for concurrent.WaitForTick(ctx, tickInterval) {
			d.recordRunning()
		}
	}()
	return d
}

// recordRunning returns when the last pause was noticed, or the zero time.
func (d *pauseDetector) recordRunning() (resumedAt time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	if now.Sub(d.runningAt) > maxSocketWait {
		d.resumedAt = now
	}
	d.runningAt = now
	return d.resumedAt
}

// hasPausedSince is also right if the caller is the first goroutine to run after a pause.
func (d *pauseDetector) hasPausedSince(start time.Time) bool { return !d.recordRunning().Before(start) }
