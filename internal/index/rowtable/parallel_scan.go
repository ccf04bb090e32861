package rowtable

import (
	"cmp"
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
)

// ScanRowsPerTask is the share of a scan that a goroutine takes at a time.
const ScanRowsPerTask = 8 * fieldindex.ScanBatchSize

// ScanInParallel is ScanRows with up to requestedCount further goroutines, each of which reserves helperBytes.
// Each passes a reader of its own to startHelper, which must call Begin with the same scope. A row that a compaction
// moves may reach two consumers. It returns the number of helpers.
func (r *Reader) ScanInParallel(
	requestedCount int, helperBytes int64, consume RowConsumer, startHelper func(*Reader) (RowConsumer, error),
) (helperCount int, err error) {
	t := r.table
	// The scan reserves its own memory of long reads first, or its helpers could leave it none.
	if requestedCount > 0 && t.tryReserveLongScratch(&r.scratch) == nil {
		helperCount = t.acquireScanHelpers(requestedCount, helperBytes)
	}
	if helperCount == 0 {
		return 0, r.ScanRows(consume)
	}
	defer t.releaseScanHelpers(helperCount, helperBytes)
	errs := make([]error, 1+helperCount)
	var nextRow atomic.Int64
	concurrent.RunParallelForwardingPanic(len(errs), func(i int) {
		part, consumePart := r, consume
		if i > 0 {
			part = t.newUnlockedReader(r.ctx)
			defer part.releaseRows()
			consumePart, errs[i] = startHelper(part)
			part.rowMoves, part.rowNanoseconds, part.isCostly = r.rowMoves, r.rowNanoseconds, r.isCostly
		}
		for errs[i] == nil {
			end := int(nextRow.Add(ScanRowsPerTask))
			if end-ScanRowsPerTask >= r.rowLimit {
				return
			}
			errs[i] = part.ScanRowRange(end-ScanRowsPerTask, min(end, r.rowLimit), consumePart)
		}
	})
	return helperCount, cmp.Or(errs...)
}

// CountScanHelpers returns the number of goroutines that the running scans have added.
func (t *Table) CountScanHelpers() int64 { return t.scanHelperCount.Load() }

// acquireScanHelpers returns how many of requestedCount goroutines a scan may add, and
// reserves helperBytes for each without waiting. All scans together add at most as many
// as the writer has workers.
func (t *Table) acquireScanHelpers(requestedCount int, helperBytes int64) (count int) {
	t.mutex.RLock()
	maxCount := int64(t.config.Workers)
	t.mutex.RUnlock()
	for ; count < requestedCount; count++ {
		if t.scanHelperCount.Add(1) > maxCount || !t.tryReserveHelperScratch(helperBytes) {
			t.scanHelperCount.Add(-1)
			break
		}
	}
	return count
}

// tryReserveHelperScratch also charges Table.longScratch, because a divided scan may be long.
func (t *Table) tryReserveHelperScratch(size int64) bool {
	if t.longScratch.TryReserve(size) != nil {
		return false
	}
	if t.config.ScanBudget.TryReserve(size) != nil {
		t.longScratch.Release(size)
		return false
	}
	return true
}

func (t *Table) releaseScanHelpers(count int, helperBytes int64) {
	size := int64(count) * helperBytes
	t.ReleaseScratch(ScratchReservation{totalBytes: size, longBytes: size})
	t.scanHelperCount.Add(int64(-count))
}
