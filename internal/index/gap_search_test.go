package index

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/test/testtier"
)

func TestSearchKeepsRecallBetweenWideClusters(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	c := newCatalog(30_000, 18)
	centers := c.centers[:6]
	var midpoints [][]float32
	for i, first := range centers {
		for _, second := range centers[:i] {
			midpoint := slices.Clone(first)
			for j := range midpoint {
				midpoint[j] = (first[j] + second[j]) / 2
			}
			midpoints = append(midpoints, midpoint)
		}
	}
	x := newRecallFixture(t, vector.L2, c.generateAround(centers, 0.62, c.rowCount)).index
	queries := c.generateAround(midpoints, 0.1, 150)
	require.GreaterOrEqual(t, measureSearchRecall(t, x, queries), 0.98)
	dropCells(t, x)
	require.GreaterOrEqual(t, measureSearchRecall(t, x, queries), 0.98)
}

func TestGraphAnswersQueriesAtClusterEdgeWithoutCells(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const queryCount = 1000
	c := newCatalog(20_000, 64)
	embeddings := c.generateInSubspace(c.centers, 1, c.rowCount)
	f, scanCount := newRecallFixture(t, vector.Cosine, embeddings[queryCount:]), 0
	queries := slices.DeleteFunc(embeddings[:queryCount], func(query []float32) bool { return !f.isAtClusterEdge(query) })
	for _, query := range queries {
		if s, complete := f.searchGraph(query); complete {
			require.Equal(t, scanAllMatches(t, f.index, *s.Request), s.GetResults())
		} else {
			scanCount++
		}
	}
	// Without the second traversal, all of them scan. Those with a high gap ratio scan in any case.
	require.Less(t, scanCount, len(queries)/2)
}

// generateEarlySmallClusters returns 300 clusters of 10 embeddings, followed by a large cluster in a subspace.
// Each query lies between the subspace and one small cluster, which holds its nearest embeddings.
func generateEarlySmallClusters(rowCount int) (embeddings, queries [][]float32) {
	const dimensions, localDimensions, clusterDistance, queryDistance = 32, 8, 2.5, 1.4
	c := newCatalog(rowCount, dimensions)
	for _, center := range c.generateAround([][]float32{make([]float32, dimensions)}, 0.6, 300) {
		offset := [][]float32{center[localDimensions:]}
		setNorms(offset, clusterDistance)
		embeddings = append(embeddings, c.generateAround([][]float32{center}, 0.03, 10)...)
		setNorms(offset, queryDistance)
		queries = append(queries, center)
	}
	for _, embedding := range c.generateAround([][]float32{make([]float32, dimensions)}, 0.6, rowCount-len(embeddings)) {
		clear(embedding[localDimensions:])
		embeddings = append(embeddings, embedding)
	}
	return embeddings, queries
}

func TestSearchWithoutCellsFindsEarlySmallClusters(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	embeddings, queries := generateEarlySmallClusters(10_000)
	f, missedCount := newRecallFixture(t, vector.L2, embeddings), 0
	for _, query := range queries {
		// A search that the graph does not answer measures every match.
		s, complete := f.searchGraph(query)
		if complete && s.GetResults()[0] != scanAllMatches(t, f.index, *s.Request)[0] {
			missedCount++
		}
	}
	require.LessOrEqual(t, missedCount, len(queries)/100)
}

func TestSearchWithCellsFindsEarlySmallClusters(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	// At the default ef, the minimum work of a scan would cover most cells of so small an index.
	const ef = 8
	embeddings, queries := generateEarlySmallClusters(10_000)
	f, missedCount := newRecallFixture(t, vector.L2, embeddings), 0
	for _, query := range queries {
		if f.findCandidates(query, ef)[0] != scanAllMatches(t, f.index, *f.planSearch(query).Request)[0] {
			missedCount++
		}
	}
	require.LessOrEqual(t, missedCount, len(queries)/100)
}
