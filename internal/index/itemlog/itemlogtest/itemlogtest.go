// Package itemlogtest has helpers for tests of checkpoints.
package itemlogtest

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/index/itemlog"
)

// NewDirectory returns a directory in memory.
func NewDirectory() itemlog.Directory { return itemlog.Directory{FS: vfs.NewMem(), Path: "/segments"} }

// MeasureFiles returns the size of each file in directory, and their sum.
func MeasureFiles(t testing.TB, directory itemlog.Directory) (sizes map[string]int64, totalBytes int64) {
	names, err := directory.FS.List(directory.Path)
	require.NoError(t, err)
	sizes = map[string]int64{}
	for _, name := range names {
		info, err := directory.FS.Stat(directory.FS.PathJoin(directory.Path, name))
		require.NoError(t, err)
		sizes[name] = info.Size()
		totalBytes += info.Size()
	}
	return sizes, totalBytes
}

// MeasureWrites returns the bytes that write appends to the files in directory that outlast it.
func MeasureWrites(t testing.TB, directory itemlog.Directory, write func()) (byteCount int64) {
	before, _ := MeasureFiles(t, directory)
	write()
	after, _ := MeasureFiles(t, directory)
	for name, size := range after {
		byteCount += size - before[name]
	}
	return byteCount
}

// RunBeforeTurns returns a function for itemlog.Writer.TakeTurn that calls change before each turn.
func RunBeforeTurns(change func()) func(func() error) error {
	return func(work func() error) error {
		change()
		return work()
	}
}
