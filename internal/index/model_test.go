package index

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIndexAgreesWithModel(t *testing.T) {
	for seed, keyCount := range []int{3, 150, 700, 12000} {
		t.Run(fmt.Sprintf("%d keys", keyCount), func(t *testing.T) {
			t.Parallel()
			config := newConfig(t, 8, 64<<20)
			x, m := newIndex(t, config), newModel(uint64(seed), config.Schema, keyCount)
			for _, deletePercent := range []int{0, 30, 95, 10} {
				for range 8 {
					require.NoError(t, x.Apply(m.generateChanges(1+m.IntN(keyCount/3+8), deletePercent)))
					x.Reclaim(time.Millisecond)
				}
				m.requireSameRows(t, x)
				m.requireSameAnswers(t, x, min(100, 200_000/keyCount))
			}
			x.Close()
			require.Zero(t, config.Budget.Used())
		})
	}
}

func TestFuzzyCheckpointAndReplayGiveExactState(t *testing.T) {
	for seed := range uint64(6) {
		config := newConfig(t, 8, 64<<20)
		x, m := newIndex(t, config), newModel(seed, config.Schema, 1500)
		require.NoError(t, x.Apply(m.generateChanges(2000, 10)))
		m.requireSameRows(t, loadCheckpoint(t, config, writeCheckpoint(x, 1<<20, func() {})))
		var replay []Change
		data := writeCheckpoint(x, 8<<10, func() {
			changes := m.generateChanges(m.IntN(60), 35)
			replay = append(replay, changes...)
			require.NoError(t, x.Apply(changes))
			reclaimAll(x)
		})
		loaded := loadCheckpoint(t, config, data)
		requireValidStructure(t, loaded)
		for changes := range slices.Chunk(replay, 1+m.IntN(300)) {
			require.NoError(t, loaded.Apply(changes))
		}
		m.requireSameRows(t, loaded)
		m.requireSameAnswers(t, loaded, 10)
	}
}

func TestKeyCapturedTwiceIsLoadedOnce(t *testing.T) {
	config := newConfig(t, 4, 16<<20)
	x, c := newIndex(t, config), newCatalog(100, 4)
	first := c.generateListing(0, true)
	require.NoError(t, x.Apply([]Change{first, c.generateListing(1, true)}))
	// The first key's row goes to another key, and the first key to a later row.
	recreated := c.generateListing(0, true)
	replay := []Change{{Key: first.Key, Deleted: true}, c.generateListing(2, true), recreated}
	sliceCount := 0
	data := writeCheckpoint(x, 1, func() {
		if sliceCount++; sliceCount == 2 {
			for _, change := range replay {
				require.NoError(t, x.Apply([]Change{change}))
			}
		}
	})
	loaded := loadCheckpoint(t, config, data)
	require.Equal(t, [2]int{2, 3}, [2]int{loaded.table.GetRowCount(), loaded.table.GetRowLimit()})
	requireValidStructure(t, loaded)
	require.NoError(t, loaded.Apply(replay))
	comparison, err := loaded.Compare(recreated.Key, recreated.Version, recreated.Fields, recreated.Embedding)
	require.NoError(t, err)
	require.Equal(t, Equal, comparison)
}
