package faults

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/node"

	"github.com/lagbound/lagbound/test/checker"
	"github.com/lagbound/lagbound/test/driver"
	"github.com/lagbound/lagbound/test/testtier"
)

// runWithOldReleases runs test on a cluster of each release that cannot run beside the current one.
func runWithOldReleases(t *testing.T, test func(c *testCluster, currentBinary string)) {
	runWithReleases(t, []string{"LAGBOUND_BINARY_0_3_0", "LAGBOUND_BINARY_0_4_0", "LAGBOUND_BINARY_0_5_0"}, test)
}

func runWithReleases(t *testing.T, variables []string, test func(c *testCluster, currentBinary string)) {
	currentBinary := prepareUpgrade(t)
	t.Parallel()
	for _, variable := range variables {
		t.Run(variable, func(t *testing.T) {
			if os.Getenv(variable) == "" {
				testtier.SkipOutsideCI(t, "runs with "+variable)
			}
			t.Parallel()
			c := startCluster(t, clusterConfig{binary: os.Getenv(variable), omitsLists: true})
			c.writeNumberedRecords("initial", c.getNodes())
			test(c, currentBinary)
			c.waitUntilFinalized()
			c.StartWorkload()
			c.RequireProgress(c.getNodes())
			c.Converge()
		})
	}
}

func (c *testCluster) writeNumberedRecords(prefix string, nodes []*testNode) []*checker.Write {
	writes := make([]*checker.Write, 100)
	for i := range writes {
		writes[i] = newPut(fmt.Sprint(prefix, i), checker.Content{Seller: "s1"})
	}
	c.Write(nodes, writes...)
	return writes
}

// Whichever side has the majority serves, and the other takes part in nothing until all nodes are upgraded.
func TestOldReleaseNeverRunsBesideTheCurrentOne(t *testing.T) {
	runWithOldReleases(t, func(c *testCluster, currentBinary string) {
		first, last := c.nodes[0], c.nodes[2]
		first.kill()
		first.Binary = currentBinary
		first.requireRefusedAtStart("talks only to nodes of its own release")
		driver.RunWithTimeout(3*time.Second, func(ctx context.Context) {
			require.ErrorContains(c.t, first.WaitUntilReady(ctx), "the node talks to no earlier release")
		})
		c.writeNumberedRecords("old-majority", c.getNodes(first))

		last.kill()
		c.nodes[1].restartWith(currentBinary)
		c.resumeDuringUpgrade(last)
		c.writeNumberedRecords("new-majority", c.getNodes(last))
		last.requireRefusedAtStart("its cluster allows no earlier one")
		last.restartKeepingData(currentBinary)
	})
}

func TestStoppedClusterOfAnOldReleaseOpensWhole(t *testing.T) {
	runWithOldReleases(t, func(c *testCluster, currentBinary string) {
		c.processes.Kill()
		for _, node := range c.getNodes() {
			node.restartWith(currentBinary)
		}
	})
}

func (c *testCluster) waitUntilPreviousReleaseIsFinalized() {
	for _, member := range c.getNodes() {
		c.WaitUntil("the upgrade to the previous release is finalized", func(context.Context) error {
			state, err := node.ReadClusterState(member.DataDirectory)
			if err == nil && state.IsBeforePreviousRelease() {
				return fmt.Errorf("%s has cluster version %d", member, state.ClusterVersion)
			}
			return err
		})
	}
}

func TestOldReleaseRollsThroughThePreviousOneAfterASkip(t *testing.T) {
	runWithReleases(t, []string{"LAGBOUND_BINARY_0_5_0"}, func(c *testCluster, currentBinary string) {
		c.nodes[0].kill()
		c.nodes[0].Binary = currentBinary
		c.nodes[0].requireRefusedAtStart("talks only to nodes of its own release")
		for _, binary := range []string{*previousBinary, currentBinary} {
			for _, node := range c.getNodes() {
				node.restartKeepingData(binary)
				c.writeNumberedRecords(node.Name, c.getNodes())
			}
			c.waitUntilPreviousReleaseIsFinalized()
		}
	})
}

func TestSurvivorOfAnOldReleaseIsRecoveredAfterItsUpgrade(t *testing.T) {
	runWithOldReleases(t, func(c *testCluster, currentBinary string) {
		survivor, lost := c.nodes[0], c.getNodes(c.nodes[0])
		c.waitUntilIndexed()
		survivor.kill()
		survivor.restartWith(currentBinary)
		// W42: the survivor cannot poll the others, which still serve.
		c.WaitUntil("the recovery is refused", func(ctx context.Context) error {
			err := survivor.recoverWithout(ctx, lost)
			require.Error(c.t, err, "the recovery has given up a running majority")
			if strings.Contains(err.Error(), "names nodes that are running with their data") {
				return nil
			}
			return err
		})
		c.processes.Kill()
		survivor.restartWith(currentBinary)
		c.WaitUntil("the recovery succeeds", func(ctx context.Context) error { return survivor.recoverWithout(ctx, lost) })
		for _, node := range lost {
			node.removeData()
			node.restartWith(currentBinary)
		}
		c.WaitUntilRepaired()
	})
}
