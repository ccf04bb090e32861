package wal

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// trimAndCountFiles waits for two group commits, because a trim follows the first.
func trimAndCountFiles(t *testing.T, log *Log) int {
	log.RequestTrim()
	require.NoError(t, log.Sync())
	require.NoError(t, log.Sync())
	names, err := log.config.FS.List("/wal")
	require.NoError(t, err)
	return len(names)
}

func TestTruncationOfALongLogFreesItsFilesWithoutWrites(t *testing.T) {
	log := openLog(t, vfs.NewMem(), 1<<10)
	defer log.Close()
	group := log.GetGroup(1)
	appendEntries(t, group, 200, 500)
	require.Greater(t, trimAndCountFiles(t, log), 90)
	require.Zero(t, group.GetExcessIndex())
	group.Truncate(group.GetExpiredIndex())
	require.LessOrEqual(t, trimAndCountFiles(t, log), retainedSegmentCount+3)
	number := log.GetSegmentNumber()
	trimAndCountFiles(t, log)
	require.Equal(t, number, log.GetSegmentNumber())
}

func TestExcessIndexBoundsTheLog(t *testing.T) {
	t.Run("several trims per segment", func(t *testing.T) { checkLogIsBounded(t, 1) })
	t.Run("several segments per trim", func(t *testing.T) { checkLogIsBounded(t, 10) })
}

// checkLogIsBounded lets the log exceed its limit by the writes of two intervals.
func checkLogIsBounded(t *testing.T, entriesPerTrim int) {
	const maxSegmentCount = 40
	config := newConfig(vfs.NewMem(), 1<<10)
	config.IsTooLarge = func(byteCount int64, _ int) bool { return byteCount > maxSegmentCount*1200 }
	log, err := Open(config)
	require.NoError(t, err)
	defer log.Close()
	group := log.GetGroup(1)
	for range 300 {
		appendEntries(t, group, entriesPerTrim, 500)
		group.Truncate(group.GetExcessIndex())
		require.LessOrEqual(t, trimAndCountFiles(t, log), maxSegmentCount+2*(trimSegmentCount+entriesPerTrim/2))
	}
	require.Greater(t, trimAndCountFiles(t, log), maxSegmentCount-trimSegmentCount)
}

func TestLowDiskExpiresTheRetainedSegments(t *testing.T) {
	var isDiskLow atomic.Bool
	config := newConfig(vfs.NewMem(), 1<<10)
	config.IsDiskLow, config.IsTooLarge = isDiskLow.Load, func(int64, int) bool { return true }
	log, err := Open(config)
	require.NoError(t, err)
	defer log.Close()
	group := log.GetGroup(1)
	appendEntries(t, group, retainedSegmentCount, 500)
	require.Greater(t, trimAndCountFiles(t, log), trimSegmentCount+2)
	require.Zero(t, group.GetExpiredIndex())

	isDiskLow.Store(true)
	trimAndCountFiles(t, log)
	require.Zero(t, group.GetExcessIndex(), "entries that another replica needs must stay")
	group.Truncate(group.GetExpiredIndex())
	require.LessOrEqual(t, trimAndCountFiles(t, log), 2)
}
