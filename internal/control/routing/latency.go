package routing

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	// latencyFloor keeps small differences from mattering.
	latencyFloor = time.Millisecond
	// A sample has at least the weight 1/sampleWeightDivisor, and half of the weight if the one before is
	// latencyHalfLife old. By then a node's latency also counts only half, so that an avoided node is tried again.
	sampleWeightDivisor = 16
	latencyHalfLife     = 2 * time.Second
	// A sample counts up to hedgeDelay, or maxSampleFactor times the average, because a call may just be expensive.
	maxSampleFactor = 4
	// lateCallWeight times the age of a late call is added to the latency.
	lateCallWeight = 16
	// slowNodeFactor multiplies the latency of a node that the cluster has found slow.
	slowNodeFactor = 2
)

// latencyRecord is what the latest read calls have shown of a node.
// Concurrent updates may overwrite each other, which only drops a sample.
type latencyRecord struct {
	// latency is a moving average in nanoseconds.
	latency    atomic.Int64
	lastSample timestamp
	// lateSince is the start of a call that is due for a hedge and has not returned, or nil.
	lateSince atomic.Pointer[time.Time]
}

// getRelevance falls from 1 toward 0 with the age of the last sample.
func (l *latencyRecord) getRelevance() float64 {
	return float64(latencyHalfLife) / float64(latencyHalfLife+max(l.lastSample.getAge(), 0))
}

func (l *latencyRecord) getLatency() time.Duration {
	return time.Duration(float64(l.latency.Load()) * l.getRelevance())
}

func (l *latencyRecord) recordLatency(sample time.Duration) {
	average, weight := time.Duration(l.latency.Load()), max(1.0/sampleWeightDivisor, 1-l.getRelevance())
	sample = min(sample, max(hedgeDelay, maxSampleFactor*average))
	l.latency.Store(int64(average) + int64(weight*float64(sample-average)))
	l.lastSample.setToNow()
}

// drawRank returns a random number. Of several nodes, each has the lowest with a probability proportional to the
// inverse square of its latency. A query waits for the slowest of its nodes, so a slow one should get few, but enough
// to show when it has recovered. A node with a late call needs none for that. The randomness keeps the coordinators
// from all choosing the same node.
func (h *nodeHealth) drawRank() float64 {
	latency := float64(h.getLatency() + latencyFloor)
	if start := h.lateSince.Load(); start != nil {
		latency += lateCallWeight * float64(time.Since(*start))
	}
	if h.isSlow.Load() {
		latency *= slowNodeFactor
	}
	return rand.ExpFloat64() * latency * latency
}
