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
	extendLog := func(fs *vfs.MemFS) *vfs.MemFS {
		fs = fs.CrashClone(vfs.CrashCloneCfg{})
		log := openLog(t, fs, segmentBytes)
		appendEntries(t, log.GetGroup(1), 1, segmentBytes)
		require.NoError(t, log.Close())
		return fs
	}
	original := extendLog(vfs.NewCrashableMem())
	first, second := extendLog(original), extendLog(original)
	path := "/wal/" + formatSegmentName(3)
	writeFile(t, first, path, readFile(t, second, path))
	_, err := Open(newConfig(first, segmentBytes))
	require.ErrorIs(t, err, safefile.ErrMixedFiles)
}
