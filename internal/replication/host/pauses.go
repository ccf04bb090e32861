package host

import (
	"slices"
	"sync"
	"time"

	"github.com/lagbound/lagbound/internal/replication/replica"
)

const (
	minPauseTicks = 2 * replica.ElectionTicks
	// For staleContactTicks after a pause, a replica may still act as the leader, or read a lost leader's buffered messages.
	staleContactTicks = 10 * replica.ElectionTicks
	maxPauseCount     = 64
)

// pause covers one or more gaps between ticks, of which the first followed firstTick and the last lastTick.
type pause struct {
	firstTick, lastTick int64
	startedAt           time.Time
}

// pauseHistory relates ticks, which stop while the process is paused, to the clock. It is safe for concurrent use.
type pauseHistory struct {
	mutex      sync.Mutex
	observedAt time.Time
	pauses     []pause
}

// observeClock records that the process runs at now, and has reached tick.
func (p *pauseHistory) observeClock(now time.Time, tick int64, tickInterval time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.observedAt.IsZero() && now.Sub(p.observedAt) > minPauseTicks*tickInterval {
		p.pauses = append(p.pauses, pause{firstTick: tick, lastTick: tick, startedAt: p.observedAt})
	}
	if len(p.pauses) > maxPauseCount {
		p.pauses[0].lastTick = p.pauses[1].lastTick
		p.pauses = slices.Delete(p.pauses, 1, 2)
	}
	p.observedAt = now
}

// computeContactAge returns the time since contactTick, or since the start of a pause that contactTick directly follows.
func (p *pauseHistory) computeContactAge(
	contactTick int64, now time.Time, tick int64, tickInterval time.Duration,
) time.Duration {
	p.observeClock(now, tick, tickInterval)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	age := time.Duration(tick-contactTick) * tickInterval
	for _, paused := range slices.Backward(p.pauses) {
		if contactTick > paused.lastTick+staleContactTicks {
			break
		}
		contactTick = min(contactTick, paused.firstTick)
		age = now.Sub(paused.startedAt) + time.Duration(paused.firstTick-contactTick)*tickInterval
	}
	return age
}
