package hnsw

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/vector"
)

func TestCoarseSlotsFollowTheirCopies(t *testing.T) {
	f := newFixture(t, newConfig(vector.L2, 64))
	f.insertGenerated(2 * coarseScanLength)
	query := f.addNoise(make([]float32, 64), 1000)
	coarseSlot := f.insertEmbeddings([][]float32{query})[0]
	for range 20 {
		f.insertEmbeddings([][]float32{f.addNoise(query, 1)})
	}
	listCoarseSlots := func() []uint32 {
		searcher := f.AcquireSearcher(query)
		defer searcher.Release()
		require.True(t, searcher.IsNearCenter())
		for {
			if coarse := searcher.ScanCoarseSlots(); !coarse.IsPending {
				return coarse.Slots
			}
		}
	}
	require.Equal(t, []uint32{coarseSlot}, listCoarseSlots())
	f.deleteSlots(slices.Clone(f.liveSlots[:100]))
	f.reclaimAll()
	sources, copies := f.CopyHighestSlots(int(coarseSlot), 64)
	require.Contains(t, listCoarseSlots(), copies[slices.Index(sources, coarseSlot)])
}
