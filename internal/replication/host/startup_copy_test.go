package host

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/replication/replica"
)

// requireAwaitedVoters checks that node stays out of Raft for several elections, because of expected.
func (c *cluster) requireAwaitedVoters(node nodeID, expected ...nodeID) {
	g := c.getGroup(node)
	term := g.log.GetState().Term
	c.waitUntil("the running voters have answered", func() bool {
		awaited, _ := g.host.GetCopyStatus()
		return slices.Equal(awaited, expected)
	})
	endTick := g.host.tick.Load() + replica.VoteFloorTicks + 5*replica.ElectionTicks
	c.waitUntil("several election timeouts have passed", func() bool { return g.host.tick.Load() > endTick })
	require.Zero(c.t, g.GetStatus().Leader)
	require.Equal(c.t, term, g.GetStatus().Term)
}

func TestOldCopyDoesNotVoteWithoutItsWitness(t *testing.T) {
	c := restoreAfterWrite(t)
	c.copiedNodes = []nodeID{3}
	c.start(2, 3)
	c.requireAwaitedVoters(3, 1)
	require.Zero(t, c.getGroup(2).GetStatus().Leader)
	c.start(1)
	c.requireFailure(3, replica.ErrStaleDisk)
	c.requireAgreement([]nodeID{1, 2}, "majority")
}

func TestUnconfirmedCopyLeavesItsOriginalUsable(t *testing.T) {
	c := startCluster(t, threeNodes...)
	c.write("value")
	c.requireAgreement(threeNodes, "value")
	copied := c.copyDisk(3)
	c.crash(threeNodes...)
	original := c.disks[3]
	c.disks[3], c.copiedNodes = copied, []nodeID{3}
	c.start(2, 3)
	c.requireAwaitedVoters(3, 1)
	c.crash(3)

	c.disks[3], c.copiedNodes = original, nil
	c.start(3)
	c.write("later")
	c.requireAgreement([]nodeID{2, 3}, "value", "later")
}

func TestCopiesOfAllVotersConfirmEachOther(t *testing.T) {
	c := startCluster(t, threeNodes...)
	c.write("value")
	c.crash(threeNodes...)
	c.copiedNodes = threeNodes
	c.start(1, 2)
	c.requireAwaitedVoters(1, 3)
	c.start(3)
	c.requireAgreement(threeNodes, "value")
}

func TestCopyStopsWaitingForARemovedVoter(t *testing.T) {
	c := startCluster(t, 1, 2, 3, 4, 5)
	c.write("value")
	c.crash(4, 5)
	c.copiedNodes = []nodeID{4}
	c.start(4)
	c.requireAwaitedVoters(4, 5)

	remaining := []nodeID{1, 2, 3, 4}
	c.getGroup(4).SetObservedVoters(c.getGroup(4).GetStatus().AppliedIndex, remaining)
	c.requireAwaitedVoters(4, 5)
	c.getGroup(4).SetObservedVoters(c.getGroup(4).GetStatus().AppliedIndex+1, remaining)
	c.write("later")
	c.requireAgreement(remaining, "value", "later")
}
