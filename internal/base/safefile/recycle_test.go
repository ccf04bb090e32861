package safefile_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/safefile"
)

var recycledFormat = safefile.Format{Name: "recycled", Version: 1}

// writeRecycled fails with failure after it has written content.
func writeRecycled(fs vfs.FS, path string, content []byte, failure error) error {
	return safefile.WriteRecycling(fs, path, recycledFormat, func(writer io.Writer) error {
		_, err := writer.Write(content)
		return errors.Join(err, failure)
	})
}

func readRecycled(t *testing.T, fs vfs.FS, path string) []byte {
	content, err := safefile.ReadBytes(fs, path, recycledFormat)
	require.NoError(t, err)
	return content
}

func TestWriteRecyclingReusesFilesAndShrinks(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	var infos []os.FileInfo
	for i, size := range []int{900_000, 800_000, 700_000, 1000, 1000, 1000} {
		content := bytes.Repeat([]byte{byte(i)}, size)
		require.NoError(t, writeRecycled(vfs.Default, path, content, nil))
		require.Equal(t, content, readRecycled(t, vfs.Default, path))
		info, err := os.Stat(path)
		require.NoError(t, err)
		infos = append(infos, info)
	}
	require.True(t, os.SameFile(infos[0], infos[2]))
	require.Equal(t, infos[0].Size(), infos[2].Size())
	spare, err := os.Stat(path + safefile.SpareSuffix)
	require.NoError(t, err)
	require.Less(t, spare.Size()+infos[5].Size(), int64(3000))
}

func TestWriteRecyclingSurvivesCrashes(t *testing.T) {
	const path = "/file"
	fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	newContent := func(generation int) []byte { return bytes.Repeat([]byte{byte(generation)}, 600_000-generation) }
	require.NoError(t, writeRecycled(fs, path, newContent(0), nil))
	for generation := 1; generation < 6; generation++ {
		var clones []*vfs.MemFS
		removeHook := failpoint.SetHook(func(string) {
			clones = append(clones, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * random.IntN(2), RNG: random}))
		})
		require.NoError(t, writeRecycled(fs, path, newContent(generation), nil))
		removeHook()
		require.Len(t, clones, 3)
		for _, clone := range clones {
			recovered := readRecycled(t, clone, path)
			require.True(t, bytes.Equal(recovered, newContent(generation-1)) || bytes.Equal(recovered, newContent(generation)))
			require.ErrorIs(t, writeRecycled(clone, path, newContent(100), io.ErrClosedPipe), io.ErrClosedPipe)
			require.Equal(t, recovered, readRecycled(t, clone, path))
			require.NoError(t, writeRecycled(clone, path, newContent(101), nil))
			require.Equal(t, newContent(101), readRecycled(t, clone, path))
		}
	}
}
