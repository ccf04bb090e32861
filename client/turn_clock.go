package client

import (
	"slices"
	"time"
)

// clockSampleCount readings are kept, because a delayed response makes one too low.
const clockSampleCount = 4

// turnClock tells whose turn it is to batch index queries. It follows the clock of one node, because those of
// clients may differ by more than a turn. It is immutable, and an error only makes batches smaller.
type turnClock struct {
	// turnDuration is 0 if the cluster has no turns.
	turnDuration time.Duration
	// offsets are the latest readings of that node's clock minus readClock, in nanoseconds.
	offsets []int64
}

func (c turnClock) withOffset(offset int64) turnClock {
	c.offsets = append(slices.Clone(c.offsets[max(0, len(c.offsets)-clockSampleCount+1):]), offset)
	return c
}

// getTurn returns the number of the turn at a time of readClock, and whether it is known.
func (c turnClock) getTurn(now int64) (uint64, bool) {
	if c.turnDuration == 0 || len(c.offsets) == 0 {
		return 0, false
	}
	return uint64(now+slices.Max(c.offsets)) / uint64(c.turnDuration), true
}

// getRefreshInterval returns the age at which index queries refresh the routes.
func (c turnClock) getRefreshInterval() time.Duration {
	switch {
	case c.turnDuration == 0:
		return 5 * routeTTL
	case len(c.offsets) < clockSampleCount:
		return minRouteAge
	default:
		return routeTTL
	}
}
