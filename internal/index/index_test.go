package index

import (
	"context"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/capacity"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
	"github.com/lagbound/lagbound/internal/index/vectorindex"
	"github.com/lagbound/lagbound/internal/index/vectorindex/hnsw"
	"github.com/lagbound/lagbound/test/testtier"
)

func TestRecallBySelectivity(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	x, c := newIndex(t, newConfig(t, 16, 64<<20)), newCatalog(24000, 16)
	c.fillIndex(t, x, true)
	for _, class := range c.getSearchCases() {
		require.GreaterOrEqual(t, c.measureRecall(t, x, class, 25), 0.97, class.name)
	}
}

func TestRowsSharingOneSlot(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const sharedCount = 2 * vectorindex.MaxSharedRows
	x, c := newIndex(t, newConfig(t, 4, 64<<20)), newCatalog(8000, 4)
	c.fillIndex(t, x, true)
	query := c.generateVector(0)
	copies := make([]Change, sharedCount)
	for i := range copies {
		// Only the first copy, which is last in the slot's list, has a price.
		copies[i] = Change{Key: getKey(-1 - i), EmbeddingChanged: true, Embedding: record.Embedding{}.AppendValues(query)}
	}
	copies[0].Fields = record.Fields{}.Append(priceField, record.NewInt64(1))
	require.NoError(t, x.Apply(copies))
	findNearest := func(scope Scope) record.Key {
		candidates, err := x.Search(t.Context(), SearchRequest{Scope: scope, Embedding: query, Limit: 10})
		require.NoError(t, err)
		require.Len(t, candidates, 10)
		return candidates[0].Key
	}
	require.Equal(t, copies[0].Key, findNearest(newScope(newRangeCondition(priceField, 0, priceLimit))))
	for i := range copies {
		copies[i].Deleted = i != sharedCount/2
	}
	require.NoError(t, x.Apply(copies))
	require.Zero(t, x.GetStats().TombstoneCount)
	require.Equal(t, copies[sharedCount/2].Key, findNearest(fullScope))
	requireValidStructure(t, x)
}

func TestUnchangedEmbeddingLeavesGraphAlone(t *testing.T) {
	x, c := newIndex(t, newConfig(t, 4, 16<<20)), newCatalog(100, 4)
	listing := c.generateListing(0, true)
	require.NoError(t, x.Apply([]Change{listing}))
	expected := inspect(x).Graph.GetStats()
	require.NoError(t, x.Apply([]Change{listing}))
	require.NoError(t, x.Apply([]Change{{Key: listing.Key, Deleted: true}, listing, c.generateListing(0, false)}))
	require.Equal(t, expected, inspect(x).Graph.GetStats())
}

func TestCompareDetectsEachDifference(t *testing.T) {
	x, c := newIndex(t, newConfig(t, 4, 16<<20)), newCatalog(100, 4)
	row, other := c.generateListing(0, true), c.generateListing(99, true)
	require.NoError(t, x.Apply([]Change{row}))
	for expected, records := range map[Comparison][]Change{
		Equal:   {row},
		Missing: {other},
		Different: {
			{Key: row.Key, Version: 2, Fields: row.Fields, Embedding: row.Embedding},
			{Key: row.Key, Version: 1, Fields: other.Fields, Embedding: row.Embedding},
			{Key: row.Key, Version: 1, Embedding: row.Embedding},
			{Key: row.Key, Version: 1, Fields: row.Fields, Embedding: other.Embedding},
			{Key: row.Key, Version: 1, Fields: row.Fields},
		},
	} {
		for _, r := range records {
			comparison, err := x.compareRecord(r.Key, r.Version, r.Fields, r.Embedding)
			require.NoError(t, err)
			require.Equal(t, expected, comparison)
		}
	}
}

func TestSetFieldsDropsAndBackfills(t *testing.T) {
	config := newListConfig(t, 8, 32<<20)
	x, m, fields := newIndex(t, config), newModel(1, config.Schema, 1000), config.Schema.Fields
	require.NoError(t, x.Apply(m.generateChanges(2000, 10)))
	usedBytes, sliceCount := config.Budget.Used(), 0
	bySeller := QueryRequest{Scope: fullScope, Order: record.Order{HasField: true, Field: sellerField}, Limit: 1}
	_, err := x.Query(editingContext{t.Context(), func() {
		if sliceCount++; sliceCount == 2 {
			require.NoError(t, x.SetFields(fields[:2]))
		}
	}}, bySeller)
	require.ErrorIs(t, err, fieldindex.ErrNotIndexed)
	require.Less(t, config.Budget.Used(), usedBytes)
	_, err = x.Count(t.Context(), newScope(newRangeCondition(priceField, 0, 1)))
	require.ErrorIs(t, err, fieldindex.ErrNotIndexed)
	require.NoError(t, x.Apply(m.generateChanges(500, 10)))

	require.NoError(t, x.SetFields(fields))
	count, err := x.Count(t.Context(), newScope(newRangeCondition(priceField, math.MinInt64, math.MaxInt64)))
	require.NoError(t, err)
	require.Zero(t, count)
	for _, row := range m.rows {
		require.NoError(t, x.Apply([]Change{{Key: row.Key, Version: row.Version, Fields: row.Fields}}))
	}
	m.requireSameRows(t, x)
	m.requireSameAnswers(t, x, 20)

	// A field that is dropped and added again during a checkpoint is incomplete in it.
	data := writeCheckpoint(t, x, func() {
		require.NoError(t, x.SetFields(fields[1:]))
		require.NoError(t, x.SetFields(fields))
	})
	require.Equal(t, fields[1:], loadCheckpoint(t, config, data).GetFields())
}

