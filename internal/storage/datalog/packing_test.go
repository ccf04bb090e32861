package datalog

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func generateFloats(random *rand.Rand, count int, scale float64, prefix ...float32) (value []byte) {
	for len(prefix) < count {
		prefix = append(prefix, float32(random.NormFloat64()*scale))
	}
	for _, number := range prefix {
		value = binary.LittleEndian.AppendUint32(value, math.Float32bits(number))
	}
	return value
}

func checkRoundTrip(t *testing.T, value []byte) (isPacked bool) {
	buffer, isPacked := appendPacked([]byte{42}, value)
	expected := []byte{42}
	if isPacked {
		require.Less(t, len(buffer)-1, len(value))
		buffer, expected = unpackInPlace(buffer, 1), append(expected, value...)
	}
	require.Equal(t, expected, buffer)
	return isPacked
}

func TestEmbeddingsOfAnyScaleArePackedExactly(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for exponent := -45; exponent <= 38; exponent++ {
		require.True(t, checkRoundTrip(t, generateFloats(random, 768, math.Pow10(exponent))))
	}
}

func TestPackingAllowsFewExceptions(t *testing.T) {
	random, negativeZero := rand.New(rand.NewPCG(1, 2)), math.Float32frombits(1<<31)
	require.True(t, checkRoundTrip(t, generateFloats(random, 64, 1, 1, 0, negativeZero, 1e-45, -1e-20)))
	require.False(t, checkRoundTrip(t, generateFloats(random, 64, 1, 0, 0, 0, 0, 0)))
	require.False(t, checkRoundTrip(t, generateFloats(random, 65, 1)))
}

func TestPackingKernelsMatchThePortableCode(t *testing.T) {
	if !hasAVX2 {
		t.Skip("the processor lacks AVX2")
	}
	defer func() { hasAVX2 = true }()
	random := rand.New(rand.NewPCG(3, 4))
	for range 2000 {
		value := generateFloats(random, 32+2*random.IntN(100), math.Pow10(random.IntN(60)-30))
		for range random.IntN(6) {
			value[4*random.IntN(len(value)/4)+3] &= 0x80
		}
		var packed [2][]byte
		for i := range packed {
			hasAVX2 = i == 1
			checkRoundTrip(t, value)
			packed[i], _ = appendPacked([]byte{}, value)
		}
		require.Equal(t, packed[0], packed[1])
	}
}

func FuzzPacking(f *testing.F) {
	f.Add(generateFloats(rand.New(rand.NewPCG(1, 2)), 32, 1, 0))
	f.Add(bytes.Repeat([]byte{0xff}, 136))
	f.Fuzz(func(t *testing.T, value []byte) {
		checkRoundTrip(t, value)
		require.NotPanics(t, func() { unpackInPlace(bytes.Clone(value), 0) })
	})
}

func BenchmarkPacking(b *testing.B) {
	value := generateFloats(rand.New(rand.NewPCG(1, 2)), 768, 1)
	var packed, buffer []byte
	b.Run("pack", func(b *testing.B) {
		for b.Loop() {
			packed, _ = appendPacked(packed[:0], value)
		}
	})
	b.Run("unpack", func(b *testing.B) {
		packed, _ = appendPacked(nil, value)
		for b.Loop() {
			buffer = unpackInPlace(append(buffer[:0], packed...), 0)
		}
	})
}
