package vectorsets

import (
	"math/rand/v2"

	"github.com/lagbound/lagbound/internal/base/vector"
)

// Transform changes a point in place.
type Transform = func(random *rand.Rand, progress float64, point []float64)

func keepPoint(*rand.Rand, float64, []float64) {}

// NewScaling returns a transform that multiplies the first dimensionShare of the components by factor, in recordShare
// of the points.
func NewScaling(factor, dimensionShare, recordShare float64) Transform {
	return func(random *rand.Rand, _ float64, point []float64) {
		if random.Float64() < recordShare {
			for i := range int(dimensionShare * float64(len(point))) {
				point[i] *= factor
			}
		}
	}
}

// NewFlag returns a transform that sets component 0 to value in recordShare of the points, and to 0 in the others.
func NewFlag(value, recordShare float64) Transform {
	return func(random *rand.Rand, _ float64, point []float64) {
		point[0] = 0
		if random.Float64() < recordShare {
			point[0] = value
		}
	}
}

// newRareTag returns a transform whose component 0 is 1 in tagShare of the points, and otherwise 0. The codes round it
// to 0. Component 1 is equal in all points, and placeholderShare of them are equal in every component.
func newRareTag(tagShare, placeholderShare float64) Transform {
	return func(random *rand.Rand, _ float64, point []float64) {
		isPlaceholder := random.Float64() < placeholderShare
		for i := range point {
			if isPlaceholder {
				point[i] = float64(i%5 - 2)
			}
			point[i] *= 300
		}
		point[0], point[1] = 0, 500
		if !isPlaceholder && random.Float64() < tagShare {
			point[0] = 1
		}
	}
}

// newTagQuery returns a transform that weights component 0 by 1, component 1 by bias, and scales the others.
func newTagQuery(bias, scale float64) Transform {
	return func(random *rand.Rand, progress float64, point []float64) {
		NewScaling(scale, 1, 1)(random, progress, point)
		point[0], point[1] = 1, bias
	}
}

func addTimestamp(_ *rand.Rand, progress float64, point []float64) {
	point[0] = 1.8e9 + 30_000*progress
}

// newPrice returns a transform that draws component 0 from the range between low and high.
func newPrice(low, high float64) Transform {
	return func(random *rand.Rand, _ float64, point []float64) { point[0] = low + (high-low)*random.Float64() }
}

func makeTightGroup(random *rand.Rand, _ float64, point []float64) {
	for i := range point {
		point[i] = 1000 + random.NormFloat64()
	}
}

func scaleFirstRecords(random *rand.Rand, progress float64, point []float64) {
	if progress < 0.3 {
		NewScaling(5e37, 1, 1)(random, progress, point)
	}
}

// ScaleCase is a Distribution whose queries have another transform.
type ScaleCase struct {
	Records        Distribution
	TransformQuery Transform
}

