package textcomponent_test

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/itemlog"
	"github.com/lagbound/lagbound/internal/index/textindex"
)

func TestEditsPayForTheirMergesWithoutASweep(t *testing.T) {
	for _, batchSize := range []int{3, 2000} {
		f := newFixture(t)
		f.putRecords(0, 20000, 0, true)
		for range 20000 / batchSize {
			first := f.random.IntN(20000 - batchSize)
			f.putRecords(first, first+batchSize, 0, true)
			stats := f.text.GetIndex().GetStats()
			require.Less(t, stats.GetGarbagePercent(), textindex.MaxGarbagePercent+1.0)
			require.Less(t, stats.SegmentCount, 64)
		}
	}
}

func TestMergesRunBesideTheNextBatchOrInSpareTimeAndStartNoSweep(t *testing.T) {
	f := newFixture(t)
	countSegments := func() int { return f.text.GetIndex().GetStats().SegmentCount }
	f.putRecords(0, 8000, 0, true)
	require.Greater(t, countSegments(), 16)
	f.putRecords(0, 200, 7, false)
	require.Less(t, countSegments(), 8)

	f.putRecords(8000, 40_000, 0, true)
	hasWorked, err := f.index.RunTask(component.FillCache)
	require.NoError(t, err)
	require.True(t, hasWorked)
	require.Greater(t, countSegments(), 16, "a merge is in progress")
	require.False(t, f.index.GetStats().SweepInProgress)
	f.finishMerges()
	require.Less(t, countSegments(), 8)
}

func TestPriceEditsAndReplaysChangeNoDocument(t *testing.T) {
	f := newFixture(t)
	f.putRecords(0, 100, 0, true)
	expected := f.text.GetIndex().GetStats()
	f.putRecords(0, 100, 7, false)
	f.random = newFixture(t).random
	f.putRecords(0, 100, 0, true)
	assert.Equal(t, expected, f.text.GetIndex().GetStats())
}

func TestPurgeReturnsMemoryAndFiles(t *testing.T) {
	f, directory := newFixture(t), itemlog.Directory{FS: vfs.NewMem(), Path: "index"}
	saveAndCountFiles := func() int {
		checkpoint := f.index.BeginCheckpoint()
		_, err := checkpoint.WriteLogs(directory, func(work func() error) error { return work() })
		require.NoError(t, err)
		checkpoint.Commit()
		require.NoError(t, f.index.RemoveObsoleteFiles(directory))
		names, err := directory.FS.List(f.text.GetDirectory(directory).Path)
		require.NoError(t, err)
		return len(names)
	}
	f.putRecords(0, 1000, 0, true)
	assert.Equal(t, 1+f.text.GetIndex().GetStats().SegmentCount, saveAndCountFiles())
	for key := range f.parts {
		require.NoError(t, f.index.Apply([]index.Change{{Key: key, Deleted: true}}))
	}
	assert.InDelta(t, 950, f.index.GetStats().TombstoneCount, 1)
	require.True(t, f.index.Reclaim(time.Hour))
	assert.Zero(t, f.text.GetFootprint().ValueBytes)
	assert.Equal(t, 1, saveAndCountFiles())
}

func TestDropDuringTheWriteOfAFileReleasesMemoryAfterIt(t *testing.T) {
	f := newFixture(t)
	f.putRecords(0, 300, 0, true)
	var bytesAtDrop int64
	dropComponent := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if bytesAtDrop == 0 && strings.Contains(operation.Path, f.text.GetEnvironment().DirectoryName+"/") {
			require.NoError(t, f.index.SetComponents(index.ListComponents(f.config.Schema)))
			bytesAtDrop = f.config.Budget.Used()
		}
		return nil
	})
	directory := itemlog.Directory{FS: errorfs.Wrap(vfs.NewMem(), dropComponent), Path: "index"}
	_, err := f.index.BeginCheckpoint().WriteLogs(directory, func(work func() error) error { return work() })
	require.ErrorIs(t, err, index.ErrCheckpointAborted)
	assert.Less(t, f.config.Budget.Used(), bytesAtDrop-textindex.EstimateFixedBytes(f.config.Budget.Limit(), 0, 0))
}
