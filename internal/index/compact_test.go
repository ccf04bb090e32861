package index

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/capacity"
	"github.com/lagbound/lagbound/internal/index/itemlog/itemlogtest"
	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/internal/index/vectorindex/planner"
	"github.com/lagbound/lagbound/test/testtier"
)

// forceCompaction runs up to sliceCount slices, whether or not a compaction is due. It reports whether work is left.
func forceCompaction(t testing.TB, x *Index, sliceCount int) (hasWorked bool) {
	for x.isCompacting = true; x.isCompacting && sliceCount > 0; sliceCount-- {
		var err error
		hasWorked, err = x.Compact()
		require.NoError(t, err)
	}
	return hasWorked
}

func compactAndReclaim(t testing.TB, x *Index) {
	for forceCompaction(t, x, 100) || x.GetStats().TombstoneCount > 0 {
		x.Reclaim(time.Second)
	}
}

// Rounds alternately fill and purge the index. Compactions stop at any point, and are also attempted during checkpoints.
func TestCompactionKeepsExactStateAcrossCheckpoints(t *testing.T) {
	testtier.RequireIntegration(t)
	useSmallSlices(t)
	for seed, keyCount := range []int{40, 700, 5000, 16000} {
		config, directory := newListConfig(t, 8, 64<<20), itemlogtest.NewDirectory()
		x, m := newIndex(t, config), newModel(uint64(seed), config.Schema, keyCount)
		var replay []Change
		applyChanges := func(count, deletePercent int) {
			changes := m.generateChanges(count, deletePercent)
			replay = append(replay, changes...)
			require.NoError(t, x.Apply(changes))
			forceCompaction(t, x, m.IntN(3+keyCount/100))
			x.Reclaim(time.Duration(m.IntN(2)) * time.Second)
		}
		for _, deletePercent := range []int{0, 95, 50, 0, 70, 100, 100, 5} {
			for range 6 {
				applyChanges(keyCount/3, deletePercent)
			}
			if m.IntN(2) == 0 {
				compactAndReclaim(t, x)
				require.Equal(t, len(m.rows), x.table.GetRowLimit())
				require.LessOrEqual(t, inspect(x).Graph.GetStats().SlotCount, max(1, capacity.AddTombstoneSlack(len(m.rows))))
			}
			m.requireSameRows(t, x)
			m.requireSameAnswers(t, x, 3)
			replay = nil
			loaded := loadCheckpoint(t, config, saveCheckpoint(t, x, directory, func() { applyChanges(m.IntN(3), 50) }))
			require.NoError(t, loaded.Apply(replay))
			m.requireSameRows(t, loaded)
			if m.IntN(2) == 0 {
				x = loaded
			}
		}
	}
}

// A compaction changes no record, so every answer is exact and every structure check finds nothing.
func TestRandomReadsAndChecksAreExactDuringCompaction(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for seed := range uint64(3) {
		config := newListConfig(t, 8, 64<<20)
		x, m := newIndex(t, config), newModel(seed, config.Schema, []int{500, 4000, 12000}[seed%3])
		require.NoError(t, x.Apply(m.generateChanges(2*m.keyCount, 0)))
		fillCells(t, x)
		require.NoError(t, x.Apply(m.generateChanges(m.keyCount, 90)))
		hasMoreWork := true
		m.beforeSlice = func() {
			hasMoreWork = forceCompaction(t, x, 1+m.IntN(2)) || x.GetStats().TombstoneCount > 0
			x.Reclaim(0)
		}
		for hasMoreWork {
			m.requireSameAnswers(t, x, m.IntN(3))
			duplicateCount, unreachableCount, corruptCount := x.CheckStructure(m.beforeSlice)
			require.Equal(t, [3]int{}, [3]int{duplicateCount, unreachableCount, corruptCount}, "seed %d", seed)
		}
		m.requireSameRows(t, x)
		require.Equal(t, len(m.rows), x.table.GetRowLimit())
	}
}

