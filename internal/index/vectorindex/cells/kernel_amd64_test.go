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

func generateSlice[T any](length int, generate func() T) []T {
	items := make([]T, length)
	for i := range items {
		items[i] = generate()
	}
	return items
}

func requireAVX2(t *testing.T) *rand.Rand {
	if !hasAVX2 {
		t.Skip("the CPU lacks AVX2")
	}
	return rand.New(rand.NewPCG(1, 2))
}

func TestEstimateKernelsAgree(t *testing.T) {
	random := requireAVX2(t)
	kernels := []func(query, records []byte, positions []uint32, scores []float32, e estimator){estimateScoresAVX2}
	if hasVNNI {
		kernels = append(kernels, estimateScoresVNNI)
	}
	for _, length := range []int{64, 128, 192, 256, 320, 448, 768, 4096} {
		const recordCount = 40
		recordBytes := getRecordBytes(length)
		query := generateSlice(length, func() byte { return byte(random.IntN(255) - 127) })
		records := generateSlice(recordCount*recordBytes, func() byte { return byte(random.Uint32()) })
		if length == 4096 {
			// This gives the largest possible sum.
			query = slices.Repeat([]byte{127}, length)
			copy(records, slices.Repeat([]byte{0xff}, recordBytes))
		}
		for i := range recordCount {
			writeFactors(records[(i+1)*recordBytes-factorBytes:], float32(i-20), float32(i%5+1))
		}
		positions := append(generateSlice(70, func() uint32 { return random.Uint32N(recordCount) }), 0)
		for _, count := range []int{0, 1, 4, 30, len(positions)} {
			e := estimator{base: 3, offsetWeight: 2, sumWeight: 0.5, scaleWeight: -7, squareWeight: 4}
			expected := make([]float32, len(positions))
			estimateScoresPortable(query, records, positions, expected[:count], e)
			for _, kernel := range kernels {
				scores := make([]float32, len(positions))
				kernel(query, records, positions, scores[:count], e)
				require.Equal(t, expected, scores, "length %d", length)
			}
		}
	}
}

func TestSplitEstimateKernelsAgree(t *testing.T) {
	random := requireAVX2(t)
	for _, length := range []int{384, 768, 4096} {
		const recordCount = 40
		headBytes, tailBytes := computeRecordParts(length)
		generateByte := func() byte { return byte(random.Uint32()) }
		query := generateSlice(length, func() byte { return byte(random.IntN(255) - 127) })
		heads, tails := generateSlice(recordCount*headBytes, generateByte), generateSlice(recordCount*tailBytes, generateByte)
		for i := range recordCount {
			writeFactors(heads[(i+1)*headBytes-factorBytes:], float32(i-20), float32(i%5+1))
		}
		positions := generateSlice(70, func() uint32 { return random.Uint32N(recordCount) })
		for _, count := range []int{0, 1, 30, len(positions)} {
			e := estimator{base: 3, offsetWeight: 2, sumWeight: 0.5, scaleWeight: -7, squareWeight: 4}
			expected, scores := make([]float32, len(positions)), make([]float32, len(positions))
			estimateSplitScoresPortable(query, heads, tails, tailBytes, positions, expected[:count], e)
			estimateSplitScoresAVX2(query, heads, tails, tailBytes, positions, scores[:count], e)
			require.Equal(t, expected, scores, "length %d", length)
		}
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

func TestTagKernelsAgree(t *testing.T) {
	random := requireAVX2(t)
	kernels := []func(rowTags []uint16, ranges []tags.Range, blocks, masks []uint32){matchTagsAVX2}
	if hasVNNI {
		kernels = append(kernels, matchTagsAVX512)
	}
	generateTag := func() uint16 { return uint16(random.IntN(4)<<14 + random.IntN(6) - 3) }
	rowTags := generateSlice(20*blockRows, generateTag)
	for range 200 {
		ranges := generateSlice(random.IntN(4), func() tags.Range {
			return tags.Range{First: generateTag(), Span: generateTag(), IgnoredBits: generateTag() * uint16(random.IntN(2))}
		})
		blocks := generateSlice(random.IntN(50), func() uint32 { return random.Uint32N(20) })
		initial := generateSlice(len(blocks), random.Uint32)
		expected := slices.Clone(initial)
		matchTagsPortable(rowTags, ranges, blocks, expected)
		for _, kernel := range kernels {
			masks := slices.Clone(initial)
			kernel(rowTags, ranges, blocks, masks)
			require.Equal(t, expected, masks)
		}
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

// BenchmarkEstimateScores times 1,024 records in the cache.
func BenchmarkEstimateScores(b *testing.B) {
	const recordCount = 1024
	random := rand.New(rand.NewPCG(1, 2))
	positions := generateSlice(recordCount, func() uint32 { return random.Uint32N(recordCount) })
	for _, length := range []int{64, 256, 768} {
		query, records := make([]byte, length), make([]byte, recordCount*getRecordBytes(length))
		scores := make([]float32, recordCount)
		b.Run(strconv.Itoa(length), func(b *testing.B) {
			for b.Loop() {
				estimateScores(query, records, positions, scores, estimator{})
			}
		})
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
		transformHadamardPortable(expected, others)
		subtractOffsetsAVX2(values, others)
		transformHadamardAVX2(values, others)
		require.Equal(t, expected, values)

		others[3] = float32(math.NaN())
		expectedIndexes, indexes := make([]uint32, length), make([]uint32, length)
		require.Equal(t, selectRangePortable(others, -2, 5, expectedIndexes), selectRangeAVX2(others, -2, 5, indexes))
		require.Equal(t, expectedIndexes, indexes)
	}
}
