package textindex

import "github.com/lagbound/lagbound/internal/index/textindex/postings"

const (
	// The newest segments merge once they are minMergeSources, and together minMergeGrowth times as large as the
	// largest of them. That bounds how often a document is copied, whatever the sizes of the batches.
	minMergeSources, minMergeGrowth = 8, 4
	// maxMergeInputDocuments includes the deleted ones, and bounds a merge's memory on the Go heap.
	maxMergeInputDocuments = 3 * postings.MaxDocuments
	// MaxGarbagePercent is the share of deleted documents, by size, above which segments are rewritten.
	MaxGarbagePercent = 5
)

// segmentSize is what the merge policy knows about a segment.
type segmentSize struct {
	live                        postings.Shape
	documentCount, postingCount int
}

// A document weighs as much as its postings and one more, so that one without terms counts too.
func (s segmentSize) getLiveWeight() int    { return s.live.DocumentCount + s.live.PostingCount }
func (s segmentSize) getWeight() int        { return s.documentCount + s.postingCount }
func (s segmentSize) getGarbageWeight() int { return s.getWeight() - s.getLiveWeight() }

// mergePolicy chooses adjacent segments to replace by one. It is pure.
type mergePolicy struct {
	// sizes begins with the oldest segment.
	sizes                              []segmentSize
	maxSegmentBytes, maxGarbagePercent int
}

// chooseSources returns an empty range if no merge is due.
func (p mergePolicy) chooseSources() (start, end int) {
	for start := range p.sizes {
		// A range that cannot take its next segment will not grow any more.
		end := p.findMergeEnd(start)
		if end-start > 1 && (end < len(p.sizes) || isBalanced(p.sizes[start:])) {
			return start, end
		}
	}
	return p.chooseRewrite()
}

// findMergeEnd returns the end of the longest range from start that fits one segment.
func (p mergePolicy) findMergeEnd(start int) (end int) {
	var shape postings.Shape
	inputCount := 0
	for end = start; end < min(len(p.sizes), start+postings.MaxMergeSources); end++ {
		shape, inputCount = shape.Add(p.sizes[end].live), inputCount+p.sizes[end].documentCount
		if shape.DocumentCount > postings.MaxDocuments || inputCount > maxMergeInputDocuments ||
			shape.EstimateBytes() > p.maxSegmentBytes {
			break
		}
	}
	return end
}

func isBalanced(sizes []segmentSize) bool {
	totalWeight, maxWeight := 0, 0
	for _, size := range sizes {
		totalWeight, maxWeight = totalWeight+size.getLiveWeight(), max(maxWeight, size.getLiveWeight())
	}
	return len(sizes) >= minMergeSources && totalWeight >= minMergeGrowth*maxWeight
}

// chooseRewrite returns the segment with the highest share of garbage, while all together have too much.
func (p mergePolicy) chooseRewrite() (start, end int) {
	totalWeight, garbageWeight := 0, 0
	for i, size := range p.sizes {
		totalWeight, garbageWeight = totalWeight+size.getWeight(), garbageWeight+size.getGarbageWeight()
		if worst := p.sizes[start]; size.getGarbageWeight()*worst.getWeight() > worst.getGarbageWeight()*size.getWeight() {
			start = i
		}
	}
	if 100*garbageWeight <= p.maxGarbagePercent*totalWeight {
		return 0, 0
	}
	return start, start + 1
}
