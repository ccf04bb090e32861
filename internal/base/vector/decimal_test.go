package jsonapi

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParseDecimalMatchesStrconv(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	parsedCount := 0
	for range 200_000 {
		base := float32(random.NormFloat64() * math.Pow10(random.IntN(30)-12))
		midpoint := (float64(base) + float64(math.Nextafter32(base, 0))) / 2
		for _, number := range []float64{float64(base), midpoint} {
			text := strconv.FormatFloat(number, 'f', random.IntN(26)-1, 64)
			expected, err := strconv.ParseFloat(text, 32)
			require.NoError(t, err)
			if actual, length := parseDecimal([]byte(text + "]")); length > 0 {
				parsedCount++
				if length != len(text) || math.Float32bits(actual) != math.Float32bits(float32(expected)) {
					t.Fatalf("%s parsed as %g with length %d, expected %g", text, actual, length, expected)
				}
			}
		}
	}
	require.Greater(t, parsedCount, 100_000)
}
