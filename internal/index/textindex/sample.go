package textindex

import (
	"slices"
	"sort"

	"github.com/lagbound/lagbound/internal/index/fieldindex"
	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/internal/index/textindex/postings"
)

// maxSampledSegments share one slice, so that their lookups overlap.
const maxSampledSegments = 32

// sampledSegment describes a segment as it was when a sample began.
type sampledSegment struct {
	firstBatch, lastBatch uint64
	liveCount             int
}

// VisitSample implements rowtable.RestrictionReader. It draws from the postings, so its cost does not grow with the
// matches. It has only the documents that existed at its start, and no row twice.
func (r *Reader) VisitSample(source rowtable.Source, sample fieldindex.Sample, visit rowtable.RowConsumer) error {
	var remaining []sampledSegment
	maxRowCount := min(source.MaxRowsPerSlice, source.MaxMatchesPerSlice)
	groupSize := min(max(1, maxRowCount/(postings.MaxDocuments>>sample+1)), maxSampledSegments,
		max(1, maxPlannedEntries/max(1, len(r.terms))))
	for isStarted := false; !isStarted || len(remaining) > 0; isStarted = true {
		err := source.RunSlice(func() {
			for i := 0; !isStarted && i < len(r.index.segments); i++ {
				current := r.index.segments[i]
				remaining = append(remaining, sampledSegment{current.firstBatch, current.lastBatch, current.GetLiveCount()})
			}
			r.rows = r.rows[:0]
			remaining = r.sampleNewestSegments(remaining, groupSize, sample)
			if rows := r.filterRows(source); len(rows) > 0 {
				visit(rows)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// sampleNewestSegments appends to r.rows from up to count segments at the end of remaining, and returns the others.
func (r *Reader) sampleNewestSegments(remaining []sampledSegment, count int, sample fieldindex.Sample) []sampledSegment {
	segments, documentLimits := r.index.segments, map[*segment]int{}
	for r.pending = r.pending[:0]; len(remaining) > 0 && len(r.pending) < count; {
		newest := remaining[len(remaining)-1]
		index := sort.Search(len(segments), func(i int) bool { return segments[i].lastBatch >= newest.lastBatch })
		if index == len(segments) || segments[index].firstBatch > newest.firstBatch {
			remaining = remaining[:len(remaining)-1] // All its documents were deleted.
			continue
		}
		// A merge keeps the order of the documents, so those that still lack their sample come first.
		current, liveCount := segments[index], 0
		for len(remaining) > 0 && remaining[len(remaining)-1].firstBatch >= current.firstBatch {
			remaining, liveCount = remaining[:len(remaining)-1], liveCount+remaining[len(remaining)-1].liveCount
		}
		if r.pending = append(r.pending, current); current.lastBatch > newest.lastBatch {
			documentLimits[current] = liveCount
		}
	}
	planned := r.planSegments(r.pending...)
	for _, current := range planned {
		current.PrefetchHeaders(current.entries)
	}
	for _, current := range planned {
		// Each segment has its own strata, whose numbers differ from those of the others.
		firstStratum := uint32(current.firstBatch*0x9e3779b97f4a7c15>>32) >> (sample + 1)
		selectIndex := func(stratum int) int { return int(sample.GetRow(firstStratum+uint32(stratum)) - firstStratum<<sample) }
		documents := r.evaluator.SampleMatches(current.Segment, current.entries, selectIndex)
		if limit, hasLimit := documentLimits[current.segment]; hasLimit {
			count, _ := slices.BinarySearch(documents, int32(limit))
			documents = documents[:count]
		}
		r.rows = current.AppendDocumentRows(r.rows, documents)
	}
	r.evaluator.TakeWork()
	return remaining
}
