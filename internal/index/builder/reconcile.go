package builder

import (
	"errors"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index"
)

const (
	// sliceKeyCount bounds the base records of one slice of Verify or of a backfill.
	sliceKeyCount = 1024
	// Beside ready feeds, slicesPerBatch slices are as large as a batch, so a turn takes some tens of milliseconds.
	slicesPerBatch = 3
	// During a catch-up, slices are as large as batches, and a turn repairs them for catchUpTurnDuration.
	catchUpTurnDuration = 300 * time.Millisecond
	// exhaustedRetryDelay separates passes over a range that does not fit.
	exhaustedRetryDelay = 5 * time.Second
)

// ErrIndexFull reports that a replica answers no index query for lack of memory.
var ErrIndexFull = errors.New("the records exceed the index memory that --memory-limit allows; " +
	"delete records, or raise the limit")

// reconciliation is a pass that makes the index equal to the base store in one
// range. Rows that already match cost no graph work. Only the index's writer
// uses its fields.
type reconciliation struct {
	keyRange record.Range
	cursor   record.Key
	// exhaustion, if set, says that the pass skipped rows for lack of memory. The
	// pass continues, because the rows that it removes may make room.
	exhaustion error
	retryAt    time.Time
	// partWidth is the span of hashes that one worker compares at a time, or 0 before the first slice.
	partWidth uint64
}

// repairSlices repairs at least one slice, and returns the comparison of the last. It compares each
// further slice while it applies the previous one, and keeps none for a later turn, in which it could be out of date.
func (r *run) repairSlices(pass *reconciliation) (result comparison, err error) {
	limits, deadline := r.getBatchLimits(), time.Now()
	if r.scheduler.IsCatchingUp() {
		deadline = deadline.Add(catchUpTurnDuration)
	} else {
		limits = limits.divide(slicesPerBatch)
	}
	compareNext := func(differences *batch) (err error) {
		result, err = r.compareInParallel(pass, result.last, limits, differences)
		return err
	}
	result.last = pass.cursor
	err = compareNext(&r.batch)
	for err == nil {
		last := result.last
		if result.isFinal || !time.Now().Before(deadline) {
			return result, r.applySlice(pass, last)
		}
		r.readAhead.steps = nil
		err = runOverlapped(
			func() error { return r.applySlice(pass, last) },
			func() error { return compareNext(&r.readAhead.batch) })
		r.batch, r.readAhead.batch = r.readAhead.batch, r.batch
	}
	return result, err
}

// applySlice applies the run's batch, which holds the differences up to the key last.
func (r *run) applySlice(pass *reconciliation, last record.Key) error {
	if err := r.applyChanges(r.batch.changes, index.Overlap{}); errors.Is(err, memory.ErrExhausted) {
		pass.exhaustion = err
	} else if err != nil {
		return err
	}
	failpoint.Reach("builder/after-reconcile")
	pass.cursor = last
	return nil
}

// advanceReconciliation repairs some slices, and reports whether the pass is complete.
// A pass that ends without enough memory starts again at its retryAt.
func (r *run) advanceReconciliation(pass *reconciliation) (isDone bool, err error) {
	result, err := r.repairSlices(pass)
	if err != nil {
		return false, err
	}
	if result.isFinal && pass.exhaustion != nil {
		r.builder.config.Logger.Error("the records of a replica do not fit in the index; "+
			"delete records, or raise --memory-limit", "range", pass.keyRange, "error", pass.exhaustion)
		*pass = reconciliation{keyRange: pass.keyRange, retryAt: time.Now().Add(exhaustedRetryDelay)}
		result.isFinal = false
	}
	return result.isFinal, nil
}

// removeOrphanRows advances the first pass over the range of a removed replica.
func (r *run) removeOrphanRows() (hasWorked bool, err error) {
	orphan := r.builder.getFirstOrphan()
	if orphan == nil {
		return false, nil
	}
	isDone, err := r.advanceReconciliation(orphan)
	if isDone {
		r.builder.removeOrphan(orphan)
	}
	return true, err
}

// reconcileFirstFeed advances the first pass over a replica's range that is not waiting for its retry.
func (r *run) reconcileFirstFeed() (hasWorked bool, err error) {
	if r.isImporting.Load() {
		return false, nil
	}
	for _, feed := range r.builder.listFeeds() {
		from := feed.getPosition()
		if from.reconciliation != nil && time.Now().After(from.reconciliation.retryAt) {
			return true, r.reconcileFeed(feed, from)
		}
	}
	return false, nil
}

// reconcileFeed repairs one slice of a feed's range.
func (r *run) reconcileFeed(feed *Feed, from position) error {
	if from.reconciliation.cursor == (record.Key{}) {
		// The pass is about to read every record, so it needs no earlier change.
		feed.update(from, func() { feed.advanceLocked(from.state.Sequence) })
	}
	isDone, err := r.advanceReconciliation(from.reconciliation)
	switch {
	case isDone && err == nil:
		feed.update(from, feed.finishReconciliationLocked)
	case from.reconciliation.exhaustion != nil || from.reconciliation.retryAt.After(time.Now()):
		r.builder.markIndexFull()
	}
	return err
}

// markIndexFull marks every feed that awaits a reconciliation, so that its shard accepts deletes
// before the passes over all records have failed.
func (b *Builder) markIndexFull() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, feed := range b.feeds {
		feed.isIndexFull = feed.isIndexFull || feed.reconciliation != nil
	}
}

func (f *Feed) finishReconciliationLocked() {
	f.reconciliation, f.readyAt, f.isIndexFull = nil, f.state.Sequence, false
	f.advanceLocked(f.watermark)
}

func (b *Builder) getFirstOrphan() *reconciliation {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, orphan := range b.orphans {
		if time.Now().After(orphan.retryAt) {
			return orphan
		}
	}
	return nil
}

func (b *Builder) removeOrphan(done *reconciliation) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.orphans = slices.DeleteFunc(b.orphans, func(orphan *reconciliation) bool { return orphan == done })
}
