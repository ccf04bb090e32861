package client

import (
	"context"
	"sync"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// slowWriteFactor times the duration of an endpoint's slowest recent write passes before another is hedged.
const slowWriteFactor = 2

// writeDurations remembers the slowest of the writes that an endpoint has lately acknowledged.
type writeDurations struct {
	mutex   sync.Mutex
	slowest time.Duration
	// expiresAt is the value of readClock from which slowest applies to no new write.
	expiresAt int64
}

func (d *writeDurations) recordWrite(duration time.Duration, now int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if duration > d.slowest || now >= d.expiresAt {
		d.slowest, d.expiresAt = duration, now+int64(slowWriteFactor*duration)
	}
}

// getSlowest returns 0 if the duration had expired at the readClock value writeStart.
func (d *writeDurations) getSlowest(writeStart int64) time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if writeStart >= d.expiresAt {
		return 0
	}
	return d.slowest
}

func hasSucceeded(result *lagboundv1.OperationResult) bool { return result.GetError() == nil }

// waitForWriteHedge returns when a write that began at start is late for e, or e is silent. Where all writes are slow,
// as with slow disks, a hedge would only be forwarded to the same leader, and double its load.
func (e *endpoint) waitForWriteHedge(ctx context.Context, start time.Time) {
	writeStart := readClock() - int64(time.Since(start))
	for ctx.Err() == nil {
		end := start.Add(slowWriteFactor * e.writeDurations.getSlowest(writeStart))
		if !time.Now().Before(end) {
			return
		}
		if e.waitWhileResponsive(ctx, time.Until(end), readProbeDelay); time.Now().Before(end) {
			return
		}
	}
}
