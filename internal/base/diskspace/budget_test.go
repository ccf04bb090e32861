package diskspace

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const (
	mebibyte = 1 << 20
	// The headroom of this disk is 100 MiB.
	testDiskBytes = 1000 * mebibyte
)

// limitedFS charges writes and preallocations to freeBytes, and refunds the latter on removal.
type limitedFS struct {
	vfs.FS
	totalBytes uint64
	freeBytes  atomic.Int64
	// hiddenBytes are reported as available, as under a quota.
	hiddenBytes  int64
	preallocated sync.Map
}

type limitedFile struct {
	vfs.File
	fs   *limitedFS
	path string
}

func (l *limitedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: l.totalBytes, AvailBytes: uint64(l.freeBytes.Load() + l.hiddenBytes)}, nil
}

func (l *limitedFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := l.FS.OpenReadWrite(path, category)
	return limitedFile{file, l, path}, err
}

func (l *limitedFS) Remove(path string) error {
	if length, exists := l.preallocated.LoadAndDelete(path); exists {
		l.freeBytes.Add(length.(int64))
	}
	return l.FS.Remove(path)
}

func (f limitedFile) Preallocate(_, length int64) error {
	if _, exists := f.fs.preallocated.Load(f.path); exists {
		return nil
	}
	if f.fs.freeBytes.Load() < length {
		return syscall.ENOSPC
	}
	f.fs.preallocated.Store(f.path, length)
	f.fs.freeBytes.Add(-length)
	return nil
}

func (f limitedFile) writePrefix(data []byte, write func([]byte) (int, error)) (int, error) {
	count, err := write(bytes.Clone(data[:min(int64(len(data)), f.fs.freeBytes.Load())]))
	f.fs.freeBytes.Add(-int64(count))
	if err == nil && count < len(data) {
		err = syscall.ENOSPC
	}
	return count, err
}

func (f limitedFile) Write(data []byte) (int, error) { return f.writePrefix(data, f.File.Write) }

func (f limitedFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.writePrefix(data, io.NewOffsetWriter(f.File, offset).Write)
}

func openTestBudget(t *testing.T) (*Budget, *limitedFS) {
	disk := &limitedFS{FS: vfs.NewMem(), totalBytes: testDiskBytes}
	disk.freeBytes.Store(testDiskBytes)
	budget := Open(disk, "", slog.New(slog.DiscardHandler))
	require.NoError(t, budget.adjustReserve(0))
	return budget, disk
}

func openTestFile(t *testing.T, fs vfs.FS) vfs.File {
	file, err := fs.OpenReadWrite("file", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	return file
}

func TestClassesStopInOrder(t *testing.T) {
	budget, disk := openTestBudget(t)
	disk.freeBytes.Store(120*mebibyte - minReserveBytes)
	for class, expected := range map[Class]int64{ChangeFeed: -80, AbsentMemberLog: -30, ClientWrites: 20, Snapshots: 70} {
		require.Equal(t, expected*mebibyte, budget.GetSpareBytes(class))
		require.Equal(t, expected < 0, budget.ShouldReclaim(class))
	}
	require.EqualValues(t, 320*mebibyte, budget.GetCapacity(300*mebibyte))
	require.False(t, budget.IsExhausted())
}

// K48
func TestMemberLogExceedsItsShareOnlyWhileTheChangeFeedHasSpace(t *testing.T) {
	budget, disk := openTestBudget(t)
	share := budget.GetRetentionLimit()
	require.False(t, budget.IsMemberLogTooLarge(2*share))
	disk.freeBytes.Store(220*mebibyte - minReserveBytes)
	require.False(t, budget.ShouldReclaim(ChangeFeed))
	require.True(t, budget.IsMemberLogTooLarge(2*share))
	require.False(t, budget.IsMemberLogTooLarge(share))
	disk.freeBytes.Store(140*mebibyte - minReserveBytes)
	require.True(t, budget.IsMemberLogTooLarge(share))
}

func TestRefusedSnapshotReclaimsSpaceTemporarily(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, _ := openTestBudget(t)
		require.NoError(t, budget.RequestSnapshotBytes(950*mebibyte))
		require.False(t, budget.ShouldReclaim(ClientWrites))
		require.Error(t, budget.RequestSnapshotBytes(951*mebibyte))
		require.True(t, budget.ShouldReclaim(ClientWrites))
		time.Sleep(reclaimDuration)
		require.False(t, budget.ShouldReclaim(ClientWrites))
	})
}

func TestReserveFollowsUsedBytes(t *testing.T) {
	budget, disk := openTestBudget(t)
	for _, step := range []struct{ used, expected int64 }{{0, 16}, {16, 36}, {64, 50}, {800, 50}, {0, 20}} {
		require.NoError(t, budget.adjustReserve(step.used*mebibyte))
		require.Equal(t, step.expected*mebibyte, testDiskBytes-disk.freeBytes.Load())
	}
}

