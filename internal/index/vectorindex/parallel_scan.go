package vectorindex

import (
	"sync"

	"github.com/lagbound/lagbound/internal/index/rowtable"
)

const (
	// ScanBytesPerGoroutine of codes take about half a millisecond. A scan gets one goroutine for each multiple.
	ScanBytesPerGoroutine = 1 << 20
	// MaxParallelLimit bounds the memory of a parallel scan, in which each goroutine keeps its own results.
	MaxParallelLimit = 2048
)

// scanInParallel offers every match, like ScanRows. Long scans are the slowest
// searches, and they wait for memory, so they divide well.
func (s *search) scanInParallel() error {
	requestedCount := s.plan.MatchCount*len(s.request.Embedding)/ScanBytesPerGoroutine - 1
	if requestedCount <= 0 || s.request.Limit > MaxParallelLimit || s.request.IsExhaustive {
		return s.ScanRows(s.offerRows)
	}
	var (
		mutex sync.Mutex
		parts []*search
	)
	startHelper := func(reader *rowtable.Reader) (rowtable.RowConsumer, error) {
		part := s.index.newSearch(reader, s.request)
		mutex.Lock()
		parts = append(parts, part)
		mutex.Unlock()
		return part.offerRows, part.makePlans()
	}
	helperCount, err := s.ScanInParallel(requestedCount, int64(s.request.estimateScanBytes()), s.offerRows, startHelper)
	if helperCount > 0 && s.groups != nil {
		s.groups.Reader.ClearMaxGroupCount()
	}
	for _, part := range parts {
		s.work.Add(part.work)
		s.mergeExtras(part)
		s.copies.mergeOmissions(&part.copies)
		for _, candidate := range part.results.Compact() {
			if s.results.Accepts(candidate) && s.admitMergedCopy(candidate) {
				s.results.Add(candidate)
			}
		}
	}
	return err
}
