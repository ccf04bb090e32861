package localcluster

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

const behaviorVariable = "LOCALCLUSTER_TEST_BEHAVIOR"

// TestMain lets the test binary act as a node process.
func TestMain(m *testing.M) {
	behavior := os.Getenv(behaviorVariable)
	if behavior == "" {
		os.Exit(m.Run())
	}
	if behavior == "fail" {
		fmt.Println("data directory is locked")
		os.Exit(3)
	}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGTERM)
	fmt.Println("started", os.Args[1:])
	for range signals {
		if behavior != "ignore-sigterm" {
			return
		}
	}
}

func startCluster(t *testing.T, behavior string, onExit func(*Node, error)) *Cluster {
	cluster, err := Start(Config{
		Binary: os.Args[0], Directory: t.TempDir(), NodeCount: 2, OnExit: onExit,
		Arguments: []string{"--zone", "a"}, Environment: []string{behaviorVariable + "=" + behavior},
	})
	require.NoError(t, err)
	t.Cleanup(cluster.Kill)
	return cluster
}

func waitForStartCount(t *testing.T, node *Node, count int) {
	require.Eventually(t, func() bool {
		log, err := os.ReadFile(node.LogPath)
		return err == nil && strings.Count(string(log), "--zone a]") == count
	}, 20*time.Second, pollInterval)
}

func TestOnlyUnexpectedExitsAreReported(t *testing.T) {
	exits := make(chan error, 4)
	cluster := startCluster(t, "serve", func(_ *Node, err error) { exits <- err })
	first, second := cluster.GetNodes()[0], cluster.GetNodes()[1]
	waitForStartCount(t, first, 1)
	require.ErrorContains(t, first.Start(), "already running")

	first.Kill()
	require.Zero(t, first.GetPID())
	require.NoError(t, first.Start())
	waitForStartCount(t, first, 2)

	require.NoError(t, second.Signal(syscall.SIGKILL))
	require.ErrorContains(t, <-exits, "node n2 exited (signal: killed)")

	require.NoError(t, first.Signal(syscall.SIGSTOP))
	require.NoError(t, cluster.Stop(t.Context()))
	require.False(t, first.IsRunning())
	require.Empty(t, exits)
}

func TestStopKillsAfterTimeout(t *testing.T) {
	node := startCluster(t, "ignore-sigterm", nil).GetNodes()[0]
	waitForStartCount(t, node, 1)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, node.Stop(ctx), context.DeadlineExceeded)
	require.False(t, node.IsRunning())
}

func TestInitReportsLogOfExitedNode(t *testing.T) {
	_, err := startCluster(t, "fail", nil).Init(t.Context(), &lagboundv1.InitRequest{})
	require.ErrorContains(t, err, "exit status 3")
	require.ErrorContains(t, err, "data directory is locked")
}

func TestUnusablePortIsRejected(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	config := Config{Binary: os.Args[0], Directory: t.TempDir(), NodeCount: 1, BasePort: listener.Addr().(*net.TCPAddr).Port}
	_, err = Start(config)
	require.ErrorContains(t, err, fmt.Sprintf("port %d is not available", config.BasePort))
	config.BasePort = 70000
	_, err = Start(config)
	require.ErrorContains(t, err, "port 70000 is out of range")
}
