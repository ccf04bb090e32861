package index

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/itemlog/itemlogtest"
	"github.com/lagbound/lagbound/internal/index/vectorindex"
	"github.com/lagbound/lagbound/test/testtier"
)

const conversionDimensions = 512

// generateClusteredEmbedding returns the same embedding for the same arguments.
func generateClusteredEmbedding(number int, firstComponent float32) []float32 {
	center, random := rand.New(rand.NewPCG(uint64(number%50), 1)), rand.New(rand.NewPCG(uint64(number), 2))
	embedding := make([]float32, conversionDimensions)
	for i := range embedding {
		embedding[i] = center.Float32() - 0.5 + (random.Float32()-0.5)/2
	}
	embedding[0] += firstComponent
	return embedding
}

func insertClustered(t *testing.T, x *Index, start, end int, firstComponent float32) {
	for ; start < end; start += 500 {
		var changes []Change
		for number := start; number < min(end, start+500); number++ {
			embedding := record.Embedding{}.AppendValues(generateClusteredEmbedding(number, firstComponent))
			changes = append(changes, Change{Key: getKey(number), EmbeddingChanged: true, Embedding: embedding})
		}
		require.NoError(t, x.Apply(changes))
	}
}

func getShortCodeShare(t testing.TB, x *Index) (share float64) {
	require.NoError(t, x.UseVectors(DefaultEmbeddingID, func(vectors *vectorindex.Index) error {
		share = vectors.GetShortCodeShare()
		return nil
	}))
	return share
}

// newPostponement returns a value of Config.PostponesConversion that is true.
func newPostponement() *atomic.Bool {
	isPostponed := new(atomic.Bool)
	isPostponed.Store(true)
	return isPostponed
}

func TestFullIndexConvertsBesideSearchesOnceTheGateOpens(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	config := newConfig(t, conversionDimensions, 12<<20)
	config.PostponesConversion = newPostponement()
	x, directory := newIndex(t, config), itemlogtest.NewDirectory()
	int8Capacity := x.GetStats().RecordCapacity
	insertClustered(t, x, 0, int8Capacity, 0)
	fillCells(t, x)
	require.Zero(t, getShortCodeShare(t, x))
	saveCheckpoint(t, x, directory, func() {})

	var (
		group  sync.WaitGroup
		isDone atomic.Bool
	)
	defer group.Wait()
	defer isDone.Store(true)
	group.Go(func() {
		for number := 0; !isDone.Load(); number = (number + 997) % int8Capacity {
			request := SearchRequest{Scope: fullScope, Embedding: generateClusteredEmbedding(number, 0), Limit: 1, Exact: true}
			if candidates, err := x.Search(t.Context(), request); assert.NoError(t, err) {
				assert.Equal(t, []Candidate{{Key: getKey(number)}}, candidates)
			}
		}
	})
	config.PostponesConversion.Store(false)
	for step := 0; getShortCodeShare(t, x) < 1; step++ {
		hasWorked, err := x.RunTask(component.FillCache)
		require.NoError(t, err)
		require.True(t, hasWorked)
		if step%8 > 0 {
			continue
		}
		share := getShortCodeShare(t, x)
		loaded := loadCheckpoint(t, config, saveCheckpoint(t, x, directory, func() { fillCells(t, x) }))
		require.Equal(t, share, getShortCodeShare(t, loaded))
		require.False(t, loaded.GetStats().LacksCells)
		require.Equal(t, countVectors(t, x), countVectors(t, loaded))
		requireValidStructure(t, loaded)
		loaded.Close()
	}
	shortCapacity := x.GetStats().RecordCapacity
	require.Greater(t, shortCapacity, int8Capacity*5/4)
	insertClustered(t, x, int8Capacity, shortCapacity, 0)
	require.False(t, x.GetStats().LacksCells)
	requireValidStructure(t, x)
}

func TestIndexConvertsOnlyOnceItNeedsTheMemory(t *testing.T) {
	testtier.RequireIntegration(t)
	testtier.SkipUnderRaceDetector(t)
	t.Parallel()
	x := newIndex(t, newConfig(t, conversionDimensions, 24<<20))
	expectedCapacity := x.GetStats().RecordCapacity
	for start := 0; start+500 < expectedCapacity-500; start += 500 {
		insertClustered(t, x, start, start+500, 0)
		require.InDelta(t, expectedCapacity, x.GetStats().RecordCapacity, 500, "after %d records", start)
		if start < expectedCapacity/4 {
			require.Zero(t, getShortCodeShare(t, x))
		}
	}
	require.EqualValues(t, 1, getShortCodeShare(t, x))
	require.False(t, x.GetStats().LacksCells)
}

