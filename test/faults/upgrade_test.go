package faults

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/test/checker"
	"github.com/lagbound/lagbound/test/driver"
)

var previousBinary = flag.String("previous-binary", os.Getenv("LAGBOUND_PREVIOUS_BINARY"),
	"absolute path of the previous release, built with -tags faults")

// mixedReleaseFaults names the faults that need no failpoint or file layout of the current release.
var mixedReleaseFaults = []string{
	"kill-minority", "kill-all", "kill-during-recovery", "pause-leader", "wipe-directory",
	"partition-symmetric", "partition-one-way", "partition-partial",
}

// prepareUpgrade returns the current binary, or skips the test without -previous-binary.
func prepareUpgrade(t *testing.T) string {
	if *previousBinary == "" {
		t.Skip("runs with -previous-binary")
	}
	binary, err := buildDefault()
	require.NoError(t, err)
	return binary
}

// TestSeededUpgradeSchedules upgrades one node at a time from -previous-binary under
// the feature workload, with a fault after each. Upserts and lists start after the last upgrade.
func TestSeededUpgradeSchedules(t *testing.T) {
	currentBinary := prepareUpgrade(t)
	runSeeds(t, 3, 40, func(t *testing.T, seed uint64) {
		config := []clusterConfig{{shardCount: 1}, {}, {nodeCount: 5}}[seed%3]
		config.seed, config.lagBound, config.binary = seed, 2*time.Second, *previousBinary
		f := &featureWorkload{testCluster: startCluster(t, config)}
		f.binary = currentBinary
		f.OmitsUpserts.Store(true)
		f.startFeatures()
		nodes := f.getNodes()
		joinIndex := f.random.IntN(len(nodes) - 1)
		for i, nodeIndex := range f.random.Perm(len(nodes)) {
			nodes[nodeIndex].upgrade(currentBinary)
			f.WaitUntilRepaired()
			faults := []fault{findFault(t, chooseOne(f.testCluster, mixedReleaseFaults...))}
			if i == joinIndex {
				f.onConnect = func(node *testNode) { node.Binary = currentBinary }
				faults = append(faults, joinFault)
			}
			f.injectFaults(faults)
		}
		f.waitUntilUpgraded()
		f.addIndex("sizes")
		f.UsesLists.Store(true)
		f.injectFaults([]fault{chooseOne(f.testCluster, faultCatalog...)})
		f.finishFeatures()
	})
}

// waitUntilUpgraded adds upserts to the workload once every node evaluates them.
func (c *testCluster) waitUntilUpgraded() {
	for _, node := range c.getNodes() {
		c.WaitUntil("upserts are evaluated", func(ctx context.Context) error {
			return node.checkUpsertCodes(ctx, checker.VersionConflict)
		})
	}
	c.OmitsUpserts.Store(false)
}

// upgrade restarts the node with binary, in one case of three after SIGKILL.
func (n *testNode) upgrade(binary string) {
	n.cluster.logEvent("upgrade %s", n)
	if n.cluster.random.IntN(3) == 0 {
		n.kill()
	} else {
		require.NoError(n.cluster.t, n.stop())
	}
	n.Binary = binary
	n.start()
}

// checkUpsertCodes sends an upsert for every shard, outside the history and with a
// condition that fails. It returns an error unless each gets expected.
func (n *testNode) checkUpsertCodes(ctx context.Context, expected checker.Code) error {
	writer, err := checker.NewRecorder(0, 0, 0).Connect(n.Name, n.GRPCAddress)
	if err != nil {
		return err
	}
	defer writer.Close()
	writes := generateProbeUpserts()
	for _, write := range writes {
		write.IfVersion = new(uint64(1) << 52)
	}
	writer.Write(ctx, "", writes)
	for _, write := range writes {
		if call := write.Attempts[0].Call; call.Code != expected {
			return fmt.Errorf("the upsert of %s got %+v, expected %s", write.ID, call, expected)
		}
	}
	return nil
}

