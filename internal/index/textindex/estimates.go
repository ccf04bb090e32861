package textindex

import (
	"unsafe"

	"github.com/lagbound/lagbound/internal/index/textindex/postings"
)

// EstimateReaderBytes returns the most memory that a reader allocates at present. Only CountMatches and FilterRows
// keep match sets. It needs no lock.
func (x *Index) EstimateReaderBytes(keepsMatchSets bool) int {
	const bytesPerDocument, bytesPerEntry, bytesPerSegment = postings.EvaluatorBytesPerDocument + 5, 8, 128
	const bitmapBytes = int(unsafe.Sizeof(bitmapWords{}))
	segmentCount := int(x.openSegmentCount.Load())
	size := bytesPerDocument*int(x.maxSegmentDocuments.Load()) + bytesPerEntry*maxPlannedEntries + bytesPerSegment*segmentCount
	if keepsMatchSets {
		size += bitmapBytes * segmentCount
	}
	return size
}

// EstimateMatches extrapolates an upper bound of the matches from a few segments. It requires the shared lock.
func (r *Reader) EstimateMatches() int {
	const sampleSize = 8
	var sample []*segment
	documentCount, matchCount := 0, 0
	for i, segments := 0, r.index.segments; i < len(segments); i += len(segments)/sampleSize + 1 {
		sample, documentCount = append(sample, segments[i]), documentCount+len(segments[i].GetRows())
	}
	for _, current := range r.planSegments(sample...) {
		matchCount += r.evaluator.EstimateMatches(current.Segment, current.entries)
	}
	return matchCount * int(r.index.live.documentCount.Load()) / max(1, documentCount)
}
