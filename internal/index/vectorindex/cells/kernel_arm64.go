package cells

import (
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/index/tags"
)

// batchRecords records or blocks are prefetched while as many are read.
const batchRecords = 32

func init() {
	estimateScores, estimateSplitScores, matchTags = estimateScoresNEON, estimateSplitScoresNEON, matchPrefetchedTags
}

// addSelectedComponents adds to each of sums the components of query that the code at its position selects.
//
//go:noescape
func addSelectedComponents(query, records []byte, recordBytes int, positions []uint32, sums []int32)

//go:noescape
func matchTagsNEON(tags []uint16, ranges []tags.Range, blocks, masks []uint32)

// getBatch returns up to batchRecords of items from start on.
func getBatch(items []uint32, start int) []uint32 {
	return items[min(start, len(items)):min(start+batchRecords, len(items))]
}

func estimateScoresNEON(query, records []byte, positions []uint32, scores []float32, e estimator) {
	estimateSplitScoresNEON(query, records, nil, 0, positions, scores, e)
}

func estimateSplitScoresNEON(query, heads, tails []byte, tailBytes int, positions []uint32, scores []float32, e estimator) {
	headBytes := len(query)/8 + factorBytes - tailBytes
	// The heads of records with tails were read just before.
	prefetched, prefetchedBytes := heads, headBytes
	if tailBytes > 0 {
		prefetched, prefetchedBytes = tails, tailBytes
	}
	vector.PrefetchRows(prefetched, prefetchedBytes, getBatch(positions, 0))
	for start := 0; start < len(scores); start += batchRecords {
		vector.PrefetchRows(prefetched, prefetchedBytes, getBatch(positions, start+batchRecords))
		var sums [batchRecords]int32
		batch := getBatch(positions[:len(scores)], start)
		if tailBytes > 0 {
			addSelectedComponents(query[:8*tailBytes], tails, tailBytes, batch, sums[:])
		}
		addSelectedComponents(query[8*tailBytes:], heads, headBytes, batch, sums[:])
		for i, position := range batch {
			scores[start+i] = e.computeScore(sums[i], heads[(int(position)+1)*headBytes-factorBytes:])
		}
	}
}

func matchPrefetchedTags(rowTags []uint16, ranges []tags.Range, blocks, masks []uint32) {
	vector.PrefetchRows(rowTags, blockRows, getBatch(blocks, 0))
	for start := 0; start < len(blocks); start += batchRecords {
		vector.PrefetchRows(rowTags, blockRows, getBatch(blocks, start+batchRecords))
		matchTagsNEON(rowTags, ranges, getBatch(blocks, start), masks[start:])
	}
}
