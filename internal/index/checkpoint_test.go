package index

import (
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/index/itemlog/itemlogtest"
	"github.com/lagbound/lagbound/test/testtier"
)

// useSmallSlices makes slices and segments hold at most 8 KiB. The test must not be parallel.
func useSmallSlices(t *testing.T) {
	failpoint.VaryHook = func(normal, minimum int64) int64 { return max(minimum, min(normal, 8<<10)) }
	t.Cleanup(func() { failpoint.VaryHook = nil })
}

// Each round saves a checkpoint during changes. Some abandon one first, and some restart from it.
func TestFuzzyCheckpointAndReplayGiveExactState(t *testing.T) {
	testtier.RequireIntegration(t)
	useSmallSlices(t)
	for seed, keyCount := range []int{1500, 1500, 300, 40, 1500, 6000} {
		config, directory := newListConfig(t, 8, 64<<20), itemlogtest.NewDirectory()
		x, m := newIndex(t, config), newModel(uint64(seed), config.Schema, keyCount)
		require.NoError(t, x.Apply(m.generateChanges(2*keyCount, 10)))
		m.requireSameRows(t, loadCheckpoint(t, config, saveCheckpoint(t, x, directory, func() {})))
		var replay []Change
		changeIndex := func() {
			changes := m.generateChanges(m.IntN(60), 35)
			replay = append(replay, changes...)
			require.NoError(t, x.Apply(changes))
			reclaimAll(x)
		}
		for range 12 {
			require.NoError(t, x.Apply(m.generateChanges(m.IntN(keyCount/5), 20)))
			if m.IntN(3) == 0 {
				_, _ = x.BeginCheckpoint().WriteLogs(directory, func(work func() error) error {
					if m.IntN(8) == 0 {
						return errors.New("abandoned")
					}
					return work()
				})
			}
			replay = nil
			saved := saveCheckpoint(t, x, directory, changeIndex)
			if m.IntN(2) == 0 {
				continue
			}
			x = loadCheckpoint(t, config, saved)
			requireValidStructure(t, x)
			for changes := range slices.Chunk(replay, 1+m.IntN(300)) {
				require.NoError(t, x.Apply(changes))
			}
			fillCells(t, x)
			m.requireSameRows(t, x)
			m.requireSameAnswers(t, x, 5)
		}
		m.requireSameRows(t, loadCheckpoint(t, config, saveCheckpoint(t, x, directory, func() {})))
	}
}

func TestKeyCapturedTwiceIsLoadedOnce(t *testing.T) {
	config := newConfig(t, 4, 16<<20)
	x, c := newIndex(t, config), newCatalog(100, 4)
	first, second := c.generateListing(0, true), c.generateListing(1, true)
	require.NoError(t, x.Apply([]Change{first}))
	directory := writeCheckpoint(t, x, func() {}).directory
	require.NoError(t, x.Apply([]Change{second}))
	// The first key moves to the second one's row, which is the only row in the next checkpoint.
	recreated := c.generateListing(0, true)
	replay := []Change{{Key: first.Key, Deleted: true}, {Key: second.Key, Deleted: true}, recreated}
	remaining := replay
	loaded := loadCheckpoint(t, config, saveCheckpoint(t, x, directory, func() {
		for ; len(remaining) > 0; remaining = remaining[1:] {
			require.NoError(t, x.Apply(remaining[:1]))
		}
	}))
	require.Equal(t, [2]int{1, 2}, [2]int{loaded.table.GetRowCount(), loaded.table.GetRowLimit()})
	requireValidStructure(t, loaded)
	require.NoError(t, loaded.Apply(replay))
	comparison, err := loaded.compareRecord(recreated.Key, recreated.Version, recreated.Fields, recreated.Embedding)
	require.NoError(t, err)
	require.Equal(t, Equal, comparison)

	// The discarded copy must not outlast the key's delete.
	require.NoError(t, loaded.Apply(replay[:1]))
	require.Zero(t, loadCheckpoint(t, config, saveCheckpoint(t, loaded, directory, func() {})).GetStats().RowCount)
}

func TestSavedValuesOfAReplacedFieldAreIgnored(t *testing.T) {
	config := newConfig(t, 4, 16<<20)
	x := newIndex(t, config)
	newCatalog(500, 4).fillIndex(t, x, false)
	directory := writeCheckpoint(t, x, func() {}).directory
	require.NoError(t, x.SetFields(nil))
	require.NoError(t, x.SetFields(config.Schema.Fields))
	require.NoError(t, x.Apply([]Change{newCatalog(500, 4).generateListing(7, false)}))
	for range 2 {
		x = loadCheckpoint(t, config, saveCheckpoint(t, x, directory, func() {}))
		count, err := x.Count(t.Context(), newScope(newRangeCondition(priceField, math.MinInt64, math.MaxInt64)))
		require.NoError(t, err)
		require.EqualValues(t, 1, count)
	}
}

func TestCheckpointWritesFollowTheChanges(t *testing.T) {
	const rowCount = 6000
	config := newConfig(t, 64, 64<<20)
	x, c := newIndex(t, config), newCatalog(rowCount, 64)
	c.fillIndex(t, x, true)
	fillCells(t, x)
	saved := writeCheckpoint(t, x, func() {})
	measureCheckpoint := func() int {
		return int(itemlogtest.MeasureWrites(t, saved.directory, func() {
			saved = saveCheckpoint(t, x, saved.directory, func() {})
		}))
	}
	require.Zero(t, measureCheckpoint())
	require.NoError(t, x.Apply([]Change{c.generateListing(5, false)}))
	require.InDelta(t, 100, measureCheckpoint(), 60)
	require.NoError(t, x.Apply([]Change{c.generateListing(6, true)}))
	require.InDelta(t, 600, measureCheckpoint(), 400)

	loaded := loadCheckpoint(t, config, saved)
	requireValidStructure(t, loaded)
	require.False(t, loaded.GetStats().LacksCells)
	for row := range uint32(rowCount) {
		require.Equal(t, inspect(x).Partition.GetCell(row), inspect(loaded).Partition.GetCell(row))
	}
	x = loaded
	require.Zero(t, measureCheckpoint())
}

func TestDamagedManifestNeverPanicsOrLeaks(t *testing.T) {
	config := newConfig(t, 4, 16<<20)
	x := newIndex(t, config)
	require.NoError(t, x.Apply(newModel(4, config.Schema, 30).generateChanges(50, 10)))
	saved := writeCheckpoint(t, x, func() {})
	for i := range saved.manifest {
		damaged := slices.Clone(saved.manifest)
		damaged[i] ^= 1 << (i % 8)
		for _, manifest := range [][]byte{damaged, saved.manifest[:i]} {
			config := newConfig(t, 4, 16<<20)
			loaded, err := Load(config, saved.directory, manifest)
			require.NotErrorIs(t, err, concurrent.ErrPanic)
			if err == nil {
				requireValidStructure(t, loaded)
				loaded.Close()
			}
			require.Zero(t, config.Budget.Used())
		}
	}
}
