package index

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/index/vectorindex/planner"
	"github.com/lagbound/lagbound/test/testtier"
)

// Each row that a search misses among the nearest 1,000 is one that page 100 lacks.
func TestCellsKeepRecallOfDeepPages(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const queryCount, pageLength, depth, dimensions = 30, 10, 1000, 512
	c := newCatalog(20_000, dimensions)
	embeddings := c.generateAround([][]float32{make([]float32, dimensions)}, 1, c.rowCount)
	x, missedCount := newRecallFixture(t, vector.Cosine, embeddings[queryCount:]).index, 0
	for _, query := range embeddings[:queryCount] {
		request := SearchRequest{
			Scope: fullScope, Embedding: query, Limit: depth * 9 / 8, SkippedShare: 1 - float64(pageLength)/depth,
		}
		found := searchWithCells(editingContext{t.Context(), func() {}}, t, x, request)
		for _, expected := range scanAllMatches(t, x, request)[:depth] {
			if !slices.Contains(found, expected) {
				missedCount++
			}
		}
	}
	require.GreaterOrEqual(t, 1-float64(missedCount)/(queryCount*pageLength), 0.95)
}

func TestCellsKeepRecallOfDistantQueries(t *testing.T) {
	testtier.RequireIntegration(t)
	testtier.SkipUnderRaceDetector(t)
	t.Parallel()
	c, origin := newCatalog(60_000, 64), [][]float32{make([]float32, 64)}
	embeddings := c.generateAround(origin, 1, c.rowCount)
	for _, embedding := range embeddings {
		embedding[0] = 500 + 1000*c.Float32()
	}
	recall := measureCellRecall(t, newRecallFixture(t, vector.L2, embeddings).index, 60, func() SearchRequest {
		return SearchRequest{Scope: fullScope, Embedding: c.generateAround(origin, 1e4, 1)[0], Limit: rerankCount}
	})
	require.GreaterOrEqual(t, recall, 0.99)
}

// measureSearchRecall compares the first 10 candidates of each search with those of a scan.
func measureSearchRecall(t *testing.T, x *Index, queries [][]float32) float64 {
	const k = 10
	foundCount := 0
	for _, query := range queries {
		request := SearchRequest{Scope: fullScope, Embedding: query, Limit: rerankCount}
		found, err := x.Search(t.Context(), request)
		require.NoError(t, err)
		maxDistance := scanAllMatches(t, x, request)[k-1].Distance
		for _, candidate := range found[:k] {
			if candidate.Distance <= maxDistance {
				foundCount++
			}
		}
	}
	return float64(foundCount) / float64(k*len(queries))
}

func TestSearchFindsLongEmbeddings(t *testing.T) {
	testtier.RequireIntegration(t)
	testtier.SkipUnderRaceDetector(t)
	for name, test := range map[string]struct {
		metric     vector.Metric
		dimensions int
	}{"dot_cells": {vector.Dot, 256}, "dot_graph": {vector.Dot, 16}, "l2": {vector.L2, 64}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, origin := newCatalog(200_000, test.dimensions), [][]float32{make([]float32, test.dimensions)}
			embeddings := append(c.generateAround(c.centers, 0.4, 60_000), c.generateAround(origin, 4, 30)...)
			x := newRecallFixture(t, test.metric, embeddings).index
			require.GreaterOrEqual(t, measureSearchRecall(t, x, c.generateAround(c.centers, 0.4, 100)), 0.985)
			require.GreaterOrEqual(t, measureSearchRecall(t, x, c.generateAround(origin, 30, 100)), 0.985)
		})
	}
}

func setNorms(embeddings [][]float32, norm float64) {
	for _, embedding := range embeddings {
		scaleVector(embedding, norm/math.Sqrt(vector.ComputeProduct(embedding, embedding)))
	}
}

func TestDotSearchFindsSlightlyLongerEmbeddings(t *testing.T) {
	testtier.RequireIntegration(t)
	for norm, count := range map[float64]int{1.25: 100, 1.5: 40} {
		t.Run(fmt.Sprint(norm), func(t *testing.T) {
			t.Parallel()
			const queryCount = 100
			c := newCatalog(20_000, 64)
			embeddings := c.generateInSubspace(c.generateAround(c.centers[:5], 0.5, 100), 0.6, c.rowCount)
			setNorms(embeddings, 1)
			queries, embeddings := embeddings[:queryCount], embeddings[queryCount:]
			setNorms(embeddings[:count], norm)
			c.Shuffle(len(embeddings), func(i, j int) { embeddings[i], embeddings[j] = embeddings[j], embeddings[i] })
			require.GreaterOrEqual(t, measureSearchRecall(t, newRecallFixture(t, vector.Dot, embeddings).index, queries), 0.99)
		})
	}
}

func TestSearchKeepsRecallBetweenClusters(t *testing.T) {
	testtier.RequireIntegration(t)
	testtier.SkipUnderRaceDetector(t)
	for _, metric := range []vector.Metric{vector.L2, vector.Cosine, vector.Dot} {
		t.Run(metric.String(), func(t *testing.T) {
			t.Parallel()
			const dimensions = 14
			c, origin := newCatalog(200_000, dimensions), [][]float32{make([]float32, dimensions)}
			embeddings := c.generateAround(c.centers, 0.4, 60_000)
			if metric == vector.Dot {
				setNorms(embeddings, 100)
			}
			x := newRecallFixture(t, metric, embeddings).index
			require.GreaterOrEqual(t, measureSearchRecall(t, x, c.generateAround(origin, 0.5, 300)), 0.98)
		})
	}
}

func TestNearlySparseQueryMeasuresEveryMatchAmongPlainCodes(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for year, expected := range map[float32]planner.Method{0: planner.Collect, 2020: planner.Traverse} {
		embeddings := newCatalog(10_000, 64).generateAround([][]float32{make([]float32, 64)}, 1, 10_000)
		query := slices.Clone(embeddings[0])
		query[0] = 2020
		for _, embedding := range embeddings {
			embedding[0] += year
		}
		require.Equal(t, expected, newRecallFixture(t, vector.L2, embeddings).planSearch(query).Plan.PlanFirstStep().Method)
	}
}

func TestSmallIndexFindsOutlierThatTraversalMisses(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const dimensions, intrinsicDimensions = 64, 8
	config, c := newConfig(t, dimensions, 64<<20), newCatalog(4000, dimensions)
	config.Workers = 1
	f := recallFixture{t: t, index: newIndex(t, config)}
	embeddings := c.generateAround([][]float32{make([]float32, intrinsicDimensions)}, 1, c.rowCount)
	for i := range embeddings {
		embeddings[i] = slices.Repeat(embeddings[i], dimensions/intrinsicDimensions)
		// The later rows link to each other rather than to these outliers.
		if i < 200 {
			scaleVector(embeddings[i], 2)
		}
		putEmbedding(t, f.index, i, embeddings[i])
	}
	for i, embedding := range embeddings {
		require.Equal(t, getKey(i), f.findCandidates(embedding, 0)[0].Key, "embedding %d", i)
	}
}
