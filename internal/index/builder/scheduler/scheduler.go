// Package scheduler divides the time of an index's writer between the changes of ready replicas and all background
// tasks. It performs no I/O, and takes the time as an argument. See journal/builder-scheduler.md.
//
// A turn of the builder applies one batch of changes, and then runs the slices that the Scheduler returns: one of the
// sweep if that is due, and one of the first other task that has work, unless those have had more than their share.
package scheduler

import "time"

const (
	// Under a backlog, the tasks other than the sweep get one unit of time for each shareDivisor that the batch and
	// the sweep took. So does a checkpoint in progress, for each shareDivisor of the whole turn.
	shareDivisor = 3
	// compactionSlice outweighs the fixed cost of a turn.
	compactionSlice = 2 * time.Millisecond
)

// Task is a kind of background work.
type Task uint8

// The tasks, in order of priority.
const (
	// Sweep reclaims tombstones.
	Sweep Task = iota
	// ReplayRecovering applies the changes of the replicas that are close to ready.
	ReplayRecovering
	// ReleaseDropped frees the memory of dropped fields and components.
	ReleaseDropped
	// RemoveOrphans deletes the rows of removed replicas.
	RemoveOrphans
	// Reconcile makes a replica's rows equal to the base store.
	Reconcile
	// Backfill gives the rows the values of added fields and components.
	Backfill
	// FillCache computes missing cells.
	FillCache
	// Compact returns the memory of deleted records. A backlog pauses it, unless changes have lacked memory.
	Compact
	// RefreshCache updates the tags that a paused compaction has left stale, which searches need.
	RefreshCache
	taskCount
)

// Turn describes the builder after the batch of one turn.
type Turn struct {
	// Start is when the batch began.
	Start time.Time
	// IsBacklogged says that the batch has left changes of ready replicas behind.
	IsBacklogged bool
	Sweep        SweepStats
}

// Slice is one grant of time to a task, which takes at least one step. It takes further ones while it has work, for up
// to MaxDuration. A waiting reader ends it, but not before MinDuration.
type Slice struct {
	Task                     Task
	MinDuration, MaxDuration time.Duration
}

// Outcome says what a slice or a remedy did.
type Outcome uint8

const (
	// Idle means that there was no work.
	Idle Outcome = iota
	// Progressed means that there may be more work.
	Progressed
	// Finished means that the last work was done.
	Finished
)

// Scheduler decides what runs next. Its zero value is ready for use, by one goroutine at a time.
type Scheduler struct {
	sweep   sweepSchedule
	catchUp catchUp
	// debt is the time by which the tasks other than the sweep have exceeded their share.
	debt time.Duration
	// isCompactionUrgent says that changes have lacked memory, so the compaction continues under a backlog.
	isCompactionUrgent bool

	turn Turn
	// nextTask is the first that the turn has not considered, and sliceStart the start of its latest slice.
	nextTask   Task
	sliceStart time.Time
}

// BeginSlices follows the batch of a turn.
func (s *Scheduler) BeginSlices(turn Turn) { s.turn, s.nextTask = turn, Sweep }

// PlanSlice returns the turn's next slice, which RecordSlice must follow, or false if the turn is over.
func (s *Scheduler) PlanSlice(now time.Time) (_ Slice, ok bool) {
	s.sliceStart = now
	if s.nextTask == Sweep {
		isBusy := s.turn.IsBacklogged || s.catchUp.isActive
		if slice, isDue := s.sweep.planSlice(now, s.turn.Sweep, now.Sub(s.turn.Start), isBusy); isDue {
			return slice, true
		}
		s.nextTask++
	}
	if s.nextTask == Sweep+1 {
		if s.debt = max(0, s.debt-now.Sub(s.turn.Start)/shareDivisor); !s.turn.IsBacklogged {
			s.debt = 0
		} else if s.debt > 0 {
			s.nextTask = taskCount
		}
	}
	if s.nextTask == Compact && s.turn.IsBacklogged && !s.isCompactionUrgent {
		s.nextTask++
	}
	slice := Slice{Task: s.nextTask}
	if slice.Task == Compact || slice.Task == RefreshCache {
		slice.MaxDuration = compactionSlice
	}
	return slice, slice.Task < taskCount
}

// RecordSlice takes the outcome of the latest result of PlanSlice, which ended at now.
func (s *Scheduler) RecordSlice(now time.Time, outcome Outcome) {
	task := s.nextTask
	s.nextTask++
	if task == Sweep {
		s.sweep.recordSlice(s.sliceStart, now, outcome)
		return
	}
	if s.catchUp.isActive {
		// A catch-up defers sweeps, so only the embeddings of ready replicas count.
		s.sweep.insertCount = 0
	}
	s.debt += now.Sub(s.sliceStart)
	if task == Compact && outcome != Progressed {
		s.isCompactionUrgent = false
	}
	if outcome != Idle {
		s.nextTask = taskCount
	}
}
