package index

import (
	"cmp"
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
)

const (
	// A search's scan gets one goroutine for each multiple of this many bytes of codes,
	// which take about half a millisecond.
	scanBytesPerGoroutine = 1 << 20
	// scanRowsPerTask is the share of a scan that a goroutine takes at a time.
	scanRowsPerTask = 8 * fieldindex.ScanBatchSize
	// Each goroutine keeps its own results, so maxParallelLimit bounds its memory.
	maxParallelLimit = 2048
)

// scanInParallel offers every match, like scanRows. Long scans are the slowest
// searches, and they wait for memory, so they divide well.
func (s *search) scanInParallel() error {
	x, requestedCount := s.index, s.plan.MatchCount*len(s.request.Embedding)/scanBytesPerGoroutine-1
	// The scan reserves its own memory of long reads first, or its helpers could leave it none.
	if requestedCount <= 0 || s.request.Limit > maxParallelLimit || x.tryReserveLongScratch(&s.scratch) != nil {
		return s.scanRows(s.offerRows)
	}
	helperBytes := int64(s.request.estimateScanBytes())
	helperCount := x.acquireScanHelpers(requestedCount, helperBytes)
	if helperCount == 0 {
		return s.scanRows(s.offerRows)
	}
	defer x.releaseScanHelpers(helperCount, helperBytes)
	parts, errs := make([]*search, 1+helperCount), make([]error, 1+helperCount)
	var nextRow atomic.Int64
	rowLimit := s.rowLimit
	concurrent.RunParallelForwardingPanic(len(parts), func(i int) {
		part := s
		if i > 0 {
			part = newSearch(x.newUnlockedReader(s.ctx), s.request)
			defer part.releaseRows()
			errs[i] = part.makePlans()
			part.rowMoves, part.rowNanoseconds, part.isCostly = s.rowMoves, s.rowNanoseconds, s.isCostly
		}
		for parts[i] = part; errs[i] == nil; {
			end := int(nextRow.Add(scanRowsPerTask))
			if end-scanRowsPerTask >= rowLimit {
				return
			}
			errs[i] = part.scanRowRange(end-scanRowsPerTask, min(end, rowLimit), part.offerRows)
		}
	})
	if s.groups != nil {
		s.groups.reader.ClearMaxGroupCount()
	}
	for _, part := range parts[1:] {
		for _, candidate := range part.results.compact() {
			if s.results.accepts(candidate) {
				s.results.add(candidate)
			}
		}
	}
	return cmp.Or(errs...)
}

// acquireScanHelpers returns how many of requestedCount goroutines a scan may add, and
// reserves helperBytes for each without waiting. All scans together add at most as many
// as the writer has workers.
func (x *Index) acquireScanHelpers(requestedCount int, helperBytes int64) (count int) {
	x.mutex.RLock()
	maxCount := int64(x.config.Workers)
	x.mutex.RUnlock()
	for ; count < requestedCount; count++ {
		if x.scanHelperCount.Add(1) > maxCount || !x.tryReserveHelperScratch(helperBytes) {
			x.scanHelperCount.Add(-1)
			break
		}
	}
	return count
}

// tryReserveHelperScratch also charges Index.longScratch, because a divided scan may be long.
func (x *Index) tryReserveHelperScratch(size int64) bool {
	if x.longScratch.TryReserve(size) != nil {
		return false
	}
	if x.config.ScanBudget.TryReserve(size) != nil {
		x.longScratch.Release(size)
		return false
	}
	return true
}

func (x *Index) releaseScanHelpers(count int, helperBytes int64) {
	size := int64(count) * helperBytes
	x.releaseScratch(scratchReservation{totalBytes: size, longBytes: size})
	x.scanHelperCount.Add(int64(-count))
}