func TestCapacityHoldsAndExhaustionIsRetryable(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	config := newConfig(t, 16, 6<<20)
	x, c := newIndex(t, config), newCatalog(1000, 16)
	createdCount, deletedCount := 0, 0
	for ; createdCount < x.GetStats().RecordCapacity; createdCount++ {
		require.NoError(t, x.Apply([]Change{c.generateListing(createdCount, true)}))
	}
	stats := x.GetStats()
	require.Greater(t, stats.RowCount, 5000)
	require.GreaterOrEqual(t, stats.SpareSlotCount, stats.RowCount*(capacity.TombstonePercent-1)/100)
	require.Positive(t, stats.KeywordBytesAvailable)
	for range 3 {
		var changes []Change
		for range stats.RowCount / 5 {
			changes = append(changes, c.generateListing(createdCount, true), Change{Key: getKey(deletedCount), Deleted: true})
			createdCount, deletedCount = createdCount+1, deletedCount+1
		}
		require.ErrorIs(t, x.Apply(changes), memory.ErrExhausted)
		require.Equal(t, noRow, x.table.FindRow(getKey(deletedCount-1)))
		require.Zero(t, x.GetStats().SpareSlotCount)
		requireValidStructure(t, x)
		reclaimAll(x)
		require.NoError(t, x.Apply(changes))
		require.Equal(t, stats.RowCount, x.GetStats().RowCount)
	}
	require.Equal(t, stats.RecordCapacity, x.GetStats().RecordCapacity)
}

func TestRetryAfterBudgetExhaustionGivesExactState(t *testing.T) {
	testtier.RequireIntegration(t)
	config := newListConfig(t, 8, 32<<20)
	x, m, failureCount := newIndex(t, config), newModel(2, config.Schema, 30000), 0
	for range 25 {
		changes, freeBytes := m.generateChanges(400, 10), config.Budget.Limit()-config.Budget.Used()
		require.NoError(t, config.Budget.TryReserve(freeBytes))
		err := x.Apply(changes)
		config.Budget.Release(freeBytes)
		if err != nil {
			failureCount++
			require.ErrorIs(t, err, memory.ErrExhausted)
			requireValidStructure(t, x)
			require.NoError(t, x.Apply(changes))
		}
	}
	require.Greater(t, failureCount, 5)
	m.requireSameRows(t, x)
}

// The graph and the rows compete for the last bytes, in any chunk of the pipeline.
func TestExhaustionInsideThePipelineGivesExactState(t *testing.T) {
	testtier.RequireIntegration(t)
	checkExhaustionInsideThePipeline(t, 2)
	checkExhaustionInsideThePipeline(t, minParallelWorkers)
}

func checkExhaustionInsideThePipeline(t *testing.T, workerCount int) {
	config := newListConfig(t, 8, 64<<20)
	config.Workers = workerCount
	x, m, failureCount := newIndex(t, config), newModel(5, config.Schema, 40000), 0
	for round := range 12 {
		changes := m.generateChanges(3000, 10)
		withheldBytes := config.Budget.Limit() - config.Budget.Used() - int64(round%4)<<16
		require.NoError(t, config.Budget.TryReserve(withheldBytes))
		err := x.ApplyOverlapped(changes, Overlap{MayReclaim: true})
		config.Budget.Release(withheldBytes)
		requireValidStructure(t, x)
		if err != nil {
			failureCount++
			require.ErrorIs(t, err, memory.ErrExhausted)
			require.NoError(t, x.Apply(changes))
		}
	}
	require.Greater(t, failureCount, 5)
	m.requireSameRows(t, x)
	m.requireSameAnswers(t, x, 20)
}

func TestReclaimBesideRowWritesGivesExactState(t *testing.T) {
	testtier.RequireIntegration(t)
	config := newListConfig(t, 8, 32<<20)
	x, m := newIndex(t, config), newModel(4, config.Schema, 6000)
	require.NoError(t, x.Apply(m.generateChanges(6000, 10)))
	for range 3 {
		require.NoError(t, x.Apply(m.generateChanges(2000, 10)))
		changes, applied := m.generateChanges(4000, 10), make(chan error)
		graph := inspect(x).Graph
		// A reader holds up the row writer until the sweep has started.
		require.NoError(t, x.rows.RunShortRead(func() error {
			require.Positive(t, graph.GetStats().TombstoneCount)
			go func() { applied <- x.ApplyOverlapped(changes, Overlap{MayReclaim: true}) }()
			assert.Eventually(t, func() bool {
				stats := graph.GetStats()
				return stats.SweepInProgress ||
					stats.TombstoneCount == 0
			}, time.Minute, time.Millisecond)
			return nil
		}))
		require.NoError(t, <-applied)
		requireValidStructure(t, x)
	}
	m.requireSameRows(t, x)
	m.requireSameAnswers(t, x, 20)
}

