package admission

import (
	"math"
	"sync"
	"time"
)

const (
	// targetReadDelay is the DelayMeter value up to which writes may delay reads. See journal/read-delay.md.
	targetReadDelay = 6 * time.Millisecond
	// delayHorizon is the time constant of a DelayMeter and of the admitted rate. It spans two reports.
	delayHorizon = 200 * time.Millisecond
	// The headroom is targetReadDelay over the delay. In each second, the limit changes by a power of it.
	// It rises slowly, because the delay stays low until shortly before the processors are saturated.
	increaseExponent, decreaseExponent = 0.15, 1.0
	minHeadroom                        = 0.25
	// The rate may rise at once by this power of the headroom.
	burstExponent = 0.25
)

// DelayMeter measures how long reads wait for a resource. It weighs each wait by its share of
// the recent time, since a long wait also affects more reads. Its zero value is ready for concurrent use.
type DelayMeter struct {
	mutex     sync.Mutex
	updatedAt time.Time
	delay     time.Duration
}

// Record adds a wait that ended at now.
func (m *DelayMeter) Record(now time.Time, wait time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// One stall, such as a process pause, must not limit writes for long.
	wait = min(wait, delayHorizon/2)
	// Concurrent waits share their time.
	covered := min(wait, max(now.Sub(m.updatedAt), 0))
	m.delay, m.updatedAt = m.getDelayLocked(now)+wait*covered/delayHorizon, now
}

// GetDelay returns the mean over the recent time, where time without a wait counts as 0.
func (m *DelayMeter) GetDelay(now time.Time) time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.getDelayLocked(now)
}

func (m *DelayMeter) getDelayLocked(now time.Time) time.Duration {
	return time.Duration(float64(m.delay) * computeDecay(now.Sub(m.updatedAt), delayHorizon))
}

// computeDecay returns the share of an exponential average that remains after elapsed.
func computeDecay(elapsed, horizon time.Duration) float64 {
	return math.Exp(-max(elapsed, 0).Seconds() / horizon.Seconds())
}

// readDelayLimit finds the write rate at which reads wait targetReadDelay for apply. That wait
// includes every cause of a slow apply: its backlog, the schedulers, the collector and the disk.
type readDelayLimit struct {
	// rate is the limit, and admittedRate the recent mean, in weight per second.
	rate, admittedRate float64
	updatedAt          time.Time
	// admittedWeight is the sum since updatedAt.
	admittedWeight uint64
}

func (l *readDelayLimit) update(now time.Time, policy *Policy) {
	elapsed := min(now.Sub(l.updatedAt), delayHorizon)
	if elapsed > 0 {
		l.admittedRate += (float64(l.admittedWeight)/elapsed.Seconds() - l.admittedRate) * (1 - computeDecay(elapsed, delayHorizon))
		l.updatedAt, l.admittedWeight = now, 0
	}
	headroom, exponent := max(float64(targetReadDelay)/float64(policy.ApplyDelay+1), minHeadroom), increaseExponent
	if headroom < 1 {
		exponent = decreaseExponent
	}
	// An unused limit stays near the admitted rate, so it is in force before a burst shows in any report.
	burstFactor := math.Pow(max(headroom, 1), burstExponent)
	l.rate = min(l.rate, burstFactor*l.admittedRate) * math.Pow(headroom, exponent*elapsed.Seconds())
	l.rate = max(l.rate, burstFactor*policy.getFloorRate())
}
