package host

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/wal"
	"github.com/lagbound/lagbound/test/testtier"
)

// fixedMetadata implements CopyMetadata.
type fixedMetadata struct {
	voters     []nodeID
	isOutdated atomic.Bool
	// isUnavailable fails Refresh.
	isUnavailable atomic.Bool
	// unansweredNode, unless it is 0, answers no poll.
	unansweredNode nodeID
}

func (m *fixedMetadata) ListMembers() ([]nodeID, int) { return m.voters, len(m.voters) }

func (m *fixedMetadata) Refresh(context.Context) error {
	if m.isUnavailable.Load() {
		return context.DeadlineExceeded
	}
	return nil
}

func (m *fixedMetadata) ListAssignedGroups() map[membership.GroupID]AssignedGroup {
	return map[membership.GroupID]AssignedGroup{testGroup: {Voters: m.voters, Witnesses: m.voters}}
}

func (m *fixedMetadata) ExcludeNewerNodes(ctx context.Context, nodes []nodeID) []nodeID {
	if slices.Contains(nodes, m.unansweredNode) {
		<-ctx.Done()
		return nil
	}
	return slices.DeleteFunc(nodes, func(nodeID) bool { return m.isOutdated.Load() })
}

// waitForElections waits longer than any timeout of node.
func (c *cluster) waitForElections(node nodeID) {
	h := c.getProcess(node).host
	endTick := h.tick.Load() + trustedDiskTicks + 5*replica.ElectionTicks
	c.waitUntil("several election timeouts have passed", func() bool { return h.tick.Load() > endTick })
}

func (c *cluster) waitUntilConfirmed(node nodeID) {
	c.waitUntil("the start is confirmed", func() bool { return !c.getProcess(node).host.GetConfirmationStatus().IsPending })
}

