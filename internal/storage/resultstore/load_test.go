package resultstore

import (
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestGetLoadDoesNotWaitForAHungManifestWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isHung atomic.Bool
		blocked, resumed := make(chan struct{}), make(chan struct{})
		fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "MANIFEST") && isHung.Swap(false) {
				close(blocked)
				<-resumed
			}
			return nil
		}))
		s, err := Open(Config{
			FS: fs, Directory: "/results", MemtableBytes: 256 << 10, CacheBytes: 1 << 20,
			Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { t.Error(err) },
		})
		require.NoError(t, err)
		require.NoError(t, s.Restore(Key{1}, []byte("result")))
		isHung.Store(true)
		var flush sync.WaitGroup
		flush.Go(func() { assert.NoError(t, s.Flush()) })
		<-blocked
		diskBytes, _ := s.GetLoad()
		require.Positive(t, diskBytes)

		close(resumed)
		flush.Wait()
		synctest.Wait()
		flushedBytes, _ := s.GetLoad()
		require.Greater(t, flushedBytes, diskBytes)
		require.NoError(t, s.Close())
	})
}
