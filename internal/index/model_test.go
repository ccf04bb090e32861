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
				m.requireSameAnswers(t, x, 40)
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
