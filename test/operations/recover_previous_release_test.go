package operations

import (
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/internal/node"
)

// W42
func TestLostNodesOfThePreviousReleaseChangeNothingAndStopOnceUpgraded(t *testing.T) {
	t.Parallel()
	previousBinary := os.Getenv("LAGBOUND_PREVIOUS_BINARY")
	if previousBinary == "" {
		t.Skip("needs the previous release in LAGBOUND_PREVIOUS_BINARY")
	}
	c := startCluster(t, localcluster.Config{NodeCount: 3, Binary: previousBinary})
	c.putRecords("a", 10)
	c.requireHealthy(10)
	c.Kill()
	survivor, lost := newMovedNode(t, c.nodes[0]), c.nodes[1:]
	restartWithJoin(t, survivor, lost...)
	c.recoverWithout(survivor, lost...)
	state, err := node.ReadClusterState(survivor.DataDirectory)
	require.NoError(t, err)
	require.True(t, state.IsFinalized())
	recovered := c.connectTo(survivor)
	recovered.putRecords("b", 10)

	for _, member := range lost {
		restartWithJoin(t, member, survivor)
	}
	for _, member := range lost {
		require.NoError(t, member.WaitUntilReady(newContext(t)))
		status, _ := sendBoundRequest(t, member, recovered.client.GetClusterID())
		require.Equal(t, http.StatusServiceUnavailable, status)
	}
	for _, member := range lost {
		member.Kill()
		member.Binary = survivor.Binary
	}
	startNodes(t, lost...)
	c.requireStopped(lost...)
	resetAndJoin(t, survivor, lost...)
	recovered.requireHealthy(20)
}
