package routing

import (
	"math"
	"time"

	"github.com/lagbound/lagbound/internal/base/hedging"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	// The share of calls that may be hedged falls from maxHedgeShare to minHedgeShare
	// as the use of the processors rises from idleProcessorUse to saturatedProcessorUse.
	minHedgeShare, maxHedgeShare            = 0.01, 0.15
	idleProcessorUse, saturatedProcessorUse = 0.5, 0.85
	// From there on, a call may take saturatedDurationFactor times as long before it is late.
	saturatedDurationFactor = 4

	// A node is congested by the part of its latency that exceeds normalLatencyFactor times
	// the typical call. A hedge waits congestionFactor times that long before it goes there.
	normalLatencyFactor, congestionFactor = 2, 4

	// maxHedgeDelay is half of the shortest Gather.CallTimeout.
	maxHedgeDelay = 1500 * time.Millisecond
)

// SetProcessorUse takes the busy share of this node's processors, from 0 to 1. Reads are spread over
// all nodes, so it stands for those that would run the hedges.
func (r *Router) SetProcessorUse(use float64) { r.processorUse.Store(math.Float64bits(use)) }

// getSaturation rises from 0 at idleProcessorUse to 1 at saturatedProcessorUse.
func (r *Router) getSaturation() float64 {
	use := math.Float64frombits(r.processorUse.Load())
	return min(max((use-idleProcessorUse)/(saturatedProcessorUse-idleProcessorUse), 0), 1)
}

// IsSaturated reports whether the processors are so busy that CPU time matters more than a round trip.
func (r *Router) IsSaturated() bool { return r.getSaturation() == 1 }

func (r *Router) getHedgeShare() float64 {
	return maxHedgeShare - r.getSaturation()*(maxHedgeShare-minHedgeShare)
}

// estimateDuration returns what is expected of the other calls of a step, half of which have taken elapsed.
// Saturated nodes answer in any order, and a hedge there costs several batched calls.
func (r *Router) estimateDuration(elapsed time.Duration) time.Duration {
	if r.IsSaturated() {
		return saturatedDurationFactor * elapsed
	}
	return elapsed
}

// getPacer returns the pacer of a method. Its typical duration is that of remote calls.
func (r *Router) getPacer(method string) *hedging.Pacer {
	pacer, found := r.pacers.Load(method)
	if !found {
		pacer, _ = r.pacers.LoadOrStore(method, &hedging.Pacer{})
	}
	return pacer.(*hedging.Pacer)
}

// getHedgeDelay returns the age at which a call is hedged. expected is 0 if nothing shows how long it should take.
func getHedgeDelay(pacer *hedging.Pacer, expected time.Duration) time.Duration {
	if expected == 0 {
		return min(max(pacer.GetDelay(pacer.GetTypicalDuration()), hedgeDelay), maxHedgeDelay)
	}
	return min(pacer.GetDelay(expected), maxHedgeDelay)
}

// getMinHedgeAge returns how old a call must be for a hedge to node, which may be 0. The calls
// to a saturated copyset are always the slowest, so it would otherwise get all hedges of the cluster.
func (r *Router) getMinHedgeAge(node transport.NodeID) time.Duration {
	if node == 0 || r.isUnusable(node) {
		return hedgeDelay
	}
	congestion := r.getHealth(node).getLatency() - normalLatencyFactor*r.allCalls.GetTypicalDuration()
	return min(congestionFactor*congestion, maxHedgeDelay)
}
