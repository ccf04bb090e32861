package textindex

import (
	"math"

	"github.com/lagbound/lagbound/internal/index/textindex/postings"
	"github.com/lagbound/lagbound/internal/index/textindex/termdict"
)

// corpus describes documents without regard to their order. See journal/text-index-size.md.
type corpus struct {
	documentCount float64
	classes       []termClass
}

// termClass stands for termCount terms that are each in about documentFrequency documents.
type termClass struct{ termCount, documentFrequency float64 }

// EstimateRebuiltBytes returns the memory of the segments and the dictionary of a new index with budgetBytes, which
// receives documentRatio times the live documents in any order. It needs no lock.
//
// That may be several times the present size. A segment has a directory entry for each of its terms, so documents
// with the same terms are small for as long as they are adjacent.
func (x *Index) EstimateRebuiltBytes(budgetBytes int64, documentRatio float64) int64 {
	stats, histogram := x.GetStats(), x.dictionary.GetHistogram()
	if stats.DocumentCount == 0 || documentRatio == 0 {
		return 0
	}
	var postingCount int64
	for _, bucket := range histogram {
		postingCount += bucket.ReferenceCount
	}
	// The histogram includes the postings of deleted documents, and of merged segments that a checkpoint still holds.
	liveRatio := min(1, float64(stats.PostingCount)/float64(max(1, postingCount)))
	sampleRatio, growthRatio := liveRatio*min(1, documentRatio), max(1, documentRatio)
	var classes [len(termdict.Histogram{})]termClass
	scaled := corpus{float64(stats.DocumentCount) * min(1, documentRatio), classes[:0]}
	var keptTermCount float64
	for _, bucket := range histogram {
		if bucket.TermCount > 0 {
			references := float64(bucket.ReferenceCount) * sampleRatio
			termCount := min(float64(bucket.TermCount), references)
			scaled.classes = append(scaled.classes, termClass{termCount, references / max(termCount, 1e-9)})
			keptTermCount += termCount
		}
	}
	dictionaryBytes := float64(x.dictionary.EstimateRebuiltBytes()) * min(1, keptTermCount/float64(max(1, stats.TermCount)))
	// Further documents may all have other terms.
	scaled.documentCount *= growthRatio
	for i := range scaled.classes {
		scaled.classes[i].termCount *= growthRatio
	}
	return int64(dictionaryBytes*growthRatio + scaled.estimateSegmentBytes(computeMaxSegmentBytes(budgetBytes)))
}

// computeShape returns that of each of segmentCount segments, over which every term is spread evenly.
func (c corpus) computeShape(segmentCount float64) postings.Shape {
	var listCount, postingCount float64
	for _, class := range c.classes {
		listCount += class.termCount * min(class.documentFrequency, segmentCount)
		postingCount += class.termCount * class.documentFrequency
	}
	return postings.Shape{
		DocumentCount: int(math.Ceil(c.documentCount / segmentCount)),
		ListCount:     int(listCount / segmentCount), PostingCount: int(postingCount / segmentCount),
	}
}

// countSegments returns the number of segments that merges leave. Each is too full for the segment of one more batch.
func (c corpus) countSegments(maxSegmentBytes int) float64 {
	const bisectionCount = 8
	batch := postings.Shape{
		DocumentCount: maxInverterDocuments, ListCount: maxInverterPostings, PostingCount: maxInverterPostings,
	}
	canMerge := func(segmentCount float64) bool {
		merged := c.computeShape(segmentCount).Add(batch)
		return merged.DocumentCount <= postings.MaxDocuments && merged.EstimateBytes() <= maxSegmentBytes
	}
	low, high := 1.0, 1.0
	for !canMerge(high) && high < maxSegments {
		low, high = high, 2*high
	}
	for range bisectionCount {
		if middle := (low + high) / 2; canMerge(middle) {
			high = middle
		} else {
			low = middle
		}
	}
	return high
}

func (c corpus) estimateSegmentBytes(maxSegmentBytes int) float64 {
	segmentCount := c.countSegments(maxSegmentBytes)
	shape := c.computeShape(segmentCount)
	var listBytes float64
	for _, class := range c.classes {
		listBytes += class.termCount * postings.EstimateListBytes(class.documentFrequency/segmentCount, shape.DocumentCount)
	}
	segmentBytes := listBytes + float64(postings.EstimateBytesBesideLists(shape.DocumentCount, shape.EstimateBytes()))
	// The newest segments wait for a merge, and share fewer of their terms. Together they fit one segment, and they
	// take less than twice the size of its result.
	return segmentCount*segmentBytes + min(segmentBytes, float64(maxSegmentBytes)/2)
}
