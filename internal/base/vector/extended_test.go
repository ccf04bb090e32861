package vector

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// generateWithOffsets returns embeddings of the given magnitude that share offsets
// of up to ratio times that in offsetCount dimensions.
func generateWithOffsets(random *rand.Rand, dimensions, offsetCount int, magnitude, ratio float64) [][]float32 {
	offsets, indexes := generateEmbedding(random, offsetCount, ratio*magnitude), random.Perm(dimensions)
	embeddings := make([][]float32, 10)
	for i := range embeddings {
		embeddings[i] = generateEmbedding(random, dimensions, magnitude)
		for j, offset := range offsets {
			embeddings[i][indexes[j]] += offset
		}
	}
	return embeddings
}

func TestExtendedCodesKeepTheirErrorBounds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		metric := rapid.SampledFrom(allMetrics).Draw(t, "metric")
		dimensions := rapid.SampledFrom([]int{1, 2, 5, 19, 40, 64, 65, 768, MaxDimensions}).Draw(t, "dimensions")
		offsetCount := min(dimensions, rapid.SampledFrom([]int{1, 2, 7, 30, MaxDimensions}).Draw(t, "offsetCount"))
		magnitude := rapid.SampledFrom([]float64{1e-40, 1e-27, 1, 1e20, 1e28}).Draw(t, "magnitude")
		ratio := rapid.SampledFrom([]float64{10, 30, 2020, 1e6, 1e9}).Draw(t, "ratio")
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		embeddings := append(generateWithOffsets(random, dimensions, offsetCount, magnitude, ratio),
			generateEmbedding(random, dimensions, magnitude), make([]float32, dimensions))
		table := newFilledTable(t, metric, embeddings...)
		defer table.Close()

		var query Query
		var code Code
		expected, decoded := make([]float32, dimensions), make([]float32, dimensions)
		for i, embedding := range embeddings {
			slot := uint32(i)
			table.MapQuery(embedding, expected)
			table.DecodeSlot(slot, decoded)
			maxError := (maxComponentError*float64(table.GetStep(slot))+1e-42)*math.Sqrt(float64(dimensions)) +
				roundingMargin*computeNorm(expected)
			require.LessOrEqual(t, float64(ComputeDistance(L2, expected, decoded)), maxError)
			require.True(t, table.HasEmbedding(slot, embedding, &code))
			require.NoError(t, table.ParseCode(&code, table.AppendCode(nil, slot)))
			require.Equal(t, table.GetCode(slot), code)

			for j, other := range embeddings {
				var result [1]float32
				require.NoError(t, table.EncodeQuery(&query, other))
				table.ComputeLowerBounds(&query, []uint32{slot}, result[:])
				require.LessOrEqual(t, result[0], ComputeDistance(metric, other, embedding), "query %d, slot %d", j, slot)
				table.ComputeLinkDistances(uint32(j), []uint32{slot}, result[:])
				require.True(t, result[0] >= 0 && result[0] <= math.MaxFloat32)
			}
		}
	})
}

func TestOffsetsDoNotEnlargeTheStep(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, dimensions := range []int{16, 64, 768} {
		for _, offsetCount := range []int{1, 3, 12, dimensions} {
			table := newFilledTable(t, L2, generateWithOffsets(random, dimensions, offsetCount, 1, 2020)...)
			require.Less(t, table.GetStep(0), float32(0.07), "%d offsets in %d dimensions", offsetCount, dimensions)
			table.Close()
		}
	}
}

func TestOrdinaryAndSparseEmbeddingsKeepPlainCodes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var embeddings [][]float32
	for i := range 64 {
		dense, sparse := generateEmbedding(random, 64, 1), make([]float32, 64)
		sparse[i], sparse[(i+9)%64] = 1, 0.5
		embeddings = append(embeddings, dense, dense, sparse)
	}
	for _, metric := range allMetrics {
		table := newFilledTable(t, metric, embeddings...)
		require.False(t, table.hasExtendedCodes.Load(), metric)
		table.Close()
	}
}

func TestCodesOutliveNewCenters(t *testing.T) {
	embeddings := generateWithOffsets(rand.New(rand.NewPCG(1, 2)), 64, 64, 1, 100)
	table := newFilledTable(t, L2, embeddings[0])
	defer table.Close()
	countVotes(t, table.NewVoter(), embeddings[:2]...)
	var code Code
	require.NoError(t, table.Encode(&code, embeddings[0]))
	require.True(t, isExtended(code.components))
	require.True(t, table.HasEmbedding(0, embeddings[0], &code))
	require.False(t, table.HasEmbedding(0, embeddings[1], &code))
}

func TestNearDuplicatesLeaveCentersForLaterOffsets(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	table := newFilledTable(t, L2, make([]float32, 64))
	defer table.Close()
	voter := table.NewVoter()
	for i := range 100_000 {
		embedding := generateEmbedding(random, 64, 1)
		countVotes(t, voter, embedding)
		if i%10 == 0 {
			embedding[0] += 0.001
			countVotes(t, voter, embedding)
		}
	}
	shifted := generateWithOffsets(random, 64, 64, 1, 2020)
	for _, embedding := range slices.Repeat(shifted, 20) {
		countVotes(t, voter, embedding)
	}
	var code Code
	require.NoError(t, table.Encode(&code, shifted[0]))
	require.Less(t, table.getStep(&code), float32(0.07))
}

func TestInvalidExtendedCodesAndCentersAreRejected(t *testing.T) {
	table := newFilledTable(t, L2, generateWithOffsets(rand.New(rand.NewPCG(1, 2)), 768, 768, 1, 2020)...)
	defer table.Close()
	const rowOffset = 4
	for offset, expected := range map[int]string{
		rowOffset + centerOffset: "center 127", rowOffset + widthOffset: "width 127", rowOffset - 1: "code has step",
		rowOffset + outlierCountOffset: "127 outliers", rowOffset + extendedHeaderBytes + 1: "out of range",
	} {
		data := table.AppendCode(nil, 0)
		data[2], data[offset] = 0, 127
		require.ErrorContains(t, table.ParseCode(&Code{}, data), expected)
	}
	centers := table.AppendCenters(nil)
	require.NoError(t, table.ReadCenters(bytes.NewReader(centers)))
	require.Error(t, table.ReadCenters(bytes.NewReader(centers[:len(centers)-1])))
	require.ErrorContains(t, table.ReadCenters(bytes.NewReader([]byte{200})), "center count is 200")
	centers[4] = 127
	require.ErrorContains(t, table.ReadCenters(bytes.NewReader(centers)), "out of range")
}

func TestUnpackingInvertsPacking(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for width := minWidth; width <= maxWidth; width++ {
		const length = 43
		var expected, center, fast, portable [length]float32
		for i := range expected {
			expected[i] = float32(random.IntN(1<<width)-1<<(width-1)) / 4
		}
		packed := make([]byte, 3*length)
		packValues(packed, width, 0.25, expected[:])
		unpackValues(packed, width, 0.25, center[:], fast[:])
		unpackPortable(packed, width, 0.25, center[:], portable[:])
		require.Equal(t, expected, fast, "width %d", width)
		require.Equal(t, expected, portable, "width %d", width)
	}
}
