package store

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/storage/datalog"
)

func waitUntilLogIsBelow(t *testing.T, opened *Store, limit uint64) {
	require.Eventually(t, func() bool {
		size := uint64(0)
		for _, segment := range opened.log.ListSegments() {
			size += segment.Size
		}
		concurrent.Signal(opened.maintenance.wakeups)
		return size < limit
	}, waitTimeout, 5*time.Millisecond)
}

func TestGarbageIsFreedUnlessASnapshotNeedsIt(t *testing.T) {
	opened, history := openTestStore(t, vfs.NewMem()), newShardHistory(1, 1, record.FullRange)
	defer opened.Close()
	history.commitSteps(t, opened, 0, 100)
	snapshot, err := opened.OpenSnapshot(1)
	require.NoError(t, err)
	pinnedBytes := opened.log.GetEnd().Segment * 2 * testSegmentBytes
	history.commitSteps(t, opened, 100, 2000)
	truncateChanges(t, opened)
	waitUntilLogIsBelow(t, opened, pinnedBytes+8*testSegmentBytes)
	require.NoError(t, snapshot.WithView(func(view *View) error {
		require.EqualValues(t, 100, history.checkView(t, view, true))
		return nil
	}))
	require.NoError(t, snapshot.Close())
	waitUntilLogIsBelow(t, opened, 8*testSegmentBytes)
	require.EqualValues(t, 2000, history.checkStore(t, opened))

	history.deleteShard(t, opened)
	truncateChanges(t, opened)
	waitUntilLogIsBelow(t, opened, 4*testSegmentBytes)
	require.Zero(t, opened.GetLoad().CompactionDebt)
}

func TestViewOutlivesTheDeletionOfItsRange(t *testing.T) {
	opened, history := openTestStore(t, vfs.NewMem()), newShardHistory(1, 1, record.FullRange)
	defer opened.Close()
	history.commitSteps(t, opened, 0, 100)
	view := opened.NewView()
	history.deleteShard(t, opened)
	require.Zero(t, history.checkStore(t, opened))
	require.EqualValues(t, 100, history.checkView(t, view, false))
	require.NoError(t, view.Close())
}

func TestEditDuringCleaningKeepsItsBlob(t *testing.T) {
	opened := openTestStore(t, vfs.NewMem())
	defer opened.Close()
	key, embedding := record.NewKey("edited"), bytes.Repeat([]byte{7}, 1000)
	commit := func(key record.Key, embedding []byte) {
		batch := opened.NewBatch()
		if batch.SetRecord(key, &record.Record{HasEmbedding: true}); embedding != nil {
			batch.SetEmbedding(key, embedding)
		}
		require.NoError(t, batch.Commit())
	}
	// The hook replaces the item that the cleaner has just looked up.
	commit(key, embedding)
	commit(key, nil)
	var frameCount atomic.Int32
	defer failpoint.SetHook(func(name string) {
		if name == "store/after-liveness-check" && frameCount.Add(1) == 1 {
			commit(key, nil)
		}
	})()
	commit(record.NewKey("filler"), make([]byte, testSegmentBytes))
	require.NoError(t, opened.cleanSegment(opened.log.ListSegments()[0]))
	require.NoError(t, errors.Join(opened.Flush(), opened.log.RemoveRetired(opened.isSegmentPinned)))
	require.Zero(t, measureStream(opened, datalog.CreatedBlobs))
	require.NoError(t, opened.WithView(func(view *View) error {
		actual, err := view.GetEmbedding(key)
		require.EqualValues(t, embedding, actual)
		return err
	}))
}

