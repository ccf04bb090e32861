package safefile

import (
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestIntermittentReadErrorsAreNoDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		base, format, random := vfs.NewMem(), Format{Name: "test", Version: 1}, rand.New(rand.NewPCG(1, 1))
		require.NoError(t, WriteBytes(base, "/file", format, []byte("content")))
		fs := NewDamageReportingFS(errorfs.Wrap(base, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isRead := operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt
			if isRead && random.IntN(2) == 0 {
				return syscall.EIO
			}
			return nil
		})), "/")
		for range 1000 {
			_, err := ReadBytes(fs, "/file", format)
			require.NotErrorIs(t, err, ErrCorrupt)
		}
	})
}

// unreliableFile fails the first read of each byte, as if each were a page that the kernel then caches.
type unreliableFile struct {
	vfs.File
	cachedBytes int64
}

func (f *unreliableFile) ReadAt(data []byte, offset int64) (int, error) {
	if offset+int64(len(data)) <= f.cachedBytes {
		return f.File.ReadAt(data, offset)
	}
	count, _ := f.File.ReadAt(data[:f.cachedBytes-offset], offset)
	f.cachedBytes++
	return count, syscall.EIO
}

func TestErrorsAtDifferentOffsetsOfOneReadAreNoDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		base, expected := vfs.NewMem(), []byte(strings.Repeat("content", readRetryCount))
		file, err := base.Create("/file", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(slices.Clone(expected))
		require.NoError(t, err)
		file, err = NewDamageReportingFS(base, "/").(*damageReportingFS).wrapFile("file", &unreliableFile{File: file}, nil)
		require.NoError(t, err)
		actual := make([]byte, len(expected))
		count, err := file.ReadAt(actual, 0)
		require.NoError(t, err)
		require.Equal(t, expected, actual[:count])
	})
}
