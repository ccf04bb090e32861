package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/index/vectorindex"
	"github.com/lagbound/lagbound/internal/index/vectorindex/planner"
	"github.com/lagbound/lagbound/test/testtier"
)

func auditSearches(t *testing.T, x *Index, queries [][]float32) (stats vectorindex.RecallStats) {
	require.NoError(t, x.UseVectors(DefaultEmbeddingID, func(vectors *vectorindex.Index) error {
		for _, query := range queries {
			require.NoError(t, vectors.AuditSearch(t.Context(), SearchRequest{Scope: fullScope, Embedding: query, Limit: rerankCount}))
		}
		stats = vectors.GetRecallStats()
		return nil
	}))
	return stats
}

func countCodes(t *testing.T, x *Index, queries [][]float32, ef int) int {
	var work vectorindex.Work
	for _, query := range queries {
		_, err := x.Search(t.Context(), SearchRequest{Scope: fullScope, Embedding: query, Limit: rerankCount, Ef: ef, Work: &work})
		require.NoError(t, err)
	}
	return work.CodeCount + work.BitCodeCount/10
}

func TestAuditsLowerTheEffortOnEasyData(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	c := newCatalog(40_000, 64)
	x := newRecallFixture(t, vector.L2, c.generateAround(c.centers, 0.4, c.rowCount)).index
	queries := c.generateAround(c.centers, 0.4, 200)
	defaultCount := countCodes(t, x, queries, 0)
	require.False(t, auditSearches(t, x, queries[:19]).HasRecall)

	stats := auditSearches(t, x, c.generateAround(c.centers, 0.4, 200))
	require.InDelta(t, planner.MinEffort, stats.Efforts.Cells, 0)
	require.Less(t, countCodes(t, x, queries, 0), defaultCount*4/5)
	require.Equal(t, defaultCount, countCodes(t, x, queries, planner.DefaultEf))
	require.InDelta(t, measureSearchRecall(t, x, queries), stats.Recall, 0.01)
}

// The int8 codes of these embeddings lose much of what the queries depend on, and so do the bounds of the cells.
func TestAuditsReportALowRecallAndRaiseTheEffort(t *testing.T) {
	testtier.RequireIntegration(t)
	testtier.SkipUnderRaceDetector(t)
	t.Parallel()
	const dimensions = 384
	c, origin := newCatalog(40_000, dimensions), [][]float32{make([]float32, dimensions)}
	embeddings, queries := c.generateAround(c.generateAround(origin, 0.8, 50), 0.6, c.rowCount), c.generateAround(origin, 1, 300)
	for i := range embeddings {
		if i%2 == 0 {
			scaleVector(embeddings[i][:dimensions/2], 300)
		}
	}
	for _, query := range queries {
		clear(query[:dimensions/2])
	}
	x := newRecallFixture(t, vector.Dot, embeddings).index
	stats := auditSearches(t, x, queries[:200])
	t.Log(stats)
	require.Less(t, stats.Recall, 0.99)
	require.Greater(t, stats.Efforts.Cells, 1.0)
	recall := measureSearchRecall(t, x, queries[200:])
	require.InDelta(t, recall, stats.Recall, 0.025)
	require.GreaterOrEqual(t, recall, planner.TargetRecall)
}
