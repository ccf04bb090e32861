package wal

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// allocationCheckingFS fails the test at a write beyond a new file's preallocation, for which XFS allocates speculatively.
type allocationCheckingFS struct {
	vfs.FS
	t *testing.T
}

type allocationCheckingFile struct {
	vfs.File
	t              *testing.T
	allocatedBytes int64
}

func (f allocationCheckingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	return &allocationCheckingFile{File: file, t: f.t}, err
}

func (f *allocationCheckingFile) Preallocate(offset, length int64) error {
	if offset <= f.allocatedBytes {
		f.allocatedBytes = max(f.allocatedBytes, offset+length)
	}
	return nil
}

func (f *allocationCheckingFile) WriteAt(data []byte, offset int64) (int, error) {
	assert.LessOrEqual(f.t, offset+int64(len(data)), f.allocatedBytes)
	return f.File.WriteAt(data, offset)
}

func TestEveryFrameIsWrittenToPreallocatedSpace(t *testing.T) {
	log := openLog(t, allocationCheckingFS{vfs.NewMem(), t}, 10<<10)
	appendEntries(t, log.GetGroup(1), 10, 3000)
	require.NoError(t, log.Close())
	require.Greater(t, log.GetSegmentNumber(), uint32(2))
}

func TestOnlyFramesArePreallocatedOnALowDisk(t *testing.T) {
	config := newConfig(allocationCheckingFS{vfs.NewMem(), t}, 1<<20)
	config.IsDiskLow = func() bool { return true }
	log, err := Open(config)
	require.NoError(t, err)
	appendEntries(t, log.GetGroup(1), 10, 3000)
	require.Equal(t, log.writer.segment.size, log.writer.file.(*allocationCheckingFile).allocatedBytes)
	require.NoError(t, log.Close())
}

func TestSegmentOfAnEarlierReleaseIsNotRecycled(t *testing.T) {
	fs, path := vfs.NewMem(), "/wal/"+formatSegmentName(1)
	require.NoError(t, openLog(t, fs, 1<<20).Close())
	content := readFile(t, fs, path)
	writeFile(t, fs, path, slices.Concat(content[:segmentHeaderBytes], content[firstFrameOffset:]))
	require.NoError(t, openLog(t, fs, 1<<20).Close())
	names, err := fs.List("/wal")
	require.NoError(t, err)
	require.Equal(t, []string{formatSegmentName(2)}, names)
}
