package host

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/replication/membership"
)

// continueWithoutWitness runs nodes 2 and 3 without the value "majority", which only the stopped node 1 has.
// Node 3 never reaches node 1, which would stop it.
func continueWithoutWitness(t *testing.T) *cluster {
	c, backup := writeAfterBackup(t)
	c.waitUntilCommitIsStored(1)
	c.crash(1, 3)
	c.disks[3] = backup
	c.block(3, 1)
	c.start(2, 3)
	c.moveLeader(2)
	c.write("diverged")
	return c
}

func (c *cluster) requireWitnessKeepsItsData() {
	p, g := c.getProcess(1), c.getProcess(1).host.findGroup(testGroup)
	require.NotNil(c.t, g)
	c.waitUntil("node 1 is fenced or gives up its data", func() bool {
		return g.GetStatus().IsFenced || g.isRemoved.Load() || p.installCount.Load() > 0
	})
	require.True(c.t, g.GetStatus().IsFenced)
	// A replica can be fenced before it has applied its log again.
	applied := p.getMachine().getData()
	values := slices.Clone(applied.Values)
	_, last := g.log.GetBounds()
	for index := applied.State.Index + 1; index <= last.Index; index++ {
		entries, err := g.log.Entries(index, index+1, math.MaxUint64)
		require.NoError(c.t, err)
		values = append(values, string(entries[0].GetData()))
	}
	require.Contains(c.t, values, "majority")
}

func TestConflictIsListedBeforeTheWitnessIsFenced(t *testing.T) {
	c := continueWithoutWitness(t)
	c.requireAgreement([]nodeID{2, 3}, "diverged")
	listConflicts := func(caller, other nodeID) []nodeID {
		groups := []membership.GroupID{testGroup}
		return c.getProcess(caller).host.ListConflictingNodes(t.Context(), map[nodeID][]membership.GroupID{caller: groups, other: groups})
	}
	require.Empty(t, listConflicts(2, 3))
	c.block(2, 1)
	c.block(1, 3)
	c.start(1)
	c.waitUntil("the histories conflict", func() bool { return slices.Equal(listConflicts(1, 2), []nodeID{1, 2}) })
	require.False(t, c.getGroup(1).GetStatus().IsFenced)
}

func TestWitnessIsFencedAfterTheLogIsTruncated(t *testing.T) {
	c := continueWithoutWitness(t)
	c.writeUntilTruncated()
	c.start(1)
	c.requireWitnessKeepsItsData()
}

func TestWitnessIsFencedByANoticeOfItsRemoval(t *testing.T) {
	c := continueWithoutWitness(t)
	c.start(4)
	c.moveGroup([]nodeID{2, 3, 4}, nil)
	c.start(1)
	c.requireWitnessKeepsItsData()
}

func TestWitnessIsFencedAfterEveryReplicaHasMovedAndRestarted(t *testing.T) {
	c, successors := continueWithoutWitness(t), []nodeID{4, 5, 6}
	c.start(successors...)
	c.moveGroup(successors, nil)
	c.crash(2, 3, 4, 5, 6)
	c.start(1)
	c.setTarget(successors, nil, 0)
	require.NoError(t, c.getProcess(1).host.RemoveGroup(testGroup, 7))
	c.start(successors...)
	c.requireWitnessKeepsItsData()
}

// U3
func TestHistoryIsRestoredAfterACrashDuringAnInstall(t *testing.T) {
	c := continueWithoutWitness(t)
	c.moveLeader(3)
	c.writeUntilTruncated()
	expected := c.getGroup(3).getHistory()
	c.start(4)
	c.crashAt("host/after-install", func() { c.setTarget([]nodeID{2, 3, 4}, nil, 0) })
	c.waitUntil("node 4 knows the term of the lost write", func() bool {
		g := c.getGroup(4)
		return g != nil && len(g.getHistory()) > 0 && g.getHistory()[0] == expected[0]
	})
	require.Zero(t, c.getProcess(4).installCount.Load())
}

func TestRemovedReplicaKeepsItsDataUntilAMajorityHasIt(t *testing.T) {
	c := startCluster(t, 1, 2, 3, 4)
	c.requireAgreement([]nodeID{1, 2, 3, 4})
	c.crash(4)
	c.moveGroup(threeNodes, nil)
	c.crash(2, 3)
	c.start(4)
	host := c.getProcess(4).host
	require.NoError(t, host.RemoveGroup(testGroup, 5))
	c.waitForProbeTimeout(4)
	require.NotNil(t, c.getGroup(4))
	c.start(2)
	c.waitUntilDestroyed(4)
}

func TestRecoveryKeepsAReplicaWhoseRemovalIsPending(t *testing.T) {
	c, successors := startCluster(t, 1, 2, 3, 4), []nodeID{4, 5, 6}
	c.write("value")
	c.requireAgreement([]nodeID{1, 2, 3, 4}, "value")
	c.crash(4)
	c.moveGroup(threeNodes, nil)
	c.crash(threeNodes...)
	c.start(successors...)
	g := c.getGroup(4)
	require.NoError(t, g.host.RemoveGroup(testGroup, 5))

	require.NoError(t, g.host.BanNodes(threeNodes))
	require.False(t, g.tryRemoval(t.Context()), "every peer is banned")
	_, err := g.ForceMembership(c.scanLastEntry(4), []nodeID{4}, []byte("forced"))
	require.NoError(t, err)
	c.moveGroup(successors, nil)
	c.requireAgreement(successors, "value", "forced")
	require.False(t, g.tryRemoval(t.Context()), "the replica is a voter again")
}

func TestObservedVotersAloneDoNotCompleteARemoval(t *testing.T) {
	c := startCluster(t, 1, 2, 3, 4)
	c.requireAgreement([]nodeID{1, 2, 3, 4})
	c.crash(1, 2, 3, 4)
	c.start(4)
	require.NoError(t, c.getProcess(4).host.BanNodes(threeNodes))
	_, err := c.getGroup(4).ForceMembership(c.scanLastEntry(4), []nodeID{4}, []byte("forced"))
	require.NoError(t, err)
	c.crash(4)
	c.start(4)
	c.requireAgreement([]nodeID{4}, "forced")
	g := c.getGroup(4)
	g.SetTarget([]nodeID{4}, nil, 0)
	g.SetObservedVoters(100, []nodeID{1})
	require.False(t, g.tryRemoval(t.Context()), "the replica is the only member and the only target")
}
