package faults

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/faultinject"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/node"
	"github.com/lagbound/lagbound/internal/replication/transport"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/test/checker"
	"github.com/lagbound/lagbound/test/clustertest"
	"github.com/lagbound/lagbound/test/driver"
	"github.com/lagbound/lagbound/test/testtier"
)

var previousBinary = flag.String("previous-binary", os.Getenv("LAGBOUND_PREVIOUS_BINARY"),
	"absolute path of the previous release, built with -tags faults")

// postponeFinalization is a variable rather than a flag, because the previous release ignores it.
const postponeFinalization = "LAGBOUND_POSTPONE_FINALIZATION=true"

// mixedReleaseFaults names the faults that need no failpoint or file layout of the current release.
var mixedReleaseFaults = []string{
	"kill-minority", "kill-all", "kill-during-recovery", "pause-leader", "wipe-directory",
	"partition-symmetric", "partition-one-way", "partition-partial",
}

// prepareUpgrade returns the current binary, or skips the test without -previous-binary.
func prepareUpgrade(t *testing.T) string {
	if *previousBinary == "" {
		testtier.SkipOutsideCI(t, "runs with -previous-binary")
	}
	binary, err := buildDefault()
	require.NoError(t, err)
	return binary
}

// startPreviousRelease starts the feature workload on a cluster of -previous-binary.
func startPreviousRelease(t *testing.T, seed uint64, currentBinary string) *featureWorkload {
	config := []clusterConfig{{shardCount: 1}, {}, {nodeCount: 5}}[seed%3]
	config.seed, config.lagBound, config.binary = seed, 2*time.Second, *previousBinary
	f := &featureWorkload{testCluster: startCluster(t, config)}
	f.binary = currentBinary
	f.startFeatures()
	return f
}

func (c *testCluster) chooseMixedReleaseFault() fault {
	return findFault(c.t, chooseOne(c, mixedReleaseFaults...))
}

// TestSeededUpgradeSchedules upgrades one node at a time, with a fault after each, and lets the cluster finalize.
func TestSeededUpgradeSchedules(t *testing.T) {
	currentBinary := prepareUpgrade(t)
	runSeeds(t, 3, 40, func(t *testing.T, seed uint64) {
		f := startPreviousRelease(t, seed, currentBinary)
		nodes := f.getNodes()
		joinIndex := f.random.IntN(len(nodes) - 1)
		for i, nodeIndex := range f.random.Perm(len(nodes)) {
			nodes[nodeIndex].restartWith(currentBinary)
			f.WaitUntilRepaired()
			faults := []fault{f.chooseMixedReleaseFault()}
			if i == joinIndex {
				f.onConnect = func(node *testNode) { node.Binary = currentBinary }
				faults = append(faults, joinFault)
			}
			f.injectFaults(faults)
		}
		f.waitUntilFinalized()
		f.injectFaults([]fault{chooseOne(f.testCluster, faultCatalog...)})
		f.finishFeatures()
	})
}

// TestSeededRollbackSchedules upgrades every node, returns all to the previous release, and upgrades them again.
// Each of the three phases has a fault, and is followed by the restoration of a disk from before it.
func TestSeededRollbackSchedules(t *testing.T) {
	currentBinary := prepareUpgrade(t)
	runSeeds(t, 2, 40, func(t *testing.T, seed uint64) {
		f := startPreviousRelease(t, seed, currentBinary)
		f.postponeFinalization()
		for phase, binary := range []string{currentBinary, *previousBinary, currentBinary} {
			victim := f.chooseVictim()
			victim.kill()
			copyDirectory := victim.copyData()
			victim.start()
			nodes := f.getNodes()
			faultIndex := f.random.IntN(len(nodes))
			for i, nodeIndex := range f.random.Perm(len(nodes)) {
				f.WaitUntilRepaired()
				nodes[nodeIndex].restartKeepingData(binary)
				if i == faultIndex {
					f.injectFaults([]fault{f.chooseMixedReleaseFault()})
					f.requireReplicasEqual()
				}
			}
			if phase == 2 {
				f.requireCommand(currentBinary, "finalize-upgrade")
			}
			victim.restoreData(copyDirectory)
			f.WaitUntilRepaired()
		}
		f.waitUntilFinalized()
		f.finishFeatures()
	})
}

