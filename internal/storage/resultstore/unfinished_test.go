package resultstore

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// H979
func TestOpenNeedsNoSpaceBesideTheOutputOfAnInterruptedCompaction(t *testing.T) {
	fs := vfs.NewMem()
	config := newConfig(fs)
	config.GetAvailableBytes = func() int64 { return 0 }
	s, err := Open(config)
	require.NoError(t, err)
	// The second value is in a blob file.
	values := map[Key][]byte{{1}: {1}, {2}: make([]byte, separatedValueBytes)}
	for key, value := range values {
		require.NoError(t, s.Restore(key, value))
		require.NoError(t, s.Flush())
	}
	require.NoError(t, s.Close())
	outputPath := fs.PathJoin(config.Directory, "1000000000000"+tableSuffix)
	output, err := fs.Create(outputPath, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, output.Close())

	config.MustExist = true
	config.FS = errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if _, err := fs.Stat(outputPath); err == nil && operation.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
	s, err = Open(config)
	require.NoError(t, err)
	defer func() { require.NoError(t, s.Close()) }()
	reader := s.NewReader()
	defer reader.Close()
	for key, expected := range values {
		actual, err := reader.Get(key)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
