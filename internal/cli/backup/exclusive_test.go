package backup

import (
	"context"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// openMockBucket stores objects in memory. If onCondition is set, it runs for each conditional
// write of objectNames (by default, of any object) with a function that stores the object, and
// reports whether it has handled the request.
func openMockBucket(
	t *testing.T, onCondition func(writer http.ResponseWriter, storeObject func()) bool, objectNames ...string,
) Storage {
	var mutex sync.Mutex
	objects := map[string][]byte{}
	return openMockS3(t, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		mutex.Lock()
		defer mutex.Unlock()
		stored, exists := objects[request.URL.Path]
		storeObject := func() { objects[request.URL.Path] = body }
		isConditional := request.Header.Get("If-None-Match") == "*"
		isSelected := len(objectNames) == 0 || slices.Contains(objectNames, filepath.Base(request.URL.Path))
		switch {
		case request.Method == http.MethodGet && exists:
			_, _ = writer.Write(stored)
		case request.Method == http.MethodGet:
			http.Error(writer, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		case request.Method == http.MethodDelete:
			delete(objects, request.URL.Path)
		case isConditional && isSelected && onCondition != nil && onCondition(writer, storeObject):
		case isConditional && exists:
			http.Error(writer, "<Error><Code>PreconditionFailed</Code></Error>", http.StatusPreconditionFailed)
		default:
			storeObject()
		}
	})
}

// delayedStorage calls afterRead between each read and its return.
type delayedStorage struct {
	Storage
	afterRead func()
}

func (s delayedStorage) ReadObject(ctx context.Context, name string) ([]byte, error) {
	defer s.afterRead()
	return s.Storage.ReadObject(ctx, name)
}

func newStorageConfig(t *testing.T, storage Storage) Config {
	config := newTestConfig(t, &snapshotService{onPage: func(string) error { return nil }}, nil)
	config.Storage = storage
	return config
}

func requireStoredBackup(t *testing.T, config Config, expected *Manifest) {
	stored, err := ReadManifest(t.Context(), config.Storage)
	require.NoError(t, err)
	require.Equal(t, expected.BackupID, stored.BackupID)
	require.NoError(t, Verify(t.Context(), config, stored))
}

func TestCompleteBackupIsNotReplacedByAConcurrentOne(t *testing.T) {
	for name, test := range map[string]struct {
		storage Storage
		// One backup runs entirely after the other has found no manifest this many times.
		checkCount int
	}{
		"directory, during the copy":      {directoryStorage{vfs.Default, t.TempDir()}, 1},
		"directory, after the last check": {directoryStorage{vfs.Default, t.TempDir()}, 2},
		"S3, after the last check":        {openMockBucket(t, nil), 2},
	} {
		t.Run(name, func(t *testing.T) {
			config := newStorageConfig(t, test.storage)
			var completed *Manifest
			_, err := Create(t.Context(), newStorageConfig(t, delayedStorage{test.storage, func() {
				if test.checkCount--; test.checkCount == 0 {
					var err error
					completed, err = Create(t.Context(), config)
					require.NoError(t, err)
				}
			}}))
			require.ErrorContains(t, err, "holds a backup already")
			requireStoredBackup(t, config, completed)
		})
	}
}

func ignoreCondition(_ http.ResponseWriter, storeObject func()) bool {
	storeObject()
	return true
}

func TestS3WithoutConditionalWritesNeedsASingleWriter(t *testing.T) {
	rejectCondition := func(writer http.ResponseWriter, _ func()) bool {
		http.Error(writer, "<Error><Code>NotImplemented</Code></Error>", http.StatusNotImplemented)
		return true
	}
	for _, onCondition := range []func(http.ResponseWriter, func()) bool{ignoreCondition, rejectCondition} {
		config := newStorageConfig(t, openMockBucket(t, onCondition))
		// The refusal precedes the copy, so it needs no client.
		_, err := Create(t.Context(), Config{Storage: config.Storage})
		require.ErrorContains(t, err, "--single-writer")

		config.Storage.(*s3Storage).config.IsSingleWriter = true
		var completed *Manifest
		_, err = Create(t.Context(), newStorageConfig(t, delayedStorage{config.Storage, sync.OnceFunc(func() {
			completed, err = Create(t.Context(), config)
			require.NoError(t, err)
		})}))
		require.ErrorContains(t, err, "holds a backup already")
		requireStoredBackup(t, config, completed)
	}
}

// U6
func TestSingleWritersDoNotReplaceEachOther(t *testing.T) {
	for _, onCondition := range []func(http.ResponseWriter, func()) bool{nil, ignoreCondition} {
		config := newStorageConfig(t, openMockBucket(t, onCondition))
		config.Storage.(*s3Storage).config.IsSingleWriter = true
		var completed *Manifest
		checkCount := 0
		_, err := Create(t.Context(), newStorageConfig(t, delayedStorage{config.Storage, func() {
			if checkCount++; checkCount == 2 {
				var err error
				completed, err = Create(t.Context(), config)
				require.NoError(t, err)
			}
		}}))
		require.ErrorContains(t, err, "holds a backup already")
		requireStoredBackup(t, config, completed)

		config.Storage.DiscardObject(t.Context(), manifestName)
		completed, err = Create(t.Context(), config)
		require.NoError(t, err, "the deletion of the manifest frees the location")
		requireStoredBackup(t, config, completed)
	}
}

// L975
func TestFailedProbeDoesNotReplaceAConditionalWrite(t *testing.T) {
	var hasFailed atomic.Bool
	storage := openMockBucket(t, func(writer http.ResponseWriter, _ func()) bool {
		if hasFailed.Swap(true) {
			return false
		}
		http.Error(writer, "<Error><Code>RequestTimeTooSkewed</Code></Error>", http.StatusForbidden)
		return true
	}).(*s3Storage)
	// Another backup creates the manifest immediately before this one's write of it.
	other, transport := *storage.client, storage.client.Transport
	storage.config.IsSingleWriter = true
	storage.client.Transport = roundTripFunc(func(request *http.Request) (*http.Response, error) {
		if request.Method == http.MethodPut && filepath.Base(request.URL.Path) == manifestName {
			storage.client = &other
			require.NoError(t, storage.writeIfAbsent(t.Context(), manifestName, []byte("other")))
		}
		return transport.RoundTrip(request)
	})
	require.ErrorIs(t, storage.CreateObject(t.Context(), manifestName, []byte("single writer")), fs.ErrExist)
	stored, err := storage.ReadObject(t.Context(), manifestName)
	require.NoError(t, err)
	require.Equal(t, "other", string(stored))
}

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

func TestSingleWriterAcceptsAnyRefusalOfTheCondition(t *testing.T) {
	storage := openMockBucket(t, func(writer http.ResponseWriter, _ func()) bool {
		http.Error(writer, "<Error><Code>InvalidArgument</Code></Error>", http.StatusBadRequest)
		return true
	}).(*s3Storage)
	storage.config.IsSingleWriter = true
	require.NoError(t, storage.CreateObject(t.Context(), manifestName, []byte("first")))
	require.ErrorIs(t, storage.CreateObject(t.Context(), manifestName, []byte("second")), fs.ErrExist)
}

func TestRetriedManifestWriteSucceeds(t *testing.T) {
	for code, statusCode := range map[string]int{
		"InternalError": http.StatusInternalServerError, "ConditionalRequestConflict": http.StatusConflict,
	} {
		t.Run(code, func(t *testing.T) {
			var attemptCount atomic.Int32
			config := newStorageConfig(t, openMockBucket(t, func(writer http.ResponseWriter, storeObject func()) bool {
				if attemptCount.Add(1) > 1 {
					return false
				}
				if statusCode == http.StatusInternalServerError {
					storeObject()
				}
				http.Error(writer, "<Error><Code>"+code+"</Code></Error>", statusCode)
				return true
			}, manifestName))
			manifest, err := Create(t.Context(), config)
			require.NoError(t, err)
			require.EqualValues(t, 2, attemptCount.Load())
			requireStoredBackup(t, config, manifest)
		})
	}
}

type fileSystemWithoutLinks struct{ vfs.FS }

func (fileSystemWithoutLinks) Link(string, string) error { return fs.ErrPermission }

func TestFileIsCreatedOnceAndLeavesNoTemporaryFile(t *testing.T) {
	for _, fileSystem := range []vfs.FS{vfs.Default, fileSystemWithoutLinks{vfs.Default}} {
		storage := directoryStorage{fileSystem, t.TempDir()}
		require.NoError(t, storage.CreateObject(t.Context(), "object", []byte("first")))
		require.ErrorIs(t, storage.CreateObject(t.Context(), "object", []byte("second")), fs.ErrExist)
		content, err := os.ReadFile(filepath.Join(storage.directory, "object"))
		require.NoError(t, err)
		require.Equal(t, "first", string(content))
		names, err := fileSystem.List(storage.directory)
		require.NoError(t, err)
		require.Equal(t, []string{"object"}, names)
	}
}

// renameHookFileSystem calls beforeRename at the start of each rename.
type renameHookFileSystem struct {
	vfs.FS
	beforeRename func()
}

func (f renameHookFileSystem) Rename(oldPath, newPath string) error {
	f.beforeRename()
	return f.FS.Rename(oldPath, newPath)
}

func TestSimultaneousWritesOfOneFileBothSucceed(t *testing.T) {
	other := directoryStorage{vfs.Default, t.TempDir()}
	storage := directoryStorage{renameHookFileSystem{vfs.Default, func() {
		require.NoError(t, other.WriteObject(t.Context(), checkpointName, []byte("other")))
	}}, other.directory}
	require.NoError(t, storage.WriteObject(t.Context(), checkpointName, []byte("last")))
	data, err := other.ReadObject(t.Context(), checkpointName)
	require.NoError(t, err)
	require.Equal(t, "last", string(data))
}
