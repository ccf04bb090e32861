package vector

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each embedding repeats its first components, so its prefixes give the distances of the whole.
func TestPrefixesEstimateLinkDistances(t *testing.T) {
	for _, metric := range []Metric{Cosine, L2, Dot} {
		random := rand.New(rand.NewPCG(1, 2))
		embeddings, slots := make([][]float32, prefixBatchSize+9), make([]uint32, prefixBatchSize+9)
		for i := range embeddings {
			embeddings[i], slots[i] = slices.Repeat(generateEmbedding(random, blockBytes, 1), 12), uint32(i)
		}
		embeddings[3][700] = 1000
		table := newFilledTable(t, metric, embeddings...)
		require.True(t, table.isSlotExtended(3))
		require.Equal(t, []int{128, 192, 256, 384, 768}, table.ListPrefixLengths())
		expected, actual := make([]float32, len(slots)), make([]float32, len(slots))
		for _, source := range slots {
			table.ComputeLinkDistances(source, slots, expected)
			for _, length := range table.ListPrefixLengths() {
				table.EstimateLinkDistances(source, slots, length, actual)
				require.InDeltaSlice(t, expected, actual, 1e-4*float64(expected[(source+1)%3]), "%v, length %d", metric, length)
			}
		}
		table.Close()
	}
}