// requireAwaitedVoters checks that node stays out of Raft for several elections, because of expected.
func (c *cluster) requireAwaitedVoters(node nodeID, expected ...nodeID) {
	g := c.getGroup(node)
	term := g.log.GetState().Term
	c.waitUntil("the running voters have answered", func() bool {
		return slices.Equal(g.host.GetConfirmationStatus().Awaited, expected)
	})
	c.waitForElections(node)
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

func TestUnansweredPollDelaysNoOtherWitness(t *testing.T) {
	c := startCluster(t, 1, 2, 3, 4, 5)
	c.write("value")
	c.crash(5)
	c.copiedNodes, c.copyMetadata.unansweredNode = []nodeID{5}, 4
	c.start(5)
	c.write("later")
	c.requireAgreement([]nodeID{1, 5}, "value", "later")
}

func TestCopyStopsWaitingForARemovedVoter(t *testing.T) {
	testtier.RequireIntegration(t)
	c := startCluster(t, 1, 2, 3, 4, 5)
	c.write("value")
	c.crash(4, 5)
	c.copiedNodes, c.confirmation.RequiresAllVoters = []nodeID{4}, true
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
	require.Empty(t, g.host.GetConfirmationStatus().Awaited)
}

// startBelowVoteFloor leaves nodes 2 and 3 running. Only node 1, which has confirmed node 3 and stopped,
// has the value "majority", and no stamp shows whether node 3 had it too.
func startBelowVoteFloor(t *testing.T) *cluster {
	c := startCluster(t, threeNodes...)
	c.moveLeader(1)
	c.requireAgreement(threeNodes)
	c.crash(threeNodes...)
	c.appendToStoppedNode(1, "majority")
	c.block(1, 2)
	c.block(1, 3)
	c.copiedNodes = []nodeID{3}
	c.start(threeNodes...)
	c.waitUntil("both voters have confirmed the replica", func() bool { return !c.getGroup(3).IsUnconfirmedCopy() })
	c.crash(1)
	return c
}

func TestVoteFloorNeverExpires(t *testing.T) {
	c := startBelowVoteFloor(t)
	c.waitForElections(3)
	require.Zero(t, c.findLeader())
	require.Equal(t, ConfirmationStatus{IsPending: true, Awaited: []nodeID{1}}, c.getProcess(3).host.GetConfirmationStatus())
	c.heal()
	c.start(1)
	c.requireAgreement(threeNodes, "majority")
	c.waitUntilConfirmed(3)
}

// The disks are the same whether a voter forgot "ambiguous" after it was committed, or the leader never synced it.
func TestVotersCopyTheVoteFloorOfADemotedReplica(t *testing.T) {
	testtier.RequireIntegration(t)
	c := startCluster(t, threeNodes...)
	c.moveLeader(1)
	c.requireAgreement(threeNodes)
	demotion, err := proto.Marshal(membership.NewChange(raftpb.ConfChangeAddLearnerNode, c.getGroup(3).GetStatus().Members[2]))
	require.NoError(t, err)
	c.crash(threeNodes...)
	for _, node := range threeNodes {
		log, err := wal.Open(wal.Config{FS: c.disks[node], Directory: "/raft", RetainedBytes: 1 << 20})
		require.NoError(t, err)
		write := wal.Write{Group: log.GetGroup(uint64(testGroup)), Done: func() {}}
		_, last := write.Group.GetBounds()
		last.Index++
		write.Entries = []*raftpb.Entry{wal.NewEntry(last, raftpb.EntryConfChange, demotion)}
		if node == 3 { // Only it has stored that its demotion is committed.
			write.State = write.Group.GetState()
			write.State.Commit = last.Index
		}
		log.Append(write)
		require.NoError(t, log.Close())
	}
	c.appendToStoppedNode(3, "ambiguous")
	remaining := []nodeID{1, 2}
	c.copiedNodes = remaining
	c.start(threeNodes...)
	c.write("later")
	c.requireAgreement(threeNodes, "ambiguous", "later")
	for _, node := range remaining {
		c.waitUntilConfirmed(node)
	}
}

func TestWaiverRemovesTheVoteFloor(t *testing.T) {
	c := startBelowVoteFloor(t)
	require.False(t, c.getProcess(3).host.WaiveWitnesses([]nodeID{2}))
	require.True(t, c.getProcess(3).host.WaiveWitnesses([]nodeID{1}))
	c.write("later")
	c.waitUntilConfirmed(3)
}

func TestWaiverEndsWithItsProcess(t *testing.T) {
	c := startCluster(t, threeNodes...)
	c.write("value")
	c.crash(1, 3)
	c.copiedNodes = []nodeID{3}
	for range 2 {
		c.start(3)
		c.requireAwaitedVoters(3, 1)
		require.True(t, c.getProcess(3).host.WaiveWitnesses([]nodeID{1}))
		c.write("later")
		c.crash(3)
	}
}

func TestTrustedDiskContinuesWithoutAnAbsentVoter(t *testing.T) {
	c := startCluster(t, threeNodes...)
	c.write("value")
	c.crash(threeNodes...)
	c.copiedNodes, c.confirmation.TrustsDisk = threeNodes, true
	c.start(2, 3)
	c.write("later")
	c.requireAgreement([]nodeID{2, 3}, "value", "later")
}

func TestTrustedDiskWaitsLongerForARunningVoter(t *testing.T) {
	testtier.RequireIntegration(t)
	c := startCluster(t, threeNodes...)
	c.write("value")
	c.crash(3)
	c.copiedNodes, c.confirmation.TrustsDisk, c.copyMetadata.unansweredNode = []nodeID{3}, true, 1
	startedAt := time.Now()
	c.start(3)
	c.waitUntilConfirmed(3)
	require.GreaterOrEqual(t, time.Since(startedAt), runningWitnessTicks*testTick)
}

// Without ticks, nothing but StoreEpoch makes a witness sync.
func TestWitnessesStoreTheEpochBeforeTheyConfirm(t *testing.T) {
	c := newCluster(t)
	c.configure = func(node nodeID, config *Config) {
		if node != 3 {
			config.TickInterval = time.Hour
		}
	}
	c.start(threeNodes...)
	earlierStamp := c.getProcess(1).host.log.GetStamp()
	c.crash(3)
	c.copiedNodes, c.copyMetadata.voters = []nodeID{3}, []nodeID{1, 2}
	c.start(3)
	c.waitUntilConfirmed(3)
	require.Greater(t, c.getProcess(1).host.log.GetStamp().Counter, earlierStamp.Counter)
	epoch := c.getProcess(3).host.log.GetStamp().Epoch
	c.crash(threeNodes...)
	c.start(1, 2)
	for _, witness := range []nodeID{1, 2} {
		require.Equal(t, epoch, c.getProcess(witness).host.log.GetWitnessedStamp(3).Epoch)
	}
}

func TestMajorityConfirmsOnlyByCommittingANewEntry(t *testing.T) {
	c := startCluster(t, 1, 2, 3, 4, 5)
	c.write("value")
	c.requireAgreement([]nodeID{1, 2, 3, 4, 5}, "value")
	c.crash(4, 5)
	for _, node := range []nodeID{1, 2} {
		c.block(node, 3)
		c.block(3, node)
	}
	c.copiedNodes = []nodeID{4}
	c.start(4)
	c.requireAwaitedVoters(4, 5)
	c.heal()
	c.waitUntilConfirmed(4)
	c.crash(1)
	c.write("later")
	c.requireAgreement([]nodeID{2, 3, 4}, "value", "later")
}

// startWithoutReplica reboots node 6, which the metadata assigns to a group of five voters, while nodes 4 and 5 are down.
func startWithoutReplica(t *testing.T, prepare func(*cluster)) *cluster {
	voters := []nodeID{1, 2, 3, 4, 5}
	c := startCluster(t, voters...)
	c.start(6)
	c.write("value")
	c.requireAgreement(voters, "value")
	c.crash(4, 5, 6)
	c.copiedNodes, c.copyMetadata.voters = []nodeID{6}, voters
	prepare(c)
	c.start(6)
	return c
}

func (c *cluster) requireRefusesNewReplicas(node nodeID, expectedAwaited ...nodeID) {
	h := c.getProcess(node).host
	c.waitUntil("the running voters have answered", func() bool {
		return slices.Equal(h.GetConfirmationStatus().Awaited, expectedAwaited)
	})
	c.waitForElections(node)
	require.True(c.t, h.confirmation.refusesNewReplicas.Load())
}

func TestMajorityConfirmsANodeWithoutAReplicaByCommittingANewEntry(t *testing.T) {
	c := startWithoutReplica(t, func(c *cluster) {
		for _, node := range []nodeID{1, 2} {
			c.block(node, 3)
			c.block(3, node)
		}
	})
	c.requireRefusesNewReplicas(6, 4, 5)
	c.heal()
	c.waitUntilConfirmed(6)
	c.moveGroup([]nodeID{1, 2, 3, 6}, []nodeID{4, 5})
	c.requireAgreement([]nodeID{1, 6}, "value")
}

func TestMajorityConfirmsNoNodeWithoutAReplicaThatRequiresAllVoters(t *testing.T) {
	c := startWithoutReplica(t, func(c *cluster) { c.confirmation.RequiresAllVoters = true })
	c.requireRefusesNewReplicas(6, 4, 5)
}

func TestHungWitnessDelaysOnlyTheReplicasThatNeedIt(t *testing.T) {
	const otherGroup = testGroup + 1
	c := startCluster(t, 1, 2)
	c.start(3)
	c.write("value")
	c.crash(1, 2)
	c.copiedNodes = []nodeID{1}
	p := c.openProcess(1)
	c.createGroup(otherGroup, 1, 3)
	c.getProcess(3).logBlocker.blockIf(func(errorfs.OpKind) bool { return true })
	defer c.getProcess(3).logBlocker.resume()
	p.host.Start()
	isStoringEpoch := &c.getProcess(3).host.peers.getInbound(1).isStoringEpoch
	c.waitUntil("node 3 waits for its disk", isStoringEpoch.Load)

	c.start(2)
	c.waitUntil("node 2 has confirmed its group", func() bool { return !c.getGroup(1).IsUnconfirmedCopy() })
	require.False(t, p.host.confirmation.getWitness(3).hasFailedCall, "the call to node 3 has timed out first")
}

func TestNodeAwaitsOnlyTheMetadataOnceItsReplicasAreCurrent(t *testing.T) {
	c := startCluster(t, threeNodes...)
	c.moveLeader(1)
	c.crash(3)
	c.write("missed")
	c.copiedNodes = []nodeID{3}
	c.copyMetadata.isUnavailable.Store(true)
	c.block(1, 3)
	c.block(2, 3)
	c.start(3)
	h := c.getProcess(3).host
	c.waitUntil("the metadata has failed", h.confirmation.hasFailedRefresh.Load)
	require.False(t, h.GetConfirmationStatus().AwaitsOnlyMetadata, "the replica is below its floor")
	c.heal()
	c.waitUntil("only the metadata is awaited", func() bool { return h.GetConfirmationStatus().AwaitsOnlyMetadata })
	require.True(t, h.GetConfirmationStatus().IsPending)
	require.True(t, h.confirmation.refusesNewReplicas.Load())
	c.copyMetadata.isUnavailable.Store(false)
	c.waitUntilConfirmed(3)
}

func TestOnlyAWitnessWithoutAProcessIsAbsent(t *testing.T) {
	c := startCluster(t, threeNodes...)
	c.write("value")
	c.crash(1, 3)
	c.copiedNodes, c.copyMetadata.unansweredNode = []nodeID{3}, 2
	c.start(3)
	c.waitUntil("node 1 is absent", func() bool {
		status := c.getProcess(3).host.GetConfirmationStatus()
		return slices.Equal(status.Awaited, []nodeID{1, 2}) && slices.Equal(status.Running, []nodeID{2})
	})
}

func TestUnconfirmedVotersAreNoMajority(t *testing.T) {
	c := startCluster(t, 1, 2, 3, 4, 5)
	c.write("value")
	c.crash(3, 4, 5)
	c.copiedNodes = []nodeID{3, 4}
	c.start(3, 4)
	c.requireAwaitedVoters(4, 5)
}

// Nodes 1, 2 and 5 commit, but neither of the unconfirmed nodes reaches node 5.
func TestUnconfirmedVoterDoesNotCompleteTheMajorityThatStoresAnEpoch(t *testing.T) {
	c := startCluster(t, 1, 2, 3, 4, 5)
	c.moveLeader(1)
	c.crash(3, 4)
	c.block(3, 5)
	c.block(4, 5)
	c.copiedNodes = []nodeID{3, 4}
	c.start(3, 4)
	c.write("value")
	c.requireAwaitedVoters(4, 5)
}

func TestSoleSurvivorNeedsAnotherRecovery(t *testing.T) {
	c := startCluster(t, 1)
	c.write("value")
	c.crash(1)
	c.start(2, 3)
	c.copiedNodes, c.copyMetadata.voters = []nodeID{1}, threeNodes
	c.start(1)
	c.requireAwaitedVoters(1)
	g := c.getGroup(1)
	g.host.WaiveWitnesses([]nodeID{2, 3})
	require.True(t, g.host.GetConfirmationStatus().RequiresRecovery)

	_, last := g.log.GetBounds()
	_, err := g.ForceMembership(last, []nodeID{1}, []byte("forced"))
	require.NoError(t, err)
	c.waitUntilConfirmed(1)
	c.write("later")
}
