package wal_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/wal"
	"github.com/lagbound/lagbound/test/simulation/disk"
	"github.com/lagbound/lagbound/test/testtier"
)

// failedSyncFS models Linux after a writeback error: one fdatasync returns EIO, the pages
// stay readable but are marked clean, and later syncs succeed without writing them.
type failedSyncFS struct {
	vfs.FS
	failsNextSync atomic.Bool
	// The bytes from lostStart to lostEnd exist only in the page cache.
	lostStart, lostEnd int64
}

type failedSyncFile struct {
	vfs.File
	filesystem       *failedSyncFS
	size, syncedSize int64
}

func (f *failedSyncFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	return &failedSyncFile{File: file, filesystem: f}, err
}

func (f *failedSyncFS) OpenReadWrite(
	path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	return &failedSyncFile{File: file, filesystem: f}, err
}

func (f *failedSyncFile) Write(data []byte) (int, error) {
	f.size += int64(len(data))
	return f.File.Write(data)
}

// WriteAt makes the lost range dirty again if data covers it.
func (f *failedSyncFile) WriteAt(data []byte, offset int64) (int, error) {
	if offset <= f.filesystem.lostStart && offset+int64(len(data)) >= f.filesystem.lostEnd {
		f.filesystem.lostEnd = f.filesystem.lostStart
	}
	return f.File.WriteAt(data, offset)
}

func (f *failedSyncFile) SyncData() error {
	start := f.syncedSize
	f.syncedSize = f.size
	if f.filesystem.failsNextSync.Swap(false) {
		f.filesystem.lostStart, f.filesystem.lostEnd = start, f.size
		return syscall.EIO
	}
	return f.File.SyncData()
}

func TestEntriesSyncedAfterAFailedSyncSurviveAReboot(t *testing.T) {
	filesystem, results := &failedSyncFS{FS: vfs.Default}, make(chan error, 1)
	config := wal.Config{
		FS: filesystem, Directory: t.TempDir(), RetainedBytes: 16 << 20, OnFailure: func(err error) { results <- err },
	}
	appendEntry := func(log *wal.Log, index uint64) error {
		entry := wal.NewEntry(wal.EntryID{Index: index, Term: 1}, raftpb.EntryNormal, bytes.Repeat([]byte{1}, 16<<10))
		log.Append(wal.Write{Group: log.GetGroup(1), Entries: []*raftpb.Entry{entry}, Done: func() { results <- nil }})
		return <-results
	}
	log, err := wal.Open(config)
	require.NoError(t, err)
	require.NoError(t, appendEntry(log, 1))
	filesystem.failsNextSync.Store(true)
	require.ErrorIs(t, appendEntry(log, 2), syscall.EIO)
	require.ErrorIs(t, log.Close(), syscall.EIO)

	// The process restarts with the page cache intact.
	log, err = wal.Open(config)
	require.NoError(t, err)
	_, last := log.GetGroup(1).GetBounds()
	require.NoError(t, appendEntry(log, last.Index+1))
	require.NoError(t, log.Close())

	// A reboot or an eviction drops the clean pages.
	segment, err := os.OpenFile(filepath.Join(config.Directory, "0000000001.wal"), os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = segment.WriteAt(make([]byte, filesystem.lostEnd-filesystem.lostStart), filesystem.lostStart)
	require.NoError(t, err)
	require.NoError(t, segment.Close())
	log, err = wal.Open(config)
	require.NoError(t, err)
	require.NoError(t, log.Close())
}

// appendUntilFailure is one process, which fills and removes segments. It returns its last acknowledged index, or 0.
func appendUntilFailure(config wal.Config) (acknowledgedIndex uint64) {
	results := make(chan error, 2)
	config.OnFailure = func(err error) { results <- err }
	log, err := wal.Open(config)
	if err != nil {
		return 0
	}
	defer log.Close()
	group := log.GetGroup(1)
	for range 7 {
		_, last := group.GetBounds()
		group.Truncate(last.Index - 1)
		entry := wal.NewEntry(wal.EntryID{Index: last.Index + 1, Term: 1}, raftpb.EntryNormal, bytes.Repeat([]byte{1}, 2500))
		log.Append(wal.Write{Group: group, Entries: []*raftpb.Entry{entry}, Done: func() { results <- nil }})
		if <-results != nil {
			break
		}
		acknowledgedIndex = last.Index + 1
	}
	return acknowledgedIndex
}

// The failures also hit rotations, directories, and the rewrite of the last frame.
func TestAcknowledgedEntriesSurviveAnyTwoFailedSyncs(t *testing.T) {
	testtier.RequireIntegration(t)
	for processCount := 1; processCount <= 3; processCount++ {
		disk.VisitSyncFailures(func(filesystem *disk.Disk, failSyncs func(), name string) {
			config, acknowledgedIndex := wal.Config{FS: filesystem, Directory: "/raft", RetainedBytes: 16 * 4096}, uint64(0)
			failSyncs()
			for range processCount {
				acknowledgedIndex = max(acknowledgedIndex, appendUntilFailure(config))
			}
			filesystem.Reboot()
			log, err := wal.Open(config)
			require.NoError(t, err, name)
			base, last := log.GetGroup(1).GetBounds()
			require.GreaterOrEqual(t, last.Index, acknowledgedIndex, name)
			_, err = log.GetGroup(1).Entries(base.Index+1, last.Index+1, 1<<20)
			require.NoError(t, errors.Join(err, log.Close()), name)
		})
	}
}
