package cells

import (
	"math"
	"math/bits"
	"slices"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/index/tags"
)

// The portable kernels define the results of the assembly kernels, which replace them where the CPU allows.
var (
	estimateScores  = estimateScoresPortable
	expandMasks     = expandMasksPortable
	selectRange     = selectRangePortable
	matchTags       = matchTagsPortable
	matchTagSet     = matchTagSetPortable
	encodeResidual  = encodeResidualPortable
	subtractOffsets = subtractOffsetsPortable

	estimateSplitScores = estimateSplitScoresPortable
)

// estimateScoresPortable applies e to the record at each of positions, with the sum of the int8 components of query
// that its code selects. A code has one bit per component, and is followed by factorBytes. The positions beyond the
// length of scores are only prefetched.
func estimateScoresPortable(query, records []byte, positions []uint32, scores []float32, e estimator) {
	codeBytes := len(query) / 8
	for i, position := range positions[:len(scores)] {
		var sum int32
		record := records[int(position)*(codeBytes+factorBytes):]
		for j, selected := range record[:codeBytes] {
			for components := query[8*j:][:8]; selected != 0; selected &= selected - 1 {
				sum += int32(int8(components[bits.TrailingZeros8(selected)%8]))
			}
		}
		scores[i] = e.computeScore(sum, record[codeBytes:])
	}
}

// estimateSplitScoresPortable is estimateScores for records that are each a tail followed by a head.
func estimateSplitScoresPortable(
	query, heads, tails []byte, tailBytes int, positions []uint32, scores []float32, e estimator,
) {
	headBytes := len(query)/8 + factorBytes - tailBytes
	vector.PrefetchRows(tails, tailBytes, positions[:len(scores)])
	joined := make([]byte, 0, min(len(scores), len(firstPositions))*(tailBytes+headBytes))
	for start := 0; start < len(scores); start += len(firstPositions) {
		count := min(len(firstPositions), len(scores)-start)
		joined = joined[:0]
		for _, position := range positions[start:][:count] {
			joined = append(joined, tails[int(position)*tailBytes:][:tailBytes]...)
			joined = append(joined, heads[int(position)*headBytes:][:headBytes]...)
		}
		estimateScores(query, joined, firstPositions[:count], scores[start:][:count], e)
	}
}

var firstPositions = [...]uint32{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}

// estimator holds the coefficients of estimateScores.
type estimator struct{ base, offsetWeight, sumWeight, scaleWeight, squareWeight float32 }

func (e *estimator) computeScore(sum int32, factors []byte) float32 {
	offset, scale := readFactors(factors)
	return e.base + e.offsetWeight*offset + scale*(e.sumWeight*float32(sum)+e.scaleWeight+e.squareWeight*scale)
}

const selectionUnit = 32

// selectRangePortable stores the indexes of the scores that are neither at most low nor above high, and returns
// their number. The length of scores is a multiple of selectionUnit. indexes is as long, and may all be overwritten.
func selectRangePortable(scores []float32, low, high float32, indexes []uint32) (count int) {
	for i, score := range scores {
		if !(score <= low) && !(score > high) {
			indexes[count] = uint32(i)
			count++
		}
	}
	return count
}

// listIndexesInRange overwrites indexes with the result of selectRange for any length of scores, which it pads.
func listIndexesInRange(indexes []uint32, scores []float32, low, high float32) []uint32 {
	length := len(scores)
	scores = append(scores, make([]float32, -length&(selectionUnit-1))...)
	indexes = slices.Grow(indexes[:0], len(scores))[:len(scores)]
	count := selectRange(scores, low, high, indexes)
	for count > 0 && int(indexes[count-1]) >= length {
		count--
	}
	return indexes[:count]
}

// matchTagsPortable clears the bits of masks[i] whose tag in blocks[i] is in none of ranges.
func matchTagsPortable(tags []uint16, ranges []tags.Range, blocks, masks []uint32) {
	for i, block := range blocks {
		var matches uint32
		for _, r := range ranges {
			for bit, tag := range tags[int(block)*blockRows:][:blockRows] {
				if tag&^r.IgnoredBits-r.First <= r.Span {
					matches |= 1 << bit
				}
			}
		}
		masks[i] &= matches
	}
}

// matchTagSetPortable clears the bits of masks[i] whose tag in blocks[i] is not in set, which is a tags.Set.
func matchTagSetPortable(tags []uint16, set, blocks, masks []uint32) {
	for i, block := range blocks {
		var matches uint32
		for bit, tag := range tags[int(block)*blockRows:][:blockRows] {
			matches |= set[tag/32] >> (tag % 32) & 1 << bit
		}
		masks[i] &= matches
	}
}

// expandMasksPortable stores the position of each bit of masks[i] in blocks[i], and returns their number.
// positions has room for every row of blocks.
func expandMasksPortable(blocks, masks, positions []uint32) (count int) {
	for i, mask := range masks {
		for first := blocks[i] * blockRows; mask != 0; mask &= mask - 1 {
			positions[count] = first + uint32(bits.TrailingZeros32(mask))
			count++
		}
	}
	return count
}

// encodeResidualPortable sets the bits of code where values is below step times the int8 centroid. It returns
// the sums of the residual's magnitudes and squares.
func encodeResidualPortable(values []float32, centroid []byte, step float32, code []byte) (absoluteSum, squareSum float32) {
	clear(code[:len(values)/8])
	for i, value := range values {
		residual := value - step*float32(int8(centroid[i]))
		code[i/8] |= byte(math.Float32bits(residual)>>31) << (i % 8)
		absoluteSum, squareSum = absoluteSum+max(residual, -residual), squareSum+residual*residual
	}
	return absoluteSum, squareSum
}

// subtractOffsetsPortable subtracts offsets from values, whose length is a multiple of 8.
func subtractOffsetsPortable(values, offsets []float32) {
	for i := range values {
		values[i] -= offsets[i]
	}
}