func TestReserveFollowsUsedBytesOnALargeDisk(t *testing.T) {
	const diskBytes = 100 * testDiskBytes
	budget, disk := openTestBudget(t)
	disk.totalBytes = diskBytes
	disk.freeBytes.Add(diskBytes - testDiskBytes)
	for _, step := range []struct{ used, expected int64 }{{64, 96}, {128, 176}, {800, 344}, {8000, 1024}} {
		require.NoError(t, budget.adjustReserve(step.used*mebibyte))
		require.Equal(t, step.expected*mebibyte, diskBytes-disk.freeBytes.Load())
	}
}

func TestPendingBytesCountAsUsed(t *testing.T) {
	budget, disk := openTestBudget(t)
	disk.freeBytes.Store(0)
	require.NoError(t, budget.adjustReserve(0))
	require.False(t, budget.IsExhaustedAfter(minReserveBytes/2))
	require.True(t, budget.IsExhaustedAfter(minReserveBytes/2+1))
	require.False(t, budget.IsCriticalAfter(minReserveBytes*7/8))
	require.True(t, budget.IsCriticalAfter(minReserveBytes*7/8+1))
}

func TestWritesUseTheReserveAfterAnotherProgramFillsTheDisk(t *testing.T) {
	_, disk := openTestBudget(t)
	disk.freeBytes.Store(0)
	budget := Open(disk, "", slog.New(slog.DiscardHandler)) // A restart keeps the reserve.
	file := openTestFile(t, budget.NewFailingFS())
	for writtenBytes := mebibyte; writtenBytes <= minReserveBytes; writtenBytes += mebibyte {
		_, err := file.Write(make([]byte, mebibyte))
		require.NoError(t, err)
		require.Equal(t, writtenBytes > minReserveBytes/2, budget.IsExhausted())
		require.NoError(t, budget.adjustReserve(0))
	}
	_, err := file.Write([]byte{0})
	require.ErrorIs(t, err, syscall.ENOSPC)

	disk.freeBytes.Store(200 * mebibyte)
	require.NoError(t, budget.adjustReserve(0))
	require.False(t, budget.IsExhausted())
	require.EqualValues(t, 200*mebibyte-minReserveBytes, disk.freeBytes.Load())
}

func TestSpaceForDeletesRaisesNoThreshold(t *testing.T) {
	const usedBytes = 16 * mebibyte
	budget, disk := openTestBudget(t)
	require.NoError(t, budget.adjustReserve(usedBytes))
	require.False(t, budget.IsLow())
	disk.freeBytes.Store(0)
	file := openTestFile(t, budget.NewFailingFS())
	_, err := file.Write(make([]byte, usedBytes+(minReserveBytes+usedBytes/reserveDivisor)/2))
	require.NoError(t, err)
	require.True(t, budget.IsLow())
	require.False(t, budget.IsExhausted())
	_, err = file.Write(make([]byte, mebibyte))
	require.NoError(t, err)
	require.True(t, budget.IsExhausted())
}

func TestCopiedReserveFilesDoNotCountWithoutBlocks(t *testing.T) {
	_, disk := openTestBudget(t)
	disk.preallocated.Clear()
	disk.freeBytes.Store(minReserveFileBytes)
	budget := Open(disk, "", slog.New(slog.DiscardHandler))
	require.EqualValues(t, minReserveFileBytes-100*mebibyte, budget.GetSpareBytes(ClientWrites))
}

func TestShortWritesContinueAsSpaceReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, disk := openTestBudget(t)
		disk.freeBytes.Store(0)
		go func() {
			for range 4 {
				time.Sleep(time.Second)
				disk.freeBytes.Add(1000)
			}
		}()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		file, expected := openTestFile(t, budget.NewWaitingFS(ctx)), make([]byte, minReserveBytes+4000)
		_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
		const offset = minReserveBytes + 1500
		_, err := file.Write(expected[:offset])
		require.NoError(t, err)
		_, err = file.WriteAt(expected[offset:], offset)
		require.NoError(t, err)
		actual, err := io.ReadAll(io.NewSectionReader(file, 0, testDiskBytes))
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual))

		_, err = file.Write([]byte{0})
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestFileSystemWithoutUsageHasNoLimit(t *testing.T) {
	budget := Open(vfs.NewMem(), "", slog.New(slog.DiscardHandler))
	require.NoError(t, budget.RequestSnapshotBytes(1<<50))
	require.False(t, budget.IsExhausted())
	require.Zero(t, budget.GetCapacity(mebibyte))
}

