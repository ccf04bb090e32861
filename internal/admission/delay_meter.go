package admission

import (
	"math"
	"sync"
	"time"
)

// delayHorizon is the time constant of a DelayMeter. It spans two reports.
const delayHorizon = 200 * time.Millisecond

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
	// One stall, such as a process pause, must not limit deletes for long.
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
