package operations

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/internal/node"
)

// W42
func TestLostNodesOfThePreviousReleaseChangeNothingAndStopOnceUpgraded(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3, Binary: getPreviousBinary(t)})
	c.putRecords("a", 10)
	c.requireHealthy(10)
	c.Kill()
	survivor, lost := newMovedNode(t, c.nodes[0]), c.nodes[1:]
	survivor.Arguments = append(survivor.Arguments, "--postpone-finalization") // Then only recover finalizes.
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
	require.Len(t, c.connectTo(lost...).readVersions("a", 10), 10)
	for _, member := range lost {
		member.Kill()
		member.Binary = survivor.Binary
	}
	startNodes(t, lost...)
	c.requireStopped(lost...)
	resetAndJoin(t, survivor, lost...)
	recovered.requireHealthy(20)
}

func TestImportOfThePreviousReleaseContinuesAfterARecovery(t *testing.T) {
	t.Parallel()
	binary, c := getPreviousBinary(t), startClusterWithRecords(t)
	importer := exec.CommandContext(t.Context(), binary, "import", "-", "--endpoints", strings.Join(c.GetEndpoints(), ","))
	var output bytes.Buffer
	importer.Stdout, importer.Stderr = &output, &output
	input, err := importer.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, importer.Start())
	const rowCount = 20_000
	writeRows := func(prefix string) {
		for i := range rowCount {
			_, err := fmt.Fprintf(input, `{"id": "%s%d", "fields": {"price": 1}}`+"\n", prefix, i)
			require.NoError(t, err)
		}
	}
	writeRows("before")
	waitUntil(t, func(t *assert.CollectT) {
		_, err := c.client.Get(newContext(c.t), &lagboundv1.GetRequest{Id: "before0"})
		require.NoError(t, err)
	})
	killNodes(c.nodes[1:]...)
	c.recoverWithout(c.nodes[0], c.nodes[1:]...)
	writeRows("after")
	require.NoError(t, input.Close())
	require.NoError(t, importer.Wait(), "%s", &output)
	require.Len(t, c.readVersions("after", 100), 100)
}

func getPreviousBinary(t *testing.T) string {
	binary := os.Getenv("LAGBOUND_PREVIOUS_BINARY")
	if binary == "" {
		t.Skip("needs the previous release in LAGBOUND_PREVIOUS_BINARY")
	}
	return binary
}
