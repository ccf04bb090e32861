package node

import (
	"context"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// nearlyFullFS passes the length of each preallocation of a Raft segment to onPreallocate.
type nearlyFullFS struct {
	vfs.FS
	onPreallocate func(length int64)
}

type observedSegment struct {
	vfs.File
	onPreallocate func(length int64)
}

func (nearlyFullFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 4 << 30, AvailBytes: 4 << 20}, nil
}

func (f nearlyFullFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	if err == nil && strings.HasSuffix(path, raftName+"/next.tmp") {
		file = observedSegment{file, f.onPreallocate}
	}
	return file, err
}

func (s observedSegment) Preallocate(_, length int64) error {
	s.onPreallocate(length)
	return nil
}

func TestStartOnAFullDiskPreallocatesNoWholeSegment(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var maxLength atomic.Int64
	err := Run(ctx, Config{
		Name: "n1", DataDirectory: "/data", MemoryLimit: 256 << 20, Logger: slog.New(slog.DiscardHandler),
		HTTPAddress: "127.0.0.1:0", GRPCAddress: "127.0.0.1:0", PeerAddress: "127.0.0.1:0",
		FS: nearlyFullFS{vfs.NewMem(), func(length int64) {
			maxLength.Store(max(maxLength.Load(), length))
			cancel()
		}},
	})
	require.Error(t, ctx.Err(), "Run returned %v before it created a segment", err)
	require.Less(t, maxLength.Load(), int64(1<<20))
}
