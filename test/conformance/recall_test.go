package conformance_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	v1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

var (
	recallRecordCount = flag.Int("recall.records", 8000, "records of each distribution in TestRecallWithUnequalDimensions")
	recallNodeCount   = flag.Int("recall.nodes", 1, "nodes among which those records are divided")
)

// distribution generates embeddings. Its transform changes a point from 50 Gaussian
// clusters of unit scale. progress is the fraction of the records that precede the point.
type distribution struct {
	name       string
	metric     vector.Metric
	dimensions int
	transform  func(random *rand.Rand, progress float64, point []float64)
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

var distributions = []distribution{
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
	{"mixed_offsets", vector.L2, 64, newGroupOffsets(40)},
	{"many_mixed_offsets", vector.L2, 64, newGroupOffsets(120)},
}

// newGroupOffsets returns a transform that adds one of groupCount offsets.
func newGroupOffsets(groupCount int) func(*rand.Rand, float64, []float64) {
	return func(random *rand.Rand, _ float64, point []float64) {
		group := float64(random.IntN(groupCount))
		for i := range point {
			point[i] += 1000 * math.Sin(group*float64(i*i))
		}
	}
}

func (d distribution) generateEmbedding(random *rand.Rand, progress float64) []float32 {
	cluster := rand.New(rand.NewPCG(random.Uint64N(50), 0))
	point, embedding := make([]float64, d.dimensions), make([]float32, d.dimensions)
	for i := range point {
		point[i] = 0.8*cluster.NormFloat64() + 0.6*random.NormFloat64()
	}
	d.transform(random, progress, point)
	for i, value := range point {
		embedding[i] = float32(value)
	}
	return embedding
}

// loadCluster starts a cluster with records of d, whose price is their index modulo 100.
func (d distribution) loadCluster(t *testing.T, recordCount int) (*testClient, [][]float32) {
	schema := &v1.Schema{Dimensions: uint32(d.dimensions), Metric: d.metric.String()}
	c := startCluster(t, localcluster.Config{NodeCount: *recallNodeCount}, &v1.InitRequest{Schema: schema, Replicas: 1})
	random := rand.New(rand.NewPCG(1, 2))
	embeddings, puts := make([][]float32, recordCount), make([]object, recordCount)
	for i := range embeddings {
		embeddings[i] = d.generateEmbedding(random, float64(i)/float64(len(embeddings)))
		puts[i] = object{"op": "put", "id": fmt.Sprint(i), "fields": object{"price": i % 100}, "embedding": embeddings[i]}
	}
	for batch := range slices.Chunk(puts, 250) {
		c.write(batch...)
	}
	c.requireConsistent(len(puts))
	return c, embeddings
}

func TestRecallWithUnequalDimensions(t *testing.T) {
	for _, d := range distributions {
		t.Run(fmt.Sprint(d.name, "_", d.metric, "_", d.dimensions), func(t *testing.T) {
			t.Parallel()
			c, embeddings := d.loadCluster(t, *recallRecordCount)
			for _, percent := range []int{100, 50, 5} {
				recall := c.measureRecall(d, embeddings, percent, false)
				t.Logf("recall@10 is %.3f with %d%% of the records matching", recall, percent)
				assert.GreaterOrEqual(t, recall, 0.95, "%d%% of the records match", percent)
			}
			require.InDelta(t, 1, c.measureRecall(d, embeddings, 100, true), 0, "recall of exact searches")
		})
	}
}

// measureRecall searches among the records whose index modulo 100 is less than percent.
func (c *testClient) measureRecall(d distribution, embeddings [][]float32, percent int, isExact bool) float64 {
	return c.measureClassRecall(d, embeddings, searchClass{k: 10, percent: percent, isExact: isExact}, 100)
}

// searchClass describes searches for k of the records whose index modulo 100 is less than percent.
type searchClass struct {
	k, percent int
	isExact    bool
}

func (c *testClient) measureClassRecall(d distribution, embeddings [][]float32, class searchClass, queryCount int) float64 {
	k, percent := class.k, class.percent
	random, foundCount := rand.New(rand.NewPCG(3, 4)), 0
	for range queryCount {
		query := d.generateEmbedding(random, random.Float64())
		var distances []float64
		for i, embedding := range embeddings {
			if i%100 < percent {
				distances = append(distances, vector.ComputePreciseDistance(d.metric, query, embedding))
			}
		}
		slices.Sort(distances)
		request := object{"embedding": query, "k": k, "exact": class.isExact, "consistency": "strong"}
		if percent < 100 {
			request["filter"] = object{"price": object{"lt": percent}}
		}
		for _, found := range c.requireSuccess("POST /v1/search", request).Records {
			index, err := strconv.Atoi(found.ID)
			require.NoError(c.t, err)
			if vector.ComputePreciseDistance(d.metric, query, embeddings[index]) <= distances[k-1] {
				foundCount++
			}
		}
	}
	return float64(foundCount) / float64(queryCount*k)
}