// With one replica, no peer can repair a file that the previous release misreads.
func TestOnlyReplicasReturnToThePreviousRelease(t *testing.T) {
	currentBinary := prepareUpgrade(t)
	t.Parallel()
	c := startCluster(t, clusterConfig{nodeCount: 2, replicaCount: 1, binary: *previousBinary})
	c.postponeFinalization()
	c.StartWorkload()
	for _, stop := range []func(*testNode){func(node *testNode) { require.NoError(t, node.stop()) }, (*testNode).kill} {
		for _, binary := range []string{currentBinary, *previousBinary} {
			for _, node := range c.getNodes() {
				stop(node)
				node.restartKeepingData(binary)
				require.NotContains(t, node.readLog(), "the index checkpoint is unusable")
			}
			c.RequireProgress(c.getNodes())
			if binary == currentBinary {
				require.Contains(t, c.requireCommand(binary, "status"), "0.6.0; the upgrade to 0.7.0 is postponed by n1, n2")
			}
		}
	}
	c.Converge()
}

func (c *testCluster) postponeFinalization() {
	for _, node := range c.getNodes() {
		node.Environment = append(node.Environment, postponeFinalization)
	}
}

func (c *testCluster) waitUntilFinalized() {
	for _, node := range c.getNodes() {
		c.WaitUntil("the upgrade is finalized", func(ctx context.Context) error {
			if status, call := node.client.GetStatus(ctx); status.GetClusterVersion() != version.Current.GetRelease() {
				return fmt.Errorf("%s reports the pending upgrade %v, with call %+v", node, status.GetPendingUpgrade(), call)
			}
			return nil
		})
	}
}

// requireReplicasEqual runs verify, whose checksums must not depend on a replica's release.
func (c *testCluster) requireReplicasEqual() {
	response, err := c.Verify()
	require.NoError(c.t, err)
	require.True(c.t, response.GetConsistent(), "%v", response)
}

// requireCommand returns the output of a command of binary, which must succeed.
func (c *testCluster) requireCommand(binary string, arguments ...string) string {
	timeout := recoveryTimeout.String()
	output, err := exec.CommandContext(c.t.Context(), binary, append(arguments, "--timeout", timeout,
		"--connect-timeout", timeout, "--endpoints", strings.Join(c.processes.GetEndpoints(), ","))...).CombinedOutput()
	require.NoError(c.t, err, "%s: %s", arguments, output)
	return string(output)
}

// restartWith restarts the node with binary, in one case of three after SIGKILL.
func (n *testNode) restartWith(binary string) {
	n.cluster.logEvent("restart %s with %s", n, binary)
	if n.cluster.random.IntN(3) == 0 {
		n.kill()
	} else {
		require.NoError(n.cluster.t, n.stop())
	}
	n.Binary = binary
	n.start()
}

// restartKeepingData is restartWith, and fails if the node replaces its data, which would hide an unreadable format.
func (n *testNode) restartKeepingData(binary string) {
	readNodeID := func() transport.NodeID {
		state, err := node.ReadClusterState(n.DataDirectory)
		require.NoError(n.cluster.t, err)
		return state.FindNodeByName(n.Name).ID
	}
	expectedID := readNodeID()
	n.restartWith(binary)
	n.cluster.WaitUntilRepaired()
	require.Equal(n.cluster.t, expectedID, readNodeID(), "%s has set its data aside", n)
}

func (n *testNode) readLog() string {
	content, err := os.ReadFile(n.LogPath)
	require.NoError(n.cluster.t, err)
	return string(content)
}

// requireRefusedAtStart starts the node, and requires that it logs refusal and does not become ready.
func (n *testNode) requireRefusedAtStart(refusal string) {
	initialCount := strings.Count(n.readLog(), refusal)
	n.start()
	n.cluster.WaitUntil(n.Name+" is refused", func(context.Context) error {
		if strings.Count(n.readLog(), refusal) == initialCount {
			return fmt.Errorf("the log lacks %q", refusal)
		}
		return nil
	})
	driver.RunWithTimeout(3*time.Second, func(ctx context.Context) { require.Error(n.cluster.t, n.WaitUntilReady(ctx)) })
}

// A shard whose members are all upgraded must write no entry or snapshot that the other nodes cannot read.
func TestUpgradedShardMovesToAnOutdatedNode(t *testing.T) {
	currentBinary := prepareUpgrade(t)
	t.Parallel()
	c := startCluster(t, clusterConfig{nodeCount: 4, binary: *previousBinary})
	c.StartWorkload()
	var members []*testNode
	for _, replica := range c.GetStatus(c.getNextNode()).Shards[0].Replicas {
		member := c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.Name == replica.Node })]
		member.restartKeepingData(currentBinary)
		members = append(members, member)
	}
	time.Sleep(2 * time.Second) // The metadata leader considers a finalization.
	require.Equal(t, []string{c.getNodes(members...)[0].Name}, c.GetStatus(members[0]).PendingUpgrade.GetOutdatedNodes())
	c.decommission(members[0].Name, func() *testNode { return members[1] })
	members[0].isDecommissioned.Store(true)
	c.Converge()
}

