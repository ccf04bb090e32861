package recall_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/cli/workload"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/vectorindex"
	"github.com/lagbound/lagbound/internal/index/vectorindex/slotcodes"
	"github.com/lagbound/lagbound/test/testtier"
)

// newHalfFullBudget makes an index convert its codes as soon as it can.
func newHalfFullBudget(t testing.TB) *memory.Budget {
	budget := memory.NewBudget("index", 1<<30)
	require.NoError(t, budget.TryReserve(budget.Limit()/2))
	return budget
}

func hasShortCodes(t testing.TB, x *index.Index) (hasBounds bool) {
	require.NoError(t, x.UseVectors(index.DefaultEmbeddingID, func(v *vectorindex.Index) error {
		hasBounds = v.HasBoundDistances()
		return nil
	}))
	return hasBounds
}

// rerankMeasurement holds sums over searches.
type rerankMeasurement struct {
	searchCount, foundCount, readCount, violationCount, scanCount, exactReadCount int
}

// rerank reads candidates in order, as a coordinator does, until the next bound excludes a better result. It reports
// false if the candidates end first.
func rerank(candidates []index.Candidate, distances map[record.Key]float64) (results []float64, readCount int, isFinal bool) {
	for _, candidate := range candidates {
		if len(results) == resultCount && vector.ExpandDistance(candidate.Distance) >= results[resultCount-1] {
			return results, readCount, true
		}
		readCount++
		position, _ := slices.BinarySearch(results, distances[candidate.Key])
		results = slices.Insert(results, position, distances[candidate.Key])
		results = results[:min(len(results), resultCount)]
	}
	return results, readCount, len(results) == resultCount &&
		vector.ExpandDistance(candidates[len(candidates)-1].Distance) >= results[resultCount-1]
}

// addSearch takes the keys and the embeddings of all rows.
func (m *rerankMeasurement) addSearch(
	t *testing.T, x *index.Index, metric vector.Metric, keys []record.Key, rows []row, search workload.Search,
) {
	// A coordinator repeats a search as an exact one after about so many reads.
	const maxLimit = 2000
	distances := make(map[record.Key]float64, len(rows))
	for i, r := range rows {
		distances[keys[i]] = vector.ComputePreciseDistance(metric, search.Embedding, r.embedding)
	}
	request := index.SearchRequest{
		Scope: convertFilter(search.Filter), Embedding: search.Embedding, Limit: len(rows), Exact: true,
	}
	candidates, err := x.Search(t.Context(), request)
	require.NoError(t, err)
	for _, candidate := range candidates {
		if !(vector.ExpandDistance(candidate.Distance) <= distances[candidate.Key]) {
			require.Failf(t, "invalid lower bound", "bound %v, distance %v", candidate.Distance, distances[candidate.Key])
		}
	}
	expected, exactReadCount, _ := rerank(candidates, distances)
	if len(expected) < resultCount {
		return
	}
	results, readCount, isFinal := expected, exactReadCount, false
	for request.Limit, request.Exact = candidateCount, false; !isFinal && request.Limit <= maxLimit; request.Limit *= 3 {
		request.ExtraLimit = vectorindex.ComputeExtraLimit(request.Limit)
		candidates, err = x.Search(t.Context(), request)
		require.NoError(t, err)
		m.scanCount++
		if found, count, isDone := rerank(candidates, distances); isDone || len(candidates) < request.Limit {
			results, readCount, isFinal = found, count, true
		}
	}
	for _, candidate := range candidates[:min(len(candidates), readCount)] {
		if vector.ExpandDistance(candidate.Distance) > distances[candidate.Key] {
			m.violationCount++
		}
	}
	m.foundCount += len(slices.DeleteFunc(slices.Clone(results), func(distance float64) bool {
		return distance > expected[resultCount-1]
	}))
	m.searchCount, m.readCount, m.exactReadCount = m.searchCount+1, m.readCount+readCount, m.exactReadCount+exactReadCount
}

// checkShortCodes compares the results of a rerank with the true neighbors.
func checkShortCodes(t *testing.T, x *index.Index, metric vector.Metric, rows []row, classes []searchClass) {
	const searchesPerClass = 30
	keys := make([]record.Key, len(rows))
	for i := range keys {
		keys[i] = record.NewKey(fmt.Sprint(i))
	}
	for _, class := range classes {
		var m rerankMeasurement
		for _, search := range class.searches[:searchesPerClass] {
			m.addSearch(t, x, metric, keys, rows, search)
		}
		if m.searchCount == 0 {
			continue
		}
		recall := float64(m.foundCount) / float64(resultCount*m.searchCount)
		t.Logf("%s, %s: recall %.3f, reads %d, violated %.4f, scans %.2f, exact reads %d", t.Name(), class.name, recall,
			m.readCount/m.searchCount, float64(m.violationCount)/float64(m.readCount), float64(m.scanCount)/float64(m.searchCount),
			m.exactReadCount/m.searchCount)
		assert.GreaterOrEqual(t, recall, minRecall, "recall of %s", class.name)
	}
}

// runWithShortCodes calls test for each set of the matrix that has enough dimensions.
func runWithShortCodes(t *testing.T, test func(t *testing.T, metric vector.Metric, rows []row, classes []searchClass)) {
	testtier.RequireLong(t)
	for _, set := range slices.Concat(listRealSets(), listWorkloadSets(), geometrySets, listDistributionSets(768)) {
		t.Run(fmt.Sprintf("%s,%s", set.name, set.metric), func(t *testing.T) {
			t.Parallel()
			rows, classes := set.generate(t, rand.New(rand.NewPCG(1, 2)), set.rowCounts[0])
			if len(rows[0].embedding) < slotcodes.MinShortDimensions {
				t.Skip("4-bit codes would save too little")
			}
			test(t, set.metric, rows, classes)
		})
	}
}

// TestShortCodesAfterUpgrade converts the codes of all rows from int8.
func TestShortCodesAfterUpgrade(t *testing.T) {
	runWithShortCodes(t, func(t *testing.T, metric vector.Metric, rows []row, classes []searchClass) {
		var isPostponed atomic.Bool
		isPostponed.Store(true)
		x := newGatedIndex(t, newHalfFullBudget(t), metric, len(rows[0].embedding), &isPostponed)
		insertRows(t, x, rows)
		require.False(t, hasShortCodes(t, x))
		isPostponed.Store(false)
		if runBackgroundTasks(t, x); !hasShortCodes(t, x) {
			t.Skip("the index keeps int8 codes")
		}
		checkShortCodes(t, x, metric, rows, classes)
	})
}

// TestShortCodesAfterDrift replaces the listings of a converted index by each set, whether that suits 4-bit codes or not.
func TestShortCodesAfterDrift(t *testing.T) {
	runWithShortCodes(t, func(t *testing.T, metric vector.Metric, rows []row, classes []searchClass) {
		source, err := workload.NewSyntheticDataset("clustered", 1, len(rows[0].embedding))
		require.NoError(t, err)
		listings, _ := generateListings(source, rand.New(rand.NewPCG(1, 2)), vectorindex.MinShortEmbeddings*5/4)
		x := newIndex(t, newHalfFullBudget(t), metric, len(rows[0].embedding))
		insertRows(t, x, listings)
		require.True(t, hasShortCodes(t, x))
		insertRows(t, x, rows)
		for !x.Reclaim(1 << 40) {
			continue
		}
		checkShortCodes(t, x, metric, rows, classes)
	})
}
