package compatibility

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/internal/node"
	"github.com/lagbound/lagbound/test/clustertest"
	"github.com/lagbound/lagbound/test/testtier"
)

func TestMain(m *testing.M) {
	clustertest.RunSubcommand()
	testtier.RequireIntegrationPackage()
	os.Exit(m.Run())
}

// testNode is a cluster of one node, which cannot repair unreadable data from a peer.
type testNode struct {
	*localcluster.Node
	t       *testing.T
	client  *client.Client
	cluster *localcluster.Cluster
}

// startNode starts a node whose data directory is directory/n1. It gets new ports, which for existing data is a move.
func startNode(t *testing.T, directory string, arguments ...string) *testNode {
	return startNodeWithLimit(t, directory, 0, arguments...)
}

func startNodeWithLimit(t *testing.T, directory string, memoryLimit int64, arguments ...string) *testNode {
	clusterConfig := localcluster.Config{
		Binary: os.Args[0], Directory: directory, NodeCount: 1, MemoryLimit: memoryLimit, Arguments: arguments,
	}
	state, err := node.ReadClusterState(filepath.Join(directory, "n1"))
	require.NoError(t, err)
	if state != nil {
		clusterConfig.Arguments = append(clusterConfig.Arguments, "--moved-from", state.Nodes[0].PeerAddress)
	}
	cluster, err := localcluster.Start(clusterConfig)
	require.NoError(t, err)
	t.Cleanup(cluster.Kill)
	config := cluster.GetClientConfig()
	config.Timeout, config.ConnectTimeout = clustertest.WaitTimeout, clustertest.WaitTimeout
	return &testNode{Node: cluster.GetNodes()[0], t: t, cluster: cluster, client: clustertest.NewClient(t, config)}
}

// runCommand returns the standard output of a command, which must succeed.
func runCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	status, stdout, stderr := clustertest.RunCommand(arguments...)
	require.Zero(t, status, "%s: %s%s", arguments, stdout, stderr)
	return stdout
}

func (n *testNode) runCommand(arguments ...string) {
	n.t.Helper()
	runCommand(n.t, append(arguments, "--timeout=1m", "--connect-timeout=1m", "--endpoints", n.GRPCAddress)...)
}

func (n *testNode) requireReady() {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(n.t.Context(), clustertest.WaitTimeout)
	defer cancel()
	require.NoError(n.t, n.WaitUntilReady(ctx))
}

func (n *testNode) getStatus() *lagboundv1.StatusResponse {
	status, err := n.client.Status(n.t.Context(), &lagboundv1.StatusRequest{})
	require.NoError(n.t, err)
	return status
}

// hasShortImageCodes reports whether all codes of the embedding imageName have 4 bits.
func (n *testNode) hasShortImageCodes() bool {
	_, metrics, err := clustertest.SendHTTP(n.t.Context(), n.cluster, http.MethodGet, n.GetURL("/metrics"), "", "")
	return err == nil && strings.Contains(metrics, fmt.Sprintf("lagbound_short_code_ratio{embedding=%q} 1\n", imageName))
}
