package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/safefile"
)

// Both forks have segments with equal numbers, sizes and entry indexes.
func TestSegmentFromAForkOfTheLogIsRefused(t *testing.T) {
	const segmentBytes = 1 << 10
	extendLog := func(original *vfs.MemFS) *vfs.MemFS {
		for {
			fs := original.CrashClone(vfs.CrashCloneCfg{})
			log := openLog(t, fs, segmentBytes)
			appendEntries(t, log.GetGroup(1), 1, segmentBytes)
			require.NoError(t, log.Close())
			// The random epoch is a varint, so only epochs of one magnitude give equal sizes.
			if log.GetStamp().Epoch >= 1<<63 {
				return fs
			}
		}
	}
	original := extendLog(vfs.NewCrashableMem())
	first, second := extendLog(original), extendLog(original)
	path := "/wal/" + formatSegmentName(3)
	writeFile(t, first, path, readFile(t, second, path))
	_, err := Open(newConfig(first, segmentBytes))
	require.ErrorIs(t, err, safefile.ErrMixedFiles)
}
