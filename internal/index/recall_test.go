package index

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/cli/workload"
	"github.com/lagbound/lagbound/internal/index/vectorindex"
	"github.com/lagbound/lagbound/internal/index/vectorindex/planner"
	"github.com/lagbound/lagbound/test/testtier"
)

// recallFixture is an index that is large enough for a search to start with a traversal.
type recallFixture struct {
	t          *testing.T
	index      *Index
	embeddings map[record.Key][]float32
}

func newRecallFixture(t *testing.T, metric vector.Metric, embeddings [][]float32) *recallFixture {
	config := newConfig(t, len(embeddings[0]), 128<<20)
	config.Schema.Metric, config.Workers = metric, 1
	f := &recallFixture{t: t, index: newIndex(t, config), embeddings: map[record.Key][]float32{}}
	changes := make([]Change, len(embeddings))
	for i, values := range embeddings {
		changes[i] = Change{Key: getKey(i), EmbeddingChanged: true, Embedding: record.Embedding{}.AppendValues(values)}
		f.embeddings[changes[i].Key] = values
	}
	require.NoError(t, f.index.Apply(changes))
	fillCells(t, f.index)
	require.Equal(t, planner.Traverse, f.planSearch(embeddings[0]).Plan.PlanFirstStep().Method)
	return f
}

func (f *recallFixture) planSearch(query []float32) vectorindex.SteppedSearch {
	s := inspect(f.index).NewSearch(openReader(f.t.Context(), f.t, f.index), &SearchRequest{
		Scope: fullScope, Embedding: query, Limit: rerankCount,
	})
	require.NoError(f.t, s.MakePlans())
	return s
}

// searchGraph plans as if the index had no cells, and were so large that measuring every match costs more than any
// traversal. It reports whether the graph answered.
func (f *recallFixture) searchGraph(query []float32) (s vectorindex.SteppedSearch, complete bool) {
	s = f.planSearch(query)
	s.Plan.HasCells, s.Plan.ListingNanoseconds = false, 10_000_000
	complete, err := s.SearchApproximately()
	require.NoError(f.t, err)
	return s, complete
}

func (f *recallFixture) findCandidates(query []float32, ef int) []Candidate {
	candidates, err := f.index.Search(f.t.Context(), SearchRequest{
		Scope: fullScope, Embedding: query, Limit: rerankCount, Ef: ef,
	})
	require.NoError(f.t, err)
	return candidates
}

// requireRecall checks recall@10 after an exact rerank.
func (f *recallFixture) requireRecall(queries [][]float32, ef int, minRecall float64) {
	const resultCount = 10
	metric, hitCount := f.index.config.Schema.Metric, 0
	for _, query := range queries {
		distances := make([]float32, 0, len(f.embeddings))
		for _, embedding := range f.embeddings {
			distances = append(distances, vector.ComputeDistance(metric, query, embedding))
		}
		slices.Sort(distances)
		hits := slices.DeleteFunc(f.findCandidates(query, ef), func(candidate Candidate) bool {
			return vector.ComputeDistance(metric, query, f.embeddings[candidate.Key]) > distances[resultCount-1]
		})
		hitCount += min(len(hits), resultCount)
	}
	recall := float64(hitCount) / float64(resultCount*len(queries))
	f.t.Logf("ef %d: recall %.3f", ef, recall)
	require.GreaterOrEqual(f.t, recall, minRecall)
}

// generateAround adds normal noise of the given deviation to each of centers in turn.
func (c *catalog) generateAround(centers [][]float32, deviation float64, count int) [][]float32 {
	embeddings := make([][]float32, count)
	for i := range embeddings {
		embeddings[i] = slices.Clone(centers[i%len(centers)])
		for j := range embeddings[i] {
			embeddings[i][j] += float32(deviation * c.NormFloat64())
		}
	}
	return embeddings
}

// generateInSubspace is like generateAround, but changes only the first 12 components.
func (c *catalog) generateInSubspace(centers [][]float32, deviation float64, count int) [][]float32 {
	const localDimensions = 12
	embeddings := c.generateAround(centers, deviation, count)
	for i, embedding := range embeddings {
		copy(embedding[localDimensions:], centers[i%len(centers)][localDimensions:])
	}
	return embeddings
}