func countVectors(t *testing.T, x *Index) int {
	count, err := x.CountVectors(record.EmbeddingPart)
	require.NoError(t, err)
	return count
}

func TestUnsuitableEmbeddingsKeepInt8CodesUntilTheyExceedTheCapacity(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const year, rowCount = 2000, vectorindex.MinShortEmbeddings + 100
	config := newConfig(t, conversionDimensions, 64<<20)
	x := newIndex(t, config)
	shortCapacity := x.GetStats().RecordCapacity
	insertClustered(t, x, 0, rowCount, year)
	fillCells(t, x)
	require.Zero(t, getShortCodeShare(t, x))
	require.Less(t, x.GetStats().RecordCapacity, shortCapacity*5/6)

	// A smaller node gets more records than it has room for, as if another replica had converted.
	config.Budget = memory.NewBudget("small index", x.config.Budget.Used()-64<<10)
	small := loadCheckpoint(t, config, writeCheckpoint(t, x, func() {}))
	fillCells(t, small)
	require.EqualValues(t, 1, getShortCodeShare(t, small))
	requireValidStructure(t, small)
}

func TestExtraCandidatesContinueTheResultsWithoutAGap(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	config := newConfig(t, conversionDimensions, 64<<20)
	config.Schema.Metric, config.Budget = vector.Cosine, newHalfFullBudget(t, 64<<20)
	x := newIndex(t, config)
	insertClustered(t, x, 0, 2*vectorindex.MinShortEmbeddings, 0)
	extraCount := 0
	for number := range 30 {
		request := SearchRequest{
			Scope: fullScope, Embedding: generateClusteredEmbedding(1_000_000+number, 0), Limit: 14, ExtraLimit: 18,
		}
		// This effort makes the search measure every match.
		request.Ef = 1 << 14
		candidates, err := x.Search(t.Context(), request)
		require.NoError(t, err)
		request.Limit, request.IsExhaustive = len(candidates), true
		expected, err := x.Search(t.Context(), request)
		require.NoError(t, err)
		require.True(t, slices.Equal(expected, candidates), "search %d", number)
		extraCount += len(candidates) - 14
	}
	require.Greater(t, extraCount, 30*5)
}

// Other writes separate the copies, so none of them follows a dense code.
func TestLateNearCopiesShareTheAnchorOfTheirGroup(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const firstNumber, rowCount, resultCount, candidateCount = vectorindex.MinShortEmbeddings, 24_000, 10, 300
	config := newConfig(t, conversionDimensions, 64<<20)
	config.Budget, config.Workers = newHalfFullBudget(t, config.Budget.Limit()), 1
	x, random, stock := newIndex(t, config), rand.New(rand.NewPCG(1, 2)), generateClusteredEmbedding(7, 0)
	insertClustered(t, x, 0, 2*firstNumber, 0)
	require.InDelta(t, 1, getShortCodeShare(t, x), 0)
	generateCopy := func() []float32 {
		embedding := slices.Clone(stock)
		for i := range embedding {
			embedding[i] += 0.035 * float32(random.NormFloat64())
		}
		return embedding
	}
	copies := map[record.Key][]float32{}
	var changes []Change
	for number := 2 * firstNumber; number < rowCount; number++ {
		embedding := generateClusteredEmbedding(number, 0)
		if number%3 != 0 {
			embedding = generateCopy()
			copies[getKey(number)] = embedding
		}
		changes = append(changes, Change{
			Key: getKey(number), EmbeddingChanged: true, Embedding: record.Embedding{}.AppendValues(embedding),
		})
	}
	for batch := range slices.Chunk(changes, 500) {
		require.NoError(t, x.Apply(batch))
	}

	// A coordinator reads every candidate whose bound is below the distance of its last result.
	for range 5 {
		query, distances := generateCopy(), []float32{}
		for _, embedding := range copies {
			distances = append(distances, vector.ComputeDistance(config.Schema.Metric, query, embedding))
		}
		slices.Sort(distances)
		candidates, err := x.Search(t.Context(), SearchRequest{Scope: fullScope, Embedding: query, Limit: 2000})
		require.NoError(t, err)
		readCount := len(slices.DeleteFunc(candidates, func(c Candidate) bool { return c.Distance > distances[resultCount-1] }))
		assert.Less(t, readCount, candidateCount)
	}
}
