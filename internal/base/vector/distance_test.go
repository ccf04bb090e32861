package vector

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
)

func TestPreciseDistancesExceedFloat32(t *testing.T) {
	for _, test := range []struct {
		metric   Metric
		a, b     []float32
		expected float64
	}{
		{Dot, []float32{0x1p100, 0}, []float32{0x1p100, 1}, -0x1p200},
		{Dot, []float32{0x1p-100, 0}, []float32{-0x1p-100, 1}, 0x1p-200},
		{L2, []float32{0x1p127, 0}, []float32{-0x1p127, 0}, 0x1p128},
		{L2, []float32{0x1p30, 0}, []float32{1, 0}, 0x1p30 - 1},
		{Cosine, []float32{0x1p40, 1}, []float32{0x1p41, 4}, 0x1p-81},
		{Cosine, []float32{1, 1}, []float32{1 + 0x1p-20, 1 - 0x1p-20}, 0x1p-41},
	} {
		require.InEpsilon(t, test.expected, ComputePreciseDistance(test.metric, test.a, test.b), 1e-11, "%+v", test)
	}
	require.Zero(t, ComputePreciseDistance(Cosine, []float32{1, -7, 3}, []float32{3, -21, 9}))
}

func TestLowerBoundsHoldBeyondFloat32(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	generateEmbedding := func(dimensions int) []float32 {
		values, scale := make([]float32, dimensions), math.Pow(10, 82*random.Float64()-44)
		for i := range values {
			values[i] = float32(scale * (6*random.Float64() - 3))
		}
		return values
	}
	for _, metric := range []Metric{Cosine, L2, Dot} {
		// The shorter embeddings have extended codes.
		for _, dimensions := range []int{1, 3, 64} {
			table, err := NewCodeTable(memory.NewBudget("codes", 64<<20), metric, dimensions, 1)
			require.NoError(t, err)
			t.Cleanup(table.Close)
			require.NoError(t, table.Grow(1))
			var code Code
			var query Query
			for range 5000 {
				a, b, bounds := generateEmbedding(dimensions), generateEmbedding(dimensions), []float32{0}
				require.NoError(t, table.Encode(&code, b))
				table.SetCode(0, &code)
				require.NoError(t, table.EncodeQuery(&query, a))
				table.ComputeLowerBounds(&query, []uint32{0}, bounds)
				require.LessOrEqual(t, ExpandDistance(bounds[0]), ComputePreciseDistance(metric, a, b), "%v %v %v", metric, a, b)
			}
		}
	}
}
