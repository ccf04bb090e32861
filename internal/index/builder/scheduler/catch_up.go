package scheduler

import "time"

// catchUpIdleTimeout ends a catch-up that has had no backlog for that long. A replica without a leader never catches up.
const catchUpIdleTimeout = 5 * time.Second

// catchUp lasts from a moment at which no replica is ready until all are, and have their leaders' logs. The node
// answers few queries meanwhile, so the index gets every processor and defers sweeps.
type catchUp struct {
	isActive      bool
	lastBacklogAt time.Time
}

// Readiness describes the node's replicas.
type Readiness struct {
	ReadyCount, RecoveringCount int
	IsBacklogged                bool
	// HasCurrentLogs says that no replica is behind its leader. It matters only during a catch-up.
	HasCurrentLogs bool
}

// IsCatchingUp reports whether a catch-up is in progress.
func (s *Scheduler) IsCatchingUp() bool { return s.catchUp.isActive }

// UpdateCatchUp reports whether a catch-up has just begun or ended.
func (s *Scheduler) UpdateCatchUp(now time.Time, readiness Readiness) (hasChanged bool) {
	c, wasActive, isRecovering := &s.catchUp, s.catchUp.isActive, readiness.RecoveringCount > 0
	if readiness.IsBacklogged || isRecovering {
		c.lastBacklogAt = now
	}
	if wasActive {
		c.isActive = isRecovering || !readiness.HasCurrentLogs && now.Sub(c.lastBacklogAt) < catchUpIdleTimeout
	} else {
		c.isActive = isRecovering && readiness.ReadyCount == 0
	}
	return c.isActive != wasActive
}
