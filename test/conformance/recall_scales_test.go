package conformance_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/vector"
)

type pointTransform = func(random *rand.Rand, progress float64, point []float64)

func keepPoint(*rand.Rand, float64, []float64) {}

// newScaling returns a transform that multiplies the first dimensionShare of the components by factor, in recordShare
// of the points.
func newScaling(factor, dimensionShare, recordShare float64) pointTransform {
	return func(random *rand.Rand, _ float64, point []float64) {
		if random.Float64() < recordShare {
			for i := range int(dimensionShare * float64(len(point))) {
				point[i] *= factor
			}
		}
	}
}

// newFlag returns a transform that sets component 0 to value in recordShare of the points, and to 0 in the others.
func newFlag(value, recordShare float64) pointTransform {
	return func(random *rand.Rand, _ float64, point []float64) {
		point[0] = 0
		if random.Float64() < recordShare {
			point[0] = value
		}
	}
}

// newRareTag returns a transform whose component 0 is 1 in tagShare of the points, and otherwise 0. The codes round it
// to 0. Component 1 is equal in all points, and placeholderShare of them are equal in every component.
func newRareTag(tagShare, placeholderShare float64) pointTransform {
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
func newTagQuery(bias, scale float64) pointTransform {
	return func(random *rand.Rand, progress float64, point []float64) {
		newScaling(scale, 1, 1)(random, progress, point)
		point[0], point[1] = 1, bias
	}
}

func addTimestamp(_ *rand.Rand, progress float64, point []float64) {
	point[0] = 1.8e9 + 30_000*progress
}

// newPrice returns a transform that draws component 0 from the range between low and high.
func newPrice(low, high float64) pointTransform {
	return func(random *rand.Rand, _ float64, point []float64) { point[0] = low + (high-low)*random.Float64() }
}

func makeTightGroup(random *rand.Rand, _ float64, point []float64) {
	for i := range point {
		point[i] = 1000 + random.NormFloat64()
	}
}

func scaleFirstRecords(random *rand.Rand, progress float64, point []float64) {
	if progress < 0.3 {
		newScaling(5e37, 1, 1)(random, progress, point)
	}
}

type scaleCase struct {
	records        distribution
	transformQuery pointTransform
}

// In these cases, int8 codes lose what the query depends on, or some records are far larger than the query's neighbors.
var scaleCases = []scaleCase{
	{distribution{"weighted_flag", vector.Dot, 64, newFlag(1, 0.5)}, newFlag(1000, 1)},
	{distribution{"dominant_flag", vector.Dot, 64, newFlag(1, 0.5)}, newFlag(1e5, 1)},
	{distribution{"rare_small_flag", vector.Dot, 64, newFlag(0.005, 0.01)}, newFlag(1e4, 1)},
	{distribution{"rare_tag", vector.Dot, 64, newRareTag(0.003, 0)}, newTagQuery(0, 0)},
	{distribution{"rare_tag", vector.Cosine, 64, newRareTag(0.003, 0)}, newTagQuery(0, 0)},
	{distribution{"rarer_tag", vector.Dot, 64, newRareTag(0.0003, 0)}, newTagQuery(0, 0)},
	{distribution{"rarer_tag_with_bias", vector.Dot, 64, newRareTag(0.0003, 0)}, newTagQuery(1, 0)},
	{distribution{"rarer_tag_with_noise", vector.Dot, 64, newRareTag(0.0003, 0)}, newTagQuery(0, 1e-6)},
	{distribution{"tag_among_placeholders", vector.Dot, 64, newRareTag(0.1, 0.99)}, newTagQuery(0, 0)},
	{distribution{"unused_dimension", vector.Dot, 64, newFlag(0, 0)}, newFlag(2025, 1)},
	{distribution{"unused_dimension", vector.Cosine, 64, newFlag(0, 0)}, newFlag(2025, 1)},
	{distribution{"unused_dimension", vector.L2, 64, newFlag(0, 0)}, newFlag(2025, 1)},
	{distribution{"unused_half", vector.Dot, 64, newScaling(0, 0.5, 1)}, newScaling(300, 0.5, 1)},
	{distribution{"large_half", vector.Dot, 64, newScaling(300, 0.5, 1)}, newScaling(0, 0.5, 1)},
	{distribution{"large_half", vector.Cosine, 64, newScaling(300, 0.5, 1)}, newScaling(0, 0.5, 1)},
	{distribution{"large_half", vector.Dot, 384, newScaling(300, 0.5, 1)}, newScaling(0, 0.5, 1)},
	{distribution{"coarse_half", vector.Dot, 384, newScaling(150, 0.5, 1)}, newScaling(0, 0.5, 1)},
	{distribution{"larger_half", vector.Dot, 64, newScaling(500, 0.5, 1)}, newScaling(0, 0.5, 1)},
	{distribution{"some_large_halves", vector.Dot, 64, newScaling(300, 0.5, 0.3)}, newScaling(0, 0.5, 1)},
	{distribution{"some_large_halves", vector.Dot, 384, newScaling(300, 0.5, 0.3)}, newScaling(0, 0.5, 1)},
	{distribution{"some_large", vector.L2, 64, newScaling(1e6, 1, 0.005)}, keepPoint},
	{distribution{"some_large", vector.Dot, 64, newScaling(1e6, 1, 0.005)}, keepPoint},
	{distribution{"some_huge", vector.L2, 64, newScaling(5e37, 1, 0.005)}, keepPoint},
	{distribution{"some_huge", vector.Dot, 64, newScaling(5e37, 1, 0.005)}, keepPoint},
	{distribution{"timestamp", vector.Cosine, 64, addTimestamp}, addTimestamp},
	{distribution{"timestamp", vector.L2, 64, addTimestamp}, addTimestamp},
	{distribution{"first_huge", vector.L2, 64, scaleFirstRecords}, keepPoint},
	{distribution{"huge_query", vector.Dot, 64, newScaling(1e-10, 1, 1)}, newScaling(5e37, 1, 1)},
	{distribution{"tiny_query", vector.Dot, 64, keepPoint}, newScaling(1e-42, 1, 1)},
	{distribution{"tiny", vector.L2, 64, newScaling(1e-43, 1, 1)}, newScaling(1e-43, 1, 1)},
	// The rounding of a distant query changes its distances by more than they differ.
	{distribution{"tight_group", vector.L2, 64, makeTightGroup}, makeIsotropic},
	{distribution{"tight_group", vector.Cosine, 64, makeTightGroup}, makeIsotropic},
	{distribution{"price", vector.Cosine, 64, newPrice(1e4, 1e5)}, makeIsotropic},
	{distribution{"price_and_long_query", vector.L2, 64, newPrice(1, 1000)}, newScaling(1e4, 1, 1)},
}

// In float32, the distances of these cases overflow, underflow or tie.
func TestSearchRanksBeyondFloat32(t *testing.T) {
	for _, test := range []scaleCase{
		{distribution{"overflow", vector.Dot, 64, newScaling(1e20, 1, 1)}, newScaling(1e20, 1, 1)},
		{distribution{"overflow", vector.L2, 384, newScaling(5e37, 1, 1)}, newScaling(5e37, 1, 1)},
		{distribution{"underflow", vector.Dot, 64, newScaling(1e-25, 1, 1)}, newScaling(1e-25, 1, 1)},
		{distribution{"timestamp", vector.Cosine, 64, addTimestamp}, addTimestamp},
		{distribution{"long_query", vector.L2, 64, keepPoint}, newScaling(1e8, 1, 1)},
		{distribution{"common_term", vector.Dot, 64, newFlag(1e5, 1)}, newFlag(1e5, 1)},
	} {
		d, queries := test.records, test.records
		queries.transform = test.transformQuery
		t.Run(fmt.Sprint(d.name, "_", d.metric), func(t *testing.T) {
			t.Parallel()
			c, embeddings := d.loadCluster(t, *recallRecordCount)
			for _, class := range []searchClass{{k: 10, percent: 100}, {k: 10, percent: 100, isExact: true}} {
				assert.InDelta(t, 1, c.measureClassRecall(queries, embeddings, class, 4), 0, "%+v", class)
			}
		})
	}
}

func TestRecallWithUnequalScales(t *testing.T) {
	for _, test := range scaleCases {
		d, queries := test.records, test.records
		queries.transform = test.transformQuery
		t.Run(fmt.Sprint(d.name, "_", d.metric, "_", d.dimensions), func(t *testing.T) {
			t.Parallel()
			c, embeddings := d.loadCluster(t, *recallRecordCount)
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
	d := distribution{"many_groups", vector.L2, 64, newGroupOffsets(300)}
	c, embeddings := d.loadCluster(t, 60_000)
	d.transform = func(random *rand.Rand, progress float64, point []float64) {
		newScaling(1000, 1, 1)(random, progress, point)
		point[0] = 1e6
	}
	require.GreaterOrEqual(t, c.measureClassRecall(d, embeddings, searchClass{k: 10, percent: 30}, 20), 0.95)
}

// The first records of each group are indexed before it has a center.
func TestSearchFindsRecordsThatPrecedeTheirCenter(t *testing.T) {
	for _, d := range []distribution{
		{"mixed_offsets", vector.L2, 64, newGroupOffsets(120)},
		{"mixed_offsets", vector.Cosine, 64, newGroupOffsets(40)},
	} {
		t.Run(fmt.Sprint(d.name, "_", d.metric), func(t *testing.T) {
			t.Parallel()
			// A smaller index would measure every match.
			c, embeddings := d.loadCluster(t, 30_000)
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
	d := distribution{"large_half", vector.Dot, 384, newScaling(300, 0.5, 1)}
	c, _ := d.loadCluster(t, *recallRecordCount)
	d.transform = newScaling(0, 0.5, 1)
	random := rand.New(rand.NewPCG(3, 4))
	for range 20 {
		c.requireExactResult(object{
			"embedding": d.generateEmbedding(random, 0), "filter": object{"price": object{"lt": 3}},
			"group_by": object{"field": "price", "limit": 1},
		})
	}
}

// A group with fewer hits than its limit may have a nearer record behind the candidates that its node returned.
func TestPartlyFilledGroupsAllowForErrorMargin(t *testing.T) {
	t.Parallel()
	d := distribution{"common_term", vector.Dot, 32, newFlag(1e5, 1)}
	c, _ := d.loadCluster(t, *recallRecordCount)
	random := rand.New(rand.NewPCG(3, 4))
	for range 10 {
		c.requireExactResult(object{
			"embedding": d.generateEmbedding(random, 0), "filter": object{"price": object{"lt": 30}},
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
	records := distribution{"copies", vector.L2, 64, func(_ *rand.Rand, progress float64, point []float64) {
		if index := int(math.Round(progress * recordCount)); index > 10*nearInterval {
			setPlaceholder(0, point)
		} else if index%nearInterval == nearInterval/2 {
			setPlaceholder(0.5, point)
		}
	}}
	queries := records
	queries.transform = func(_ *rand.Rand, _ float64, point []float64) { setPlaceholder(300, point) }
	c, embeddings := records.loadCluster(t, recordCount)
	require.GreaterOrEqual(t, c.measureClassRecall(queries, embeddings, searchClass{k: 10, percent: 100}, 1), 0.95)
}
