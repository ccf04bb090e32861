package index

import (
	"cmp"
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/concurrent"
	"github.com/lagbound/lagbound/internal/fieldindex"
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
	if s.request.Limit > maxParallelLimit {
		return s.scanRows(s.offerRows)
	}
	x := s.index
	helperCount := x.acquireScanHelpers(s.matchCount*len(s.request.Embedding)/scanBytesPerGoroutine - 1)
	defer x.scanHelperCount.Add(int64(-helperCount))
	if helperCount == 0 {
		return s.scanRows(s.offerRows)
	}
	parts, errs := make([]*search, 1+helperCount), make([]error, 1+helperCount)
	var nextRow atomic.Int64
	rowLimit := s.rowLimit
	concurrent.RunParallelForwardingPanic(len(parts), func(i int) {
		part := s
		if i > 0 {
			part = newSearch(x.newUnlockedReader(s.ctx), s.request)
			defer part.releaseRows()
			errs[i] = part.makePlans()
		}
		for parts[i] = part; errs[i] == nil; {
			end := int(nextRow.Add(scanRowsPerTask))
			if end-scanRowsPerTask >= rowLimit {
				return
			}
			errs[i] = part.scanRowRange(end-scanRowsPerTask, min(end, rowLimit), part.offerRows)
		}
	})
	for _, part := range parts[1:] {
		for _, candidate := range part.results.compact() {
			if s.results.accepts(candidate) {
				s.results.add(candidate)
			}
		}
	}
	return cmp.Or(errs...)
}

// acquireScanHelpers returns how many of requestedCount goroutines a scan may add. All
// scans together add at most as many as the writer has workers.
func (x *Index) acquireScanHelpers(requestedCount int) int {
	if requestedCount <= 0 {
		return 0
	}
	x.mutex.RLock()
	maxCount := x.config.Workers
	x.mutex.RUnlock()
	excessCount := min(max(int(x.scanHelperCount.Add(int64(requestedCount)))-maxCount, 0), requestedCount)
	x.scanHelperCount.Add(int64(-excessCount))
	return requestedCount - excessCount
}
