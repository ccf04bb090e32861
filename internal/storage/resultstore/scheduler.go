package resultstore

import "github.com/cockroachdb/pebble/v2"

// deferredScheduler holds the only compaction slot until allowCompactions. Pebble can start a
// compaction during Open, and that compaction panics if Open then fails.
type deferredScheduler struct {
	pebble.CompactionScheduler
	heldSlot pebble.CompactionGrantHandle
}

func newDeferredScheduler() *deferredScheduler {
	// This is the only exported constructor. Periodic grants matter only if the concurrency varies.
	return &deferredScheduler{CompactionScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
}

func (s *deferredScheduler) Register(goroutinesPerCompaction int, db pebble.DBForCompaction) {
	s.CompactionScheduler.Register(goroutinesPerCompaction, db)
	_, s.heldSlot = s.TrySchedule()
}

func (s *deferredScheduler) allowCompactions() {
	if s.heldSlot != nil {
		s.heldSlot.Done()
	}
}
