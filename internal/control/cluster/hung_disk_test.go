package cluster

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/test/testtier"
)

// blockStateWrites makes the node store no further state, and report its present replicas as not serving.
func (n *testNode) blockStateWrites() {
	n.adoptionToken <- struct{}{}
	n.localCopy.close() // The metadata replica adopts its states without the token.
	report, err := n.data.GetReport(n.cluster.newContext(), nil)
	require.NoError(n.cluster.t, err)
	for _, replica := range report.Replicas {
		replica.Serving = false
	}
	n.data.frozenReport.Store(report)
	n.host.HandOverLeadership(n.cluster.newContext())
}

// delayPlanUntilNextState blocks the control loop between its poll and its plan.
func (n *testNode) delayPlanUntilNextState() {
	n.updateToken <- struct{}{}
	time.Sleep(2 * n.cluster.pollInterval)
	changed := n.localCopy.watch()
	go func() {
		concurrent.WaitForEvent(n.lifetime, changed, testTimeout)
		<-n.updateToken
	}()
}

func (c *testCluster) listFollowers() []*testNode {
	leader := c.waitForLeader()
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node == leader })
}

func TestDecommissionDoesNotWaitForANodeThatStoresNoState(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, leavingIndex := range []int{0, 1} {
		t.Run(fmt.Sprint(leavingIndex), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t, 5).initialize()
				followers := c.listFollowers()
				hung, leaving := followers[0], followers[leavingIndex]
				hung.blockStateWrites()
				require.NoError(t, followers[2].Decommission(c.newContext(), leaving.self.Name))
				require.ErrorIs(t, leaving.waitForFailure(), ErrDecommissioned)
			})
		})
	}
}

func TestUpdateReturnsBeforeItsDeadlineOnAHungDisk(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		hung, ctx := c.listFollowers()[0], c.newContext()
		hung.blockStateWrites()
		start := time.Now()
		_, err := hung.Update(ctx, incrementPurgeID)
		requireCode(t, err, apierror.OutcomeUnknown, "its disk may be full or hung")
		require.Less(t, time.Since(start), 2*updateTimeout, "on the simulated clock")
	})
}

func TestDecommissionNamesTheHungDiskThatBlocksIt(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 4).initialize()
		followers := c.listFollowers()
		hung, leaving := followers[0], followers[1]
		hung.blockStateWrites()
		err := followers[2].Decommission(c.newContext(), leaving.self.Name)
		requireCode(t, err, apierror.OutcomeUnknown, "the disk of "+hung.self.Name+" is full or hung")

		hung.crash()
		hung.start()
		require.ErrorIs(t, leaving.waitForFailure(), ErrDecommissioned)
	})
}

func TestMetadataGroupDoesNotShrinkToAHungDisk(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for index := range 4 {
		hungIndex, commitsAfterPoll := index%2, index >= 2
		t.Run(fmt.Sprint(hungIndex, commitsAfterPoll), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t, 3).start()
				_, err := c.nodes[0].Init(c.newContext(), &lagboundv1.InitRequest{ExpectNodes: 3, Replicas: 1})
				require.NoError(t, err)
				c.waitUntilSettled()
				leaving, followers := c.waitForLeader(), c.listFollowers()
				hung, healthy := followers[hungIndex], followers[1-hungIndex]
				hung.blockStateWrites()
				if commitsAfterPoll {
					leaving.delayPlanUntilNextState()
				}
				require.NoError(t, healthy.Decommission(c.newContext(), leaving.self.Name))
				require.Equal(t, []transport.NodeID{healthy.self.ID}, healthy.GetState().Metadata.Target)
			})
		})
	}
}

func TestNewLeaderMovesNoReplicaBackToAHungDisk(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 5)
		c.replaceAfter = 2 * hungDiskTimeout
		hung := c.initialize().listFollowers()[0]
		hung.blockStateWrites()
		healthy := c.waitForLeader()
		_, err := healthy.Update(c.newContext(), incrementPurgeID)
		require.NoError(t, err)
		isInTarget := func() bool {
			return slices.ContainsFunc(healthy.GetState().ListGroups(), func(group *metadata.Shard) bool {
				return slices.Contains(group.Target, hung.self.ID)
			})
		}
		c.waitUntil(func(t *assert.CollectT) { require.False(t, isInTarget()) })
		time.Sleep(hungDiskTimeout)

		leader := c.waitForLeader()
		leader.crash()
		leader.start()
		require.Never(t, isInTarget, 2*hungDiskTimeout, c.pollInterval)
	})
}

func TestUpdateSucceedsIfASwapTakesLongerThanOneCall(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3)
		var isSlow atomic.Bool
		for _, node := range c.nodes {
			node.beforeFileOperation = func() {
				// The simulated clock stops while a goroutine waits for a mutex, so the holder of this one must not sleep.
				if isSlow.Load() && node.localCopy.mutex.TryLock() {
					node.localCopy.mutex.Unlock()
					time.Sleep(callTimeout / 4)
				}
			}
		}
		c.initialize()
		isSlow.Store(true)
		for _, node := range c.nodes {
			expectedID := c.waitUntilSettled().NextPurgeID + 1
			state, err := node.Update(c.newContext(), incrementPurgeID)
			require.NoError(t, err)
			require.Equal(t, expectedID, state.NextPurgeID)
		}
	})
}
