package node

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/test/testtier"
)

// messageWatcher is a log that signals found at each line with message.
type messageWatcher struct {
	message string
	found   chan struct{}
}

func (w messageWatcher) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(w.message)) {
		concurrent.Signal(w.found)
	}
	return len(line), nil
}

// H982
func TestTermStatisticsWithoutSpaceStopNoDelete(t *testing.T) {
	testtier.RequireIntegration(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	grpcListener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	putContext, endPut := context.WithCancel(ctx)
	defer endPut()
	log := messageWatcher{"the term statistics were not saved", make(chan struct{}, 1)}
	// Run does not wait for the write of the statistics, which may still be adding reserve files.
	dataDirectory := t.TempDir()
	defer func() {
		assert.Eventually(t, func() bool { return os.RemoveAll(dataDirectory) == nil }, time.Minute, 10*time.Millisecond)
	}()
	config := Config{
		Name: "n1", DataDirectory: dataDirectory, RunDirectory: t.TempDir(), MemoryLimit: 256 << 20,
		HTTPAddress: "127.0.0.1:1", GRPCAddress: "127.0.0.1:2", PeerAddress: "127.0.0.1:3",
		Logger: slog.New(slog.NewTextHandler(log, nil)),
		Listen: func(address *net.TCPAddr) (net.Listener, error) {
			if address.Port == 2 {
				return grpcListener, nil
			}
			return net.Listen("tcp", "127.0.0.1:0")
		},
		FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, statisticsName) {
				<-putContext.Done() // The node refuses puts after ENOSPC.
				return syscall.ENOSPC
			}
			return nil
		})),
	}
	exited := make(chan error)
	go func() { exited <- Run(ctx, config) }()
	defer func() { cancel(); assert.NoError(t, <-exited) }()

	connection, err := client.New(client.Config{Endpoints: []string{grpcListener.Addr().String()}})
	require.NoError(t, err)
	defer connection.Close()
	_, err = connection.Init(ctx, &lagboundv1.InitRequest{
		Replicas: 1, Shards: 2, Schema: &lagboundv1.Schema{Dimensions: 2, Fields: map[string]string{"title": "text"}},
	})
	require.NoError(t, err)
	_, err = connection.Put(putContext, &lagboundv1.PutRequest{Id: "a", Fields: client.Fields{"title": client.Text("coat")}})
	require.NoError(t, err)
	endPut()
	select {
	case <-log.found:
	case <-ctx.Done():
		require.Fail(t, "the write of the term statistics has not ended")
	}
	deleted, err := connection.Delete(ctx, &lagboundv1.DeleteRequest{Id: "a"})
	require.NoError(t, err)
	require.True(t, deleted.Found)
}