func TestLongChangeLogHasASparseIndex(t *testing.T) {
	config, history := newTestConfig(t, vfs.NewMem()), newShardHistory(1, 1, record.FullRange)
	config.SegmentBytes = 1 << 20
	opened, err := Open(config)
	require.NoError(t, err)
	history.commitSteps(t, opened, 0, 3000)
	require.NoError(t, errors.Join(opened.Flush(), opened.Close()))
	opened, err = Open(config)
	require.NoError(t, err)
	defer opened.Close()
	require.NoError(t, opened.WithView(func(view *View) error {
		require.Less(t, len(view.pin.logs.getLog(1).runs), 3*mergeIntervalCount)
		state := history.shards[3000].state
		for after := uint64(0); after < state.Sequence; after += 97 {
			last, err := view.ScanChanges(state, after, func(change *Change) bool { return change.Version < after+200 })
			require.NoError(t, err)
			require.Equal(t, min(after+200, state.Sequence), last)
		}
		history.checkView(t, view, true)
		return nil
	}))
}

func TestFullDiskFailsCommitsWithoutLosingAny(t *testing.T) {
	var failurePercent atomic.Int32
	disk := vfs.NewCrashableMem()
	opened := openTestStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		isAllocation := slices.Contains([]errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt}, op.Kind)
		if isAllocation && !strings.Contains(op.Path, "results") && rand.Int32N(100) < failurePercent.Load() {
			return syscall.ENOSPC
		}
		return nil
	})))
	history, index := newShardHistory(1, 1, record.FullRange), uint64(0)
	for _, percent := range []int32{0, 100, 30, 0} {
		failurePercent.Store(percent)
		for step := range 200 {
			err := history.commitStep(t, opened, index)
			if err == nil {
				index++
			}
			if step%20 == 0 {
				err = errors.Join(err, opened.DeleteGarbage(getTruncationPoint))
			}
			require.True(t, err == nil && percent < 100 || percent > 0 && errors.Is(err, syscall.ENOSPC), "error %v", err)
		}
		require.Equal(t, index, history.checkStore(t, opened))
	}
	require.NoError(t, errors.Join(opened.Flush(), opened.Close()))
	opened = openTestStore(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	defer opened.Close()
	require.Equal(t, index, history.checkStore(t, opened))
}

func TestFailedSyncStopsTheStore(t *testing.T) {
	var isFailing, hasFailed atomic.Bool
	config := newTestConfig(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && isFailing.Swap(false) {
			return syscall.EIO
		}
		return nil
	})))
	config.OnFailure = func(error) { hasFailed.Store(true) }
	opened, err := Open(config)
	require.NoError(t, err)
	defer opened.Close()
	history := newShardHistory(1, 1, record.FullRange)
	history.commitSteps(t, opened, 0, 1)
	isFailing.Store(true)
	require.ErrorIs(t, opened.Flush(), syscall.EIO)
	require.ErrorIs(t, opened.Flush(), datalog.ErrSyncFailed)
	require.ErrorIs(t, history.commitStep(t, opened, 1), datalog.ErrSyncFailed)
	require.True(t, hasFailed.Load())
}

func rewriteFile(t *testing.T, fs vfs.FS, path string, change func([]byte) []byte) {
	file, err := fs.Open(path)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close()))
	file, err = fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(change(content))
	require.NoError(t, errors.Join(err, file.Close()))
}

func TestDamagedFileIsCorruptionAtOpen(t *testing.T) {
	disk := vfs.NewCrashableMem()
	opened := openTestStore(t, disk)
	newShardHistory(1, 1, record.FullRange).commitSteps(t, opened, 0, 5)
	require.NoError(t, errors.Join(opened.Flush(), opened.Close()))
	for _, path := range []string{"/store/" + checkpointName, "/store/log/manifest", "/store/log/0000000001.segment"} {
		for name, damage := range map[string]func(vfs.FS){
			"removed":   func(fs vfs.FS) { require.NoError(t, fs.Remove(path)) },
			"truncated": func(fs vfs.FS) { rewriteFile(t, fs, path, func(data []byte) []byte { return data[:len(data)-1] }) },
			"flipped": func(fs vfs.FS) {
				rewriteFile(t, fs, path, func(data []byte) []byte { data[len(data)/2] ^= 1; return data })
			},
		} {
			fs := disk.CrashClone(vfs.CrashCloneCfg{})
			damage(fs)
			_, err := Open(newTestConfig(t, fs))
			require.ErrorIs(t, err, ErrCorrupt, "%s %s", name, path)
		}
	}
	require.NoError(t, disk.RemoveAll("/store/results"))
	for _, fs := range []vfs.FS{disk, vfs.NewMem()} {
		config := newTestConfig(t, fs)
		config.MustExist = true
		_, err := Open(config)
		require.ErrorIs(t, err, ErrCorrupt)
	}
}

