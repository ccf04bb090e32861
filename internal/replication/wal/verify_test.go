package wal

import (
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestVerifyFindsEveryDamagedByte(t *testing.T) {
	fs := vfs.NewMem()
	log := openLog(t, fs, 300)
	defer log.Close()
	appendEntries(t, log.GetGroup(1), 6, 40)
	require.NoError(t, log.Sync())
	segments := log.listSegments()
	require.Greater(t, len(segments), 1)
	for i, damaged := range segments {
		path := log.getPath(formatSegmentName(damaged.number))
		content := readFile(t, fs, path)
		for offset := range int(damaged.size) {
			// The writer replaces the last segment's marker with its next frame.
			if i == len(segments)-1 && offset >= segmentHeaderBytes && offset < firstFrameOffset {
				continue
			}
			content[offset] ^= 1
			writeFile(t, fs, path, append([]byte(nil), content...))
			require.ErrorIs(t, log.VerifySegments(t.Context()), ErrCorrupt, "offset %d of %s", offset, path)
			content[offset] ^= 1
		}
		writeFile(t, fs, path, append([]byte(nil), content[:damaged.size-1]...))
		require.ErrorIs(t, log.VerifySegments(t.Context()), ErrCorrupt)
		writeFile(t, fs, path, content)
		require.NoError(t, log.VerifySegments(t.Context()))
	}
}

func TestVerifyAcceptsALogThatChanges(t *testing.T) {
	log := openLog(t, vfs.NewMem(), 4*scanBufferBytes)
	defer log.Close()
	isDone := make(chan struct{})
	var verifier sync.WaitGroup
	defer verifier.Wait()
	defer close(isDone)
	verifier.Go(func() {
		for assert.NoError(t, log.VerifySegments(t.Context())) {
			select {
			case <-isDone:
				return
			default:
			}
		}
	})
	group := log.GetGroup(1)
	for range 20 {
		appendEntries(t, group, 1, scanBufferBytes*3/2)
		appendEntries(t, group, 10, 100)
		_, last := group.GetBounds()
		require.NoError(t, log.appendAndWait(Write{Group: group, base: &last}))
	}
}