// The workload also sends requests to the refused node, so the history covers its answers.
func TestUpgradedClusterRefusesOutdatedNodes(t *testing.T) {
	currentBinary := prepareUpgrade(t)
	t.Parallel()
	c := startCluster(t, clusterConfig{binary: *previousBinary})
	c.StartWorkload()
	node := c.nodes[0]
	require.NoError(t, node.stop())
	outdatedCopy := node.copyData()
	node.start()
	for _, node := range c.nodes {
		c.WaitUntilRepaired()
		node.restartWith(currentBinary)
	}
	c.waitUntilFinalized()
	c.WaitUntilRepaired()

	require.NoError(t, node.stop())
	node.Binary = *previousBinary
	node.start()
	driver.RunWithTimeout(recoveryTimeout, func(ctx context.Context) {
		require.ErrorContains(t, node.Wait(ctx), safefile.ErrUnsupportedVersion.Error())
	})
	node.restartKeepingData(currentBinary)

	node.Binary = *previousBinary
	c.Recorder.RecordOutdatedRun(node.Name, func() {
		for _, directory := range []string{outdatedCopy, t.TempDir()} {
			node.kill()
			node.removeData()
			require.NoError(t, os.CopyFS(node.DataDirectory, os.DirFS(directory)))
			node.requireRefusedAtStart("runs release 0.6.0, expected at least 0.7.0")
		}
		node.kill()
	})
	node.restartWith(currentBinary)
	c.waitUntilFinalized()
	c.Converge()
}

func TestNodeThatMissedTheUpgradeReturns(t *testing.T) {
	currentBinary := prepareUpgrade(t)
	t.Parallel()
	c := startCluster(t, clusterConfig{binary: *previousBinary})
	absent := c.nodes[0]
	absent.kill()
	for _, node := range c.getNodes(absent) {
		node.restartWith(currentBinary)
	}
	c.StartWorkload()
	c.RequireProgress(c.getNodes(absent))
	time.Sleep(2 * time.Second) // The upgraded members log entries, and consider a finalization.
	require.Equal(t, []string{absent.Name}, c.GetStatus(c.nodes[1]).PendingUpgrade.GetDownNodes())
	absent.restartKeepingData(*previousBinary)
	absent.restartWith(currentBinary)
	c.waitUntilFinalized()
	c.Converge()
}

// A node that dropped parts would apply their operations without an idempotency key.
func TestPreviousReleaseRefusesNewRequestFields(t *testing.T) {
	prepareUpgrade(t)
	t.Parallel()
	c := startCluster(t, clusterConfig{binary: *previousBinary})
	c.Write(c.getNodes(), newPut("a", checker.Content{Seller: "s1"}))
	c.WaitUntil("the write is refused for its parts", func(ctx context.Context) error {
		_, err := c.nodes[0].client.Service.Write(ctx, &lagboundv1.WriteRequest{
			Operations: []*lagboundv1.Operation{{Op: lagboundv1.OperationKind_OPERATION_KIND_DELETE, Id: "a"}},
			Parts:      []*lagboundv1.WritePart{{OperationCount: 1, IdempotencyKey: "key"}},
		})
		require.Error(t, err)
		if strings.Contains(err.Error(), "which this node's release does not support") {
			return nil
		}
		return err
	})
	c.ReadAllKeys()
}

func TestLastOutdatedNodeIsDecommissioned(t *testing.T) {
	currentBinary := prepareUpgrade(t)
	t.Parallel()
	c := startCluster(t, clusterConfig{nodeCount: 5, binary: *previousBinary}) // Each node is a voter of the metadata.
	c.StartWorkload()
	outdated := c.nodes[0]
	for _, node := range c.getNodes(outdated) {
		node.restartWith(currentBinary)
		c.WaitUntilRepaired()
	}
	c.decommission(outdated.Name, func() *testNode { return c.nodes[1] })
	outdated.isDecommissioned.Store(true)
	c.waitUntilFinalized()
	c.Converge()
}

