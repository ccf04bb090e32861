package operations

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/node"
)

// startupTimeouts exceeds the time after which a starting node gives up on absent peers, if it may.
const startupTimeouts = 4 * time.Second

func startAndWaitForLog(t *testing.T, nodes ...*localcluster.Node) {
	for _, node := range nodes {
		startCount := strings.Count(readFile(t, node.LogPath), "msg=started")
		require.NoError(t, node.Start())
		waitUntil(t, func(t *assert.CollectT) {
			require.Greater(t, strings.Count(readFile(t, node.LogPath), "msg=started"), startCount)
		})
	}
}

func rebootNodes(t *testing.T, nodes ...*localcluster.Node) {
	for _, node := range nodes {
		require.NoError(t, node.SimulateReboot())
	}
	startAndWaitForLog(t, nodes...)
}

func waitUntilNodesAreReady(t *testing.T, nodes ...*localcluster.Node) {
	for _, node := range nodes {
		require.NoError(t, node.WaitUntilReady(newContext(t)))
	}
}

// requireUnavailable checks that node answers no kind of read, and accepts no write.
func (c *testCluster) requireUnavailable(node *localcluster.Node) {
	c.t.Helper()
	time.Sleep(startupTimeouts)
	for _, request := range [][3]string{
		{http.MethodGet, "/v1/records/a0"}, {http.MethodPost, "/v1/query", "{}"}, {http.MethodPut, "/v1/records/refused", "{}"},
	} {
		status, body := c.sendRequest(request[0], node.GetURL(request[1]), "", request[2])
		require.Equal(c.t, http.StatusServiceUnavailable, status, "%s: %s", request, body)
	}
}

func (c *testCluster) waitForResponse(node *localcluster.Node, path, expected string) {
	c.t.Helper()
	waitUntil(c.t, func(t *assert.CollectT) {
		_, body := c.sendRequest(http.MethodGet, node.GetURL(path), "", "")
		require.Contains(t, body, expected)
	})
}

// Each case stops some nodes, and starts some of those again. A rebooted node needs n1.
func TestRestartMatrix(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		stoppedCount                  int
		staysDown, isEmptied, mayWait bool
	}{
		"one restarts":                   {stoppedCount: 1},
		"all restart":                    {stoppedCount: 3},
		"one is down, another restarts":  {stoppedCount: 2, staysDown: true, mayWait: true},
		"all stop, two return":           {stoppedCount: 3, staysDown: true, mayWait: true},
		"all stop, one returns as empty": {stoppedCount: 3, isEmptied: true, mayWait: true},
	} {
		for kind, isReboot := range map[string]bool{"process restart": false, "reboot": true} {
			t.Run(name+"/"+kind, func(t *testing.T) {
				t.Parallel()
				c := startCluster(t, localcluster.Config{NodeCount: 3})
				c.putRecords("a", 20)
				started := c.nodes[:test.stoppedCount]
				for _, node := range started {
					if node.Kill(); isReboot {
						require.NoError(t, node.SimulateReboot())
					}
				}
				if test.isEmptied {
					require.NoError(t, os.RemoveAll(c.nodes[0].DataDirectory))
				}
				if test.staysDown {
					started = started[1:]
				}
				startAndWaitForLog(t, started...)
				for _, node := range c.nodes[1:test.stoppedCount] {
					require.Equal(t, isReboot, strings.Contains(readFile(t, node.LogPath), unconfirmedStartMessage))
				}
				if isReboot && test.mayWait {
					c.requireUnavailable(c.nodes[1])
					requireSuccess(t, "resume", "--without", "n1", "--endpoints", strings.Join(c.GetEndpoints(), ","))
				}
				c.putRecords("b", 20)
				require.NoError(t, c.StartNodes())
				c.requireHealthy(40)
				c.requireNoRetiredData()
			})
		}
	}
}

