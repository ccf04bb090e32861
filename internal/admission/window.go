package admission

import "time"

const (
	// targetLagFraction of the lag bound may be filled with backlog. The rest is
	// slack for a failover and for errors in the drain rate.
	targetLagFraction = 0.3
	// The cost of an embedding varies by a factor of up to 80. With these
	// factors, a window of GraphWork drains in targetLagFraction even if it holds only the costliest.
	graphWindowFraction, maxGraphCostRatio = 0.5, 2
	// The costliest embeddings with plain codes are inserted plainSpeedup times as fast. See journal/plain-embeddings.md.
	plainSpeedup = 6
	// entryWindowFraction shrinks the windows of changed entries, long keywords and text, whose
	// time varies by a factor of about 4 with the values.
	entryWindowFraction = 0.5
	// minWindow keeps writes moving when the rate estimate is very low.
	minWindow = 500
	// maxTotalMinWindow bounds the sum of that minimum over a node's replicas, which share one index.
	maxTotalMinWindow = 64 * minWindow
)

// Load is what limits one replica's intake.
type Load struct {
	LagBound time.Duration
	// Lag is the age of the oldest change that is not yet indexed.
	Lag time.Duration
	// DrainRate is the weight per second that the replica can apply and index,
	// with tombstone reclamation included.
	DrainRate float64
	WorkRates WorkRates
	// CompactionDebt rises from 0 to 1 as the base store approaches a stall.
	CompactionDebt float64
	// ReplicaCount is the number of replicas on the node.
	ReplicaCount int
}

// getBacklogSeconds returns the time that the replica's backlog may take to drain.
func (l Load) getBacklogSeconds() float64 {
	target := targetLagFraction * l.LagBound.Seconds()
	// A lag above the target shows that a rate is too high: close the window
	// by the time the lag is twice the target.
	return target * min(max(2-l.Lag.Seconds()/target, 0), 1)
}

// ComputeWorkWindow returns the amount of each kind that may be admitted, if it is the only kind,
// beyond what the replica has indexed. Each amount is at least 1.
func ComputeWorkWindow(load Load) (window Work) {
	load.WorkRates[GraphWork] *= graphWindowFraction
	load.WorkRates[PlainGraphWork] *= graphWindowFraction
	load.WorkRates[ChangedEntryWork] *= entryWindowFraction
	load.WorkRates[LongKeywordWork] *= entryWindowFraction
	load.WorkRates[TextWork] *= entryWindowFraction
	for kind, rate := range load.WorkRates {
		window[kind] = max(uint64(rate*load.getBacklogSeconds()), 1)
	}
	return window
}

// ComputeWindow returns the weight that may be admitted beyond what the replica
// has indexed.
func ComputeWindow(load Load) uint64 {
	backlogSeconds := load.getBacklogSeconds()
	if backlogSeconds == 0 {
		return 0
	}
	// The cube matters because a window still passes the full rate until it
	// shrinks to the weight admitted between two reports.
	headroom := 1 - load.CompactionDebt
	window := load.DrainRate * backlogSeconds * headroom * headroom * headroom
	return max(uint64(window), uint64(min(minWindow, maxTotalMinWindow/max(load.ReplicaCount, 1))))
}