func TestUpgradedReplacementIsInvitedByOutdatedNodes(t *testing.T) {
	currentBinary := prepareUpgrade(t)
	t.Parallel()
	c := startCluster(t, clusterConfig{binary: *previousBinary})
	c.StartWorkload()
	node := c.nodes[0]
	require.NoError(t, node.stop())
	manifestPath := filepath.Join(node.DataDirectory, "current", "store", "log", "manifest")
	require.NoError(t, os.WriteFile(manifestPath, []byte("damaged"), 0o600))
	// No peer answers at the HTTP address, as at that of a decommissioned seed.
	node.Binary, node.Join = currentBinary, []string{node.HTTPAddress}
	node.start()
	c.WaitUntilRepaired()
	c.Converge()
}

func TestUpgradeIsFinalizedAfterACrashBetweenItsSteps(t *testing.T) {
	currentBinary := prepareUpgrade(t)
	t.Parallel()
	c := startCluster(t, clusterConfig{binary: *previousBinary})
	c.StartWorkload()
	// Only one node postpones, so that its restart without that setting lets the cluster finalize by itself.
	postponing := c.nodes[0]
	environment := postponing.Environment
	postponing.Environment = append(slices.Clip(environment), postponeFinalization)
	for _, node := range c.getNodes() {
		node.restartKeepingData(currentBinary)
	}
	hasFired := postponing.arm(faultinject.Trigger{Failpoint: "cluster/finalization-prepared"})
	output, err := exec.CommandContext(t.Context(), currentBinary,
		"finalize-upgrade", "--timeout", "5s", "--endpoints", postponing.GRPCAddress).CombinedOutput()
	require.True(t, hasFired(), "%v: %s", err, output)
	postponing.Environment = environment
	postponing.restartAfterCrash(hasFired)
	c.waitUntilFinalized()
	c.Converge()
}

func TestReleasedFeaturesWorkBeforeAndAfterTheFinalization(t *testing.T) {
	currentBinary := prepareUpgrade(t)
	t.Parallel()
	c := startCluster(t, clusterConfig{binary: *previousBinary})
	c.postponeFinalization()
	sendHTTP := func(method, path, body string) string {
		_, response, err := clustertest.SendHTTP(t.Context(), c.processes, method, "http://"+c.nodes[0].HTTPAddress+path, "", body)
		require.NoError(t, err)
		return response
	}
	c.nodes[0].restartKeepingData(currentBinary)
	require.Contains(t, sendHTTP("POST", "/v1/finalize-upgrade", ""), "upgrade n2, n3")
	c.nodes[1].restartKeepingData(currentBinary)
	c.nodes[2].restartKeepingData(currentBinary)

	requests := [][3]string{
		{"PUT", "/v1/expiry", `{"field": "price", "interval_seconds": 60, "suspended": true}`},
		{"PUT", "/v1/records/event", `{"source_version": 1}`},
		{"DELETE", "/v1/records/event?source_version=2", ""},
		{"PATCH", "/v1/records/counter", `{"increment": {"price": 1}, "upsert": true}`},
		{"POST", "/v1/updates", `{"filter": {"price": 1}, "fields": {"price": 2}}`},
		{"POST", "/v1/changes", `{"partition": {"index": 0, "count": 2}}`},
		{"POST", "/v1/changes", `{"with_existing": true}`},
		{
			"POST", "/v1/search",
			`{"boosts": [{"filter": {}, "weight": 1}], "embedding": [1` + strings.Repeat(",0", checker.Dimensions-1) + "]}",
		},
		{"POST", "/v1/count", `{"filter": {"$embedding": {"name": "default", "exists": false}}}`},
		{"POST", "/v1/query", `{"filter": {"$or": [{"price": 1}, {"$embedding": {"name": "default", "exists": true}}]}}`},
		{"POST", "/v1/purges", `{"filter": {"$embedding": {"name": "default", "exists": false}}}`},
		{"POST", "/v1/query", `{"order_by": [{"field": "price"}, {"field": "seller"}]}`},
		{"PUT", "/v1/indexes/location", `{"type": "geo_point"}`},
	}
	requireServed := func() {
		for _, request := range requests {
			require.NoError(t, c.PollUntil(func() error {
				if response := sendHTTP(request[0], request[1], request[2]); strings.Contains(response, `"error"`) {
					return errors.New(response)
				}
				return nil
			}))
		}
	}
	requireServed()
	require.JSONEq(t, `{"cluster_version": "0.7.0"}`, sendHTTP("POST", "/v1/finalize-upgrade", ""))
	requireServed()
}