func TestWaitIsReportedUntilOneCommandEndsIt(t *testing.T) {
	t.Parallel()
	const command, metric = "`lagbound resume --without n1`", "\nlagbound_awaiting_confirmation "
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	rebooted := c.nodes[1:]
	resume := []string{"resume", "--endpoints", rebooted[0].GRPCAddress, "--without"}
	c.nodes[0].Kill()
	require.Equal(t, "No reachable node was waiting for n1.\n", requireSuccess(t, append(resume, "n1")...))
	rebootNodes(t, rebooted...)
	for _, node := range rebooted {
		c.waitForResponse(node, "/readyz", command)
		c.waitForResponse(node, "/metrics", metric+"1")
		waitForLog(t, node, command)
	}
	require.Regexp(t, "node n2 waits for n1 .*"+command, requireSuccess(t, "status", "--endpoints", rebooted[1].GRPCAddress))

	requireFailure(t, "--without", resume[:3]...)
	requireFailure(t, `no node called "n9"`, append(resume, "n1,n9")...)
	status, body := c.sendRequest(http.MethodPost, rebooted[0].GetURL("/v1/resume"), "", `{"without":[]}`)
	require.Equal(t, http.StatusBadRequest, status, body)
	require.Contains(t, requireSuccess(t, append(resume, "00000000000000a1")...), "Could not reach n1.")

	_, body = c.sendRequest(http.MethodPost, rebooted[0].GetURL("/v1/resume"), "", `{"without":["n1"]}`)
	require.JSONEq(t, `{"resumed_nodes":["n2","n3"],"unreachable_nodes":[]}`, body)
	waitUntilNodesAreReady(t, rebooted...)
	c.waitForResponse(rebooted[0], "/metrics", metric+"0")
}

func TestPowerLossAdvisesResumeOnlyWhileANodeHasNoProcess(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	c.putRecords("a", 20)
	c.Kill()
	slow, healthy := c.nodes[0], c.nodes[1:]
	rebootNodes(t, slow)
	require.NoError(t, slow.Signal(syscall.SIGSTOP))
	rebootNodes(t, healthy...)
	for _, node := range healthy {
		c.waitForResponse(node, "/readyz", "waits for n1 to confirm that its data directory is current; no awaited node is down")
	}
	c.requireUnavailable(healthy[0])
	waitUntil(t, func(collector *assert.CollectT) {
		status := requireSuccess(t, "status", "--endpoints", healthy[0].GRPCAddress)
		require.Contains(collector, status, "node n3 waits for n1 ")
		require.NotContains(collector, status, "resume")
	})

	slow.Kill()
	c.waitForResponse(healthy[0], "/readyz", "`lagbound resume --without n1`")
	rebootNodes(t, slow)
	c.requireHealthy(20)
}

func TestAbsentMetadataVoterLeavesUnrelatedNodesReadyAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 9})
	state, err := node.ReadClusterState(c.nodes[0].DataDirectory)
	require.NoError(t, err)
	absentID := state.Metadata.Members[0]
	var running, unrelated []*localcluster.Node
	for _, member := range c.nodes {
		id := state.FindNodeByName(member.Name).ID
		if id != absentID {
			running = append(running, member)
		}
		sharesGroup := func(group *metadata.Shard) bool { return group.HasReplica(id) && group.HasReplica(absentID) }
		if !slices.ContainsFunc(state.ListGroups(), sharesGroup) {
			unrelated = append(unrelated, member)
		}
	}
	require.NotEmpty(t, unrelated)
	c.Kill()
	rebootNodes(t, running...)
	waitUntilNodesAreReady(t, unrelated...)
	for _, member := range running {
		if !slices.Contains(unrelated, member) {
			c.waitUntilNotReady(member, "resume --without "+state.FindNode(absentID).Name)
		}
	}
}

func TestResumeLastsUntilTheNextReboot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	node := c.nodes[1]
	c.nodes[0].Kill()
	rebootNodes(t, node)
	require.Equal(t, "Resumed n2 without n1.\n", requireSuccess(t, "resume", "--without", "n1", "--endpoints", node.GRPCAddress))
	waitUntilNodesAreReady(t, node)
	node.Kill()
	startAndWaitForLog(t, node)
	c.putRecords("a", 20)

	rebootNodes(t, node)
	c.requireUnavailable(node)
	require.NoError(t, c.nodes[0].Start())
	c.requireHealthy(20)
}

