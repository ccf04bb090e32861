package wal

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// captureKilledLog returns a segment as SIGKILL leaves it after two synced entries, and the bounds of the last frame.
func captureKilledLog(t *testing.T) (content []byte, frameOffset, endOffset int64) {
	fs := vfs.NewMem()
	log := openLog(t, fs, 1<<20)
	defer log.Close()
	appendEntries(t, log.GetGroup(1), 1, 20)
	frameOffset = log.segments[0].size
	appendEntries(t, log.GetGroup(1), 1, 20)
	return readFile(t, fs, log.getPath(formatSegmentName(1))), frameOffset, log.segments[0].size
}

func openSegmentContent(t *testing.T, content []byte) (*Log, error) {
	fs := vfs.NewMem()
	writeFile(t, fs, "/wal/"+formatSegmentName(1), content)
	return Open(newConfig(fs, 1<<20))
}

func TestDamageToTheLastSyncedFrameIsDetectedAfterAKill(t *testing.T) {
	content, frameOffset, endOffset := captureKilledLog(t)
	for offset := frameOffset; offset < endOffset; offset++ {
		damaged := bytes.Clone(content)
		damaged[offset] ^= 1
		_, err := openSegmentContent(t, damaged)
		require.ErrorIs(t, err, ErrCorrupt, "offset %d", offset)
	}
}

func TestTornFrameOrSyncMarkerIsNoDamage(t *testing.T) {
	content, frameOffset, endOffset := captureKilledLog(t)
	for size := frameOffset; size <= int64(len(content)); size++ {
		log, err := openSegmentContent(t, bytes.Clone(content[:size]))
		require.NoError(t, err, "size %d", size)
		_, last := log.GetGroup(1).GetBounds()
		require.Equal(t, size >= endOffset, last.Index == 2, "size %d", size)
		require.Equal(t, size >= frameOffset+8 && size < endOffset, log.HasDiscardedFrame(), "size %d", size)
		require.NoError(t, log.Close())
	}
}
