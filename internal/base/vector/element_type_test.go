package vector

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestFloat16RoundsToNearestWithTiesToEven converts each finite value and the midpoints between them, once in a whole
// group of lanes and once alone.
func TestFloat16RoundsToNearestWithTiesToEven(t *testing.T) {
	const infinityBits, signBit = 0x7c00, 0x8000
	var encoded []byte
	for bits := range uint16(infinityBits) {
		encoded = binary.LittleEndian.AppendUint16(encoded, bits)
	}
	exact := DecodeFloat16(nil, encoded)
	require.Equal(t, []float32{0, 0x1p-24, 1, 65504}, []float32{exact[0], exact[1], exact[0x3c00], exact[infinityBits-1]})
	require.Equal(t, encoded, AppendFloat16(nil, exact))

	var values []float32
	var expected []byte
	add := func(value float32, bits int) {
		values = append(values, value, -value)
		expected = binary.LittleEndian.AppendUint32(expected, uint32(bits|(bits|signBit)<<16))
	}
	for bits, next := range append(exact[1:], 65536) {
		require.Equal(t, exact[bits:bits+1], DecodeFloat16(nil, encoded[2*bits:][:2]))
		midpoint := (exact[bits] + next) / 2
		add(math.Nextafter32(midpoint, 0), bits)
		add(midpoint, bits+bits%2)
		add(math.Nextafter32(midpoint, next), bits+1)
	}
	require.Equal(t, []float32{Float16Underflow, Float16Overflow}, []float32{values[2], values[len(values)-4]})
	require.Equal(t, expected, AppendFloat16(nil, values))
	var portable []byte
	for group := range slices.Chunk(values, laneCount-1) {
		portable = AppendFloat16(portable, group)
	}
	require.Equal(t, expected, portable)
}

func BenchmarkFloat16(b *testing.B) {
	values := slices.Repeat([]float32{0.1, -0.02, 0.003}, 256)
	encoded := AppendFloat16(nil, values)
	b.Run("encode768", func(b *testing.B) {
		for b.Loop() {
			encoded = AppendFloat16(encoded[:0], values)
		}
	})
	b.Run("decode768", func(b *testing.B) {
		for b.Loop() {
			values = DecodeFloat16(values[:0], encoded)
		}
	})
}
