package hnsw

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/test/testtier"
)

// countEdgesTo returns the edges from live slots to targets, on all layers.
func (f *fixture) countEdgesTo(targets []uint32) (count int) {
	for _, slot := range f.liveSlots {
		for layer := range f.edges.getLevel(slot) + 1 {
			for _, target := range f.edges.getRow(slot, layer).loadTargets(new(edgeBuffer)) {
				count += convertToInt(slices.Contains(targets, target))
			}
		}
	}
	return count
}

// addDistantEdges adds edges to target from random slots, most of which a local sweep misses.
func (f *fixture) addDistantEdges(target uint32) {
	w := f.workers[0]
	for i, source := range f.pickRandomSlots(40) {
		if i%4 == 0 && w.canAdopt(source, target) {
			w.tryAdopt(source, target)
		} else if source != target {
			w.addEdgeIfRoom(source, min(f.edges.getLevel(source), f.edges.getLevel(target)), target)
		}
	}
}

func TestLocalSweepRepairsNearlyAllEdges(t *testing.T) {
	f := newFixture(t, newConfig(vector.Cosine, 32))
	f.insertGenerated(16 * maxSlotsPerTombstone)
	edgeCount, staleCount := 0, 0
	for range 10 {
		deleted := f.pickRandomSlots(10)
		f.deleteSlots(deleted)
		edgeCount += f.countEdgesTo(deleted)
		f.reclaimAll()
		require.True(t, f.sweep.isLocal)
		staleCount += f.countEdgesTo(deleted)
	}
	t.Logf("%d of %d edges are stale", staleCount, edgeCount)
	require.Less(t, staleCount, edgeCount/20)
	require.Equal(t, 100, f.GetStats().FreeCount)
	f.requireHealthy(0.95)
}

func TestFullSweepRemovesEdgesToFreeSlots(t *testing.T) {
	f := newFixture(t, newConfig(vector.Cosine, 32))
	f.insertGenerated(3 * maxSlotsPerTombstone)
	deleted := f.pickRandomSlots(1)
	f.addDistantEdges(deleted[0])
	f.deleteSlots(deleted)
	f.reclaimAll()
	require.Positive(t, f.countEdgesTo(deleted), "the sweep of one tombstone scanned every row")

	f.deleteSlots(f.pickRandomSlots(100))
	f.reclaimAll()
	require.Zero(t, f.countEdgesTo(deleted))
	require.False(t, f.sweep.hasStaleEdges.Load())
	f.requireHealthy(0.95)
}

func TestSearchDoesNotReadFreeSlot(t *testing.T) {
	f := newFixture(t, newConfig(vector.Cosine, 32))
	f.insertGenerated(3 * maxSlotsPerTombstone)
	deleted := f.pickRandomSlots(1)
	query := f.embeddings[deleted[0]]
	f.addDistantEdges(deleted[0])
	f.deleteSlots(deleted)
	// A search that measures the slot counts it as a tombstone.
	isSlotSkipped := func() bool {
		searcher := f.AcquireSearcher(query)
		defer searcher.Release()
		_, complete := searcher.Search(nil, len(f.liveSlots), 1)
		return complete
	}
	require.False(t, isSlotSkipped())
	olderSearcher := f.AcquireSearcher(query)
	for f.sweep.getPhase() != phaseDrain {
		require.False(t, f.Reclaim(0))
	}
	require.True(t, isSlotSkipped())
	olderSearcher.Release()
	f.reclaimAll()
	require.True(t, isSlotSkipped())
}

func TestStaleEdgesKeepInvariantsUnderQueries(t *testing.T) {
	testtier.RequireIntegration(t)
	for _, dimensions := range []int{2, 16} {
		f := newFixture(t, newConfig(vector.L2, dimensions))
		f.insertGenerated(3 * maxSlotsPerTombstone)
		f.startQueries()
		for step := range 300 {
			deleted := f.pickRandomSlots(2)
			if step%10 == 0 {
				deleted[0], _ = f.getEntries()
			}
			f.addDistantEdges(deleted[0])
			f.deleteSlots(deleted)
			for range step % 6 {
				f.Reclaim(0)
			}
			f.insertGenerated(step % 4)
			if step%7 == 0 {
				requireInvariants(t, f.Graph)
			}
			f.reclaimAll()
			require.True(t, f.sweep.isLocal)
		}
		f.requireHealthy(0.95)
		require.Len(t, searchGraph(f.Graph, f.clusters[0][0], 10_000), len(f.liveSlots))
	}
}