func TestOnlyMaintenanceUsesTheSpaceOfTheNextCheckpoint(t *testing.T) {
	const checkpointBytes = 200 * mebibyte
	budget, disk := openTestBudget(t)
	budget.SetCheckpointBytes(checkpointBytes)
	require.EqualValues(t, 700*mebibyte, budget.GetSpareBytes(ClientWrites))
	require.NoError(t, budget.adjustReserve(0))
	disk.freeBytes.Store(0)
	require.EqualValues(t, checkpointBytes+minReserveBytes, budget.GetSpareBytes(Maintenance))
	require.False(t, budget.IsExhausted())

	file := openTestFile(t, budget.NewFailingFS())
	_, err := file.Write(make([]byte, minReserveBytes*3/4))
	require.NoError(t, err)
	require.Greater(t, budget.GetSpareBytes(Maintenance), int64(checkpointBytes))
	require.True(t, budget.IsExhausted())
	require.False(t, budget.IsCriticalAfter(0))
	_, err = file.Write(make([]byte, minReserveBytes/4))
	require.NoError(t, err)
	require.EqualValues(t, checkpointBytes, budget.GetSpareBytes(Maintenance))
	require.True(t, budget.IsCriticalAfter(0))
}

// K48
func TestProgramThatTakesEveryFreedByteGetsNoneOfTheReserve(t *testing.T) {
	budget, disk := openTestBudget(t)
	fs := budget.NewFailingFS()
	require.NoError(t, openTestFile(t, fs).Preallocate(0, mebibyte/2))
	log, err := fs.OpenReadWrite("log", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	const writeCount = 300
	for range writeCount {
		disk.freeBytes.Store(0)
		_, err := log.Write(make([]byte, blockBytes))
		require.NoError(t, err)
	}
	require.NoError(t, fs.Remove("file"))
	disk.freeBytes.Store(0)
	require.EqualValues(t, minReserveBytes-writeCount*blockBytes+mebibyte/2, budget.GetSpareBytes(Maintenance))
	restarted := Open(disk, "", slog.New(slog.DiscardHandler))
	require.Equal(t, budget.GetSpareBytes(Maintenance), restarted.GetSpareBytes(Maintenance))
}

// H386
func TestRefusedWriteCountsOverTheReportedSpace(t *testing.T) {
	budget, disk := openTestBudget(t)
	disk.freeBytes.Store(0)
	disk.hiddenBytes = 900 * mebibyte
	_, err := openTestFile(t, budget.NewFailingFS()).Write(make([]byte, mebibyte))
	require.NoError(t, err)
	require.EqualValues(t, minReserveBytes-101*mebibyte, budget.GetSpareBytes(ClientWrites))
	require.True(t, budget.IsLow())

	disk.freeBytes.Add(100 * mebibyte)
	require.NoError(t, budget.adjustReserve(0))
	require.EqualValues(t, minReserveBytes-mebibyte, budget.GetSpareBytes(ClientWrites), "what could be preallocated counts")

	disk.freeBytes.Add(disk.hiddenBytes - 100*mebibyte)
	disk.hiddenBytes = 0
	for range 2 {
		require.NoError(t, budget.adjustReserve(0))
	}
	require.EqualValues(t, minReserveBytes+799*mebibyte, budget.GetSpareBytes(ClientWrites))
	require.LessOrEqual(t, budget.reserve.heldBytes.Load(), int64(minReserveBytes+maxReserveFileBytes))
}

// sparseFS accepts preallocations without effect.
type sparseFS struct{ vfs.FS }

type sparseFile struct{ vfs.File }

func (sparseFile) Preallocate(_, _ int64) error { return nil }

func (s sparseFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.OpenReadWrite(path, category)
	return sparseFile{file}, err
}

func TestPreallocationWithoutBlocksDoesNotCount(t *testing.T) {
	budget := Open(sparseFS{vfs.Default}, t.TempDir(), slog.New(slog.DiscardHandler))
	require.ErrorIs(t, budget.adjustReserve(0), errors.ErrUnsupported)
	require.Zero(t, budget.reserve.heldBytes.Load())
}

// B976
func TestSurplusFSLeavesTheSpaceOfRaftEntries(t *testing.T) {
	budget, disk := openTestBudget(t)
	disk.freeBytes.Store(10 * mebibyte)
	file := openTestFile(t, budget.NewSurplusFS())
	_, err := file.WriteAt(make([]byte, 15*mebibyte), 0)
	require.ErrorIs(t, err, syscall.ENOSPC)
	writtenBytes := 0
	for err = nil; err == nil; {
		var byteCount int
		byteCount, err = file.Write(make([]byte, mebibyte))
		writtenBytes += byteCount
		require.False(t, budget.IsExhaustedAfter(minReserveBytes/4))
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Equal(t, 10*mebibyte+minReserveBytes/4, writtenBytes)
}
