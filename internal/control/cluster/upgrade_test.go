package cluster

import (
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/test/testtier"
)

func startClusterOfVersion(t *testing.T, buildVersion version.Version) *testCluster {
	c := newTestCluster(t, 3)
	for _, node := range c.nodes {
		node.self.BuildVersion = buildVersion
	}
	return c.initialize()
}

func (n *testNode) restartWithBuild(buildVersion version.Version) {
	n.crash()
	n.self.BuildVersion = buildVersion
	n.start()
}

// requireRollbackPossible gives the leader time to finalize, and requires that it has not begun to.
func (c *testCluster) requireRollbackPossible() {
	c.t.Helper()
	time.Sleep(10 * time.Second)
	for _, node := range c.listRunningNodes() {
		require.False(c.t, node.requiresCurrentRelease.Load(), node.self.Name)
		require.EqualValues(c.t, metadata.PreviousStateFormatVersion, node.localCopy.current.Load().Data[0])
	}
}

func (c *testCluster) waitUntilFinalized() {
	c.t.Helper()
	c.waitUntil(func(t *assert.CollectT) { assert.True(t, c.nodes[0].GetState().IsFinalized()) })
	for _, node := range c.listRunningNodes() {
		require.True(c.t, node.requiresCurrentRelease.Load(), node.self.Name)
	}
}

func TestNewClusterStartsFinalizedAndRefusesThePreviousRelease(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOfVersion(t, version.Current)
		require.True(t, c.nodes[0].GetState().IsFinalized())
		outdated := c.addNode()
		outdated.restartWithBuild(version.Previous)
		require.ErrorContains(t, outdated.waitForFailure(), "runs release 0.6.0, expected at least 0.7.0")
	})
}

func TestFinalizationWaitsForEveryNode(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOfVersion(t, version.Previous)
		c.nodes[0].restartWithBuild(version.Current)
		c.nodes[1].restartWithBuild(version.Current)
		c.requireRollbackPossible()
		err := c.nodes[0].FinalizeUpgrade(c.newContext())
		require.ErrorContains(t, err, "upgrade n3")

		// The metadata still records n2's upgrade, although it may return on either release.
		c.nodes[1].crash()
		c.nodes[2].restartWithBuild(version.Current)
		c.requireRollbackPossible()
		err = c.nodes[0].FinalizeUpgrade(c.newContext())
		require.ErrorContains(t, err, "decommission n2")
		c.requireRollbackPossible()

		c.nodes[1].start()
		c.waitUntilFinalized()
	})
}

func TestOneNodePostponesFinalizationUntilTheCommand(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOfVersion(t, version.Previous)
		c.nodes[1].postponesFinalization = true
		for _, node := range c.nodes {
			node.restartWithBuild(version.Current)
		}
		c.requireRollbackPossible()
		for range 2 {
			require.NoError(t, c.nodes[2].FinalizeUpgrade(c.newContext()))
		}
		c.waitUntilFinalized()
	})
}

func TestVersionIsNotActivatedUntilEveryNodeHasRecordedIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOfVersion(t, version.Previous)
		c.nodes[2].preparationError.Store(new(errors.New("the disk is full")))
		for _, node := range c.nodes {
			node.restartWithBuild(version.Current)
		}
		time.Sleep(10 * time.Second)
		require.True(t, c.nodes[0].requiresCurrentRelease.Load())
		require.False(t, c.nodes[0].GetState().IsFinalized())
		c.nodes[2].preparationError.Store(nil)
		c.waitUntilFinalized()
	})
}

func TestPreviousReleaseIsAllowedOnlyBetweenTwoUpgrades(t *testing.T) {
	var state metadata.State
	require.False(t, state.AllowsPreviousRelease())
	state.ClusterVersion = version.Previous
	require.True(t, state.AllowsPreviousRelease())
	state.ClusterVersion = version.Current
	require.False(t, state.AllowsPreviousRelease())
}

// R426. The leader may run the previous release for as long as the postponing node lives.
func TestPostponementOutlastsItsNode(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for seed := range uint64(6) {
		synctest.Test(t, func(t *testing.T) {
			random, c := rand.New(rand.NewPCG(seed, 0)), newTestCluster(t, 4)
			for _, node := range c.nodes {
				node.self.BuildVersion, node.join = version.Previous, []string{"n1:1", "n2:1"}
			}
			c.initialize()
			postponing, others := c.nodes[3], c.nodes[:3]
			postponing.postponesFinalization = true
			postponing.restartWithBuild(version.Current)
			for _, node := range others[:1+random.IntN(3)] {
				node.restartWithBuild(version.Current)
			}
			c.requireRollbackPossible()
			postponing.crash()
			if seed%2 == 0 {
				require.NoError(t, others[0].Decommission(c.newContext(), "n4"))
			} else {
				postponing.wipe()
				postponing.postponesFinalization = false
				postponing.start()
				c.waitUntilSettled()
			}
			for _, node := range others {
				node.crash()
				node.self.BuildVersion = version.Current
			}
			for _, node := range others {
				node.start()
			}
			c.requireRollbackPossible()
			upgrade := others[1].GetState().DescribePendingUpgrade(others[1].CollectReports(c.newContext()))
			require.Equal(t, []string{"n4"}, upgrade.PostponingNodes)
			require.NoError(t, others[2].FinalizeUpgrade(c.newContext()))
			c.waitUntilFinalized()
		})
	}
}

func TestNodeWithdrawsItsOwnPostponement(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOfVersion(t, version.Previous)
		c.nodes[1].postponesFinalization = true
		for _, node := range c.nodes {
			node.restartWithBuild(version.Current)
		}
		c.requireRollbackPossible()
		c.nodes[1].postponesFinalization = false
		c.nodes[1].restartWithBuild(version.Current)
		c.waitUntilFinalized()
	})
}
