package cells

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/index/tags"
)

func requireAVX2(t *testing.T) *rand.Rand {
	if !hasAVX2 {
		t.Skip("the CPU lacks AVX2")
	}
	return rand.New(rand.NewPCG(1, 2))
}

func init() {
	if hasAVX2 {
		otherEstimateKernels, otherTagKernels =
			append(otherEstimateKernels, estimateScoresAVX2), append(otherTagKernels, matchTagsAVX2)
	}
	if hasVNNI {
		otherEstimateKernels = append(otherEstimateKernels, estimateScoresVNNI)
	}
}

func TestMaskKernelsAgree(t *testing.T) {
	random := requireAVX2(t)
	masks := append(generateSlice(50, random.Uint32), 0, 1, 1<<31, math.MaxUint32)
	blocks := generateSlice(len(masks), func() uint32 { return random.Uint32N(1 << 26) })
	for _, count := range []int{0, 1, len(masks)} {
		expected, positions := make([]uint32, count*blockRows), make([]uint32, count*blockRows)
		expected = expected[:expandMasksPortable(blocks[:count], masks[:count], expected)]
		require.Equal(t, expected, positions[:expandMasksAVX2(blocks[:count], masks[:count], positions)])
		require.Equal(t, expected, positions[:expandMasks(blocks[:count], masks[:count], positions)])
	}
}

func TestTagSetAgreesWithRanges(t *testing.T) {
	random := requireAVX2(t)
	generateTag := func() uint16 { return uint16(random.IntN(4)<<14 + random.IntN(600) - 300) }
	generateRange := func() tags.Range {
		return tags.Range{First: generateTag(), Span: uint16(random.IntN(2) * random.IntN(70))}
	}
	rowTags := generateSlice(20*blockRows, generateTag)
	for range 200 {
		condition := tags.Condition{Ranges: generateSlice(tags.MaxComparedRanges+1+random.IntN(20), generateRange)}
		blocks := generateSlice(random.IntN(50), func() uint32 { return random.Uint32N(20) })
		initial := generateSlice(len(blocks), func() uint32 { return random.Uint32() * random.Uint32N(4) })
		expected := slices.Clone(initial)
		matchTagsPortable(rowTags, condition.Ranges, blocks, expected)
		for _, kernel := range []func(rowTags []uint16, set, blocks, masks []uint32){matchTagSetPortable, matchTagSetAVX2} {
			masks := slices.Clone(initial)
			kernel(rowTags, condition.GetSet()[:], blocks, masks)
			require.Equal(t, expected, masks)
		}
	}
}

// BenchmarkMatchTags times 1,024 blocks in the cache. 0 ranges stands for a tags.Set.
func BenchmarkMatchTags(b *testing.B) {
	const blockCount = 1024
	random := rand.New(rand.NewPCG(1, 2))
	rowTags := generateSlice(blockCount*blockRows, func() uint16 { return uint16(random.Uint32()) })
	blocks := generateSlice(blockCount, func() uint32 { return random.Uint32N(blockCount) })
	masks, set := slices.Repeat([]uint32{1}, blockCount), slices.Repeat([]uint32{^uint32(0)}, len(tags.Set{}))
	for _, rangeCount := range []int{0, 1, 16, 32, 256} {
		ranges := slices.Repeat([]tags.Range{{Span: 1<<16 - 1}}, rangeCount)
		b.Run(strconv.Itoa(rangeCount), func(b *testing.B) {
			for b.Loop() {
				if rangeCount == 0 {
					matchTagSet(rowTags, set, blocks, masks)
				} else {
					matchTags(rowTags, ranges, blocks, masks)
				}
			}
		})
	}
}

func TestFloatKernelsAgree(t *testing.T) {
	random := requireAVX2(t)
	generateValue := func() float32 { return float32(random.IntN(21) - 10) }
	for _, length := range []int{64, 128, 512} {
		values, others := generateSlice(length, generateValue), generateSlice(length, generateValue)
		centroid := generateSlice(length, func() byte { return byte(random.IntN(41) - 20) })
		expectedCode, code := make([]byte, length/8), make([]byte, length/8)
		expectedAbsolute, expectedSquares := encodeResidualPortable(values, centroid, 0.5, expectedCode)
		absolute, squares := encodeResidualAVX2(values, centroid, 0.5, code)
		require.Equal(t, []any{expectedCode, expectedAbsolute, expectedSquares}, []any{code, absolute, squares})

		expected := slices.Clone(values)
		subtractOffsetsPortable(expected, others)
		subtractOffsetsAVX2(values, others)
		require.Equal(t, expected, values)

		others[3] = float32(math.NaN())
		expectedIndexes, indexes := make([]uint32, length), make([]uint32, length)
		require.Equal(t, selectRangePortable(others, -2, 5, expectedIndexes), selectRangeAVX2(others, -2, 5, indexes))
		require.Equal(t, expectedIndexes, indexes)
		count := selectRangePortable(others, -2, 5, expectedIndexes)
		require.Equal(t, expectedIndexes[:count], indexes[:selectRange(others, -2, 5, indexes)])
	}
}
