package boost

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/geo"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
)

func generateValue(random *rand.Rand) int64 {
	return []int64{math.MinInt64, math.MaxInt64, 0, random.Int64N(200) - 100, int64(random.Uint64())}[random.IntN(5)]
}

func generateBoost(random *rand.Rand) Boost {
	return Boost{
		Kind: Decay + Kind(random.IntN(2)), Weight: []float64{-0.5, 0.1, 100}[random.IntN(3)], Field: 3,
		Origin:      generateValue(random),
		LogicalType: []record.LogicalType{"", record.Float64, record.Timestamp}[random.IntN(3)],
		Scale:       []float64{math.SmallestNonzeroFloat64, 1e-5, 30, 1e18, math.MaxFloat64}[random.IntN(5)],
	}
}

func TestBoundsCoverEveryValue(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		b, value, other := generateBoost(random), generateValue(random), generateValue(random)
		factor := b.ComputeValueFactor(value)
		require.Positive(t, factor, "%+v of %d", b, value)
		require.LessOrEqual(t, factor, b.ComputeMaxValueFactor(min(value, other), max(value, other)), "%+v of %d", b, value)
		threshold, fields := b.ComputeValueFactor(other), record.Fields{}.Append(b.Field, record.NewInt64(value))
		filter := b.NewFilterAbove(threshold)
		require.True(t, factor <= threshold || filter.MatchesFields(record.Key{}, fields), "%+v of %d and %d", b, value, other)
		require.True(t, threshold >= 1 || filter.MatchesFields(record.Key{}, nil), "%+v of %d", b, other)
	}
}

func TestFilterAboveIsTight(t *testing.T) {
	b := Boost{Kind: Decay, Weight: 1, Origin: 100, Scale: 10}
	condition := b.NewFilterAbove(1.49)[0]
	require.Equal(t, []int64{90, 110}, []int64{condition.Lower.Value.Int64, condition.Upper.Value.Int64})
}

func TestFilterAboveADecayOfPointsIsACircle(t *testing.T) {
	b := Boost{Kind: Decay, LogicalType: record.GeoPoint, Weight: 2, Origin: int64(geo.NewPoint(0, 180)), Scale: 1000}
	for step := range 1000 {
		point := int64(geo.NewPoint(0, -180+float64(step)/1000))
		factor := b.ComputeValueFactor(point)
		require.InEpsilon(t, 1+2*math.Exp2(-0.11119508*float64(step)), factor, 1e-6)
		require.Equal(t, factor > 1.5, b.NewFilterAbove(1.5)[0].Matches(record.NewInt64(point)), "step %d", step)
		require.True(t, factor == 1 || b.NewFilterAbove(math.Nextafter(factor, 0))[0].Matches(record.NewInt64(point)))
	}
}

func TestDecodeReversesEncode(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 1))
	list := List{generateBoost(random), {Kind: Filter, Weight: 2}, generateBoost(random)}
	encoded := list.Encode()
	decoded, err := Decode(encoded)
	require.NoError(t, err)
	require.Equal(t, list, decoded)
	_, err = Decode(encoded[:len(encoded)-1])
	require.Error(t, err)
}

func TestBoostedDistanceKeepsItsScore(t *testing.T) {
	scorer := List{{Kind: Filter, Weight: 100}}.NewVectorScorer(vector.Cosine)
	for _, score := range []float64{1e-120, 0.5, 101} {
		require.InEpsilon(t, score, scorer.ConvertToScore(scorer.ConvertToDistance(score)), 1e-12)
	}
	require.Zero(t, scorer.ConvertToScore(scorer.ConvertToDistance(scorer.ComputeBaseScore(2))))
}

func TestHalvingEqualsExp2(t *testing.T) {
	for exponent := 0.0; exponent <= maxHalfLives; exponent += 0.00377 {
		require.InEpsilon(t, math.Exp2(-exponent), computeHalving(exponent), 1e-13, "exponent %v", exponent)
	}
}
