package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/capacity"
	"github.com/lagbound/lagbound/internal/index/vectorindex"
)

// createListings applies the listings from number start up to end, in batches.
func createListings(t *testing.T, x *Index, c *catalog, start, end int) {
	t.Helper()
	for start < end {
		var changes []Change
		for ; start < end && len(changes) < 500; start++ {
			changes = append(changes, c.generateListing(start, true))
		}
		require.NoError(t, x.Apply(changes))
	}
}

func deleteFirstListings(t *testing.T, x *Index, count int) {
	t.Helper()
	var changes []Change
	for number := range count {
		changes = append(changes, Change{Key: getKey(number), Deleted: true})
	}
	require.NoError(t, x.Apply(changes))
}

func newFullIndex(t *testing.T) (*Index, *catalog) {
	t.Helper()
	config := newConfig(t, 8, 7<<20)
	// The deletes of such large rows leave room for the cells without a sweep.
	config.ReservedBytesPerRecord = 256
	x, c := newIndex(t, config), newCatalog(1000, 8)
	for stats := x.GetStats(); stats.RowCount < stats.RecordCapacity; stats = x.GetStats() {
		createListings(t, x, c, stats.RowCount, min(stats.RowCount+500, stats.RecordCapacity))
	}
	return x, c
}

func runUntilIdle(t *testing.T, runSlice func() (bool, error)) {
	t.Helper()
	for hasWorked := true; hasWorked; {
		var err error
		hasWorked, err = runSlice()
		require.NoError(t, err)
	}
}

func TestDeletesFromAFullIndexKeepItsSpareSlots(t *testing.T) {
	t.Parallel()
	x, c := newFullIndex(t)
	full := x.GetStats()
	dropCells(t, x)
	deleteFirstListings(t, x, full.RowCount/14)
	require.Equal(t, full.SpareSlotCount, x.GetStats().SpareSlotCount)

	// The cells return before the sweep ends.
	deleteFirstListings(t, x, full.RowCount-vectorindex.MinCellEmbeddings-100)
	runUntilIdle(t, x.Compact)
	fillCells(t, x)
	require.NotNil(t, inspect(x).Partition)
	createListings(t, x, c, full.RowCount, full.RowCount+full.SpareSlotCount)
	require.GreaterOrEqual(t, x.GetStats().RecordCapacity, full.RecordCapacity)
	requireValidStructure(t, x)
}

func TestCompactionLeavesSpareSlotsUntilTheSweepEnds(t *testing.T) {
	t.Parallel()
	x, c := newFullIndex(t)
	full := x.GetStats()
	// After this churn the graph cannot grow, and its lowest slots are free.
	deleteFirstListings(t, x, full.SpareSlotCount)
	createListings(t, x, c, full.RowCount, full.RowCount+full.SpareSlotCount)
	reclaimAll(x)

	deleteFirstListings(t, x, full.RowCount*3/4)
	runUntilIdle(t, x.Compact)
	require.Greater(t, x.GetStats().SpareSlotCount, full.SpareSlotCount/2)

	for x.GetStats().TombstoneCount > 0 {
		reclaimAll(x)
		runUntilIdle(t, x.Compact)
	}
	require.Equal(t, capacity.AddTombstoneSlack(x.GetStats().RowCount), inspect(x).Graph.GetStats().SlotCount)
}
