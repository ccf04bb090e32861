package textindex

import (
	"unsafe"

	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/internal/index/textindex/postings"
	"github.com/lagbound/lagbound/internal/index/textindex/textquery"
)

const (
	// listNanoseconds is the cost of finding and starting the list of one term in one segment.
	listNanoseconds = 1000
	// EstimateMatches evaluates up to matchSampleSize segments.
	matchSampleSize = 4
	bitmapBytes     = int(unsafe.Sizeof(bitmapWords{}))
)

// EstimateSearchBytes returns the most memory that a reader of query allocates at present for Search. It needs no lock.
func (x *Index) EstimateSearchBytes(query textquery.Query) int {
	const bytesPerEntry, bytesPerSegment = 8, 128
	segmentCount, documentCount := int(x.openSegmentCount.Load()), int(x.maxSegmentDocuments.Load())
	return postings.EstimateEvaluatorBytes(query, documentCount, x.estimateCandidates(query, documentCount)) +
		bytesPerSegment*segmentCount + bytesPerEntry*min(maxPlannedEntries, segmentCount*query.CountTerms()) +
		(matchSampleSize+1)*bitmapBytes
}

// estimateCandidates returns the most documents that a step of query evaluates, which is at most documentCount.
func (x *Index) estimateCandidates(query textquery.Query, documentCount int) int {
	// A sample or the rows of a filter need no postings. The levels of a boost list up to a tenth more than those.
	const maxUnlistedCount = (postings.MaxDocuments + 1) / 8
	count := maxUnlistedCount
	for _, clause := range query.Clauses {
		for _, alternative := range clause {
			for _, term := range alternative {
				if count >= documentCount {
					return documentCount
				}
				count += x.dictionary.CountReferences(term.Text) * 11 / 10
			}
		}
	}
	return min(count, documentCount)
}

// EstimateFilterBytes is EstimateSearchBytes for the methods of a rowtable.RestrictionReader.
func (x *Index) EstimateFilterBytes(query textquery.Query) int {
	const bytesPerRow = 5
	return x.EstimateSearchBytes(query) + bytesPerRow*min(int(x.maxSegmentDocuments.Load()), rowtable.ScanRowsPerSlice) +
		bitmapBytes*int(x.openSegmentCount.Load())
}

// EstimateCost implements rowtable.RestrictionReader. The first row of each segment pays for all its lists, so a
// query with many terms needs short slices.
func (r *Reader) EstimateCost() (setupNanoseconds, rowNanoseconds int) {
	const maxCheapTermCount, nanosecondsPerTerm = 16, 16
	if len(r.terms) > maxCheapTermCount {
		rowNanoseconds = nanosecondsPerTerm * len(r.terms)
	}
	return listNanoseconds * len(r.terms) * len(r.index.segments), rowNanoseconds
}

// EstimateMatches extrapolates the matches in a sample of the segments, once. It requires the shared lock.
func (r *Reader) EstimateMatches() int {
	if r.estimatedMatchCount >= 0 {
		return r.estimatedMatchCount
	}
	// The sample is spaced by documents, because the newest segments are small.
	totalCount := int(r.index.live.documentCount.Load())
	passedCount, takenCount, documentCount, matchCount := 0, 0, 0, 0
	for _, current := range r.index.segments {
		passedCount += current.GetLiveCount()
		if 2*matchSampleSize*passedCount <= (2*takenCount+1)*totalCount {
			continue
		}
		takenCount = (2*matchSampleSize*passedCount/totalCount + 1) / 2
		documentCount += current.GetLiveCount()
		for _, planned := range r.planSegments(current) {
			set := r.findMatches(planned)
			set.countLiveMatches()
			matchCount += set.matchCount
		}
	}
	r.estimatedMatchCount = matchCount * totalCount / max(1, documentCount)
	return r.estimatedMatchCount
}