// A shard whose members are all upgraded must write no entry that the other nodes cannot apply.
func TestUpgradedShardMovesToAnOutdatedNode(t *testing.T) {
	currentBinary := prepareUpgrade(t)
	t.Parallel()
	c := startCluster(t, clusterConfig{nodeCount: 4, binary: *previousBinary})
	c.OmitsUpserts.Store(true)
	c.StartWorkload()
	var members []*testNode
	for _, replica := range c.GetStatus(c.getNextNode()).Shards[0].Replicas {
		member := c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.Name == replica.Node })]
		member.upgrade(currentBinary)
		c.WaitUntilRepaired()
		members = append(members, member)
	}
	time.Sleep(2 * time.Second) // The members exchange their reports.
	c.WaitUntil("upserts are refused", func(ctx context.Context) error {
		return members[0].checkUpsertCodes(ctx, checker.InvalidArgument)
	})
	c.decommission(members[0].Name, func() *testNode { return members[1] })
	members[0].isDecommissioned.Store(true)
	c.Converge()
}

// An outdated node would stop at its first log entry, and drop the metadata that it does not know.
func TestUpgradedClusterRefusesOutdatedNodes(t *testing.T) {
	currentBinary := prepareUpgrade(t)
	t.Parallel()
	c := startCluster(t, clusterConfig{binary: *previousBinary})
	c.OmitsUpserts.Store(true)
	c.StartWorkload()
	node, outdatedCopy := c.nodes[0], t.TempDir()
	require.NoError(t, node.stop())
	require.NoError(t, os.CopyFS(outdatedCopy, os.DirFS(node.DataDirectory)))
	node.start()
	for _, node := range c.nodes {
		c.WaitUntilRepaired()
		node.upgrade(currentBinary)
	}
	c.waitUntilUpgraded()

	requireRefusal := func(process *localcluster.Node) {
		process.Binary = *previousBinary
		require.NoError(t, process.Start())
		defer process.Kill()
		driver.RunWithTimeout(recoveryTimeout, func(ctx context.Context) {
			require.ErrorContains(t, process.Wait(ctx), "runs an earlier release")
		})
	}
	added, err := c.processes.AddNode()
	require.NoError(t, err)
	requireRefusal(added)
	// The outdated node's answers are checked too, so the clients first finish the requests that it does not know.
	c.OmitsUpserts.Store(true)
	time.Sleep(4 * driver.RequestTimeout)
	require.NoError(t, node.stop())
	for _, directory := range []string{outdatedCopy, t.TempDir()} {
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		require.NoError(t, os.CopyFS(node.DataDirectory, os.DirFS(directory)))
		requireRefusal(node.Node)
	}
	node.Binary = currentBinary
	node.start()
	c.waitUntilUpgraded()
	c.Converge()
}

func TestNodeThatMissedTheUpgradeReturns(t *testing.T) {
	currentBinary := prepareUpgrade(t)
	t.Parallel()
	c := startCluster(t, clusterConfig{binary: *previousBinary})
	c.OmitsUpserts.Store(true)
	absent := c.nodes[0]
	absent.kill()
	for _, node := range c.getNodes(absent) {
		node.upgrade(currentBinary)
	}
	c.StartWorkload()
	c.WaitUntil("upserts are refused", func(ctx context.Context) error {
		return c.nodes[1].checkUpsertCodes(ctx, checker.InvalidArgument)
	})
	time.Sleep(2 * time.Second) // The upgraded members exchange their reports, and log entries.
	absent.start()
	c.WaitUntilRepaired()
	absent.upgrade(currentBinary)
	c.waitUntilUpgraded()
	c.Converge()
}

func TestLastOutdatedNodeIsDecommissioned(t *testing.T) {
	currentBinary := prepareUpgrade(t)
	t.Parallel()
	c := startCluster(t, clusterConfig{nodeCount: 5, binary: *previousBinary}) // Each node is a voter of the metadata.
	c.OmitsUpserts.Store(true)
	c.StartWorkload()
	outdated := c.nodes[0]
	for _, node := range c.getNodes(outdated) {
		node.upgrade(currentBinary)
		c.WaitUntilRepaired()
	}
	c.decommission(outdated.Name, func() *testNode { return c.nodes[1] })
	outdated.isDecommissioned.Store(true)
	c.Converge()
}

func TestUpgradedReplacementIsInvitedByOutdatedNodes(t *testing.T) {
	currentBinary := prepareUpgrade(t)
	t.Parallel()
	c := startCluster(t, clusterConfig{binary: *previousBinary})
	c.OmitsUpserts.Store(true)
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
