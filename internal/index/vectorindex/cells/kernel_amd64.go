package cells

import (
	"golang.org/x/sys/cpu"

	"github.com/lagbound/lagbound/internal/index/tags"
)

// GODEBUG=cpu.avx512f=off and cpu.avx2=off select the slower kernels.
var (
	hasVNNI = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512VNNI
	hasAVX2 = cpu.X86.HasAVX2 && cpu.X86.HasFMA
)

// bitIndexes holds the indexes of the set bits of each byte, for expandMasksAVX2.
var bitIndexes [256][8]byte

func init() {
	for mask := range bitIndexes {
		indexes := bitIndexes[mask][:0]
		for bit := range byte(8) {
			if mask>>bit&1 != 0 {
				indexes = append(indexes, bit)
			}
		}
	}
	if hasAVX2 {
		estimateScores, matchTags, selectRange = estimateScoresAVX2, matchTagsAVX2, selectRangeAVX2
		estimateSplitScores = estimateSplitScoresAVX2
		matchTagSet, expandMasks = matchTagSetAVX2, expandMasksAVX2
		encodeResidual, subtractOffsets = encodeResidualAVX2, subtractOffsetsAVX2
	}
	if hasVNNI {
		estimateScores, matchTags, expandMasks = estimateScoresVNNI, matchTagsAVX512, expandMasksAVX512
		selectRange = selectRangeAVX512
	}
	if hasVNNI && cpu.X86.HasAVX512VPOPCNTDQ {
		estimateScores = estimateScoresAVX512
	}
}

func estimateScoresAVX512(query, records []byte, positions []uint32, scores []float32, e estimator) {
	if len(query) == 64 {
		estimateWordScoresAVX512(query, records, positions, scores, e)
	} else {
		estimateScoresVNNI(query, records, positions, scores, e)
	}
}

// estimateWordScoresAVX512 is estimateScores for codes of 64 bits.
func estimateWordScoresAVX512(query, records []byte, positions []uint32, scores []float32, e estimator)

func estimateScoresVNNI(query, records []byte, positions []uint32, scores []float32, e estimator)

func estimateScoresAVX2(query, records []byte, positions []uint32, scores []float32, e estimator) {
	estimateSplitScoresAVX2(query, records, nil, 0, positions, scores, e)
}

//go:noescape
func estimateSplitScoresAVX2(query, heads, tails []byte, tailBytes int, positions []uint32, scores []float32, e estimator)

func selectRangeAVX2(scores []float32, low, high float32, indexes []uint32) (count int)

func selectRangeAVX512(scores []float32, low, high float32, indexes []uint32) (count int)

func matchTagsAVX512(tags []uint16, ranges []tags.Range, blocks, masks []uint32)

func matchTagsAVX2(tags []uint16, ranges []tags.Range, blocks, masks []uint32)

func matchTagSetAVX2(tags []uint16, set, blocks, masks []uint32)

func expandMasksAVX2(blocks, masks, positions []uint32) (count int)

func expandMasksAVX512(blocks, masks, positions []uint32) (count int)

func encodeResidualAVX2(values []float32, centroid []byte, step float32, code []byte) (absoluteSum, squareSum float32)

func subtractOffsetsAVX2(values, offsets []float32)
