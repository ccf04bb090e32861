package memory

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestEstimateArrayBytesAgreesWithArray(t *testing.T) {
	array, err := NewArray[byte](NewBudget("array", 2*largeArrayBytes), 2*largeArrayBytes)
	require.NoError(t, err)
	defer array.Close()
	sizes := []int{1, 64 << 10, 1 << 20, 2 << 20, 2<<20 + 1, 7 << 20, largeArrayBytes + 1}
	for i, size := range sizes {
		require.NoError(t, array.Grow(size))
		require.Equal(t, array.ChargedBytes(), EstimateArrayBytes(int64(size)))
		array.Items[size-1] = byte(i + 1)
	}
	for i, size := range sizes {
		require.Equal(t, byte(i+1), array.Items[size-1])
	}
}

func TestPackedArrayAgreesWithSlice(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		const length = 20
		maxValue := uint32(math.MaxUint32) >> rapid.IntRange(0, 31).Draw(r, "shift")
		array, err := NewPackedArray(NewBudget("array", 1<<20), length, maxValue)
		require.NoError(r, err)
		defer array.Close()
		require.NoError(r, array.Grow(length))
		var expected [length]uint32
		for range 2 * length {
			index, value := rapid.Uint32Range(0, length-1).Draw(r, "index"), rapid.Uint32Range(0, maxValue).Draw(r, "value")
			array.Set(index, value)
			expected[index] = value
		}
		for index, value := range expected {
			require.Equal(r, value, array.Get(uint32(index)))
		}
	})
}

func TestFillEqualsSet(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for width := 1; width <= 32; width++ {
		const length = 100
		maxValue := uint32(1<<width - 1)
		array, err := NewPackedArray(NewBudget("packed", 1<<20), length, maxValue)
		require.NoError(t, err)
		require.NoError(t, array.Grow(length))
		expected := make([]uint32, length)
		for i := range uint32(length) {
			expected[i] = random.Uint32() & maxValue
			array.Set(i, maxValue-expected[i])
		}
		filledCount := random.IntN(length)
		split := filledCount / 2 / FillAlignment * FillAlignment
		array.Fill(split, expected[split:filledCount])
		array.Fill(0, make([]uint32, split))
		for i, value := range expected[:split] {
			array.InitializeElement(uint32(i), value)
		}
		for i, value := range expected {
			if i >= filledCount {
				value = maxValue - value
			}
			require.Equal(t, value, array.Get(uint32(i)), "element %d of width %d", i, width)
		}
		array.Close()
	}
}
