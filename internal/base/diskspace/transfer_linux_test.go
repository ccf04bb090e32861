package diskspace

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/safefile"
)

// rootFilledFS is the real file system. Once isFull is set, it allocates no block, as after root has filled an ext4.
type rootFilledFS struct {
	vfs.FS
	isFull atomic.Bool
	// usedBytes applies until isFull is set.
	usedBytes uint64
}

type rootFilledFile struct {
	vfs.File
	fs *rootFilledFS
}

func (r *rootFilledFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if r.isFull.Load() {
		return vfs.DiskUsage{TotalBytes: testDiskBytes, UsedBytes: testDiskBytes}, nil
	}
	return vfs.DiskUsage{TotalBytes: testDiskBytes, AvailBytes: testDiskBytes*95/100 - r.usedBytes, UsedBytes: r.usedBytes}, nil
}

func (r *rootFilledFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := r.FS.Create(path, category)
	return rootFilledFile{file, r}, err
}

func (r *rootFilledFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := r.FS.OpenReadWrite(path, category)
	return rootFilledFile{file, r}, err
}

func (f rootFilledFile) lacksBlocks(byteCount int64) bool {
	isAllocated, _ := hasBlocks(f.File, byteCount)
	return f.fs.isFull.Load() && !isAllocated
}

func (f rootFilledFile) Preallocate(offset, length int64) error {
	if f.lacksBlocks(offset + length) {
		return syscall.ENOSPC
	}
	return f.File.Preallocate(offset, length)
}

func (f rootFilledFile) Write(data []byte) (int, error) {
	if offset, _ := syscall.Seek(int(f.Fd()), 0, 1); f.lacksBlocks(offset + int64(len(data))) {
		return 0, syscall.ENOSPC
	}
	return f.File.Write(data)
}

// H380
func TestFilesUseTheBlocksOfTheReserveWhileFreedSpaceIsLost(t *testing.T) {
	disk, root := &rootFilledFS{FS: vfs.Default}, t.TempDir()
	budget := Open(disk, root, slog.New(slog.DiscardHandler))
	budget.isRoot = false
	if err := budget.adjustReserve(0); err != nil {
		t.Skipf("the temporary directory cannot preallocate: %v", err)
	}
	fs, random := budget.NewWaitingFS(t.Context()), rand.NewChaCha8([32]byte{})
	logPath, manifestPath := filepath.Join(root, "log"), filepath.Join(root, "manifest")
	log, err := fs.Create(logPath, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer log.Close()
	var expected []byte
	for step := range 30 {
		disk.isFull.Store(step > 0)
		content := make([]byte, 1+random.Uint64()%3000)
		_, _ = random.Read(content)
		_, err := log.Write(content)
		require.NoError(t, err)
		expected = append(expected, content...)

		format := safefile.Format{Name: "manifest", Version: 1}
		require.NoError(t, safefile.WriteBytes(fs, manifestPath, format, content))
		actual, err := safefile.ReadBytes(fs, manifestPath, format)
		require.NoError(t, err)
		require.Equal(t, content, actual)
	}
	require.NoError(t, log.Sync())
	actual, err := os.ReadFile(logPath)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
	require.EqualValues(t, minReserveBytes-2*minReserveFileBytes, budget.reserve.heldBytes.Load(), "one for the log and one for the manifest")
	require.False(t, MustStartNewFile(log, int64(len(expected)), blockBytes))
	require.True(t, MustStartNewFile(log, int64(len(expected)), minReserveFileBytes))

	require.Zero(t, budget.GetSpareBytes(Maintenance))
	_, err = budget.NewFailingFS().Create(filepath.Join(root, "checkpoint"), vfs.WriteCategoryUnspecified)
	require.ErrorIs(t, err, syscall.ENOSPC)
	disk.isFull.Store(false)
	require.Positive(t, budget.GetSpareBytes(Maintenance))
}

// H1024
func TestFrameHasItsBlocksBeforeRootFillsTheDisk(t *testing.T) {
	const size, frameBytes = 2 * minReserveFileBytes, minReserveFileBytes * 3 / 4
	for name, mustStartNewFile := range map[string]func(vfs.File) bool{
		"known size":                func(file vfs.File) bool { return MustStartNewFile(file, size, frameBytes) },
		"last frame of its segment": func(file vfs.File) bool { return MustStartNewSegment(file, size, size+1, frameBytes) },
	} {
		t.Run(name, func(t *testing.T) {
			disk, root := &rootFilledFS{FS: vfs.Default, usedBytes: testDiskBytes * 85 / 100}, t.TempDir()
			budget := Open(disk, root, slog.New(slog.DiscardHandler))
			budget.isRoot = false
			if err := budget.adjustReserve(0); err != nil {
				t.Skipf("the temporary directory cannot preallocate: %v", err)
			}
			// A write fails instead of waiting.
			ctx, cancel := context.WithCancel(t.Context())
			cancel()
			log, err := budget.NewWaitingFS(ctx).Create(filepath.Join(root, "log"), vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			defer log.Close()
			_, err = log.Write(make([]byte, size))
			require.NoError(t, err)
			require.False(t, budget.IsLow())
			require.False(t, mustStartNewFile(log))
			disk.isFull.Store(true)
			_, err = log.Write(make([]byte, frameBytes))
			require.NoError(t, err)
		})
	}
}
