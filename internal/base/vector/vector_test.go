package vector

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/lagbound/lagbound/internal/base/memory"
)

var allMetrics = []Metric{Cosine, L2, Dot}

func countVotes(t require.TestingT, voter *Voter, embeddings ...[]float32) {
	var code Code
	for _, embedding := range embeddings {
		hasVoted, err := voter.Encode(&code, embedding)
		require.NoError(t, err)
		voter.table.CountVote(embedding, hasVoted)
	}
}

// newFilledTable returns a table with one slot per embedding.
func newFilledTable(t require.TestingT, metric Metric, embeddings ...[]float32) *CodeTable {
	table, err := NewCodeTable(memory.NewBudget("codes", 1<<30), metric, len(embeddings[0]), len(embeddings))
	require.NoError(t, err)
	require.NoError(t, table.Grow(len(embeddings)))
	var code Code
	countVotes(t, table.NewVoter(), embeddings...)
	for slot, embedding := range embeddings {
		require.NoError(t, table.Encode(&code, embedding))
		table.SetCode(uint32(slot), &code)
	}
	return table
}

func generateEmbedding(random *rand.Rand, dimensions int, magnitude float64) []float32 {
	embedding := make([]float32, dimensions)
	for i := range embedding {
		embedding[i] = float32(magnitude * (2*random.Float64() - 1))
	}
	return embedding
}

func TestComputeDistance(t *testing.T) {
	const largest = math.MaxFloat32
	cases := []struct {
		metric   Metric
		a, b     []float32
		expected float32
	}{
		{Cosine, []float32{1, 0}, []float32{-3, 0}, 2},
		{Cosine, []float32{3, 4}, []float32{6, 8}, 0},
		{Cosine, []float32{0, 0}, []float32{1, 2}, 1},
		{Cosine, []float32{largest, 0}, []float32{math.SmallestNonzeroFloat32, 0}, 0},
		{L2, []float32{1, 1}, []float32{4, 5}, 5},
		{L2, []float32{largest}, []float32{-largest}, largest},
		{Dot, []float32{1, 2}, []float32{3, 4}, -11},
		{Dot, []float32{largest}, []float32{largest}, -largest},
	}
	for _, c := range cases {
		require.InDelta(t, c.expected, ComputeDistance(c.metric, c.a, c.b), 0, "%v of %v and %v", c.metric, c.a, c.b)
	}
}

func TestApproximateDistancesAreClose(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, metric := range allMetrics {
		for _, dimensions := range []int{1, 2, 63, 64, 65, 784, MaxDimensions} {
			for _, magnitude := range []float64{1e-17, 1, 1e16} {
				a, b := generateEmbedding(random, dimensions, magnitude), generateEmbedding(random, dimensions, 3*magnitude)
				table := newFilledTable(t, metric, a, b)
				var distances [2]float32
				var query Query
				require.NoError(t, table.EncodeQuery(&query, a))
				table.ComputeDistances(&query, []uint32{1, 0}, distances[:])
				table.Close()
				unit := map[Metric]float64{
					Cosine: 1, L2: 3 * magnitude, Dot: 3 * magnitude * magnitude * math.Sqrt(float64(dimensions)),
				}[metric]
				require.InDelta(t, ComputeDistance(metric, a, b), distances[0], 0.02*unit)
				require.InDelta(t, ComputeDistance(metric, a, a), distances[1], 0.02*unit)
			}
		}
	}
}

