package textindex

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/lagbound/lagbound/internal/index/textindex/postings"
)

func TestMergesBoundCopiesAndSegmentsForAnyBatchSizes(t *testing.T) {
	const totalCount = 200_000
	random := rand.New(rand.NewPCG(1, 1))
	newSize := func(count int) segmentSize {
		return segmentSize{postings.Shape{DocumentCount: count, ListCount: count, PostingCount: 40 * count}, count, 40 * count}
	}
	for name, getBatchSize := range map[string]func() int{
		"single":  func() int { return 1 },
		"equal":   func() int { return 250 },
		"uniform": func() int { return 1 + random.IntN(24) },
		"skewed":  func() int { return 1 + random.IntN(1<<random.IntN(10)) },
		"bursts":  func() int { return 1 + 400*(random.IntN(100)/99) },
	} {
		policy := mergePolicy{maxSegmentBytes: postings.MaxSegmentBytes}
		copiedCount, maxSegmentCount := 0, 0
		for addedCount := 0; addedCount < totalCount; {
			policy.sizes = append(policy.sizes, newSize(getBatchSize()))
			addedCount += policy.sizes[len(policy.sizes)-1].documentCount
			for start, end := policy.chooseSources(); start < end; start, end = policy.chooseSources() {
				mergedCount := 0
				for _, source := range policy.sizes[start:end] {
					mergedCount += source.documentCount
				}
				policy.sizes = slices.Replace(policy.sizes, start, end, newSize(mergedCount))
				copiedCount += mergedCount
			}
			maxSegmentCount = max(maxSegmentCount, len(policy.sizes))
		}
		t.Logf("%s: %.1f copies per document, at most %d segments", name, float64(copiedCount)/totalCount, maxSegmentCount)
		assert.LessOrEqual(t, copiedCount, 8*totalCount, name)
		assert.LessOrEqual(t, maxSegmentCount, postings.MaxMergeSources, name)
	}
}
