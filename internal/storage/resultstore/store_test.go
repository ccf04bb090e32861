package resultstore

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestCompactDeletedFreesOnlyTheDeletedGroups(t *testing.T) {
	const resultCount, valueBytes = 1000, 1000
	s, err := Open(Config{
		FS: vfs.NewMem(), Directory: "/results", MemtableBytes: 4 << 20, CacheBytes: 1 << 20,
		Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { t.Error(err) },
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, s.Close()) }()
	for _, group := range []byte{1, 2} {
		for i := range resultCount {
			require.NoError(t, s.Restore(Key{0: group, 30: byte(i >> 8), 31: byte(i)}, make([]byte, valueBytes)))
		}
		require.NoError(t, s.Flush())
	}
	require.NoError(t, s.DeleteGroups([]Group{{1}}))
	require.NoError(t, s.CompactDeleted(t.Context()))
	require.InEpsilon(t, resultCount*valueBytes, s.db.Metrics().BlobFiles.LiveSize, 0.1)
	groups, err := s.ListGroups()
	require.NoError(t, err)
	require.Equal(t, []Group{{2}}, groups)
}

func TestCompactDeletedReturnsWhileFlushesFail(t *testing.T) {
	var isDiskFull atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isDiskFull.Load() && operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") {
			time.Sleep(time.Millisecond) // Pebble retries without a delay.
			return syscall.ENOSPC
		}
		return nil
	}))
	s, err := Open(Config{
		FS: fs, Directory: "/results", MemtableBytes: 256 << 10, CacheBytes: 1 << 20,
		Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { t.Error(err) },
	})
	require.NoError(t, err)
	isDiskFull.Store(true)
	result := make(chan error, 1)
	go func() {
		var err error
		for group := range byte(3) {
			ctx, cancel := context.WithTimeout(context.Background(), 50*time.Millisecond)
			err = errors.Join(err, s.DeleteGroups([]Group{{group}}), s.CompactDeleted(ctx))
			cancel()
		}
		result <- err
	}()
	select {
	case err := <-result:
		require.NoError(t, err)
	case <-time.After(10 * time.Second):
		t.Fatal("CompactDeleted waits for a flush beyond its context")
	}
	isDiskFull.Store(false)
	require.NoError(t, s.Close())
}

// R383
func TestCompactDeletedFreesSpaceBesideAnIdleMemtable(t *testing.T) {
	config := newConfig(vfs.NewMem())
	config.MemtableBytes = 4 << 20
	s, err := Open(config)
	require.NoError(t, err)
	defer func() { require.NoError(t, s.Close()) }()
	// Pebble replaces its first memtable, which is small, and sees no reason to flush it.
	for i := 0; s.db.Metrics().MemTable.Count == 1; i++ {
		require.NoError(t, s.Restore(Key{0: 1, 30: byte(i >> 8), 31: byte(i)}, make([]byte, 100)))
	}
	require.NoError(t, s.DeleteGroups([]Group{{1}}))
	require.Eventually(t, func() bool {
		return s.CompactDeleted(t.Context()) == nil && len(s.deleted) == 0
	}, time.Minute, time.Millisecond)
}

// H1107
func TestFlushedFilesStayNearTheirLimit(t *testing.T) {
	const limitBytes = 128 << 10
	for _, valueBytes := range []int{separatedValueBytes / 2, 2 * separatedValueBytes} {
		fs := vfs.NewMem()
		s, err := Open(Config{
			FS: fs, Directory: "/results", MemtableBytes: 4 << 20, CacheBytes: 1 << 20, MaxFlushedTableBytes: limitBytes,
			GetAvailableBytes: func() int64 { return 0 },
			Logger:            slog.New(slog.DiscardHandler), OnFailure: func(err error) { t.Error(err) },
		})
		require.NoError(t, err)
		for i := range 8 * limitBytes / valueBytes {
			require.NoError(t, s.Restore(Key{30: byte(i >> 8), 31: byte(i)}, make([]byte, valueBytes)))
		}
		require.NoError(t, errors.Join(s.Flush(), s.Close()))
		names, err := fs.List("/results")
		require.NoError(t, err)
		for _, name := range names {
			info, err := fs.Stat("/results/" + name)
			require.NoError(t, err)
			require.LessOrEqual(t, info.Size(), int64(2*limitBytes), name)
		}
	}
}
