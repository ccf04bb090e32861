package index

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/capacity"
	"github.com/lagbound/lagbound/internal/index/itemlog/itemlogtest"
	"github.com/lagbound/lagbound/internal/index/vectorindex"
	"github.com/lagbound/lagbound/internal/index/vectorindex/cells"
	"github.com/lagbound/lagbound/test/testtier"
)

// searchWithCells runs the steps of a search that the planner sends to the cells, as it does on a large index.
func searchWithCells(ctx editingContext, t *testing.T, x *Index, request SearchRequest) []Candidate {
	r, err := x.rows.OpenReader(ctx, &fullScope, 0)
	require.NoError(t, err)
	s := inspect(x).NewSearch(r, &request)
	defer r.Close()
	require.NoError(t, s.MakePlans())
	searcher := inspect(x).Graph.AcquireSearcher(request.Embedding)
	defer searcher.Release()
	neighbors, _ := searcher.Search(nil, 64, 0)
	complete, err := s.SearchCells(searcher, neighbors)
	require.NoError(t, err)
	require.True(t, complete)
	return s.GetResults()
}

// scanAllMatches returns the nearest codes.
func scanAllMatches(t testing.TB, x *Index, request SearchRequest) []Candidate {
	r := x.rows.OpenUnchargedReader(t.Context())
	defer r.Close()
	s := inspect(x).NewSearch(r, &request)
	require.NoError(t, s.MakePlans())
	require.NoError(t, s.ScanRowRange(0, x.table.GetRowLimit()))
	return s.GetResults()
}

func measureCellRecall(t *testing.T, x *Index, queryCount int, generate func() SearchRequest) float64 {
	foundCount, expectedCount := 0, 0
	for range queryCount {
		request := generate()
		found, expected := searchWithCells(editingContext{t.Context(), func() {}}, t, x, request), scanAllMatches(t, x, request)
		require.Len(t, found, len(expected))
		for i := range min(10, len(expected)) {
			expectedCount++
			if found[i].Distance <= expected[min(10, len(expected))-1].Distance {
				foundCount++
			}
		}
	}
	return 1 - float64(expectedCount-foundCount)/float64(max(1, expectedCount))
}

// fillTransformed inserts the catalog's listings of the given numbers, with transformed embeddings.
func (c *catalog) fillTransformed(t *testing.T, x *Index, numbers []int, transform func([]float32)) {
	var changes []Change
	for _, number := range numbers {
		change := c.generateListing(number, true)
		values := change.Embedding.Decode(nil)
		transform(values)
		change.Embedding = record.Embedding{}.AppendValues(values)
		changes = append(changes, change)
	}
	require.NoError(t, x.Apply(changes))
	fillCells(t, x)
}

func scaleVector(values []float32, factor float64) {
	for i := range values {
		values[i] *= float32(factor)
	}
}

func TestCellsKeepRecallForEachMetricAndScale(t *testing.T) {
	testtier.RequireIntegration(t)
	testtier.SkipUnderRaceDetector(t)
	for name, test := range map[string]struct {
		metric    vector.Metric
		transform func(random *rand.Rand, values []float32)
	}{
		"cosine":      {vector.Cosine, func(*rand.Rand, []float32) {}},
		"year":        {vector.L2, func(_ *rand.Rand, values []float32) { values[0] += 2020 }},
		"coordinates": {vector.L2, func(_ *rand.Rand, values []float32) { scaleVector(values[:2], 40) }},
		"huge values": {vector.L2, func(_ *rand.Rand, values []float32) { scaleVector(values, 1e25) }},
		"tiny values": {vector.L2, func(_ *rand.Rand, values []float32) { scaleVector(values, 1e-25) }},
		"dot":         {vector.Dot, func(_ *rand.Rand, values []float32) { values[0] += 5 }},
		"unequal norms": {
			vector.Dot,
			func(random *rand.Rand, values []float32) { scaleVector(values, math.Pow(1000, random.Float64())) },
		},
	} {
		// The longer codes have heads and tails.
		for _, dimensions := range []int{150, 400} {
			t.Run(fmt.Sprintf("%s/%d", name, dimensions), func(t *testing.T) {
				t.Parallel()
				config := newConfig(t, dimensions, 64<<20)
				config.Schema.Metric = test.metric
				x, c := newIndex(t, config), newCatalog(16_000, dimensions)
				c.fillTransformed(t, x, c.Perm(c.rowCount), func(values []float32) { test.transform(c.Rand, values) })
				requireValidStructure(t, x)
				for _, class := range c.getSearchCases() {
					require.GreaterOrEqual(t, measureCellRecall(t, x, 20, func() SearchRequest {
						request := c.generateSearch(class)
						test.transform(c.Rand, request.Embedding)
						return request
					}), 0.95, class.name)
				}
			})
		}
	}
}

