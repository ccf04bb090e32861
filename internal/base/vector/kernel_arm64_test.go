package vector

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNEONKernelsAgree(t *testing.T) {
	const rowCount = 20
	random := rand.New(rand.NewPCG(1, 2))
	for _, stride := range []int{64, 128, 768, MaxDimensions} {
		table := make([]byte, rowCount*stride)
		for i := range table {
			table[i] = byte(random.IntN(255) - maxComponent)
		}
		// These give the extreme sums.
		copy(table, slices.Repeat([]byte{maxComponent}, stride))
		copy(table[stride:], slices.Repeat([]byte{0x81}, stride))
		slots := []uint32{0, 1, 19, 7, 7, 3}
		for _, query := range [][]byte{table[:stride], table[2*stride:][:stride]} {
			for count := range len(slots) + 1 {
				expected, products := make([]int32, len(slots)), make([]int32, len(slots))
				multiplyCodesPortable(query, table, slots[:count], expected)
				multiplyCodes(query, table, slots[:count], products)
				require.Equal(t, expected, products)

				var expectedSums, sums [prefixBatchSize]prefixSums
				prefix := query[:max(blockBytes, stride/2)]
				multiplyPrefixesPortable(prefix, table, stride, slots[:count], &expectedSums)
				multiplyPrefixes(prefix, table, stride, slots[:count], &sums)
				require.Equal(t, expectedSums, sums)
				PrefetchRows(table, stride, slots[:count])
			}
		}
	}
}
