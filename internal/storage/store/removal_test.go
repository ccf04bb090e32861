package store

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/storage/datalog"
)

func TestRetiredSegmentIsRemovedWhileAWriteWaitsForSpace(t *testing.T) {
	for name, isBlocked := range map[string]func(errorfs.Op) bool{
		"commit": func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileWriteAt },
		"flush":  func(op errorfs.Op) bool { return strings.Contains(op.Path, "log/manifest") },
	} {
		t.Run(name, func(t *testing.T) {
			var isFull, isWaiting atomic.Bool
			freed := make(chan struct{})
			opened := openTestStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if isFull.Load() && isBlocked(op) {
					isWaiting.Store(true)
					<-freed
				}
				return nil
			})))
			defer opened.Close()
			hasRetired := func() bool {
				concurrent.Signal(opened.maintenance.wakeups)
				return slices.ContainsFunc(opened.log.ListSegments(), datalog.Segment.IsRetired)
			}
			commitRecord(t, opened, 1, make([]byte, 2*testSegmentBytes))
			view := opened.NewView()
			require.NoError(t, opened.cleanSegment(opened.log.ListSegments()[0]))
			require.NoError(t, opened.Flush())
			require.True(t, hasRetired())

			isFull.Store(true)
			var writer sync.WaitGroup
			defer writer.Wait()
			defer close(freed)
			writer.Go(func() {
				commitRecord(t, opened, 2, newTestBlob(2))
				assert.NoError(t, opened.Flush())
			})
			require.Eventually(t, isWaiting.Load, waitTimeout, time.Millisecond)
			require.NoError(t, view.Close())
			require.Eventually(t, func() bool { return !hasRetired() }, waitTimeout, 5*time.Millisecond)
		})
	}
}
