package scheduler

import "math"

// Remedy is a way to find memory for a write that has failed for lack of it.
type Remedy uint8

// The remedies, from the cheapest to the one with the most lasting cost.
const (
	// FinishSweep frees the slots of the tombstones.
	FinishSweep Remedy = iota
	// ReleaseDroppedNow runs Amount steps of ReleaseDropped.
	ReleaseDroppedNow
	// CompactNow releases Amount times MinReleasedBytes, and leaves the rest of the compaction to Compact.
	CompactNow
	// DropCache gives up one cache.
	DropCache
	// SuspendBackfill drops the fields and components that are being filled.
	SuspendBackfill
)

// MinReleasedBytes is the memory after whose release a write is first tried again.
const MinReleasedBytes = 2 << 20

// Escalation is the search for memory for one write. Its caller applies Remedy, calls RecordOutcome, and repeats the
// write unless the outcome was Idle, until the write succeeds or IsOver.
type Escalation struct {
	Remedy Remedy
	// Amount doubles with each use of a remedy, because a repeated write costs about as much as one unit.
	// A write therefore waits for at most about twice the work that it needs.
	Amount int

	last      Remedy
	scheduler *Scheduler
}

// BeginEscalation returns an Escalation through the remedies from first to last.
func (s *Scheduler) BeginEscalation(first, last Remedy) Escalation {
	return Escalation{Remedy: first, Amount: 1, last: last, scheduler: s}
}

// IsOver reports whether no remedy is left.
func (e *Escalation) IsOver() bool { return e.Remedy > e.last }

// RecordOutcome keeps Remedy only if it may have more to give.
func (e *Escalation) RecordOutcome(outcome Outcome) {
	if e.Remedy == CompactNow {
		e.scheduler.isCompactionUrgent = true
	}
	if outcome == Progressed {
		e.Amount = min(2*e.Amount, math.MaxInt32)
	} else {
		e.Remedy, e.Amount = e.Remedy+1, 1
	}
}