func TestCompactedIndexIsAsSmallAsANewOne(t *testing.T) {
	testtier.RequireIntegration(t)
	testtier.SkipUnderRaceDetector(t)
	t.Parallel()
	const rowCount = 30000
	config, newIndexConfig, c := newConfig(t, 16, 32<<20), newConfig(t, 16, 32<<20), newCatalog(rowCount, 16)
	x, reference := newIndex(t, config), newIndex(t, newIndexConfig)
	var creates, kept, deletes []Change
	for i := range rowCount {
		create := c.generateListing(i, true)
		create.Fields = record.Fields{}.AppendPatched(create.Fields,
			record.Fields{}.Append(sellerField, record.NewKeyword(fmt.Sprintf("%100d", i))))
		creates = append(creates, create)
		if i%10 == 9 {
			kept = append(kept, create)
		} else {
			deletes = append(deletes, Change{Key: create.Key, Deleted: true})
		}
	}
	require.NoError(t, reference.Apply(kept))
	for changes := range slices.Chunk(slices.Concat(creates, deletes), 1000) {
		require.NoError(t, x.Apply(changes))
	}
	require.True(t, x.isCompactionDue())
	compactAndReclaim(t, x)
	require.False(t, x.isCompactionDue())
	require.InEpsilon(t, newIndexConfig.Budget.Used(), config.Budget.Used(), 0.05)
	require.InEpsilon(t, reference.GetStats().RecordCapacity, x.GetStats().RecordCapacity, 0.01)
	require.InEpsilon(t, reference.GetStats().KeywordBytesAvailable, x.GetStats().KeywordBytesAvailable, 0.01)
	loaded := loadCheckpoint(t, config, writeCheckpoint(t, x, func() {}))
	require.LessOrEqual(t, loaded.config.Budget.Used(), config.Budget.Used())
}

// newFragmentedFixture returns a fixture whose rows, slots and keywords all follow deleted ones.
func newFragmentedFixture(t *testing.T) editFixture {
	f := editFixture{catalog: newCatalog(stableCount, 4), index: newIndex(t, newConfig(t, 4, 64<<20))}
	var changes, deletes []Change
	// The edited rows get the highest numbers, so they move first.
	for number := 2*stableCount - 1; number >= 0; number-- {
		change := f.generateListing(number, true)
		if number >= stableCount {
			change.Fields = record.Fields{}.Append(categoryField, record.NewKeyword(fmt.Sprint("deleted", number%200)))
			deletes = append(deletes, Change{Key: change.Key, Deleted: true})
		}
		changes = append(changes, change)
	}
	for _, batch := range [][]Change{changes, f.generateEdits(true), deletes} {
		require.NoError(t, f.index.Apply(batch))
		fillCells(t, f.index)
	}
	reclaimAll(f.index)
	return f
}

func TestRowsMovedBetweenSlicesAreReturnedOnce(t *testing.T) {
	testtier.RequireIntegration(t)
	testtier.SkipUnderRaceDetector(t)
	t.Parallel()
	for _, sliceCount := range []int{1, 3, 11} {
		f, hasMoreWork := newFragmentedFixture(t), true
		for hasMoreWork {
			f.checkReads(editingContext{t.Context(), func() { hasMoreWork = forceCompaction(t, f.index, sliceCount) }}, t)
		}
		require.Equal(t, stableCount, f.index.table.GetRowLimit())
		requireValidStructure(t, f.index)
	}
}

// beginReadWithEdit returns a reader of scope that calls edit between its first two slices after begin.
func (f editFixture) beginReadWithEdit(t *testing.T, scope Scope, edit func()) *rowtable.Reader {
	sliceCount := 0
	r, err := f.index.rows.OpenReader(editingContext{t.Context(), func() {
		sliceCount++
		if sliceCount == 3 {
			edit()
		}
	}}, &scope, 0)
	require.NoError(t, err)
	t.Cleanup(r.Close)
	require.NoError(t, r.BeginDistinct(scope, func() error {
		r.Matcher.Estimate()
		return nil
	}))
	return r
}