// ScaleCases have int8 codes that lose what the query depends on, or records far larger than the query's neighbors.
var ScaleCases = []ScaleCase{
	{Distribution{"weighted_flag", vector.Dot, 64, NewFlag(1, 0.5)}, NewFlag(1000, 1)},
	{Distribution{"dominant_flag", vector.Dot, 64, NewFlag(1, 0.5)}, NewFlag(1e5, 1)},
	{Distribution{"rare_small_flag", vector.Dot, 64, NewFlag(0.005, 0.01)}, NewFlag(1e4, 1)},
	{Distribution{"rare_tag", vector.Dot, 64, newRareTag(0.003, 0)}, newTagQuery(0, 0)},
	{Distribution{"rare_tag", vector.Cosine, 64, newRareTag(0.003, 0)}, newTagQuery(0, 0)},
	{Distribution{"rarer_tag", vector.Dot, 64, newRareTag(0.0003, 0)}, newTagQuery(0, 0)},
	{Distribution{"rarer_tag_with_bias", vector.Dot, 64, newRareTag(0.0003, 0)}, newTagQuery(1, 0)},
	{Distribution{"rarer_tag_with_noise", vector.Dot, 64, newRareTag(0.0003, 0)}, newTagQuery(0, 1e-6)},
	{Distribution{"tag_among_placeholders", vector.Dot, 64, newRareTag(0.1, 0.99)}, newTagQuery(0, 0)},
	{Distribution{"unused_dimension", vector.Dot, 64, NewFlag(0, 0)}, NewFlag(2025, 1)},
	{Distribution{"unused_dimension", vector.Cosine, 64, NewFlag(0, 0)}, NewFlag(2025, 1)},
	{Distribution{"unused_dimension", vector.L2, 64, NewFlag(0, 0)}, NewFlag(2025, 1)},
	{Distribution{"unused_half", vector.Dot, 64, NewScaling(0, 0.5, 1)}, NewScaling(300, 0.5, 1)},
	{Distribution{"large_half", vector.Dot, 64, NewScaling(300, 0.5, 1)}, NewScaling(0, 0.5, 1)},
	{Distribution{"large_half", vector.Cosine, 64, NewScaling(300, 0.5, 1)}, NewScaling(0, 0.5, 1)},
	{Distribution{"large_half", vector.Dot, 384, NewScaling(300, 0.5, 1)}, NewScaling(0, 0.5, 1)},
	{Distribution{"coarse_half", vector.Dot, 384, NewScaling(150, 0.5, 1)}, NewScaling(0, 0.5, 1)},
	{Distribution{"larger_half", vector.Dot, 64, NewScaling(500, 0.5, 1)}, NewScaling(0, 0.5, 1)},
	{Distribution{"some_large_halves", vector.Dot, 64, NewScaling(300, 0.5, 0.3)}, NewScaling(0, 0.5, 1)},
	{Distribution{"some_large_halves", vector.Dot, 384, NewScaling(300, 0.5, 0.3)}, NewScaling(0, 0.5, 1)},
	{Distribution{"some_large", vector.L2, 64, NewScaling(1e6, 1, 0.005)}, keepPoint},
	{Distribution{"some_large", vector.Dot, 64, NewScaling(1e6, 1, 0.005)}, keepPoint},
	{Distribution{"some_huge", vector.L2, 64, NewScaling(5e37, 1, 0.005)}, keepPoint},
	{Distribution{"some_huge", vector.Dot, 64, NewScaling(5e37, 1, 0.005)}, keepPoint},
	{Distribution{"timestamp", vector.Cosine, 64, addTimestamp}, addTimestamp},
	{Distribution{"timestamp", vector.L2, 64, addTimestamp}, addTimestamp},
	{Distribution{"first_huge", vector.L2, 64, scaleFirstRecords}, keepPoint},
	{Distribution{"huge_query", vector.Dot, 64, NewScaling(1e-10, 1, 1)}, NewScaling(5e37, 1, 1)},
	{Distribution{"tiny_query", vector.Dot, 64, keepPoint}, NewScaling(1e-42, 1, 1)},
	{Distribution{"tiny", vector.L2, 64, NewScaling(1e-43, 1, 1)}, NewScaling(1e-43, 1, 1)},
	// The rounding of a distant query changes its distances by more than they differ.
	{Distribution{"tight_group", vector.L2, 64, makeTightGroup}, makeIsotropic},
	{Distribution{"tight_group", vector.Cosine, 64, makeTightGroup}, makeIsotropic},
	{Distribution{"price", vector.Cosine, 64, newPrice(1e4, 1e5)}, makeIsotropic},
	{Distribution{"price_and_long_query", vector.L2, 64, newPrice(1, 1000)}, NewScaling(1e4, 1, 1)},
}

// Float32Cases have distances that overflow, underflow or tie in float32.
var Float32Cases = []ScaleCase{
	{Distribution{"overflow", vector.Dot, 64, NewScaling(1e20, 1, 1)}, NewScaling(1e20, 1, 1)},
	{Distribution{"overflow", vector.L2, 384, NewScaling(5e37, 1, 1)}, NewScaling(5e37, 1, 1)},
	{Distribution{"underflow", vector.Dot, 64, NewScaling(1e-25, 1, 1)}, NewScaling(1e-25, 1, 1)},
	{Distribution{"timestamp", vector.Cosine, 64, addTimestamp}, addTimestamp},
	{Distribution{"long_query", vector.L2, 64, keepPoint}, NewScaling(1e8, 1, 1)},
	{Distribution{"common_term", vector.Dot, 64, NewFlag(1e5, 1)}, NewFlag(1e5, 1)},
}
