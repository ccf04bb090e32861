package vector

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHadamardKernelsAgree(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, length := range []int{64, 128, 256, 512, 1024, 4096} {
		values, factors := make([]float32, length), make([]float32, length)
		for i := range values {
			values[i], factors[i] = float32(random.NormFloat64()), float32(random.NormFloat64())
		}
		expected := slices.Clone(values)
		transformHadamardPortable(expected, factors)
		transformHadamard(values, factors)
		require.Equal(t, expected, values)
	}
}