func TestLowerBoundNeverExceedsExactDistance(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		metric := rapid.SampledFrom(allMetrics).Draw(t, "metric")
		dimensions := rapid.SampledFrom([]int{1, 2, 3, 64, 100, MaxDimensions}).Draw(t, "dimensions")
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		magnitudes := rapid.SampledFrom([]float64{0, 1e-44, 1e-38, 1e-20, 1, 255, 1e19, math.MaxFloat32})
		embeddings := [][]float32{make([]float32, dimensions)}
		for range 4 {
			magnitude := magnitudes.Draw(t, "magnitude")
			embedding := generateEmbedding(random, dimensions, magnitude)
			// These two have the largest errors, in opposite directions, and
			// codes that differ although they are almost equal.
			roundedDown, roundedUp := make([]float32, dimensions), make([]float32, dimensions)
			for i := range embedding {
				step := float64(random.IntN(1 + random.IntN(maxComponent)))
				roundedDown[i], roundedUp[i] =
					float32((step+0.4999)/maxComponent*magnitude), float32((step+0.5001)/maxComponent*magnitude)
			}
			roundedDown[0], roundedUp[0] = float32(magnitude), float32(magnitude)
			embeddings = append(embeddings, embedding, roundedDown, roundedUp)
		}
		table := newFilledTable(t, metric, embeddings...)
		defer table.Close()
		var query Query
		for i, embedding := range embeddings {
			require.NoError(t, table.EncodeQuery(&query, embedding))
			for slot := range embeddings {
				var bound, distance [1]float32
				table.ComputeLowerBounds(&query, []uint32{uint32(slot)}, bound[:])
				require.LessOrEqual(t, bound[0], ComputeDistance(metric, embedding, embeddings[slot]), "query %d, slot %d", i, slot)
				table.ComputeDistances(&query, []uint32{uint32(slot)}, distance[:])
				require.LessOrEqual(t, math.Abs(float64(distance[0])), math.MaxFloat32)
				table.ComputeLinkDistances(uint32(i), []uint32{uint32(slot)}, distance[:])
				require.True(t, distance[0] >= 0 && distance[0] <= math.MaxFloat32)
			}
		}
	})
}

// requireCodeIdentity takes a table whose second embedding is twice its first, and returns the first's serialized code.
func requireCodeIdentity(t *testing.T, table *CodeTable, metric Metric) []byte {
	original, scaled := table.GetCode(0), table.GetCode(1)
	require.Equal(t, metric == Cosine, original.Equal(&scaled))

	var parsed Code
	data := table.AppendCode(nil, 0)
	require.NoError(t, table.ParseCode(&parsed, data))
	require.Equal(t, original, parsed)
	require.Equal(t, table.ComputeHash(&original), table.ComputeHash(&parsed))
	return data
}

func TestCodeIdentityAndSerialization(t *testing.T) {
	for _, metric := range allMetrics {
		extended := newFilledTable(t, metric, []float32{1, -2, 3}, []float32{2, -4, 6})
		requireCodeIdentity(t, extended, metric)
		extended.Close()

		table := newFilledTable(t, metric, []float32{1, -2, 3, 2, 1}, []float32{2, -4, 6, 4, 2})
		data := requireCodeIdentity(t, table, metric)
		var parsed Code
		require.ErrorContains(t, table.ParseCode(&parsed, data[1:]), "67 bytes, expected 68")
		require.ErrorContains(t, table.ParseCode(&parsed, []byte{0, 0, 0x80, 0x7f, 1, 2, 3, 4, 5}), "scale is +Inf")
		require.ErrorContains(t, table.ParseCode(&parsed, append(data[:6], 0x80, 0, 0)), "component 2 is -128")
		require.ErrorContains(t, table.Encode(&parsed, []float32{1, float32(math.NaN()), 0, 0, 0}), "contains NaN")
		require.ErrorContains(t, table.Encode(&parsed, []float32{1}), "1 dimensions, expected 5")
		table.Close()
	}
}

func TestAddComponents(t *testing.T) {
	sums, components, expected := make([]float32, 128), make([]byte, 128), make([]float32, 128)
	for i := range sums {
		sums[i], components[i], expected[i] = float32(i), byte(i-64), float32(i)+0.5*float32(i-64)
	}
	AddComponents(sums, components, 0.5)
	require.Equal(t, expected, sums)
}
