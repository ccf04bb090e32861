package vector

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestFloatKernelsMatchPortable(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		limit := rapid.SampledFrom([]float32{1e-40, 1, math.MaxFloat32}).Draw(r, "limit")
		length := rapid.IntRange(0, 70).Draw(r, "length")
		values := rapid.SliceOfN(rapid.Float32Range(-limit, limit), length, length)
		a, b := values.Draw(r, "a"), values.Draw(r, "b")

		var expectedProducts, products productSums
		done := addProductsSIMD(a, b, &products)
		addProducts(a[:done], b[:done], &expectedProducts)
		require.Equal(r, expectedProducts, products)

		var expectedSquares, squares laneSums
		done = addSquaredDifferencesSIMD(a, b, &squares)
		addSquaredDifferences(a[:done], b[:done], &expectedSquares)
		require.Equal(r, expectedSquares, squares)

		var largest float64
		for _, value := range a {
			largest = max(largest, math.Abs(float64(value)))
		}
		require.Equal(r, math.Float32bits(float32(largest)), findLargestBits(a))

		multiplier := maxComponent / max(largest, math.SmallestNonzeroFloat32)
		expectedComponents, components := make([]byte, length), make([]byte, length)
		done = quantizeSIMD(a, multiplier, components)
		quantize(a[:done], multiplier, expectedComponents)
		require.Equal(r, expectedComponents, components)
	})
}
