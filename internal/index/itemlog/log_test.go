package itemlog_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/faultinject"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/index/itemlog"
	"github.com/lagbound/lagbound/internal/index/itemlog/itemlogtest"
	"github.com/lagbound/lagbound/test/testtier"
)

const itemCount, itemBytes, refreshFactor = 2000, 256, 2

type testArray struct {
	t       *testing.T
	random  *rand.Rand
	items   []string
	changes itemlog.ChangeSet
	skips   itemlog.SkipCounts
	// omitsSkips makes the array a source without Skips.
	omitsSkips bool
	log        itemlog.Log
	writer     itemlog.Writer
	// manifest and savedItems are those of the last successful checkpoint.
	manifest   []byte
	savedItems []string
}

func newArray(t *testing.T, fs vfs.FS) *testArray {
	failpoint.VaryHook = func(_, minimum int64) int64 { return minimum }
	t.Cleanup(func() { failpoint.VaryHook = nil })
	a := &testArray{t: t, random: rand.New(rand.NewPCG(1, 2)), items: make([]string, 0, itemCount)}
	a.writer = itemlog.Writer{
		Directory: itemlog.Directory{FS: fs, Path: "/segments"}, TakeTurn: itemlogtest.RunBeforeTurns(func() {}),
	}
	require.NoError(t, a.changes.Initialize(memory.NewBudget("changes", 1<<20), itemCount))
	t.Cleanup(a.changes.Close)
	require.NoError(t, a.changes.Grow(itemCount))
	require.NoError(t, a.skips.Initialize(memory.NewBudget("skips", 1<<20), itemCount, itemBytes))
	t.Cleanup(a.skips.Close)
	require.NoError(t, a.skips.Grow(itemCount))
	return a
}

func (a *testArray) addItems(count int) {
	for range count {
		a.items = append(a.items, "")
		a.changeItem(len(a.items) - 1)
	}
}

func newSavedArray(t *testing.T, fs vfs.FS) *testArray {
	a := newArray(t, fs)
	a.addItems(itemCount)
	require.NoError(t, a.saveCheckpoint())
	return a
}

func (a *testArray) changeItem(number int) {
	a.items[number] = fmt.Sprintf("%*d", itemBytes, a.random.Int())
	a.changes.Add(uint32(number))
}

func (a *testArray) changeRandomItems(count int) {
	for range count {
		a.changeItem(a.random.IntN(1 + a.random.IntN(len(a.items))))
	}
}

func (a *testArray) writeLog() error {
	changedCount := a.changes.Seal(len(a.items))
	a.writer.Sequence++
	skips := &a.skips
	if a.omitsSkips {
		skips = nil
	}
	return a.writer.Write(&a.log, itemlog.Source{
		ItemCount: len(a.items), Changes: &a.changes, ChangedCount: changedCount, Skips: skips,
		GarbageCount: a.changes.CountSealed(a.log.GetItemCount()), RefreshFactor: refreshFactor,
		AppendItem: func(buffer []byte, number uint32) []byte { return append(buffer, a.items[number]...) },
	})
}

func (a *testArray) saveCheckpoint() error {
	if err := a.writeLog(); err != nil {
		return err
	}
	a.manifest, a.savedItems = a.log.AppendPending(nil), slices.Clone(a.items)
	a.log.Commit()
	a.changes.RemoveSealed()
	return a.writer.Directory.RemoveUnlisted(&a.log)
}

// restart continues from manifest. It does not load the items.
func (a *testArray) restart(manifest []byte) {
	a.log = parseManifest(manifest)
	a.skips.Truncate(0)
	require.NoError(a.t, a.skips.Grow(itemCount))
	ages, err := a.writer.Directory.Read(&a.log, 3, func(_ int, item itemlog.Item) error {
		a.skips.Restore(&item)
		return nil
	})
	require.NoError(a.t, err)
	ages.Close()
}

func parseManifest(manifest []byte) itemlog.Log {
	decoder := wire.NewDecoder(manifest)
	return itemlog.ReadLog(&decoder)
}

func loadItems(fs vfs.FS, manifest []byte) ([]string, error) {
	items, log := make([]string, itemCount), parseManifest(manifest)
	ages, err := itemlog.Directory{FS: fs, Path: "/segments"}.Read(&log, 3, func(_ int, item itemlog.Item) error {
		items[item.Number] = string(item.Content)
		return nil
	})
	ages.Close()
	return items, err
}

func (a *testArray) requireLoadable(fs vfs.FS) {
	items, err := loadItems(fs, a.manifest)
	require.NoError(a.t, err)
	require.True(a.t, slices.Equal(a.savedItems, items[:len(a.savedItems)]))
}

func TestWritesAndSizeStayBounded(t *testing.T) {
	const changesPerCheckpoint, overhead = 20, 1.1
	a := newArray(t, vfs.NewMem())
	a.omitsSkips = true
	// A few changes accompany the growth.
	for range 100 {
		a.addItems(itemCount / 100)
		a.changeRandomItems(1)
		require.NoError(t, a.saveCheckpoint())
	}
	for round := range 300 {
		a.changeRandomItems(changesPerCheckpoint)
		if round%7 == 0 {
			a.restart(a.manifest)
		}
		writtenBytes := itemlogtest.MeasureWrites(t, a.writer.Directory, func() { require.NoError(t, a.saveCheckpoint()) })
		require.Less(t, float64(writtenBytes), overhead*changesPerCheckpoint*itemBytes*(1+refreshFactor))
		_, totalBytes := itemlogtest.MeasureFiles(t, a.writer.Directory)
		require.Less(t, float64(totalBytes), overhead*itemCount*itemBytes*(1+1.0/refreshFactor))
		a.requireLoadable(a.writer.Directory.FS)
	}
}

