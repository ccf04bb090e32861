package wal

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// capturePowerLosses returns the durable bytes of a segment after the acknowledgments of its first and second entry.
func capturePowerLosses(t *testing.T) (first, second []byte) {
	fs := vfs.NewCrashableMem()
	log := openLog(t, fs, 1<<20)
	defer log.Close()
	capture := func() []byte {
		appendEntries(t, log.GetGroup(1), 1, 20)
		return readFile(t, fs.CrashClone(vfs.CrashCloneCfg{}), log.getPath(formatSegmentName(1)))
	}
	return capture(), capture()
}

func openSegmentContent(t *testing.T, content []byte) (*Log, error) {
	fs := vfs.NewMem()
	writeFile(t, fs, "/wal/"+formatSegmentName(1), bytes.Clone(content))
	return Open(newConfig(fs, 1<<20))
}

func TestDamageToTheLastAcknowledgedFrameIsDetectedAfterAPowerLoss(t *testing.T) {
	first, content := capturePowerLosses(t)
	for offset := len(first); offset < len(content); offset++ {
		flipped := bytes.Clone(content)
		flipped[offset] ^= 1
		zeroed := slices.Concat(content[:offset], make([]byte, len(content)-offset))
		for _, damaged := range [][]byte{flipped, zeroed, content[:offset]} {
			_, err := openSegmentContent(t, damaged)
			require.ErrorIs(t, err, ErrCorrupt, "offset %d", offset)
		}
	}
}

func TestTornFrameIsNoDamage(t *testing.T) {
	first, second := capturePowerLosses(t)
	content := slices.Concat(first, second[len(first):])
	for size := len(first); size <= len(content); size++ {
		log, err := openSegmentContent(t, content[:size])
		require.NoError(t, err, "size %d", size)
		_, last := log.GetGroup(1).GetBounds()
		require.Equal(t, size == len(content), last.Index == 2, "size %d", size)
		require.Equal(t, size >= len(first)+8 && size < len(content), log.HasDiscardedFrame(), "size %d", size)
		require.NoError(t, log.Close())
	}
}

func TestSegmentWithATrailingSyncMarkerIsRead(t *testing.T) {
	_, second := capturePowerLosses(t)
	content := slices.Concat(second[:segmentHeaderBytes], second[firstFrameOffset:], second[segmentHeaderBytes:firstFrameOffset])
	log, err := openSegmentContent(t, content)
	require.NoError(t, err)
	entries, err := log.GetGroup(1).Entries(1, 3, 1<<20)
	require.NoError(t, err)
	require.Len(t, entries, 2)
	require.NoError(t, log.Close())

	content[len(content)-frameHeaderBytes-1] ^= 1
	_, err = openSegmentContent(t, content)
	require.ErrorIs(t, err, ErrCorrupt)
}