func TestPointReadDetectsDamage(t *testing.T) {
	for _, size := range []int{maxInlinePartBytes, 2 * maxInlinePartBytes} {
		var failure error
		config := newTestConfig(t, vfs.NewMem())
		config.OnFailure = func(err error) { failure = err }
		opened, err := Open(config)
		require.NoError(t, err)
		batch, key := opened.NewBatch(), record.NewKey("m1")
		batch.SetRecord(key, &record.Record{HasEmbedding: true})
		batch.SetEmbedding(key, make([]byte, size))
		require.NoError(t, batch.Commit())
		file, err := config.FS.OpenReadWrite("/store/log/0000000001.segment", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte{1}, 300)
		require.NoError(t, errors.Join(err, file.Close()))
		require.ErrorIs(t, opened.WithView(func(view *View) error {
			_, err := view.GetEmbedding(key)
			return err
		}), ErrCorrupt)
		require.ErrorIs(t, failure, ErrCorrupt)
		require.NoError(t, opened.Close())
	}
}

func TestSnapshotBeyondTheBudgetIsRefused(t *testing.T) {
	config := newTestConfig(t, vfs.NewMem())
	config.Budget = memory.NewBudget("store memory", 100)
	opened, err := Open(config)
	require.NoError(t, err)
	defer opened.Close()
	stream := newShardHistory(1, 1, record.FullRange).encodeSnapshot(t, 50)
	_, err = opened.StageSnapshot(bytes.NewReader(stream), func(*ShardState, uint64) error { return nil })
	require.ErrorIs(t, err, memory.ErrExhausted)
}

func FuzzDecodeFrameContent(f *testing.F) {
	f.Add((&edit{
		updates: []update{{1, 2, 3}}, chunks: []loggedChunk{{}}, results: []savedResult{{}}, states: []stateChange{{}},
	}).appendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded, again edit
		if err := decoded.decode(data); err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
		} else {
			require.NoError(t, again.decode(decoded.appendTo(nil)))
			require.Equal(t, decoded, again)
		}
		if err := new(item).decode(data, 1); err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
		}
	})
}

func FuzzStageSnapshot(f *testing.F) {
	stream := newShardHistory(1, 1, record.FullRange).encodeSnapshot(f, 2)
	require.NoError(f, safefile.Decode(bytes.NewReader(stream), snapshotFormat, func(reader io.Reader) error {
		content, err := io.ReadAll(reader)
		f.Add(content)
		return err
	}))
	f.Fuzz(func(t *testing.T, content []byte) {
		var stream bytes.Buffer
		require.NoError(t, safefile.Encode(&stream, snapshotFormat, func(writer io.Writer) error {
			_, err := writer.Write(content)
			return err
		}))
		opened := openTestStore(t, vfs.NewMem())
		defer opened.Close()
		if staged, err := opened.StageSnapshot(&stream, func(*ShardState, uint64) error { return nil }); err == nil {
			require.NoError(t, staged.Install())
			snapshot, err := opened.OpenSnapshot(staged.State.ID)
			require.NoError(t, err)
			require.NoError(t, errors.Join(snapshot.Encode(io.Discard), snapshot.Close()))
		}
	})
}
