package datalog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/lineage"
)

func TestSegmentIsRetiredBeforeTheFirstMainFrame(t *testing.T) {
	config := Config{FS: vfs.NewMem(), Directory: "log", SegmentBytes: 100}
	require.NoError(t, Create(config))
	log, err := Open(config)
	require.NoError(t, err)
	defer log.Close()
	var frame Frame
	require.NoError(t, log.StartFrame(&frame, CreatedBlobs, 0))
	frame.AppendBlob(make([]byte, 1001))
	frame.StartMetadata()
	end, err := log.AppendFrame(&frame)
	require.NoError(t, err)

	log.Retire(frame.Position.Segment)
	require.NoError(t, log.Sync(end, lineage.Stamp{}))
	require.NoError(t, log.RemoveRetired(func(Segment) bool { return false }))
	require.Empty(t, log.ListSegments())
}
