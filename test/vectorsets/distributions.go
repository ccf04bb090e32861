// Package vectorsets generates the embeddings of the recall tests.
package vectorsets

import (
	"math"
	"math/rand/v2"

	"github.com/lagbound/lagbound/internal/base/vector"
)

// Distribution generates embeddings. Its Transform changes a point from 50 Gaussian
// clusters of unit scale. progress is the fraction of the records that precede the point.
type Distribution struct {
	Name       string
	Metric     vector.Metric
	Dimensions int
	Transform  Transform
}

func addYear(random *rand.Rand, _ float64, point []float64) {
	point[5] = float64(2015 + random.IntN(11))
}

func addOffsets(_ *rand.Rand, _ float64, point []float64) {
	for i := range point {
		point[i] += 1000 * math.Sin(float64(i*i))
	}
}

// setCoordinates sets a latitude and a longitude near one of 20 cities.
func setCoordinates(random *rand.Rand, _ float64, point []float64) {
	city := float64(random.IntN(20))
	point[0] = 60*math.Sin(city) + 0.1*random.NormFloat64()
	point[1] = 180*math.Cos(3*city) + 0.1*random.NormFloat64()
}

func addOutlierDimensions(random *rand.Rand, _ float64, point []float64) {
	for i, offset := range []float64{300, -150, 80} {
		point[7+11*i] = offset * (1 + 0.01*random.NormFloat64())
	}
}

func scaleNorm(random *rand.Rand, _ float64, point []float64) {
	factor := math.Pow(1000, random.Float64())
	for i := range point {
		point[i] *= factor
	}
}

func makeIsotropic(random *rand.Rand, _ float64, point []float64) {
	for i := range point {
		point[i] = random.NormFloat64()
	}
}

func makeSparse(random *rand.Rand, _ float64, point []float64) {
	clear(point)
	for range 5 {
		point[random.IntN(len(point))] = 0.05 + random.Float64()
	}
}

// makeTightClusters draws from 20 clusters that are about as narrow as int8 codes resolve, so that
// plain and extended codes are mixed.
func makeTightClusters(random *rand.Rand, _ float64, point []float64) {
	cluster := rand.New(rand.NewPCG(random.Uint64N(20), 1))
	for i := range point {
		point[i] = cluster.NormFloat64() + random.NormFloat64()/(1+float64(i)/8)
	}
}

// Distributions have dimensions of unequal scales. Their queries are distributed like their records.
var Distributions = []Distribution{
	{"ordinary", vector.Cosine, 64, func(*rand.Rand, float64, []float64) {}},
	{"ordinary", vector.Dot, 64, func(*rand.Rand, float64, []float64) {}},
	{"year", vector.L2, 64, addYear},
	{"year", vector.Cosine, 64, addYear},
	{"year", vector.Dot, 64, addYear},
	{"coordinates", vector.L2, 2, setCoordinates},
	{"coordinates", vector.L2, 64, setCoordinates},
	{"outliers", vector.Cosine, 64, addOutlierDimensions},
	{"outliers", vector.Cosine, 384, addOutlierDimensions},
	{"offsets", vector.L2, 64, addOffsets},
	{"offsets", vector.Cosine, 100, addOffsets},
	{"offsets", vector.Dot, 64, addOffsets},
	{"tight_clusters", vector.Cosine, 512, makeTightClusters},
	{"tight_clusters", vector.L2, 400, makeTightClusters},
	{"tight_clusters", vector.Dot, 400, makeTightClusters},
	{"norms", vector.Dot, 64, scaleNorm},
	{"norms", vector.L2, 64, scaleNorm},
	{"isotropic", vector.Cosine, 64, makeIsotropic},
	{"isotropic", vector.Cosine, 384, makeIsotropic},
	{"isotropic", vector.L2, 24, makeIsotropic},
	{"isotropic_norms", vector.Dot, 64, func(random *rand.Rand, progress float64, point []float64) {
		makeIsotropic(random, progress, point)
		scaleNorm(random, progress, point)
	}},
	{"sparse", vector.Cosine, 64, makeSparse},
	{"sparse", vector.Cosine, 256, makeSparse},
	{"sparse", vector.Cosine, 1024, makeSparse},
	{"scales", vector.L2, 64, func(_ *rand.Rand, _ float64, point []float64) {
		point[0], point[1] = 10000*point[0], 30*point[1]
	}},
	{"graded_scales", vector.L2, 64, func(_ *rand.Rand, _ float64, point []float64) {
		for i := range point {
			point[i] = (point[i] + 10) * math.Pow(0.7, float64(i))
		}
	}},
	{"changing_offsets", vector.L2, 64, func(_ *rand.Rand, progress float64, point []float64) {
		for i := range point {
			point[i] += 1000 * math.Sin(math.Floor(4*progress)*float64(i*i))
		}
	}},
	{"drifting_offsets", vector.L2, 64, func(_ *rand.Rand, progress float64, point []float64) {
		for i := range point {
			point[i] += 1000 * math.Sin(progress+float64(i*i))
		}
	}},
	{"mixed_offsets", vector.L2, 64, NewGroupOffsets(40)},
	{"many_mixed_offsets", vector.L2, 64, NewGroupOffsets(120)},
}

// NewGroupOffsets returns a transform that adds one of groupCount offsets.
func NewGroupOffsets(groupCount int) func(*rand.Rand, float64, []float64) {
	return func(random *rand.Rand, _ float64, point []float64) {
		group := float64(random.IntN(groupCount))
		for i := range point {
			point[i] += 1000 * math.Sin(group*float64(i*i))
		}
	}
}

// GenerateEmbedding draws the embedding that follows the given fraction of the records.
func (d Distribution) GenerateEmbedding(random *rand.Rand, progress float64) []float32 {
	cluster := rand.New(rand.NewPCG(random.Uint64N(50), 0))
	point, embedding := make([]float64, d.Dimensions), make([]float32, d.Dimensions)
	for i := range point {
		point[i] = 0.8*cluster.NormFloat64() + 0.6*random.NormFloat64()
	}
	d.Transform(random, progress, point)
	for i, value := range point {
		embedding[i] = float32(value)
	}
	return embedding
}
