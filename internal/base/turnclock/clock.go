// Package turnclock numbers the turns in which coordinators batch index queries.
package turnclock

import (
	"slices"
	"time"
)

// sampleCount readings are kept, because a delayed response makes one too low.
const sampleCount = 4

// Clock follows the clock of one node, because those of other machines may differ by more than a turn.
// It is immutable, and an error only makes batches smaller.
type Clock struct {
	// TurnDuration is 0 if the cluster has no turns.
	TurnDuration time.Duration
	// offsets are the latest readings of that node's clock minus the local one, in nanoseconds.
	offsets []int64
}

// WithOffset returns c with a further reading of the node's clock minus the local one, in nanoseconds.
func (c Clock) WithOffset(offset int64) Clock {
	c.offsets = append(slices.Clone(c.offsets[max(0, len(c.offsets)-sampleCount+1):]), offset)
	return c
}

// GetTurn returns the number of the turn at the local time now, and whether it is known.
func (c Clock) GetTurn(now int64) (uint64, bool) {
	if c.TurnDuration == 0 || len(c.offsets) == 0 {
		return 0, false
	}
	return uint64(now+slices.Max(c.offsets)) / uint64(c.TurnDuration), true
}

// NeedsReadings reports whether c has too few readings to ignore a delayed one.
func (c Clock) NeedsReadings() bool { return len(c.offsets) < sampleCount }

// FindFirst returns the first eligible one of coordinators, starting at the one whose turn it is, and wrapping around.
// Clients and nodes thus agree on who takes over the turns of a slow or failed node.
func FindFirst[T any](coordinators []T, turn uint64, isEligible func(T) bool) (_ T, exists bool) {
	count := uint64(len(coordinators))
	for offset := range count {
		if coordinator := coordinators[(turn%count+offset)%count]; isEligible(coordinator) {
			return coordinator, true
		}
	}
	return *new(T), false
}
