package datalog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/lineage"
)

// countingFS counts the files that are open for reading.
type countingFS struct {
	vfs.FS
	openCount int
}

type countedFile struct {
	vfs.File
	fs *countingFS
}

func (f *countingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	f.openCount++
	return countedFile{file, f}, nil
}

func (f countedFile) Close() error {
	f.fs.openCount--
	return f.File.Close()
}

func TestSmallSegmentsAreReadableWithoutADescriptorEach(t *testing.T) {
	fs := &countingFS{FS: vfs.NewMem()}
	config := Config{FS: fs, Directory: "/log", SegmentBytes: 1 << 20}
	require.NoError(t, Create(config))
	var pointers []Pointer
	for start := range 3 * maxOpenSmallSegments {
		log, err := Open(config)
		require.NoError(t, err)
		for i, pointer := range pointers {
			value, err := log.AppendPointer(nil, pointer)
			require.NoError(t, err)
			require.Equal(t, []byte{byte(i)}, value)
		}
		require.LessOrEqual(t, fs.openCount, maxOpenSmallSegments)

		var frame Frame
		require.NoError(t, log.StartFrame(&frame, MainStream, 0))
		pointers = append(pointers, frame.AppendBlob([]byte{byte(start)}))
		frame.StartMetadata()
		end, err := log.AppendFrame(&frame)
		require.NoError(t, err)
		require.NoError(t, log.Sync(end, lineage.Stamp{}))
		require.NoError(t, log.Close())
		require.Zero(t, fs.openCount)
	}
}
