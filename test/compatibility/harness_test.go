package compatibility

import (
	"bytes"
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli"
	"github.com/lagbound/lagbound/internal/localcluster"
)

// TestMain lets the test binary act as the lagbound binary.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		os.Exit(cli.Run(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
	}
	os.Exit(m.Run())
}

// testNode is a cluster of one node, which can neither repair unreadable data
// from a peer nor dial a peer address that a fixture has recorded.
type testNode struct {
	*localcluster.Node
	t      *testing.T
	client *client.Client
}

// startNode starts a node whose data directory is directory/n1.
func startNode(t *testing.T, directory string) *testNode {
	cluster, err := localcluster.Start(localcluster.Config{Binary: os.Args[0], Directory: directory, NodeCount: 1})
	require.NoError(t, err)
	t.Cleanup(cluster.Kill)
	config := cluster.GetClientConfig()
	config.Timeout, config.ConnectTimeout = time.Minute, time.Minute
	connection, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	return &testNode{Node: cluster.GetNodes()[0], t: t, client: connection}
}

// runCommand returns the standard output of a command, which must succeed.
func runCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	var stdout, stderr bytes.Buffer
	require.Zero(t, cli.Run(arguments, nil, &stdout, &stderr), "%s: %s%s", arguments, &stdout, &stderr)
	return stdout.String()
}

func (n *testNode) runCommand(arguments ...string) {
	n.t.Helper()
	runCommand(n.t, append(arguments, "--timeout=1m", "--connect-timeout=1m", "--endpoints", n.GRPCAddress)...)
}

func (n *testNode) requireReady() {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(n.t.Context(), time.Minute)
	defer cancel()
	require.NoError(n.t, n.WaitUntilReady(ctx))
}
