package slowness

import (
	"cmp"
	"math"
	"time"
)

// Meter measures operations that finish in the order in which they begin.
type Meter struct {
	finished     Mean
	pendingCount int
	// progressAt is when an operation last finished, or began with none pending.
	progressAt   time.Duration
	lastDuration time.Duration
}

// Begin starts an operation.
func (m *Meter) Begin(now time.Duration) {
	if m.pendingCount == 0 {
		m.progressAt = now
	}
	m.pendingCount++
}

// Finish ends the operation that began at start.
func (m *Meter) Finish(start, now time.Duration) {
	m.lastDuration = now - start
	m.finished.total += m.lastDuration
	m.finished.count++
	m.pendingCount--
	m.progressAt = now
}

// samplePeriodRatio is the period of the samples of Lateness, in ticks. It is irrational, so the samples meet every
// phase of a periodic stall. A processor quota has a period of two ticks, which would meet the same two phases forever.
const samplePeriodRatio = 2 / math.Phi

// Lateness measures the mean wait for a processor from a periodic timer. The timer misses its ticks
// during a stall, so a late one also counts for those.
type Lateness struct {
	// integral is that of the wait over coveredTime, in seconds squared.
	integral    float64
	coveredTime time.Duration
	// dueAt and period describe the next sample. wokeAt is zero before the first AddWakeUp.
	dueAt, period, wokeAt time.Duration
}

// ScheduleWakeUp returns the earlier of the next sample's time and tickAt, when the caller's tick of tickPeriod is due.
// If isIdle, the tick is the sample, which saves a wake-up.
func (l *Lateness) ScheduleWakeUp(now, tickAt, tickPeriod time.Duration, isIdle bool) time.Duration {
	sampleAt := tickAt
	if l.period = tickPeriod; !isIdle {
		l.period = time.Duration(samplePeriodRatio * float64(tickPeriod))
		sampleAt = now.Truncate(l.period) + l.period
	}
	l.dueAt = min(sampleAt, cmp.Or(l.wokeAt, now)+2*tickPeriod) // A stall may also strike during a tick.
	return min(sampleAt, tickAt)
}

// AddWakeUp ends the sleep that followed ScheduleWakeUp.
func (l *Lateness) AddWakeUp(now time.Duration) {
	if l.wokeAt = now; now >= l.dueAt {
		l.AddTick(now-l.dueAt, l.period)
	}
}

// AddTick takes the lateness of a timer that is due once per period.
func (l *Lateness) AddTick(lateness, period time.Duration) {
	coveredTime := max(lateness, period)
	l.integral += lateness.Seconds() * (coveredTime + period).Seconds() / 2
	l.coveredTime += coveredTime
}

// Collect returns the mean wait since the last Collect.
func (l *Lateness) Collect() time.Duration {
	mean := time.Duration(l.integral / max(l.coveredTime, 1).Seconds() * float64(time.Second))
	l.integral, l.coveredTime = 0, 0
	return mean
}

// Mean combines Meters.
type Mean struct {
	total, longestStall time.Duration
	count               int64
}

// Collect takes the operations that meter has finished since the last Collect.
func (m *Mean) Collect(meter *Meter, now time.Duration) {
	m.total += meter.finished.total
	m.count += meter.finished.count
	if meter.pendingCount > 0 {
		m.longestStall = max(m.longestStall, now-meter.progressAt)
		// Operations that outlast the interval would otherwise seem quick whenever one has just begun.
		if meter.finished.count == 0 {
			m.total += meter.lastDuration
			m.count++
		}
	}
	meter.finished = Mean{}
}

// GetDuration returns the mean duration, or the longest time without progress if that is more.
func (m *Mean) GetDuration() time.Duration {
	return max(m.total/time.Duration(max(m.count, 1)), m.longestStall)
}
