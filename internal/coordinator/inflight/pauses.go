package inflight

import (
	"context"
	"sync"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

const (
	tickInterval = time.Second
	// minShortPause is how long an administrative request at another node waits for this one before it succeeds.
	minShortPause = 500 * time.Millisecond
	// backlogDuration is how long after a short pause a request may be one that waited through it.
	backlogDuration = 2 * time.Second
	maxRefusalCount = 256
)

// pauseDetector notices when the process has not run for more than maxSocketWait or minShortPause.
type pauseDetector struct {
	stop context.CancelFunc

	mutex                sync.Mutex
	runningAt, resumedAt time.Time
	// shortPauseStart and shortPauseEnd enclose the last pauses of more than minShortPause.
	shortPauseStart, shortPauseEnd time.Time
}

func startPauseDetector() *pauseDetector {
	ctx, cancel := context.WithCancel(context.Background())
	d := &pauseDetector{stop: cancel, runningAt: time.Now()}
	go func() {
		for concurrent.WaitForTick(ctx, minShortPause/2) {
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
	gap := concurrent.GetElapsedTime(d.runningAt, now)
	if gap > maxSocketWait {
		d.resumedAt = now
	}
	if gap > minShortPause {
		if d.runningAt.Sub(d.shortPauseEnd) > backlogDuration {
			d.shortPauseStart = d.runningAt
		}
		d.shortPauseEnd = now
	}
	d.runningAt = now
	return d.resumedAt
}

// FindRecentPause returns the start of a pause through which the request of ctx may have waited, or the zero time.
func FindRecentPause(ctx context.Context) time.Time {
	socket, _ := ctx.Value(socketKey{}).(*acceptedSocket)
	if socket == nil {
		return time.Time{}
	}
	d := socket.pauses
	d.recordRunning()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.shortPauseEnd.Before(socket.openedAfter) || d.runningAt.Sub(d.shortPauseEnd) > backlogDuration {
		return time.Time{}
	}
	if callID, _ := ctx.Value(callIDKey{}).(uint64); !d.shortPauseEnd.After(socket.refusalTimes[callID]) {
		return time.Time{}
	}
	return d.shortPauseStart
}

type callIDKey struct{}

// WithCallID returns the context of an attempt that is sent only after all earlier ones with callID have ended.
// The callID 0 identifies no call.
func WithCallID(ctx context.Context, callID uint64) context.Context {
	return context.WithValue(ctx, callIDKey{}, callID)
}

// RecordRefusal makes FindRecentPause ignore the pauses so far for later attempts of the call of ctx on its socket.
func RecordRefusal(ctx context.Context) {
	socket, _ := ctx.Value(socketKey{}).(*acceptedSocket)
	callID, _ := ctx.Value(callIDKey{}).(uint64)
	if socket == nil || callID == 0 {
		return
	}
	d := socket.pauses
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if socket.refusalTimes == nil || len(socket.refusalTimes) == maxRefusalCount {
		socket.refusalTimes = map[uint64]time.Time{}
	}
	socket.refusalTimes[callID] = d.runningAt
}

// hasPausedSince is also right if the caller is the first goroutine to run after a pause.
func (d *pauseDetector) hasPausedSince(start time.Time) bool { return !d.recordRunning().Before(start) }
