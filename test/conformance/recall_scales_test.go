package conformance_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/test/vectorsets"
)

func TestSearchRanksBeyondFloat32(t *testing.T) {
	for _, test := range vectorsets.Float32Cases {
		d, queries := test.Records, test.Records
		queries.Transform = test.TransformQuery
		t.Run(fmt.Sprint(d.Name, "_", d.Metric), func(t *testing.T) {
			t.Parallel()
			c, embeddings := loadDistribution(t, d, *recallRecordCount)
			for _, class := range []searchClass{{k: 10, percent: 100}, {k: 10, percent: 100, isExact: true}} {
				assert.InDelta(t, 1, c.measureClassRecall(queries, embeddings, class, 4), 0, "%+v", class)
			}
		})
	}
}

func TestRecallWithUnequalScales(t *testing.T) {
	for _, test := range vectorsets.ScaleCases {
		d, queries := test.Records, test.Records
		queries.Transform = test.TransformQuery
		t.Run(fmt.Sprint(d.Name, "_", d.Metric, "_", d.Dimensions), func(t *testing.T) {
			t.Parallel()
			c, embeddings := loadDistribution(t, d, *recallRecordCount)
			for _, class := range []searchClass{{k: 10, percent: 100}, {k: 10, percent: 30}, {k: 1, percent: 100}} {
				recall := c.measureClassRecall(queries, embeddings, class, max(8, 20/class.k))
				t.Logf("recall is %.3f for %+v", recall, class)
				assert.GreaterOrEqual(t, recall, 0.95, "%+v", class)
			}
		})
	}
}

// Only some groups get a center. The codes of the others round component 0 to 0.
func TestRecallWithDominantComponentAndMixedCodes(t *testing.T) {
	t.Parallel()
	d := vectorsets.Distribution{
		Name: "many_groups", Metric: vector.L2, Dimensions: 64, Transform: vectorsets.NewGroupOffsets(300),
	}
	c, embeddings := loadDistribution(t, d, 60_000)
	d.Transform = func(random *rand.Rand, progress float64, point []float64) {
		vectorsets.NewScaling(1000, 1, 1)(random, progress, point)
		point[0] = 1e6
	}
	require.GreaterOrEqual(t, c.measureClassRecall(d, embeddings, searchClass{k: 10, percent: 30}, 20), 0.95)
}

// The first records of each group are indexed before it has a center.
func TestSearchFindsRecordsThatPrecedeTheirCenter(t *testing.T) {
	for _, d := range []vectorsets.Distribution{
		{Name: "mixed_offsets", Metric: vector.L2, Dimensions: 64, Transform: vectorsets.NewGroupOffsets(120)},
		{Name: "mixed_offsets", Metric: vector.Cosine, Dimensions: 64, Transform: vectorsets.NewGroupOffsets(40)},
	} {
		t.Run(fmt.Sprint(d.Name, "_", d.Metric), func(t *testing.T) {
			t.Parallel()
			// A smaller index would measure every match.
			c, embeddings := loadDistribution(t, d, 30_000)
			var missedIDs []int
			for i, embedding := range embeddings[:200] {
				for _, filter := range []object{{}, {"price": object{"gte": i%100 - 20, "lt": i%100 + 20}}} {
					found := c.requireSuccess("POST /v1/search", object{"embedding": embedding, "filter": filter}).Records
					if *found[0].Distance > 0 {
						missedIDs = append(missedIDs, i)
					}
				}
			}
			require.Empty(t, missedIDs)
		})
	}
}

func TestGroupsAreExactWithUnequalScales(t *testing.T) {
	t.Parallel()
	d := vectorsets.Distribution{
		Name: "large_half", Metric: vector.Dot, Dimensions: 384, Transform: vectorsets.NewScaling(300, 0.5, 1),
	}
	c, _ := loadDistribution(t, d, *recallRecordCount)
	d.Transform = vectorsets.NewScaling(0, 0.5, 1)
	random := rand.New(rand.NewPCG(3, 4))
	for range 20 {
		c.requireExactResult(object{
			"embedding": d.GenerateEmbedding(random, 0), "filter": object{"price": object{"lt": 3}},
			"group_by": object{"field": "price", "limit": 1},
		})
	}
}

// A group with fewer hits than its limit may have a nearer record behind the candidates that its node returned.
func TestPartlyFilledGroupsAllowForErrorMargin(t *testing.T) {
	t.Parallel()
	d := vectorsets.Distribution{Name: "common_term", Metric: vector.Dot, Dimensions: 32, Transform: vectorsets.NewFlag(1e5, 1)}
	c, _ := loadDistribution(t, d, *recallRecordCount)
	random := rand.New(rand.NewPCG(3, 4))
	for range 10 {
		c.requireExactResult(object{
			"embedding": d.GenerateEmbedding(random, 0), "filter": object{"price": object{"lt": 30}},
			"group_by": object{"field": "price", "limit": 2},
		})
	}
}

func (c *testClient) requireExactResult(request object) {
	found := c.requireSuccess("POST /v1/search", request).Records
	request["exact"] = true
	require.Equal(c.t, c.requireSuccess("POST /v1/search", request).Records, found)
}

// The near duplicates are indexed apart from the copies and from each other, so no center resolves them.
func TestSearchFindsNearDuplicatesAmongCopies(t *testing.T) {
	t.Parallel()
	const recordCount, nearInterval = 8000, 200
	setPlaceholder := func(firstComponent float64, point []float64) {
		for i := range point {
			point[i] = float64(300 * (i%5 - 2))
		}
		point[0] = firstComponent
	}
	records := vectorsets.Distribution{Name: "copies", Metric: vector.L2, Dimensions: 64,
		Transform: func(_ *rand.Rand, progress float64, point []float64) {
			if index := int(math.Round(progress * recordCount)); index > 10*nearInterval {
				setPlaceholder(0, point)
			} else if index%nearInterval == nearInterval/2 {
				setPlaceholder(0.5, point)
			}
		}}
	queries := records
	queries.Transform = func(_ *rand.Rand, _ float64, point []float64) { setPlaceholder(300, point) }
	// Each of several nodes has so few near duplicates that its candidates end with other records, which have finer codes.
	for _, nodeCount := range []int{1, 5} {
		c, embeddings := loadOnNodes(t, records, recordCount, nodeCount)
		require.GreaterOrEqual(t, c.measureClassRecall(queries, embeddings, searchClass{k: 10, percent: 100}, 3), 0.95)
	}
}
