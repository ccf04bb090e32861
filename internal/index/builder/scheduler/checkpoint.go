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
func IsCheckpointDue(interval, elapsed, busyTime time.Duration, isCatchingUp bool) bool {
	return float64(busyTime)/float64(interval) >= urgentBusyShare && (!isCatchingUp || elapsed >= interval) ||
		busyTime > 0 && elapsed >= idleCheckpointFactor*interval
}

// ComputeCheckpointPause returns the time that a busy builder leaves to a checkpoint in progress after a turn.
func ComputeCheckpointPause(turnDuration time.Duration) time.Duration {
	return turnDuration / shareDivisor
}
