package operations

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/internal/node"
	"github.com/lagbound/lagbound/test/testtier"
)

const release050Variable = "LAGBOUND_BINARY_0_5_0"

// startStoppedRelease returns a cluster of binary with 10 records, and no running node.
func startStoppedRelease(t *testing.T, binary string) *testCluster {
	c := startCluster(t, localcluster.Config{NodeCount: 3, Binary: binary})
	c.putRecords("a", 10)
	c.requireHealthy(10)
	c.Kill()
	return c
}

// requireExitWithData waits until the processes of nodes have ended with status 0, and set no data aside.
func requireExitWithData(t *testing.T, nodes ...*localcluster.Node) {
	t.Helper()
	for _, member := range nodes {
		var exit *localcluster.ExitError
		require.ErrorAs(t, member.Wait(newContext(t)), &exit)
		require.Zero(t, exit.State.ExitCode(), exit)
		require.Contains(t, readFile(t, member.LogPath), "the node was decommissioned, and stops")
		require.Empty(t, listRetired(t, member, ""))
	}
}

// W42
func TestLostNodesOfRelease050ChangeNothingAndStopOnceUpgraded(t *testing.T) {
	t.Parallel()
	c := startStoppedRelease(t, getReleaseBinary(t, release050Variable))
	survivor, lost := newMovedNode(t, c.nodes[0]), c.nodes[1:]
	survivor.Arguments = append(survivor.Arguments, "--postpone-finalization") // Then only recover finalizes.
	restartWithJoin(t, survivor, lost...)
	c.recoverWithout(survivor, lost...)
	state, err := node.ReadClusterState(survivor.DataDirectory)
	require.NoError(t, err)
	require.True(t, state.IsFinalized())
	recovered := c.connectTo(survivor)
	recovered.putRecords("b", 10)

	// Without a contact they serve, but not the clients of the recovered cluster.
	require.NoError(t, survivor.Signal(syscall.SIGSTOP))
	for _, member := range lost {
		restartWithJoin(t, member, survivor)
	}
	for _, member := range lost {
		require.NoError(t, member.WaitUntilReady(newContext(t)))
		status, _ := sendBoundRequest(t, member, recovered.client.GetClusterID())
		require.Equal(t, http.StatusServiceUnavailable, status)
	}
	require.Len(t, c.connectTo(lost...).readVersions("a", 10), 10)
	require.NoError(t, survivor.Signal(syscall.SIGCONT))
	requireExitWithData(t, lost...)
	for _, member := range lost {
		member.Binary = survivor.Binary
	}
	startNodes(t, lost...)
	c.requireStopped(lost...)
	resetAndJoin(t, survivor, lost...)
	recovered.requireHealthy(20)
}

// W42. The second half is L75: the recovery ran on a copy by mistake, and the originals must lose nothing.
func TestLostNodesOfRelease050ExitOnAnyContactAndKeepTheirWrites(t *testing.T) {
	t.Parallel()
	for name, contact := range map[string]struct{ keepsAddress, isInTheirJoin, namesThemInJoin bool }{
		"they call the survivor's recorded address": {keepsAddress: true},
		"only their join names the survivor":        {isInTheirJoin: true},
		"only the survivor's join names them":       {namesThemInJoin: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startStoppedRelease(t, getReleaseBinary(t, release050Variable))
			original, lost := c.nodes[0], c.nodes[1:]
			survivor := newMovedNode(t, original)
			restoreOriginal := func() {}
			if contact.keepsAddress {
				binary, directory, join := original.Binary, original.DataDirectory, original.Join
				restoreOriginal = func() { original.Binary, original.DataDirectory, original.Join = binary, directory, join }
				original.Binary, original.DataDirectory, survivor = survivor.Binary, survivor.DataDirectory, original
			}
			restartWithJoin(t, survivor, survivor)
			c.recoverWithout(survivor, lost...)
			survivor.Kill()

			for _, member := range lost {
				if contact.isInTheirJoin {
					member.Join = listPeerAddresses(survivor)
				}
				if contact.namesThemInJoin {
					survivor.Join = append(survivor.Join, member.PeerAddress)
				}
			}
			startNodes(t, lost...)
			c.connectTo(lost...).putRecords("b", 10)
			startNodes(t, survivor)
			requireExitWithData(t, lost...)

			survivor.Kill()
			restoreOriginal()
			startNodes(t, c.nodes...)
			c.requireHealthy(20)
			require.Len(t, c.readVersions("b", 10), 10)
			c.requireNoRetiredData()
		})
	}
}

// W42. The survivor knows none of their addresses, and their first calls are anonymous.
func TestMovedLostNodesOfRelease050ExitIfOnlyTheirJoinNamesTheSurvivor(t *testing.T) {
	t.Parallel()
	c := startStoppedRelease(t, getReleaseBinary(t, release050Variable))
	survivor := newMovedNode(t, c.nodes[0])
	restartWithJoin(t, survivor, survivor)
	c.recoverWithout(survivor, c.nodes[1:]...)
	survivor.Kill()

	lost := []*localcluster.Node{newNamesake(t, c.nodes[1]), newNamesake(t, c.nodes[2])}
	for index, member := range lost {
		member.Binary, member.DataDirectory = getReleaseBinary(t, release050Variable), c.nodes[index+1].DataDirectory
		member.Join = listPeerAddresses(lost[0], lost[1], survivor)
	}
	startNodes(t, lost...)
	c.connectTo(lost...).putRecords("b", 10)
	startNodes(t, survivor)
	requireExitWithData(t, lost...)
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

// A finalized survivor refuses the previous release as a member, and must still tell its nodes of the recovery.
func TestLostNodesOfThePreviousReleaseStopAtAContact(t *testing.T) {
	t.Parallel()
	c := startStoppedRelease(t, getPreviousBinary(t))
	survivor, lost := newMovedNode(t, c.nodes[0]), c.nodes[1:]
	restartWithJoin(t, survivor, lost...)
	c.recoverWithout(survivor, lost...)
	startNodes(t, lost...)
	c.requireStopped(lost...)
}

func getPreviousBinary(t *testing.T) string { return getReleaseBinary(t, "LAGBOUND_PREVIOUS_BINARY") }

func getReleaseBinary(t *testing.T, variable string) string {
	binary := os.Getenv(variable)
	if binary == "" {
		testtier.SkipOutsideCI(t, "needs a binary in "+variable)
	}
	return binary
}