func TestSkipsHalveTheRefreshesInAboutTheSameSpace(t *testing.T) {
	const roundCount, overhead = 200, 1.05
	for _, changesPerCheckpoint := range []int{40, itemCount / 4} {
		a := newSavedArray(t, vfs.NewMem())
		var writtenCount, changedCount, meanCopies, maxCopies float64
		for round := range roundCount {
			for _, number := range a.random.Perm(itemCount)[:changesPerCheckpoint] {
				a.changeItem(number)
			}
			writtenBytes := itemlogtest.MeasureWrites(t, a.writer.Directory, func() { require.NoError(t, a.saveCheckpoint()) })
			if round%7 == 0 {
				a.restart(a.manifest)
			}
			_, totalBytes := itemlogtest.MeasureFiles(t, a.writer.Directory)
			copies := float64(totalBytes) / (overhead * itemCount * itemBytes)
			meanCopies, maxCopies = meanCopies+copies/roundCount, max(maxCopies, copies)
			writtenCount += float64(writtenBytes) / (overhead * itemBytes)
			changedCount += float64(changesPerCheckpoint)
		}
		t.Logf("%.2f writes per change, %.2f copies, at most %.2f", writtenCount/changedCount, meanCopies, maxCopies)
		require.Less(t, writtenCount/changedCount, 1+refreshFactor/2.0)
		require.Less(t, meanCopies, 1.6)
		require.Less(t, maxCopies, 1.9)
	}
}

func TestSkipsLoseNoItemThroughResizesAbortsAndRestarts(t *testing.T) {
	a := newSavedArray(t, vfs.NewMem())
	for range 600 {
		a.changeRandomItems(a.random.IntN(1 << a.random.IntN(11)))
		switch length := 1 + a.random.IntN(itemCount); {
		case a.random.IntN(15) > 0:
		case length < len(a.items):
			a.changes.Truncate(length, len(a.items))
			require.NoError(t, a.changes.Grow(itemCount))
			a.items = a.items[:length]
		default:
			a.addItems(length - len(a.items))
		}
		if a.random.IntN(5) == 0 {
			require.NoError(t, a.writeLog())
			continue
		}
		require.NoError(t, a.saveCheckpoint())
		if a.requireLoadable(a.writer.Directory.FS); a.random.IntN(10) == 0 {
			a.restart(a.manifest)
		}
	}
}

func TestLastManifestSurvivesErrorsAndPowerLossAtEveryOperation(t *testing.T) {
	testtier.RequireIntegration(t)
	var a *testArray
	disk, roundCount, failureCount := vfs.NewCrashableMem(), 0, 0
	a = newSavedArray(t, faultinject.InterceptFS(disk, func(errorfs.Op) error {
		if a == nil {
			return nil
		}
		a.requireLoadable(disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: a.random.IntN(3) * 40, RNG: a.random}))
		if a.random.IntN(40) == 0 && failureCount < roundCount/2 {
			return errorfs.ErrInjected
		}
		return nil
	}))
	for ; roundCount < 50; roundCount++ {
		a.changeRandomItems(a.random.IntN(50))
		if err := a.saveCheckpoint(); err != nil {
			require.ErrorIs(t, err, errorfs.ErrInjected)
			failureCount++
		}
	}
	require.Greater(t, failureCount, 10)
}

func TestFilesOfDifferentTimesLoadExactlyOrFail(t *testing.T) {
	type moment struct {
		fs       vfs.FS
		manifest []byte
		items    []string
	}
	var moments []moment
	disk := vfs.NewCrashableMem()
	a := newSavedArray(t, disk)
	for round := range 16 {
		// An older manifest is restored, and the history forks.
		if round%4 == 3 {
			old := moments[round-2]
			if _, err := loadItems(disk, old.manifest); err == nil {
				a.restart(old.manifest)
				a.items, a.writer.Sequence = slices.Clone(old.items), a.writer.Sequence-1
			}
		}
		a.changeRandomItems(5)
		require.NoError(t, a.saveCheckpoint())
		moments = append(moments, moment{disk.CrashClone(vfs.CrashCloneCfg{}), a.manifest, a.savedItems})
	}
	failureCount := 0
	for i, manifestSource := range moments {
		for j, segmentSource := range moments {
			if items, err := loadItems(segmentSource.fs, manifestSource.manifest); err != nil && i != j {
				failureCount++
			} else {
				require.Equal(t, manifestSource.items, items)
			}
		}
	}
	require.Positive(t, failureCount)
}

func TestDamagedSegmentFailsToLoad(t *testing.T) {
	disk := vfs.NewCrashableMem()
	a := newSavedArray(t, disk)
	names, err := disk.List("/segments")
	require.NoError(t, err)
	for _, name := range names {
		file, err := disk.Open("/segments/" + name)
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		for _, offset := range []int{a.random.IntN(len(content)), len(content) - 1 - a.random.IntN(12)} {
			flipped := slices.Clone(content)
			flipped[offset] ^= 1 << a.random.IntN(8)
			for _, damaged := range [][]byte{flipped, content[:offset]} {
				clone := disk.CrashClone(vfs.CrashCloneCfg{})
				file, err := clone.Create("/segments/"+name, vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				_, err = file.Write(slices.Clone(damaged))
				require.NoError(t, err)
				_, err = loadItems(clone, a.manifest)
				require.ErrorContains(t, err, name)
			}
		}
	}
}
