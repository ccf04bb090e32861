// Package hedging decides how long a call runs before it is repeated elsewhere. It reads no clock.
// journal/hedging.md has the measurements.
package hedging

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// MinDelayFactor times its expected duration is the least delay of a call's hedge.
	MinDelayFactor = 1.25
	// MinDuration is the least duration that is expected of a call. Timers cannot resolve a shorter one.
	MinDuration = time.Millisecond
	// The delay doubles with each hedgesPerDoubling hedges beyond the allowed share, up to maxDoublingCount times.
	hedgesPerDoubling, maxDoublingCount = 32, 10

	debtPerHedge = 1000
	// Each call moves the typical duration by 1/durationStepDivisor.
	durationStepDivisor = 16
)

// Pacer times the hedges of one method. Each hedge lengthens the delay of the next, and each call shortens it,
// so the delay settles where the allowed share of calls is hedged, and those are the slowest. An overload, in which
// every call is slow, therefore gets no more hedges.
//
// It is safe for concurrent use. Concurrent updates may drop a sample, or pass a bound by one step.
type Pacer struct {
	debt atomic.Int64
	// typicalDuration is in nanoseconds.
	typicalDuration atomic.Int64
}

// RecordCalls counts calls that are no hedges, of which the given share may be hedged.
func (p *Pacer) RecordCalls(count int, share float64) {
	if debt := p.debt.Load(); debt > 0 {
		p.debt.Add(-min(debt, int64(float64(count)*share*debtPerHedge)))
	}
}

// RecordHedge counts a hedge.
func (p *Pacer) RecordHedge() {
	if p.debt.Load() < maxDoublingCount*hedgesPerDoubling*debtPerHedge {
		p.debt.Add(debtPerHedge)
	}
}

// RecordDuration takes the duration of a successful call.
func (p *Pacer) RecordDuration(duration time.Duration) {
	typical := p.GetTypicalDuration()
	step := typical / durationStepDivisor
	if duration < typical {
		step = -step
	}
	p.SetTypicalDuration(typical + step)
}

// SetTypicalDuration replaces the estimate, which is MinDuration at first.
func (p *Pacer) SetTypicalDuration(duration time.Duration) { p.typicalDuration.Store(int64(duration)) }

// GetTypicalDuration approaches the median of the recorded durations.
func (p *Pacer) GetTypicalDuration() time.Duration {
	return max(time.Duration(p.typicalDuration.Load()), MinDuration)
}

// GetDelay returns the age at which a call of the expected duration is hedged.
func (p *Pacer) GetDelay(expected time.Duration) time.Duration {
	doublingCount := float64(p.debt.Load()) / (hedgesPerDoubling * debtPerHedge)
	return time.Duration(MinDelayFactor * math.Exp2(doublingCount) * float64(max(expected, MinDuration)))
}
