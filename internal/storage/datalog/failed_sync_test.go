package datalog

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/lineage"
	"github.com/lagbound/lagbound/test/simulation/disk"
	"github.com/lagbound/lagbound/test/testtier"
)

func appendBlobFrame(t *testing.T, log *Log, stream Stream, value []byte) Pointer {
	var frame Frame
	require.NoError(t, log.StartFrame(&frame, stream, 0))
	pointer := frame.AppendBlob(value)
	frame.StartMetadata()
	_, err := log.AppendFrame(&frame)
	require.NoError(t, err)
	return pointer
}

// appendAndSync is one process. Like the store, it repeats a failed Sync. It adds the synced values to synced.
func appendAndSync(t *testing.T, config Config, synced map[Pointer][]byte) {
	log, err := Open(config)
	if err != nil {
		return
	}
	defer log.Close()
	require.NoError(t, log.RemoveUnlisted())
	for range 3 {
		value := bytes.Repeat([]byte{byte(len(synced) + 1)}, 1001)
		blob, item := appendBlobFrame(t, log, CreatedBlobs, value), appendBlobFrame(t, log, MainStream, value)
		// Another commit has written its blob, but not yet its own frame.
		appendBlobFrame(t, log, EditedBlobs, value)
		for range 2 {
			if log.Sync(log.GetEnd(), lineage.Stamp{}) == nil {
				synced[blob], synced[item] = value, value
			}
		}
	}
}

func TestSyncedFramesSurviveAnyTwoFailedSyncs(t *testing.T) {
	testtier.RequireIntegration(t)
	disk.VisitSyncFailures(func(filesystem *disk.Disk, failSyncs func(), name string) {
		config, synced := Config{FS: filesystem, Directory: "/log", SegmentBytes: 2000}, map[Pointer][]byte{}
		require.NoError(t, Create(config))
		failSyncs()
		for range 3 {
			appendAndSync(t, config, synced)
		}
		require.NotEmpty(t, synced, name)
		filesystem.Reboot()
		log, err := Open(config)
		require.NoError(t, err, name)
		for pointer, expected := range synced {
			value, err := log.AppendPointer(nil, pointer)
			require.NoError(t, err, name)
			require.Equal(t, expected, value, name)
		}
		require.NoError(t, log.Close())
	})
}
