package index

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/vector"
)

func TestSearchKeepsRecallBetweenWideClusters(t *testing.T) {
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
	require.True(t, x.DropCells())
	require.GreaterOrEqual(t, measureSearchRecall(t, x, queries), 0.98)
}

func TestGraphAnswersQueriesBesideOneClusterWithoutCells(t *testing.T) {
	t.Parallel()
	const queryCount = 100
	c := newCatalog(20_000, 64)
	embeddings := c.generateInSubspace(c.centers, 1, c.rowCount)
	f, scanCount := newRecallFixture(t, vector.Cosine, embeddings[queryCount:]), 0
	for _, query := range c.generateAround(embeddings[:queryCount], 0.4, queryCount) {
		if s, complete := f.searchGraph(query); complete {
			require.Equal(t, scanAllMatches(t, f.index, *s.request), s.results.compact())
		} else {
			scanCount++
		}
	}
	require.Less(t, scanCount, queryCount/10)
}
