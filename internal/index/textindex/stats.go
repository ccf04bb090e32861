package textindex

import (
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/lagbound/lagbound/internal/base/memory"
)

// totals counts documents and their postings.
type totals struct{ documentCount, postingCount atomic.Int64 }

func (t *totals) addCounts(documentCount, postingCount int) {
	t.documentCount.Add(int64(documentCount))
	t.postingCount.Add(int64(postingCount))
}

// Stats describes the content of an index, and what it holds in its budget besides EstimateFixedBytes.
type Stats struct {
	DocumentCount, DeletedDocumentCount int
	PostingCount, DeletedPostingCount   int
	SegmentCount, TermCount             int
	// ChangeCount is the number of documents that were added or removed since New.
	ChangeCount                   uint64
	SegmentBytes, DictionaryBytes int64
}

// GetStats needs no lock. Its values are from one moment only if the index does not change during the call.
func (x *Index) GetStats() Stats {
	stats := Stats{
		DocumentCount: int(x.live.documentCount.Load()), PostingCount: int(x.live.postingCount.Load()),
		SegmentCount: int(x.openSegmentCount.Load()), ChangeCount: x.changeCount.Load(), SegmentBytes: x.pool.GetUsedBytes(),
	}
	stats.DeletedDocumentCount = max(0, int(x.stored.documentCount.Load())-stats.DocumentCount)
	stats.DeletedPostingCount = max(0, int(x.stored.postingCount.Load())-stats.PostingCount)
	stats.TermCount, stats.DictionaryBytes = x.dictionary.GetStats()
	return stats
}

// GetWaitTime returns the total time for which Prepare and RunMergeStep have waited for the dictionary. It needs no lock.
func (x *Index) GetWaitTime() time.Duration { return x.dictionary.GetWaitTime() }

// GetGarbagePercent returns the share of deleted documents, as RunMergeStep compares it with its argument.
func (s Stats) GetGarbagePercent() float64 {
	garbageWeight := s.DeletedDocumentCount + s.DeletedPostingCount
	return float64(100*garbageWeight) / float64(max(1, garbageWeight+s.DocumentCount+s.PostingCount))
}

// EstimateFixedBytes returns the memory that does not depend on the text: the reserve for a merge, and rowLimit rows
// of fieldCount fields.
func EstimateFixedBytes(budgetBytes int64, rowLimit, fieldCount int) int64 {
	size := memory.EstimateArrayBytes(int64(computeMaxSegmentBytes(budgetBytes))) +
		memory.EstimateArrayBytes(int64(rowLimit)*int64(unsafe.Sizeof(rowEntry{})))
	if fieldCount > fieldsPerRowEntry {
		size += memory.EstimateArrayBytes(8 * int64(rowLimit))
	}
	return size
}
