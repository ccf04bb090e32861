package resultstore

import (
	"bytes"
	"cmp"
	"io"
	"log/slog"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/test/testtier"
)

var separatedValue = bytes.Repeat([]byte{7}, 2*separatedValueBytes)

func newConfig(fs vfs.FS) Config {
	return Config{
		FS: fs, Directory: "/results", MemtableBytes: 256 << 10, CacheBytes: 1 << 20,
		Logger: slog.New(slog.DiscardHandler), OnFailure: func(error) {},
	}
}

func listFiles(t *testing.T, config Config, pattern string) (paths []string) {
	names, err := config.FS.List(config.Directory)
	require.NoError(t, err)
	slices.Sort(names)
	for _, name := range names {
		if isMatch, _ := path.Match(pattern, name); isMatch {
			paths = append(paths, path.Join(config.Directory, name))
		}
	}
	return paths
}

// createDamagedStore flushes Key{0} and Key{1} in two runs, and then applies damage to the
// last file that matches pattern. A nil result deletes the file.
func createDamagedStore(t *testing.T, pattern string, damage func([]byte) []byte) Config {
	config := newConfig(vfs.NewMem())
	for group := range byte(2) {
		s, err := Open(config)
		require.NoError(t, err)
		require.NoError(t, s.Restore(Key{group}, separatedValue))
		require.NoError(t, s.Flush())
		require.NoError(t, s.Close())
	}
	damagedPath := slices.MaxFunc(listFiles(t, config, pattern), func(a, b string) int {
		return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b))
	})
	file, err := config.FS.Open(damagedPath)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	require.NoError(t, config.FS.Remove(damagedPath))
	if content = damage(content); content != nil {
		file, err = config.FS.Create(damagedPath, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(content)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	config.MustExist = true
	return config
}

func flipFirstByte(content []byte) []byte { content[0] ^= 1; return content }
func flipLastByte(content []byte) []byte  { content[len(content)-1] ^= 1; return content }
func dropLastByte(content []byte) []byte  { return content[:len(content)-1] }

func deleteFile([]byte) []byte { return nil }

func readLatest(s *Store) ([]byte, error) {
	reader := s.NewReader()
	defer reader.Close()
	value, err := reader.Get(Key{1})
	return bytes.Clone(value), err
}

func readFromSnapshot(s *Store) ([]byte, error) {
	snapshot := s.OpenSnapshot(nil)
	defer snapshot.Close()
	return snapshot.Get(Key{1})
}

func TestDamageIsReportedAsCorruption(t *testing.T) {
	for name, test := range map[string]struct {
		pattern string
		damage  func([]byte) []byte
	}{
		"last manifest record":  {"MANIFEST-*", flipLastByte},
		"truncated manifest":    {"MANIFEST-*", dropLastByte},
		"blob value":            {"*.blob", flipFirstByte},
		"blob footer":           {"*.blob", flipLastByte},
		"truncated blob":        {"*.blob", dropLastByte},
		"missing blob":          {"*.blob", deleteFile},
		"truncated table":       {"*.sst", dropLastByte},
		"missing format marker": {"marker.format-version.*", deleteFile},
		"missing table":         {"*.sst", deleteFile},
	} {
		t.Run(name, func(t *testing.T) {
			for _, read := range []func(*Store) ([]byte, error){readLatest, readFromSnapshot} {
				s, err := Open(createDamagedStore(t, test.pattern, test.damage))
				if err == nil {
					require.NotPanics(t, func() { _, err = read(s) })
					require.NoError(t, s.Close())
				}
				require.ErrorIs(t, err, safefile.ErrCorrupt)
			}
		})
	}
}

func TestScanOfADamagedValueFailsTheStore(t *testing.T) {
	config := createDamagedStore(t, "*.blob", flipFirstByte)
	var failure error
	config.OnFailure = func(err error) { failure = err }
	s, err := Open(config)
	require.NoError(t, err)
	snapshot := s.OpenSnapshot([]Group{{1}})
	err = snapshot.ScanSpan(Group{1}.GetSpan(), func(Key, []byte) (bool, error) { return true, nil })
	require.ErrorIs(t, err, safefile.ErrCorrupt)
	require.ErrorIs(t, failure, safefile.ErrCorrupt)
	require.NoError(t, snapshot.Close())
	require.NoError(t, s.Close())
}

func TestUnreadableTableInACompactionFailsTheStore(t *testing.T) {
	testtier.RequireIntegration(t)
	var isUnreadable atomic.Bool
	config := newConfig(safefile.NewDamageReportingFS(
		errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, tableSuffix) && isUnreadable.Load() {
				return syscall.EIO
			}
			return nil
		})), "/"))
	var failure atomic.Pointer[error]
	config.OnFailure = func(err error) { failure.Store(&err) }
	s, err := Open(config)
	require.NoError(t, err)
	isUnreadable.Store(true)
	for range 8 {
		require.NoError(t, s.Restore(Key{1}, []byte{1}))
		require.NoError(t, s.Flush())
	}
	require.Eventually(t, func() bool { return failure.Load() != nil }, time.Minute, time.Millisecond)
	require.ErrorIs(t, *failure.Load(), safefile.ErrCorrupt)
	isUnreadable.Store(false)
	require.NoError(t, s.Close())
}

