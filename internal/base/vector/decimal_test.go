package vector

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAppendJSONArrayRoundsLikeStrconv(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200_000 {
		base := float32(random.NormFloat64() * math.Pow10(random.IntN(34)-16))
		midpoint := (float64(base) + float64(math.Nextafter32(base, 0))) / 2
		for _, number := range []float64{float64(base), midpoint} {
			text := strconv.FormatFloat(number, "fffeE"[random.IntN(5)], random.IntN(26)-1, 64)
			expected, err := strconv.ParseFloat(text, 32)
			require.NoError(t, err)
			actual, length := AppendJSONArray(nil, []byte("["+text+"]"+strings.Repeat("1", random.IntN(2*windowBytes))))
			if length != len(text)+2 || math.Float32bits(actual[0]) != math.Float32bits(float32(expected)) {
				t.Fatalf("%s parsed as %g with length %d, expected %g", text, actual, length, expected)
			}
		}
	}
}

func TestAppendJSONArrayAcceptsOnlyJSON(t *testing.T) {
	const original, alphabet = "[0.123456789, -10,\t3e-7 ,0,-0.5E+12,12345678.5]", "0019.-+eE,, []\n/:x\x00\xb0\xff"
	random, validCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 50_000 {
		text := []byte(original)
		for range random.IntN(3) {
			text[1+random.IntN(len(text)-1)] = alphabet[random.IntN(len(alphabet))]
		}
		text = append(text, strings.Repeat(" ", windowBytes)...)
		if random.IntN(10) == 0 {
			text = text[:random.IntN(len(text))]
		}
		var expected []float32
		decoder := json.NewDecoder(bytes.NewReader(text))
		isValid := decoder.Decode(&expected) == nil && len(expected) > 0
		actual, length := AppendJSONArray(nil, text)
		require.Equal(t, isValid, length > 0, "%q", text)
		if isValid {
			validCount++
			require.Equal(t, expected, actual, "%q", text)
			require.EqualValues(t, decoder.InputOffset(), length, "%q", text)
		}
	}
	require.InDelta(t, 25_000, validCount, 10_000)

	for count, isValid := range map[int]bool{MaxDimensions: true, MaxDimensions + 1: false} {
		_, length := AppendJSONArray(nil, []byte("["+strings.Repeat("1,", count-1)+"1]"))
		require.Equal(t, isValid, length > 0)
	}
}

func BenchmarkAppendJSONArray(b *testing.B) {
	for _, bitSize := range []int{32, 64} {
		random, texts := rand.New(rand.NewPCG(1, 2)), make([][]byte, 256)
		for i := range texts {
			for range 768 {
				texts[i] = strconv.AppendFloat(append(texts[i], ','), float64(float32(random.NormFloat64()/28)), 'g', -1, bitSize)
			}
			texts[i] = append(append([]byte{'['}, texts[i][1:]...), ']')
		}
		b.Run(fmt.Sprint("bits=", bitSize), func(b *testing.B) {
			var values []float32
			for i := 0; b.Loop(); i++ {
				values, _ = AppendJSONArray(values[:0], texts[i%len(texts)])
			}
		})
	}
}
