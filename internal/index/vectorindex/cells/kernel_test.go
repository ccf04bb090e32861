package cells

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/index/tags"
)

// These hold the kernels that the CPU can run, but may not prefer.
var (
	otherEstimateKernels []func(query, records []byte, positions []uint32, scores []float32, e estimator)
	otherTagKernels      []func(rowTags []uint16, ranges []tags.Range, blocks, masks []uint32)
)

func generateSlice[T any](length int, generate func() T) []T {
	items := make([]T, length)
	for i := range items {
		items[i] = generate()
	}
	return items
}

func TestEstimateKernelsAgree(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	kernels := append(slices.Clone(otherEstimateKernels), estimateScores)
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
		for position := range uint32(recordCount) {
			positions = append(positions, position)
		}
		for _, count := range []int{0, 1, 4, 15, 16, 17, 30, len(positions)} {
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
	random := rand.New(rand.NewPCG(1, 2))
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
			estimateSplitScores(query, heads, tails, tailBytes, positions, scores[:count], e)
			require.Equal(t, expected, scores, "length %d", length)
		}
	}
}

func TestTagKernelsAgree(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	kernels := append(slices.Clone(otherTagKernels), matchTags)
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

// BenchmarkWordScores times codes of 64 bits in the cache, in calls for 8 rows of a cell and for all centroids.
func BenchmarkWordScores(b *testing.B) {
	const recordCount = 15_000
	random := rand.New(rand.NewPCG(1, 2))
	query := generateSlice(64, func() byte { return byte(random.Uint32()) })
	records := generateSlice(recordCount*getRecordBytes(64), func() byte { return byte(0x30 + random.IntN(16)) })
	positions, scores := make([]uint32, recordCount), make([]float32, recordCount)
	for i := range positions {
		positions[i] = uint32(i)
	}
	for index, kernel := range append(slices.Clone(otherEstimateKernels), estimateScores) {
		for _, count := range []int{8, recordCount} {
			b.Run("kernel="+strconv.Itoa(index)+"/count="+strconv.Itoa(count), func(b *testing.B) {
				for b.Loop() {
					kernel(query, records, positions, scores[:count], estimator{sumWeight: 1})
				}
			})
		}
	}
}