func TestWalkDoesNotCountMovedRowsTwice(t *testing.T) {
	testtier.RequireIntegration(t)
	testtier.SkipUnderRaceDetector(t)
	t.Parallel()
	f := newFragmentedFixture(t)
	r := f.beginReadWithEdit(t, newScope(newRangeCondition(expiresField, 0, stableCount/2)), func() {
		compactAndReclaim(t, f.index)
	})
	count, err := r.CountDistinctRows(rowtable.CollectionPlan{Walk: r.Matcher.NewCandidateWalk(nil)})
	require.NoError(t, err)
	require.Equal(t, stableCount/2, count)
}

func TestCellSearchFindsRowsWhoseKeywordMoves(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newFragmentedFixture(t)
	request := SearchRequest{Embedding: []float32{-editedOffset, 0, 0, 0}, Limit: editedCount}
	s := inspect(f.index).NewSearch(f.beginReadWithEdit(t, editedScope, func() { forceCompaction(t, f.index, 1) }), &request)
	*s.Plan = planner.Search{Dimensions: 4, RowCount: stableCount, MatchCount: editedCount, Limit: editedCount}
	searcher := inspect(f.index).Graph.AcquireSearcher(request.Embedding)
	defer searcher.Release()
	complete, err := s.SearchCells(searcher, nil)
	require.NoError(t, err)
	require.True(t, complete)
	require.Len(t, s.GetResults(), editedCount)
}

func TestScanFollowsRowsThatMoveBehindIt(t *testing.T) {
	testtier.RequireIntegration(t)
	testtier.SkipUnderRaceDetector(t)
	t.Parallel()
	f := newFragmentedFixture(t)
	r := f.beginReadWithEdit(t, fullScope, func() { compactAndReclaim(t, f.index) })
	isSeen := map[record.Key]bool{}
	require.NoError(t, r.ScanRows(func(rows []uint32) {
		for _, row := range rows {
			require.False(t, isSeen[f.index.table.GetKey(row)])
			isSeen[f.index.table.GetKey(row)] = true
		}
	}))
	require.Len(t, isSeen, stableCount)
	require.Equal(t, stableCount, f.index.table.GetRowLimit())
}

func TestConcurrentReadsAndCompaction(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newFragmentedFixture(t)
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for range 20 {
				f.checkReads(t.Context(), t)
			}
		})
	}
	compactAndReclaim(t, f.index)
	readers.Wait()
	requireValidStructure(t, f.index)
}

// The graph's slices run beside the writer, so the abort may come at any moment.
func TestCheckpointAfterAnAbortedOneIsExact(t *testing.T) {
	testtier.RequireIntegration(t)
	useSmallSlices(t)
	const keyCount = 5000
	config, directory := newListConfig(t, 8, 64<<20), itemlogtest.NewDirectory()
	x, m := newIndex(t, config), newModel(1, config.Schema, keyCount)
	for round := range 6 {
		require.NoError(t, x.Apply(m.generateChanges(2*keyCount, 0)))
		saveCheckpoint(t, x, directory, func() {})
		require.NoError(t, x.Apply(m.generateChanges(keyCount/2, 80)))
		var writer sync.WaitGroup
		startCompaction := sync.OnceFunc(func() {
			writer.Go(func() {
				x.isCompacting = true
				_, _ = x.ReleaseMemory()
				compactAndReclaim(t, x)
			})
		})
		checkpoint := x.BeginCheckpoint()
		checkpoint.RunBesideWriter = func(copySlice func() error) error {
			startCompaction()
			return copySlice()
		}
		_, err := checkpoint.WriteLogs(directory, func(copySlice func() error) error {
			if round%2 == 0 {
				startCompaction()
			}
			writer.Wait()
			return copySlice()
		})
		writer.Wait()
		require.ErrorIs(t, err, ErrCheckpointAborted)
		require.Equal(t, len(m.rows), x.table.GetRowLimit())
		m.requireSameRows(t, loadCheckpoint(t, config, saveCheckpoint(t, x, directory, func() {})))
	}
}
