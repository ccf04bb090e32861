package routing

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// The share of calls that may be hedged falls from maxHedgeShare to minHedgeShare
	// as the use of the processors rises from idleProcessorUse to saturatedProcessorUse.
	minHedgeShare, maxHedgeShare            = 0.02, 0.3
	idleProcessorUse, saturatedProcessorUse = 0.5, 0.85

	// A call is late after minDelayFactor times its expected duration, which counts as at least minExpectedDuration.
	minDelayFactor      = 1.25
	minExpectedDuration = time.Millisecond
	// That delay doubles with each hedgesPerDoubling hedges beyond the share, up to maxHedgeDelay.
	hedgesPerDoubling, maxDoublingCount = 32, 10
	maxHedgeDelay                       = 1500 * time.Millisecond

	debtPerHedge = 1000
	// Each call moves the typical duration by 1/durationStepDivisor.
	durationStepDivisor = 16
)

// hedgePacer times the hedges of one method. Each hedge lengthens the delay of the next, and each call shortens it,
// so the delay settles where the allowed share of calls is hedged, and those are the slowest. An overload, in which
// every call is slow, therefore gets no more hedges. journal/hedging.md has the measurements.
//
// Concurrent updates may drop a sample, or pass a bound by one step.
type hedgePacer struct {
	debt atomic.Int64
	// typicalDuration approaches the median of the remote calls, in nanoseconds.
	typicalDuration atomic.Int64
}

// SetProcessorUse takes the busy share of this node's processors, from 0 to 1. Reads are spread over
// all nodes, so it stands for those that would run the hedges.
func (r *Router) SetProcessorUse(use float64) {
	saturation := min(max((use-idleProcessorUse)/(saturatedProcessorUse-idleProcessorUse), 0), 1)
	r.creditPerCall.Store(int64(debtPerHedge * (maxHedgeShare - saturation*(maxHedgeShare-minHedgeShare))))
}

func (r *Router) getPacer(method string) *hedgePacer {
	pacer, found := r.pacers.Load(method)
	if !found {
		pacer, _ = r.pacers.LoadOrStore(method, &hedgePacer{})
	}
	return pacer.(*hedgePacer)
}

func (p *hedgePacer) recordCall(credit int64) {
	if debt := p.debt.Load(); debt > 0 {
		p.debt.Add(-min(debt, credit))
	}
}

func (p *hedgePacer) recordHedge() {
	if p.debt.Load() < maxDoublingCount*hedgesPerDoubling*debtPerHedge {
		p.debt.Add(debtPerHedge)
	}
}

func (p *hedgePacer) recordDuration(duration time.Duration) {
	typical := p.getTypicalDuration()
	if duration < typical {
		p.typicalDuration.Store(int64(typical - typical/durationStepDivisor))
	} else {
		p.typicalDuration.Store(int64(typical + typical/durationStepDivisor))
	}
}

func (p *hedgePacer) getTypicalDuration() time.Duration {
	return max(time.Duration(p.typicalDuration.Load()), minExpectedDuration)
}

// getDelay returns the age at which a call is hedged. expected is 0 if nothing shows how long the call should take.
func (p *hedgePacer) getDelay(expected time.Duration) time.Duration {
	factor := minDelayFactor * math.Exp2(float64(p.debt.Load())/(hedgesPerDoubling*debtPerHedge))
	if expected == 0 {
		return min(max(time.Duration(factor*float64(p.getTypicalDuration())), hedgeDelay), maxHedgeDelay)
	}
	return min(time.Duration(factor*float64(max(expected, minExpectedDuration))), maxHedgeDelay)
}
