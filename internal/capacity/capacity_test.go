package capacity

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	budgetBytes, reserveBytes         = 320_000_000, maxValueReserveBytes
	rowBytes, entryBytes, cachedBytes = 93, 100, 50
	// A record takes a row, and an entry with the slack for tombstones.
	recordBytes = rowBytes + entryBytes*(100+TombstonePercent)/100
)

func newGraphFootprint(lacksCache bool) Footprint {
	footprint := Footprint{EstimateArrayBytes: func(_, entryLimit int) int64 { return entryBytes * int64(entryLimit) }}
	if !lacksCache {
		footprint.Cache.EstimateBytes = func(rowCount int) int64 { return cachedBytes * int64(rowCount) }
	}
	return footprint
}

// newModel returns an index whose first footprint is that of the columns.
func newModel(rowCount int, others ...Footprint) *Model {
	columns := Footprint{
		EstimateArrayBytes: func(rowLimit, _ int) int64 { return rowBytes * int64(rowLimit) }, MaxEntryCount: 1 << 24,
	}
	return &Model{
		BudgetBytes: budgetBytes, RowCount: rowCount, RowLimit: rowCount, Footprints: append([]Footprint{columns}, others...),
	}
}

func TestRecordCapacitySumsTheStructuresAndTheirCaches(t *testing.T) {
	for expectedRecordBytes, model := range map[int]*Model{
		rowBytes:                               newModel(0),
		recordBytes:                            newModel(0, newGraphFootprint(true)),
		recordBytes + cachedBytes:              newModel(0, newGraphFootprint(false)),
		2*recordBytes - rowBytes + cachedBytes: newModel(0, newGraphFootprint(true), newGraphFootprint(false)),
	} {
		limits := model.ComputeLimits(0)
		require.InDelta(t, (budgetBytes-reserveBytes)/expectedRecordBytes, limits.RecordCapacity, 1)
		require.InDelta(t, expectedRecordBytes, limits.RowBytes, 1)
	}
}

func TestSmallestEntryLimitBoundsTheRecordCapacity(t *testing.T) {
	model := newModel(0, newGraphFootprint(true))
	model.Footprints[1].MaxEntryCount = AddTombstoneSlack(1000)
	require.Equal(t, 1000, model.ComputeLimits(0).RecordCapacity)
}

func TestLimitsNeverOfferMoreThanTheBudget(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		model := newModel(random.IntN(400_000), newGraphFootprint(false))
		model.RowLimit += random.IntN(200_000)
		columns, graph := &model.Footprints[0], &model.Footprints[1]
		columns.ValueBytes, graph.EntryLimit = random.Int64N(budgetBytes/4), random.IntN(800_000)
		withheldBytes := random.Int64N(10 << 20)
		limits := model.ComputeLimits(withheldBytes)
		computeUsedBytes := func(count int) int64 {
			return columns.ValueBytes + withheldBytes + int64(rowBytes*max(count, model.RowLimit)+
				entryBytes*max(AddTombstoneSlack(count), graph.EntryLimit)+cachedBytes*count)
		}
		require.LessOrEqual(t, computeUsedBytes(limits.RecordCapacity)+reserveBytes, model.BudgetBytes)
		require.Greater(t, computeUsedBytes(limits.RecordCapacity+1)+reserveBytes, model.BudgetBytes)
		require.LessOrEqual(t, computeUsedBytes(model.RowCount)+limits.KeywordBytesAvailable, model.BudgetBytes)

		restore, shard := model.ComputeRestoreLimits(withheldBytes), limits.ComputeShardLimits(0.25, false, 0)
		require.Greater(t, restore.RecordCapacity, limits.RecordCapacity)
		require.Greater(t, restore.KeywordBytesAvailable, limits.KeywordBytesAvailable)
		require.LessOrEqual(t, computeUsedBytes(4*int(shard.RecordLimit))+4*int64(shard.KeywordBytes), model.BudgetBytes)
	}
}

func TestDroppedCacheLeavesItsMemoryToValues(t *testing.T) {
	model := newModel(1000, newGraphFootprint(false))
	before := model.ComputeLimits(0)
	model.Footprints[1].Cache.IsDropped = true
	after := model.ComputeLimits(0)
	require.Equal(t, before.KeywordBytesAvailable+1000*cachedBytes, after.KeywordBytesAvailable)
	require.Equal(t, before.RecordCapacity, after.RecordCapacity)
}

func TestRowsBeyondTheCapacityKeepTheirSpareEntries(t *testing.T) {
	const rowCount = budgetBytes / recordBytes
	model := newModel(rowCount, newGraphFootprint(true))
	require.Less(t, model.ComputeLimits(0).RecordCapacity, rowCount)
	require.Equal(t, AddTombstoneSlack(rowCount)-rowCount, model.CountSpareEntries(rowCount, 0, AllCaches))
}

func TestBackfillThatIsInUseMayTakeTheReserve(t *testing.T) {
	limits := Limits{KeywordReserveBytes: reserveBytes, ExcessBytes: maxBackfillReserveBytes / 2}
	require.True(t, limits.MustSuspendBackfill(false))
	require.False(t, limits.MustSuspendBackfill(true))
	limits.ExcessBytes++
	require.True(t, limits.MustSuspendBackfill(true))
}

func TestRestoreLimitAllowsUnevenShardsWithinTheNodeCapacity(t *testing.T) {
	require.InDelta(t, 1050, computeRestoreLimit(900, 2000), 0.01)
	require.InDelta(t, 950, computeRestoreLimit(900, 950), 0.01)
	require.Zero(t, computeRestoreLimit(900, -10))
}

func TestRestoreLeavesTheWithheldMemory(t *testing.T) {
	const withheldBytes = budgetBytes / 4
	model := newModel(1000, newGraphFootprint(false))
	whole, reduced := model.ComputeRestoreLimits(0), model.ComputeRestoreLimits(withheldBytes)
	require.InEpsilon(t, 0.75, float64(reduced.RecordCapacity)/float64(whole.RecordCapacity), 0.02)
	require.LessOrEqual(t, reduced.KeywordBytesAvailable, whole.KeywordBytesAvailable-withheldBytes)
}
