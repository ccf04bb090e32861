package node

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	"github.com/lagbound/lagbound/internal/base/rundir"
	"github.com/lagbound/lagbound/internal/replication/host"
	"github.com/lagbound/lagbound/internal/replication/slowness"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

func TestVerdictOfSlownessOutlastsARestartUntilItExpires(t *testing.T) {
	runDirectory, err := rundir.Open(rundir.Config{FS: vfs.NewMem(), Root: "run"})
	require.NoError(t, err)
	startNode := func() *node {
		n := &node{runDirectory: runDirectory}
		n.config.Logger = slog.New(slog.DiscardHandler)
		peers := transport.New(transport.Config{NodeID: 1, Listener: bufconn.Listen(1)})
		t.Cleanup(peers.Close)
		n.host, err = host.Open(host.Config{FS: vfs.NewMem(), Directory: "raft", Transport: peers})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, n.host.Close()) })
		n.restoreSlowness()
		return n
	}
	first := startNode()
	require.Equal(t, slowness.NotSlow, first.host.GetSlowCause())
	first.host.RestoreSlowness(slowness.Retained{Cause: slowness.Disk, Duration: 5 * time.Minute, Load: 1e6})
	(&monitor{node: first}).saveSlowness(time.Now())
	retained := startNode().host.GetRetainedSlowness()
	require.Equal(t, slowness.Disk, retained.Cause)
	require.InDelta(t, 1e6, retained.Load, 0)

	(&monitor{node: first}).saveSlowness(time.Now().Add(-6 * time.Minute))
	require.Equal(t, slowness.NotSlow, startNode().host.GetSlowCause())

	require.NoError(t, runDirectory.WriteNote(slownessNoteName, []byte(`{"version":1,"cause":"di`)))
	require.Equal(t, slowness.NotSlow, startNode().host.GetSlowCause())
}
