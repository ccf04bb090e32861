package admission

import "time"

const (
	// targetLagFraction of the lag bound may be filled with backlog. The rest is
	// slack for a failover and for errors in the drain rate.
	targetLagFraction = 0.3
	// minWindow keeps writes moving when the rate estimate is very low.
	minWindow = 500
	// indexBytesPerWeight is the index memory allowed for each unit of weight. A create
	// with an embedding and a new 256-byte keyword takes about 40 bytes per unit.
	indexBytesPerWeight = 4 * FieldBytesPerWeight
)

// Load is what limits one replica's intake.
type Load struct {
	LagBound time.Duration
	// Lag is the age of the oldest change that is not yet indexed.
	Lag time.Duration
	// DrainRate is the weight per second that the replica can apply and index,
	// with tombstone reclamation included.
	DrainRate float64
	// CompactionDebt rises from 0 to 1 as the base store approaches a stall.
	CompactionDebt float64
}

// ComputeWindow returns the weight that may be admitted beyond what the replica
// has indexed.
func ComputeWindow(load Load) uint64 {
	target := targetLagFraction * load.LagBound.Seconds()
	// A lag above the target shows that DrainRate is too high: close the window
	// by the time the lag is twice the target.
	lagFactor := min(max(2-load.Lag.Seconds()/target, 0), 1)
	if lagFactor == 0 {
		return 0
	}
	// The cube matters because a window still passes the full rate until it
	// shrinks to the weight admitted between two reports.
	headroom := 1 - load.CompactionDebt
	window := load.DrainRate * target * lagFactor * headroom * headroom * headroom
	return max(uint64(window), minWindow)
}

// ComputeKeywordWindow returns the weight that fits in freeBytes of index memory,
// even if all its keywords are new.
func ComputeKeywordWindow(freeBytes int64) uint64 {
	return uint64(max(freeBytes, 0)) / indexBytesPerWeight
}