func TestCellsFollowAChangeOfModel(t *testing.T) {
	testtier.RequireIntegration(t)
	testtier.SkipUnderRaceDetector(t)
	t.Parallel()
	x, c := newIndex(t, newConfig(t, 64, 64<<20)), newCatalog(20_000, 64)
	c.fillIndex(t, x, true)
	numbers, start := c.Perm(c.rowCount), 0
	for _, percent := range []int{1, 5, 50, 100} {
		end := percent * c.rowCount / 100
		c.fillTransformed(t, x, numbers[start:end], slices.Reverse)
		start = end
		reclaimAll(x)
		requireValidStructure(t, x)
		for _, class := range c.getSearchCases() {
			require.GreaterOrEqual(t, measureCellRecall(t, x, 20, func() SearchRequest {
				request := c.generateSearch(class)
				slices.Reverse(request.Embedding)
				return request
			}), 0.95, "%s at %d%%", class.name, percent)
		}
	}
}

// With a limit above the number of matches, the cells must return every one.
func TestTagsExcludeNoMatch(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	config := newListConfig(t, 8, 64<<20)
	x, m := newIndex(t, config), newModel(7, config.Schema, 6000)
	require.NoError(t, x.Apply(m.generateChanges(12_000, 0)))
	fillCells(t, x)
	for _, deletePercent := range []int{0, 50, 100, 10} {
		require.NoError(t, x.Apply(m.generateChanges(8000, deletePercent)))
		m.requireSameRows(t, x)
		for range 60 {
			request := SearchRequest{Scope: m.generateScope(), Embedding: m.generateVector(), Limit: m.keyCount + 1}
			found := searchWithCells(editingContext{t.Context(), func() {}}, t, x, request)
			require.Equal(t, len(scanAllMatches(t, x, request)), len(found), "scope %+v", request.Scope)
		}
	}
}

func TestRowsThatSplitsMoveDuringASearchAreReturned(t *testing.T) {
	t.Parallel()
	x, c := newIndex(t, newConfig(t, 8, 64<<20)), newCatalog(3000, 8)
	c.fillIndex(t, x, true)
	next, initialMoves := c.rowCount, inspect(x).CellMoveCount
	ctx := editingContext{t.Context(), func() {
		changes := make([]Change, 500)
		for i := range changes {
			changes[i] = c.generateListing(next, true)
			next++
		}
		require.NoError(t, x.Apply(changes))
	}}
	scope := newScope(newRangeCondition(expiresField, 0, int64(c.rowCount)))
	found := searchWithCells(ctx, t, x, SearchRequest{Scope: scope, Embedding: c.generateVector(0), Limit: 2 * c.rowCount})
	require.Greater(t, inspect(x).CellMoveCount, initialMoves+uint64(c.rowCount))
	require.Equal(t, c.rowCount, len(found))
}

func TestEqualEmbeddingsFillSeveralCells(t *testing.T) {
	t.Parallel()
	x, c := newIndex(t, newConfig(t, 8, 64<<20)), newCatalog(3000, 8)
	c.fillIndex(t, x, true)
	copies := slices.Repeat([]Change{c.generateListing(0, true)}, 20_000)
	for i := range copies {
		copies[i].Key = getKey(-1 - i)
	}
	require.NoError(t, x.Apply(copies))
	requireValidStructure(t, x)
	sizes := make([]int, inspect(x).Partition.GetCellLimit())
	for row := range uint32(x.table.GetRowLimit()) {
		sizes[inspect(x).Partition.GetCell(row)]++
	}
	require.Less(t, slices.Max(sizes), len(copies)/4)
}