func TestTrustedDisksNeedNoOperatorAfterAReboot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3, Arguments: []string{"--trust-disk"}})
	c.putRecords("a", 20)
	c.nodes[0].Kill()
	rebootNodes(t, c.nodes[1:]...)
	waitUntilNodesAreReady(t, c.nodes[1:]...)
	c.putRecords("b", 20)
}

func TestMajorityOfFiveVotersConfirmsAReboot(t *testing.T) {
	t.Parallel()
	c := newCluster(t, localcluster.Config{NodeCount: 5})
	require.NoError(t, c.StartNodes())
	_, err := c.Init(newContext(t), &lagboundv1.InitRequest{Replicas: 5, Schema: &lagboundv1.Schema{Dimensions: 2}})
	require.NoError(t, err)
	c.nodes[0].Kill()
	for _, node := range c.nodes[1:] {
		rebootNodes(t, node)
		waitUntilNodesAreReady(t, node)
	}
	c.nodes[1].Kill()
	c.putRecords("a", 20)
}

// To the running nodes, this equals H445, in which the rebooted disk is intact.
func TestRebootBesideAnEmptiedNodeHidesNoRollback(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	emptied, restored, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
	lagging.Kill()
	snapshot := copyDataDirectory(t, restored)
	c.putRecords("a", 20)
	c.Kill()
	rollBackInPlace(t, restored.DataDirectory, snapshot)
	unmounted := emptied.DataDirectory + "-unmounted"
	require.NoError(t, os.Rename(emptied.DataDirectory, unmounted))
	startAndWaitForLog(t, lagging, emptied)
	rebootNodes(t, restored)
	c.requireUnavailable(lagging)

	emptied.Kill()
	require.NoError(t, os.RemoveAll(emptied.DataDirectory))
	require.NoError(t, os.Rename(unmounted, emptied.DataDirectory))
	startAndWaitForLog(t, emptied)
	c.requireHealthy(20)
}

// This is L25. Even --trust-disk respects a stamp that contradicts the log.
func TestVolumeThatIsRolledBackInPlaceWaitsForItsWitness(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isReboot, trustsDisk bool }{
		"process restart": {}, "reboot": {isReboot: true}, "process restart with --trust-disk": {trustsDisk: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, localcluster.Config{NodeCount: 3})
			witness, restored, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
			lagging.Kill()
			snapshot := copyDataDirectory(t, restored)
			c.putRecords("a", 20)
			c.putRecords("b", 20)
			c.Kill()
			rollBackInPlace(t, restored.DataDirectory, snapshot)
			if test.isReboot {
				require.NoError(t, restored.SimulateReboot())
			}
			if test.trustsDisk {
				restored.Arguments = []string{"--trust-disk"}
			}
			startAndWaitForLog(t, restored)
			restored.Kill()
			startAndWaitForLog(t, lagging, restored)
			c.requireUnavailable(restored)
			require.Empty(t, listRetired(t, restored, ""))

			require.NoError(t, witness.Start())
			waitForLog(t, restored, "is set aside")
			c.requireHealthy(40)
		})
	}
}

// This is H18, on any file system: the new files lack every attribute of the original ones.
func TestFileAttributesDoNotAffectARestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	node := c.nodes[1]
	c.nodes[0].Kill()
	c.putRecords("a", 20)
	node.Kill()
	replaceDirectory(t, node.DataDirectory, copyDataDirectory(t, node))
	require.NoError(t, exec.Command("chmod", "-R", "g+r", node.DataDirectory).Run())
	require.NoError(t, node.Start())
	waitUntilNodesAreReady(t, node)
	c.putRecords("b", 20)
}

func TestUnusableRunDirectoryIsRefused(t *testing.T) {
	t.Parallel()
	node := newCluster(t, localcluster.Config{NodeCount: 1}).nodes[0]
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(node.DataDirectory, link))
	for path, expected := range map[string]string{
		node.DataDirectory: " is inside --data-dir", filepath.Join(link, "run"): " is inside --data-dir", node.LogPath: ": mkdir",
	} {
		node.RunDirectory = path
		requireRefusedStart(t, node, "--run-dir "+path+expected)
	}
}
