package cluster

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/apierror"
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

func (c *testCluster) listFollowers() []*testNode {
	leader := c.waitForLeader()
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node == leader })
}

func TestDecommissionDoesNotWaitForANodeThatStoresNoState(t *testing.T) {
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
