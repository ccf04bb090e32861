package node

import (
	"context"
	"log/slog"
	"path"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// A restore that deletes a segment with acknowledged writes must also delete the marker's anchor.
func TestMarkerIsRenewedBeforeTheFirstWriteToANewSegment(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var hasRotated, isMarkerOutdated, hasUnmarkedWrite atomic.Bool
	err := Run(ctx, Config{
		Name: "n1", DataDirectory: "/data", MemoryLimit: 256 << 20, Logger: slog.New(slog.DiscardHandler),
		HTTPAddress: "127.0.0.1:0", GRPCAddress: "127.0.0.1:0", PeerAddress: "127.0.0.1:0",
		FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			// An open segment keeps the path that it was created with.
			name := path.Base(operation.Path)
			isSegment := strings.HasSuffix(operation.Path, raftName+"/next.tmp")
			switch {
			case operation.Kind == errorfs.OpRename && isSegment:
				hasRotated.Store(true)
				isMarkerOutdated.Store(true)
			case operation.Kind == errorfs.OpRename && strings.Contains(name, "origin-anchor-"):
				isMarkerOutdated.Store(false)
			case operation.Kind == errorfs.OpFileWriteAt && isSegment && hasRotated.Load():
				hasUnmarkedWrite.CompareAndSwap(false, isMarkerOutdated.Load())
				cancel()
			}
			return nil
		})),
	})
	require.Error(t, ctx.Err(), "Run returned %v before a write to the segment", err)
	require.False(t, hasUnmarkedWrite.Load())
}
