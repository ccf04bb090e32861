package conformance_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	v1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/test/vectorsets"
)

var (
	recallRecordCount = flag.Int("recall.records", 8000, "records of each distribution in TestRecallWithUnequalDimensions")
	recallNodeCount   = flag.Int("recall.nodes", 1, "nodes among which those records are divided")
)

// loadDistribution starts a cluster with records of d, whose price is their index modulo 100.
func loadDistribution(t *testing.T, d vectorsets.Distribution, recordCount int) (*testClient, [][]float32) {
	return loadOnNodes(t, d, recordCount, *recallNodeCount)
}

func loadOnNodes(t *testing.T, d vectorsets.Distribution, recordCount, nodeCount int) (*testClient, [][]float32) {
	schema := &v1.Schema{Dimensions: uint32(d.Dimensions), Metric: d.Metric.String()}
	c := startCluster(t, localcluster.Config{NodeCount: nodeCount}, &v1.InitRequest{Schema: schema, Replicas: 1})
	random := rand.New(rand.NewPCG(1, 2))
	embeddings, puts := make([][]float32, recordCount), make([]object, recordCount)
	for i := range embeddings {
		embeddings[i] = d.GenerateEmbedding(random, float64(i)/float64(len(embeddings)))
		puts[i] = object{"op": "put", "id": fmt.Sprint(i), "fields": object{"price": i % 100}, "embedding": embeddings[i]}
	}
	for batch := range slices.Chunk(puts, 250) {
		c.write(batch...)
	}
	c.requireConsistent(len(puts))
	return c, embeddings
}

func TestRecallWithUnequalDimensions(t *testing.T) {
	for _, d := range vectorsets.Distributions {
		t.Run(fmt.Sprint(d.Name, "_", d.Metric, "_", d.Dimensions), func(t *testing.T) {
			t.Parallel()
			c, embeddings := loadDistribution(t, d, *recallRecordCount)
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
func (c *testClient) measureRecall(d vectorsets.Distribution, embeddings [][]float32, percent int, isExact bool) float64 {
	return c.measureClassRecall(d, embeddings, searchClass{k: 10, percent: percent, isExact: isExact}, 100)
}

// searchClass describes searches for k of the records whose index modulo 100 is less than percent.
type searchClass struct {
	k, percent int
	isExact    bool
}

func (c *testClient) measureClassRecall(
	d vectorsets.Distribution, embeddings [][]float32, class searchClass, queryCount int,
) float64 {
	k, percent := class.k, class.percent
	random, foundCount := rand.New(rand.NewPCG(3, 4)), 0
	for range queryCount {
		query := d.GenerateEmbedding(random, random.Float64())
		var distances []float64
		for i, embedding := range embeddings {
			if i%100 < percent {
				distances = append(distances, vector.ComputePreciseDistance(d.Metric, query, embedding))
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
			if vector.ComputePreciseDistance(d.Metric, query, embeddings[index]) <= distances[k-1] {
				foundCount++
			}
		}
	}
	return float64(foundCount) / float64(queryCount*k)
}
