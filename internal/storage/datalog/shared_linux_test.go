package datalog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/lineage"
	"github.com/lagbound/lagbound/internal/base/safefile"
)

const sourcePreallocatedBytes = 1 << 20

// openSharingLog returns a log on disk that shares a file with content, and the path of that file.
func openSharingLog(t *testing.T, content []byte) (log *Log, sourcePath string) {
	config := Config{FS: vfs.Default, Directory: t.TempDir(), SegmentBytes: MaxSegmentBytes}
	sourcePath = config.FS.PathJoin(t.TempDir(), "source")
	source, err := config.FS.Create(sourcePath, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	if err := source.Preallocate(0, sourcePreallocatedBytes); err != nil {
		t.Skipf("the file system cannot preallocate: %v", err)
	}
	_, err = source.Write(content)
	require.NoError(t, err)
	require.NoError(t, source.Close())
	require.NoError(t, Create(config))
	log, err = Open(config)
	require.NoError(t, err)
	isShared, err := log.ShareFile(sourcePath, 7)
	require.NoError(t, err)
	require.True(t, isShared)
	return log, sourcePath
}

func TestSharedFileOutlivesItsSourceAndCountsItsDiskSpace(t *testing.T) {
	log, sourcePath := openSharingLog(t, []byte("header blob trailer"))
	var frame Frame
	var pointer Pointer
	for _, stream := range []Stream{SharedBlobs, MainStream} {
		require.NoError(t, log.StartFrame(&frame, stream, 0))
		if stream == SharedBlobs {
			pointer = frame.AddSharedBlob(7, []byte("blob"))
		}
		frame.StartMetadata()
		_, err := log.AppendFrame(&frame)
		require.NoError(t, err)
	}
	require.NoError(t, log.CloseSharedSegment())
	require.NoError(t, log.Sync(log.GetEnd(), lineage.Stamp{}))
	require.NoError(t, log.Close())
	require.NoError(t, vfs.Default.Remove(sourcePath))

	log, err := Open(log.config)
	require.NoError(t, err)
	defer func() { require.NoError(t, log.Close()) }()
	require.NoError(t, log.RemoveUnlisted())
	value, err := log.AppendPointer(nil, pointer)
	require.NoError(t, err)
	require.Equal(t, "blob", string(value))
	segment := log.ListSegments()[0]
	require.EqualValues(t, 7, segment.SourceNumber)
	require.Greater(t, segment.GetDiskBytes(), uint64(sourcePreallocatedBytes))

	previousFormat := safefile.Format{Name: manifestFormat.Name, Version: unsharedVersion, OldestVersion: 1}
	_, err = safefile.ReadBytes(vfs.Default, log.config.getManifestPath(), previousFormat)
	require.ErrorIs(t, err, safefile.ErrUnsupportedVersion)
}

func TestSharedSegmentWithoutFramesIsRemoved(t *testing.T) {
	log, _ := openSharingLog(t, []byte("unused"))
	defer func() { require.NoError(t, log.Close()) }()
	require.NoError(t, log.CloseSharedSegment())
	require.Empty(t, log.ListSegments())
	names, err := vfs.Default.List(log.config.Directory)
	require.NoError(t, err)
	require.Equal(t, []string{manifestName}, names)
}