func TestCellsAreDroppedOnlyAboveTheCapacityAndReturn(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	config := newConfig(t, 16, 12<<20)
	x, c := newIndex(t, config), newCatalog(1000, 16)
	createRows := func(start, end int) {
		var changes []Change
		for number := start; number < end; number++ {
			changes = append(changes, c.generateListing(number, true))
		}
		require.NoError(t, x.Apply(changes))
	}
	rowCount := 0
	for ; rowCount+100 <= x.GetStats().RecordCapacity; rowCount += 50 {
		createRows(rowCount, rowCount+50)
		require.Greater(t, x.GetStats().KeywordBytesAvailable, x.GetStats().KeywordReserveBytes/2)
	}
	// Without its cells, a full index would measure every match for many searches (H127, H159).
	require.False(t, x.GetStats().LacksCells)
	// A restore may exceed the capacity.
	for ; rowCount+
		100 <= x.getMemoryModel().ComputeRecordCapacity(capacity.NoCaches, x.GetStats().KeywordReserveBytes); rowCount += 50 {
		createRows(rowCount, rowCount+50)
	}
	require.True(t, x.GetStats().LacksCells)
	require.GreaterOrEqual(t, c.measureRecall(t, x, c.getSearchCases()[3], 10), 0.97)

	config.Budget = newConfig(t, 16, 2*config.Budget.Limit()).Budget
	loaded := loadCheckpoint(t, config, writeCheckpoint(t, x, func() {}))
	fillCells(t, loaded)
	require.False(t, loaded.GetStats().LacksCells)
	require.Equal(t, rowCount, inspect(loaded).Partition.GetRowCount())
	requireValidStructure(t, loaded)
}

func TestCapacityIncludesTheCells(t *testing.T) {
	x := newIndex(t, newConfig(t, 64, 128<<20))
	recordCapacity := x.GetStats().RecordCapacity
	require.True(t, x.getMemoryModel().HasRoomForCaches(recordCapacity, x.GetStats().KeywordReserveBytes))
	require.False(t, x.getMemoryModel().HasRoomForCaches(recordCapacity+1, x.GetStats().KeywordReserveBytes))
}

func TestCheckStructureFindsDamagedCells(t *testing.T) {
	for i, damage := range []func(x *Index){
		func(x *Index) { inspect(x).Partition.Remove(5) },
		func(x *Index) { _, _ = x.table.Update(5, 1, nil) },
		func(x *Index) {
			slot := inspect(x).GetSlot(5)
			inspect(x).RelinkRow(5, inspect(x).GetSlot(6))
			inspect(x).RelinkRow(6, slot)
		},
	} {
		x := newIndex(t, newConfig(t, 8, 16<<20))
		newCatalog(vectorindex.MinCellEmbeddings+100, 8).fillIndex(t, x, true)
		require.NotEqual(t, cells.NoCell, inspect(x).Partition.GetCell(5))
		damage(x)
		_, _, corruptCount := x.CheckStructure(nil)
		require.Positive(t, corruptCount, fmt.Sprint("damage ", i))
	}
}

func TestBatchThatDeletesEveryEmbeddingCreatesNoCells(t *testing.T) {
	x, catalog := newIndex(t, newConfig(t, 16, 64<<20)), newCatalog(100, 16)
	var listings, deletes []Change
	for number := range vectorindex.MinCellEmbeddings + 100 {
		listings = append(listings, catalog.generateListing(number, true))
		deletes = append(deletes, Change{Key: listings[number].Key, Deleted: true})
	}
	require.NoError(t, x.Apply(listings))
	dropCells(t, x)
	require.NoError(t, x.Apply(deletes))
	require.Nil(t, inspect(x).Partition)
}

func TestCheckpointFailsIfItsCellsAreDroppedBeforeItReadsThem(t *testing.T) {
	config := newConfig(t, 16, 64<<20)
	x, c, directory := newIndex(t, config), newCatalog(100, 16), itemlogtest.NewDirectory()
	var listings []Change
	for number := range vectorindex.MinCellEmbeddings + 100 {
		listings = append(listings, c.generateListing(number, true))
	}
	require.NoError(t, x.Apply(listings))
	fillCells(t, x)
	saveCheckpoint(t, x, directory, func() {})
	// The garbage of these deletes makes the next checkpoint refresh other rows of the cells.
	for _, listing := range listings[:50] {
		require.NoError(t, x.Apply([]Change{{Key: listing.Key, Deleted: true}}))
	}

	checkpoint := x.BeginCheckpoint()
	dropCells(t, x)
	_, err := checkpoint.WriteLogs(directory, itemlogtest.RunBeforeTurns(func() {}))
	require.ErrorContains(t, err, "the cells were dropped")

	loaded := loadCheckpoint(t, config, saveCheckpoint(t, x, directory, func() {}))
	fillCells(t, loaded)
	require.Equal(t, len(listings)-50, inspect(loaded).Partition.GetRowCount())
	requireValidStructure(t, loaded)
}
