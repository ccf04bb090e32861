package host

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/lineage"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/test/testtier"
)

// fixedMetadata implements CopyMetadata.
type fixedMetadata struct {
	voters     []nodeID
	isOutdated atomic.Bool
}

func (m *fixedMetadata) ListMembers() ([]nodeID, int)  { return m.voters, len(m.voters) }
func (m *fixedMetadata) Refresh(context.Context) error { return nil }

func (m *fixedMetadata) ListAssignedGroups() map[membership.GroupID][]nodeID {
	return map[membership.GroupID][]nodeID{testGroup: m.voters}
}

func (m *fixedMetadata) ExcludeNewerNodes(_ context.Context, nodes []nodeID) []nodeID {
	return slices.DeleteFunc(nodes, func(nodeID) bool { return m.isOutdated.Load() })
}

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
	testtier.RequireIntegration(t)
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
	testtier.RequireIntegration(t)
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
	testtier.RequireIntegration(t)
	c := startCluster(t, threeNodes...)
	c.write("value")
	c.crash(threeNodes...)
	c.copiedNodes = threeNodes
	c.start(1, 2)
	c.requireAwaitedVoters(1, 3)
	c.start(3)
	c.requireAgreement(threeNodes, "value")
}

func TestConfirmedCopyKeepsItsBranchMarkerUntilItHasALeader(t *testing.T) {
	c := startCluster(t, threeNodes...)
	c.write("value")
	c.crash(threeNodes...)
	c.copiedNodes = threeNodes
	c.copyMetadata.isOutdated.Store(true)
	c.start(threeNodes...)
	p := c.getProcess(1)
	c.waitUntil("both voters have answered", func() bool { return len(*p.host.startup.confirmedBy.Load()) == 2 })
	c.crash(2, 3)
	c.copyMetadata.isOutdated.Store(false)
	c.waitUntil("the copy is confirmed", func() bool { _, isConfirmed := p.host.GetCopyStatus(); return isConfirmed })
	endTick := p.host.tick.Load() + 2*startupCheckTicks
	c.waitUntil("the startup timeout has passed twice", func() bool { return p.host.tick.Load() > endTick })
	require.False(t, p.isBranchMarkerRemoved.Load())

	c.copiedNodes = nil
	c.start(2)
	c.waitUntil("the marker is removed", p.isBranchMarkerRemoved.Load)
	require.GreaterOrEqual(t, c.getGroup(1).GetStatus().Term, uint64(lineage.BranchTermGap))
}

func TestCopyStopsWaitingForARemovedVoter(t *testing.T) {
	testtier.RequireIntegration(t)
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

func TestCopyFromBeforeItsReplicaGetsNoneWithoutItsWitness(t *testing.T) {
	c := newCluster(t)
	c.start(threeNodes...)
	copied := c.copyDisk(3)
	c.block(3, 2) // Node 2 never witnesses node 3.
	c.createGroup(testGroup, threeNodes...)
	c.crash(2)
	c.write("majority")
	c.waitForWitness(1, 3)
	c.crash(1, 3)
	c.heal()

	c.disks[3], c.copiedNodes, c.copyMetadata.voters = copied, []nodeID{3}, threeNodes
	c.start(2, 3)
	lagging := c.getProcess(2).host
	c.waitUntil("a missing voter would have been created", func() bool {
		return lagging.tick.Load() > replica.FirstTick+5*replica.MissingVoterTicks
	})
	require.Nil(t, c.getGroup(3))
	c.start(1)
	c.requireFailure(3, replica.ErrStaleDisk)
	c.requireAgreement([]nodeID{1, 2}, "majority")
}

func TestCopyCountsNoVoterThatHasNewerMetadata(t *testing.T) {
	c := startCluster(t, threeNodes...)
	c.write("value")
	c.crash(3)
	c.copiedNodes = []nodeID{3}
	c.copyMetadata.isOutdated.Store(true)
	c.start(3)
	c.requireAwaitedVoters(3, 1, 2)
	c.copyMetadata.isOutdated.Store(false)
	c.requireAgreement(threeNodes, "value")
}

func TestCopyThatARecoveryRemovedAwaitsOnlyTheRemainingVoter(t *testing.T) {
	testtier.RequireIntegration(t)
	c := startCluster(t, threeNodes...)
	c.write("value")
	c.crash(2, 3)
	c.copiedNodes, c.copyMetadata.voters = []nodeID{2}, threeNodes
	c.start(2)
	c.requireAwaitedVoters(2, 3)

	g := c.getGroup(2)
	g.SetObservedVoters(g.GetStatus().AppliedIndex+1, []nodeID{1})
	awaited, _ := g.host.GetCopyStatus()
	require.Empty(t, awaited)
}
