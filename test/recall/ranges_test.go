package recall_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/cli/workload"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/vectorindex"
	"github.com/lagbound/lagbound/internal/index/vectorindex/planner"
	"github.com/lagbound/lagbound/test/testtier"
)

// A page that max_distance shortens passes for all matches, so its search must miss far fewer than any other.
func TestSearchesMissNoRowWithinMaxDistance(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const dimensions, rowCount, queryCount, nearCount = 64, 50_000, 600, 7
	source, err := workload.NewSyntheticDataset("hard", 1, dimensions)
	require.NoError(t, err)
	rows, _ := generateListings(source, rand.New(rand.NewPCG(1, 2)), rowCount+queryCount)
	x := newIndex(t, memory.NewBudget("index", 1<<30), vector.Cosine, dimensions)
	insertRows(t, x, rows[:rowCount])
	var plainCount, rangeCount int
	var duplicateWork vectorindex.Work
	// shortPages holds the requests for which the graph has missed a row.
	var shortPages []index.SearchRequest
	for _, query := range rows[rowCount:] {
		request := index.SearchRequest{
			Scope: convertFilter(workload.Filter{}), Embedding: query.embedding, Limit: nearCount, IsExhaustive: true,
		}
		expected, err := x.Search(t.Context(), request)
		require.NoError(t, err)
		// The lowest ef makes the graph miss enough rows.
		request.Limit, request.IsExhaustive, request.Ef = candidateCount, false, candidateCount
		foundCount := countFound(t, x, request, expected)
		plainCount, request.MaxDistance = plainCount+foundCount, &expected[nearCount-1].Distance
		if foundCount < nearCount {
			shortPages = append(shortPages, request)
		}
		rangeCount += countFound(t, x, request, expected)

		request.MaxDistance, request.Work = new(float32(0.01)), &duplicateWork
		_, err = x.Search(t.Context(), request)
		require.NoError(t, err)
	}
	assert.Less(t, plainCount, nearCount*queryCount)
	assert.Equal(t, nearCount*queryCount, rangeCount)
	assert.Less(t, duplicateWork.CodeCount/queryCount, rowCount/10, "a check for duplicates must not measure every row")

	hasDropped, err := x.RunTask(component.DropCache)
	require.NoError(t, err)
	require.True(t, hasDropped)
	for _, request := range shortPages {
		found, err := x.Search(t.Context(), request)
		require.NoError(t, err)
		require.LessOrEqual(t, found[nearCount-1].Distance, *request.MaxDistance, "without cells")
	}
}

// A row within the distance may lie at the edge of its cell, straight toward the query.
func TestSearchesWithinMaxDistanceVisitEveryCellThatReachesIt(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const dimensions, clusterCount, clusterSize, nearCount = 64, 800, 100, 5
	random, query := rand.New(rand.NewPCG(1, 2)), slices.Repeat([]float32{1}, dimensions)
	// movePoint returns a point at about the given distance, in a random direction.
	movePoint := func(point []float32, distance float64) []float32 {
		moved := slices.Clone(point)
		for i := range moved {
			moved[i] += float32(distance * random.NormFloat64() / math.Sqrt(dimensions))
		}
		return moved
	}
	// getPointOnRay returns the point at the given distance from query, in the direction of target.
	getPointOnRay := func(target []float32, distance float32) []float32 {
		point, scale := slices.Clone(query), distance/vector.ComputeDistance(vector.L2, query, target)
		for i := range point {
			point[i] += scale * (target[i] - query[i])
		}
		return point
	}
	// The clusters of the near rows are farther than all others, and one other cluster fills the page.
	var rows, nearRows []row
	for i := range clusterCount {
		center := getPointOnRay(movePoint(query, 1), 0.9)
		if i%(clusterCount/nearCount) == 0 {
			center = getPointOnRay(center, 1.1)
			nearRows = append(nearRows, row{embedding: getPointOnRay(center, 0.6)})
		}
		if i == 1 {
			center = getPointOnRay(center, 0.65)
		}
		for range clusterSize {
			rows = append(rows, row{embedding: movePoint(center, 0.3)})
		}
	}
	x := newIndex(t, memory.NewBudget("index", 1<<30), vector.L2, dimensions)
	insertRows(t, x, append(rows, nearRows...))
	request := index.SearchRequest{
		Scope: convertFilter(workload.Filter{}), Embedding: query, Limit: nearCount, IsExhaustive: true,
	}
	expected, err := x.Search(t.Context(), request)
	require.NoError(t, err)
	request.Limit, request.IsExhaustive, request.Ef, request.MaxDistance = candidateCount, false, candidateCount, new(float32(0.62))
	assert.Equal(t, nearCount, countFound(t, x, request, expected))
}

// All rows are then within the radius that a coarse code relative to the origin would have.
func TestShortCodesWithACommonOffsetNeedNoScan(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const dimensions, rowCount, queryCount = 256, 30_000, 50
	source, err := workload.NewSyntheticDataset("clustered", 1, dimensions)
	require.NoError(t, err)
	rows, _ := generateListings(source, rand.New(rand.NewPCG(1, 2)), rowCount+queryCount)
	x := newIndex(t, newHalfFullBudget(t), vector.L2, dimensions)
	insertRows(t, x, rows[:vectorindex.MinShortEmbeddings*5/4])
	require.True(t, hasShortCodes(t, x))
	var class searchClass
	for i, shifted := range rows {
		for j := range shifted.embedding {
			shifted.embedding[j] += 2
		}
		if i >= rowCount {
			class.searches = append(class.searches, workload.Search{Embedding: shifted.embedding})
		}
	}
	insertRows(t, x, rows[:rowCount])
	for !x.Reclaim(1 << 40) {
		continue
	}
	checkShortCodes(t, x, vector.L2, rows[:rowCount], []searchClass{class})
	assert.Less(t, measureClass(t, x, class).codeCount, rowCount/3)

	// The lower bounds of the first shifted rows precede all others, although those rows are far from the queries.
	require.NoError(t, x.UseVectors(index.DefaultEmbeddingID, func(vectors *vectorindex.Index) error {
		for _, search := range class.searches {
			require.NoError(t, vectors.AuditSearch(t.Context(), index.SearchRequest{
				Scope: convertFilter(search.Filter), Embedding: search.Embedding, Limit: candidateCount,
			}))
		}
		stats := vectors.GetRecallStats()
		t.Logf("audits: %+v", stats)
		assert.True(t, stats.HasRecall)
		assert.GreaterOrEqual(t, stats.Recall, planner.TargetRecall)
		assert.LessOrEqual(t, stats.Efforts.Cells, 1.0)
		return nil
	}))
}