func TestNearAndDistantQueriesKeepRecall(t *testing.T) {
	testtier.RequireIntegration(t)
	testtier.SkipUnderRaceDetector(t)
	t.Parallel()
	const queryCount, limitedEf = 100, 20
	for _, metric := range []vector.Metric{vector.Cosine, vector.L2} {
		c := newCatalog(20_000, 64)
		embeddings := make([][]float32, c.rowCount)
		for i := range embeddings {
			embeddings[i] = c.generateVector(c.IntN(len(c.centers)))
		}
		f := newRecallFixture(t, metric, embeddings[queryCount:])
		near, distant := embeddings[:queryCount], c.generateAround([][]float32{make([]float32, 64)}, 1, queryCount)
		for _, queries := range [][][]float32{near, distant} {
			f.requireRecall(queries, planner.DefaultEf, 0.98)
			f.requireRecall(queries, limitedEf, 0.95)
		}
		f.requireFewScans(near)
	}
}

// isAtClusterEdge reports whether the first beam of query has so few edges that the planner must check it.
func (f *recallFixture) isAtClusterEdge(query []float32) bool {
	const maxSingleLinkCount = 6
	searcher := inspect(f.index).Graph.AcquireSearcher(query)
	defer searcher.Release()
	beam, _ := searcher.Search(nil, f.planSearch(query).Plan.PlanFirstStep().BeamWidth, 0)
	core := beam[:min(len(beam), planner.CoreLength)]
	return searcher.CountSingleLinks(core, len(core)) > maxSingleLinkCount
}

// requireFewScans bounds the share of queries that measure every match if the index has no cells.
func (f *recallFixture) requireFewScans(queries [][]float32) {
	scanCount, interiorScanCount, largeIndexScanCount := 0, 0, 0
	for _, query := range queries {
		s := f.planSearch(query)
		s.Plan.HasCells = false
		complete, err := s.SearchApproximately()
		require.NoError(f.t, err)
		if !complete {
			scanCount++
			if !f.isAtClusterEdge(query) {
				interiorScanCount++
			}
		}
		if _, complete := f.searchGraph(query); !complete {
			largeIndexScanCount++
		}
	}
	f.t.Logf("%d scans, %d inside a cluster, %d in a large index", scanCount, interiorScanCount, largeIndexScanCount)
	require.Less(f.t, scanCount, len(queries)/4, "scans")
	require.Less(f.t, interiorScanCount, len(queries)/10, "scans for queries inside a cluster")
	require.Less(f.t, largeIndexScanCount, len(queries)/10, "scans at the costs of a large index")
}

func TestHighIntrinsicDimensionKeepsRecall(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	c := newCatalog(20_000, 64)
	embeddings := c.generateAround(c.centers[:2], 0.5, c.rowCount)
	newRecallFixture(t, vector.Cosine, embeddings[100:]).requireRecall(embeddings[:100], planner.DefaultEf, 0.95)
}

// Most clusters of this dataset are too small to be found by one traversal.
func TestSearchFindsEachInsertedEmbedding(t *testing.T) {
	testtier.RequireIntegration(t)
	testtier.SkipUnderRaceDetector(t)
	t.Parallel()
	source := workload.NewGenerator(workload.Config{Seed: 1, Dataset: workload.NewClusteredDataset(1, 256), PartitionCount: 1})
	embeddings := make([][]float32, 30_000)
	for i := range embeddings {
		embeddings[i] = source.ComputeQuery(uint64(i))
	}
	f, missedCount := newRecallFixture(t, vector.Cosine, embeddings), 0
	for i := 20_000; i < len(embeddings); i++ {
		if f.findCandidates(embeddings[i], planner.DefaultEf)[0].Key != getKey(i) {
			missedCount++
		}
	}
	t.Logf("missed %d embeddings", missedCount)
	require.LessOrEqual(t, missedCount, 2)
}
