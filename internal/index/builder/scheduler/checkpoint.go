package scheduler

import "time"

const (
	// A checkpoint is due at once if a restart would repeat urgentBusyShare of the checkpoint interval,
	// and after idleCheckpointFactor intervals if it would repeat anything.
	urgentBusyShare      = 0.1
	idleCheckpointFactor = 6
)

// IsCheckpointDue takes the time since the previous checkpoint, and the builder's
// time that a restart from it would repeat. See journal/restart.md.
// Changes expire only below a checkpoint, so a short retention, if not 0, shortens its maximum age.
func IsCheckpointDue(interval, retention, elapsed, busyTime time.Duration, isCatchingUp bool) bool {
	maxAge := idleCheckpointFactor * interval
	if retention > 0 {
		maxAge = min(maxAge, max(interval, retention))
	}
	return float64(busyTime)/float64(interval) >= urgentBusyShare && (!isCatchingUp || elapsed >= interval) ||
		busyTime > 0 && elapsed >= maxAge
}

// ComputeCheckpointPause returns the time that a busy builder leaves to a checkpoint in progress after a turn.
func ComputeCheckpointPause(turnDuration time.Duration) time.Duration {
	return turnDuration / shareDivisor
}