func TestRecordCapacityOfDefaultBudget(t *testing.T) {
	require.Greater(t, newIndex(t, newConfig(t, 64, 360<<20)).GetStats().RecordCapacity, 1_350_000)
}

func TestInvalidInputIsRejected(t *testing.T) {
	x, ctx := newIndex(t, newConfig(t, 2, 16<<20)), t.Context()
	for _, change := range []Change{
		{EmbeddingChanged: true, Embedding: make([]byte, 4)},
		{EmbeddingChanged: true, Embedding: record.Embedding{}.AppendValues([]float32{1, float32(math.NaN())})},
		{Fields: record.Fields{}.Append(priceField, record.NewKeyword("1"))},
		{Fields: record.Fields{}.Append(sellerField, record.NewKeyword(strings.Repeat("s", record.MaxKeywordBytes+1)))},
	} {
		require.Error(t, x.Apply([]Change{change}))
	}
	require.Zero(t, x.GetStats().RowCount)
	for _, request := range []SearchRequest{
		{Embedding: []float32{1}, Limit: 1},
		{Embedding: []float32{1, float32(math.Inf(1))}, Limit: 1},
		{Embedding: []float32{1, 1}},
		{Embedding: []float32{1, 1}, Limit: 1, Ef: -1},
		{Embedding: []float32{1, 1}, Limit: 1, After: &Candidate{}},
		{Embedding: []float32{1, 1}, Limit: 1, Scope: newScope(newRangeCondition(sellerField, 0, 1))},
	} {
		_, err := x.Search(ctx, request)
		require.Error(t, err)
	}
	_, err := x.Query(ctx, QueryRequest{
		Order: record.Order{HasField: true, Field: priceField}, After: &record.Position{Value: record.NewKeyword("")}, Limit: 1,
	})
	require.ErrorContains(t, err, "expected int64")
	canceled, cancel := context.WithCancel(ctx)
	cancel()
	_, err = x.Count(canceled, fullScope)
	require.ErrorIs(t, err, context.Canceled)
}

func TestCheckStructureFindsPlantedDamage(t *testing.T) {
	for name, damage := range map[string]func(x *Index){
		"deleted slot":     func(x *Index) { inspect(x).Graph.Delete(inspect(x).GetSlot(5)) },
		"slot without row": func(x *Index) { inspect(x).RelinkRow(5, hnsw.NoSlot) },
		"wrong slot":       func(x *Index) { inspect(x).OverwriteSlot(5, inspect(x).GetSlot(6)) },
		"wrong sibling":    func(x *Index) { inspect(x).OverwriteNextRow(5, 6) },
		"deleted row":      func(x *Index) { x.table.Delete(5) },
	} {
		x := newIndex(t, newConfig(t, 4, 16<<20))
		newCatalog(100, 4).fillIndex(t, x, true)
		damage(x)
		_, _, corruptCount := x.CheckStructure(nil)
		require.Positive(t, corruptCount, name)
	}
}

func TestCheckStructureAllowsWritesDuringYield(t *testing.T) {
	testtier.RequireIntegration(t)
	config := newListConfig(t, 8, 32<<20)
	x, m := newIndex(t, config), newModel(3, config.Schema, 9000)
	require.NoError(t, x.Apply(m.generateChanges(9000, 0)))
	duplicateCount, unreachableCount, corruptCount := x.CheckStructure(func() {
		require.NoError(t, x.Apply(m.generateChanges(300, 50)))
		require.NoError(t, x.SetFields(config.Schema.Fields[:3+m.IntN(2)]))
	})
	require.Zero(t, duplicateCount+unreachableCount+corruptCount)
}

func TestSearchInsideDeletedRegionKeepsRecall(t *testing.T) {
	testtier.RequireIntegration(t)
	const rowCount, deletedCount = 12_000, 4000
	x, c := newIndex(t, newConfig(t, 32, 64<<20)), newCatalog(rowCount, 32)
	c.fillIndex(t, x, true)
	nearest, err := x.Search(t.Context(), SearchRequest{
		Scope: fullScope, Embedding: c.centers[0], Limit: deletedCount, Exact: true,
	})
	require.NoError(t, err)
	var deletes []Change
	for _, candidate := range nearest {
		deletes = append(deletes, Change{Key: candidate.Key, Deleted: true})
	}
	require.NoError(t, x.Apply(deletes))
	// Every query is now from the deleted cluster.
	c.centers = c.centers[:1]
	unfiltered := c.getSearchCases()[0]
	require.GreaterOrEqual(t, c.measureRecall(t, x, unfiltered, 50), 0.97)
	for !x.Reclaim(time.Second) {
		continue
	}
	require.GreaterOrEqual(t, c.measureRecall(t, x, unfiltered, 50), 0.97)
}
