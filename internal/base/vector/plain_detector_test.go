package vector

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlainDetector(t *testing.T) {
	const groupCount, sampleLength = 20, 200
	for name, test := range map[string]struct {
		// getOffset returns the mean of a component, whose standard deviation is 1.
		getOffset func(sampleIndex, componentIndex int) float64
		isPlain   bool
	}{
		"isotropic":      {func(int, int) float64 { return 0 }, true},
		"wide cluster":   {func(_, j int) float64 { return float64(j%3 - 1) }, true},
		"common offset":  {func(int, int) float64 { return 50 }, false},
		"partial offset": {func(_, j int) float64 { return float64(1000 * (j % 2)) }, false},
		"moving outlier": {func(i, j int) float64 { return float64(100 * (1 - min(1, (i+j)%64))) }, false},
		"interleaved groups": {func(i, j int) float64 {
			return 30 * rand.New(rand.NewPCG(uint64(i%groupCount), uint64(j))).NormFloat64()
		}, false},
	} {
		for _, dimensions := range []int{64, 100, 768} {
			var detector PlainDetector
			random, embedding := rand.New(rand.NewPCG(1, 0)), make([]float32, dimensions)
			for i := range sampleLength {
				for j := range embedding {
					embedding[j] = float32(test.getOffset(i, j) + random.NormFloat64())
				}
				expected := test.isPlain && i+1 >= detectorHistoryLength
				require.Equal(t, expected, detector.IsPlain(embedding), "%s, %d dimensions, embedding %d", name, dimensions, i)
			}
		}
	}
}