func TestFailedDirectorySyncDoesNotPanic(t *testing.T) {
	for allowedCount := int32(0); ; allowedCount++ {
		var syncCount atomic.Int32
		config := newConfig(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSync && operation.Path == "/results" && syncCount.Add(1) == allowedCount+1 {
				return syscall.EIO
			}
			return nil
		})))
		results := make(chan error, 2)
		config.OnFailure = func(err error) { results <- err }
		go func() {
			s, err := Open(config)
			if err == nil {
				err = s.Close()
			}
			results <- err
		}()
		err := <-results
		if syncCount.Load() <= allowedCount {
			require.NoError(t, err)
			require.Positive(t, allowedCount)
			return
		}
		if err != nil {
			require.ErrorContains(t, err, syscall.EIO.Error())
		}
	}
}

func TestFailedOpenLeavesNoCompaction(t *testing.T) {
	var failedPattern atomic.Pointer[string]
	var tableCount atomic.Int32
	failedPattern.Store(new("nothing"))
	config := newConfig(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, tableSuffix) {
			tableCount.Add(1)
		}
		if operation.Kind == errorfs.OpRename && strings.Contains(operation.Path, *failedPattern.Load()) {
			return syscall.EIO
		}
		return nil
	})))
	// These overlapping tables make a compaction due at the next Open.
	db, err := pebble.Open(config.Directory, &pebble.Options{
		FS: config.FS, DisableAutomaticCompactions: true, FormatMajorVersion: pebble.FormatValueSeparation,
	})
	require.NoError(t, err)
	for range 8 {
		require.NoError(t, db.Set(make([]byte, len(Key{})), []byte{1}, pebble.NoSync))
		require.NoError(t, db.Flush())
	}
	require.NoError(t, db.Close())

	tableCount.Store(0)
	failedPattern.Store(new(".dbtmp"))
	_, err = Open(config)
	require.ErrorIs(t, err, syscall.EIO)
	require.Never(t, func() bool { return tableCount.Load() > 0 }, 200*time.Millisecond, 10*time.Millisecond)

	failedPattern.Store(new("nothing"))
	s, err := Open(config)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return tableCount.Load() > 0 }, time.Minute, time.Millisecond)
	require.NoError(t, s.Close())
}

func TestPartlyCopiedBlobFileIsCorruptionAtOpen(t *testing.T) {
	for _, truncate := range []func([]byte) []byte{dropLastByte, func([]byte) []byte { return []byte{} }} {
		_, err := Open(createDamagedStore(t, "*.blob", truncate))
		require.ErrorIs(t, err, safefile.ErrCorrupt)
	}
}

func TestDamagedOptionsFileIsIgnored(t *testing.T) {
	s, err := Open(createDamagedStore(t, "OPTIONS-*", func(content []byte) []byte {
		return bytes.Replace(content, []byte("comparer=l"), []byte("comparer=m"), 1)
	}))
	require.NoError(t, err)
	value, err := readLatest(s)
	require.NoError(t, err)
	require.Equal(t, separatedValue, value)
	require.NoError(t, s.Close())
}

func TestFullDiskDelaysAFlushAndLeavesNoFiles(t *testing.T) {
	testtier.RequireIntegration(t)
	const failureCount = 2
	for name, test := range map[string]struct {
		suffix      string
		resultCount byte
	}{"table": {tableSuffix, 2}, "end of a blob file": {blobSuffix, 2}, "start of a blob file": {blobSuffix, 100}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var writeCount atomic.Int32
			config := newConfig(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, test.suffix) &&
					writeCount.Add(1) <= failureCount {
					return syscall.ENOSPC
				}
				return nil
			})))
			s, err := Open(config)
			require.NoError(t, err)
			for group := range test.resultCount {
				require.NoError(t, s.Restore(Key{group}, separatedValue))
			}
			start := time.Now()
			require.NoError(t, s.Flush())
			elapsed := time.Since(start)
			value, err := readLatest(s)
			require.NoError(t, err)
			require.Equal(t, separatedValue, value)
			require.NoError(t, s.Close())
			require.Len(t, listFiles(t, config, "*.blob"), 1)
			require.Len(t, listFiles(t, config, "*.sst"), 1)
			require.GreaterOrEqual(t, elapsed, failureCount*retryDelay)
		})
	}
}
