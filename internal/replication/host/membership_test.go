package host

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

func (c *cluster) waitUntilDestroyed(node nodeID) {
	c.t.Helper()
	c.waitUntil("the replica is destroyed", func() bool {
		p := c.getProcess(node)
		if g := c.getGroup(c.findLeader()); g != nil {
			require.NoError(c.t, p.host.RemoveGroup(testGroup, g.GetStatus().NextReplicaID))
		}
		_, err := p.fs.Stat(getMachinePath(testGroup))
		return err != nil && p.host.findGroup(testGroup) == nil
	})
}

func TestGroupMovesToOtherNodesAndBack(t *testing.T) {
	c := startCluster(t, threeNodes...)
	c.start(4, 5, 6)
	c.write("a")
	c.moveGroup([]nodeID{4, 5, 6}, nil)
	c.write("b")
	for _, node := range threeNodes {
		c.waitUntilDestroyed(node)
	}
	c.moveGroup([]nodeID{1}, nil)
	c.crash(1)
	c.start(1)
	c.requireAgreement([]nodeID{1}, "a", "b")
	require.Equal(t, []membership.Member{{ReplicaID: 7, Node: 1}}, c.getGroup(1).GetStatus().Members)
}

func TestRetiredNodeIsReplaced(t *testing.T) {
	c := startCluster(t, threeNodes...)
	c.write("value")
	c.crash(1)
	c.start(4)
	c.moveGroup([]nodeID{2, 3, 4}, []nodeID{1})
	c.crash(2)
	c.requireAgreement([]nodeID{3, 4}, "value")
}

func TestReplicaThatMissedItsRemovalIsDestroyed(t *testing.T) {
	c := startCluster(t, threeNodes...)
	c.requireAgreement(threeNodes)
	c.crash(3)
	c.moveGroup([]nodeID{1, 2}, nil)
	c.start(3)
	c.waitUntil("the replica is gone", func() bool { return c.getProcess(3).host.findGroup(testGroup) == nil })

	// The tombstone keeps the replica ID from returning.
	c.crash(3)
	c.start(3)
	p, state := c.getProcess(3), membership.NewInitialState(threeNodes)
	machine := p.addMachine(testGroup, machineData{State: state})
	require.NoError(t, machine.flush())
	_, err := p.host.StartGroup(testGroup, machine, state)
	require.NoError(t, err)
	require.Nil(t, p.host.GetGroup(testGroup))
	c.waitUntilDestroyed(3)
}

func TestRemoveGroupSparesNewerReplica(t *testing.T) {
	c := startCluster(t, threeNodes...)
	require.NoError(t, c.getProcess(3).host.RemoveGroup(testGroup, 3))
	require.NotNil(t, c.getGroup(3))
}

func TestCommandWithOutdatedMembersIsDropped(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.write("first")
	g := c.getGroup(1)
	original, results := g.GetStatus(), make(chan error, 1)
	reportResult := func(_ any, err error) { results <- err }

	g.SetTarget([]nodeID{1, 2}, nil, 0)
	c.waitUntil("the learner is a member", func() bool { return len(g.GetStatus().Members) == 2 })
	g.ProposeWithMembers([]byte("after the change"), original.Members, reportResult)
	require.ErrorIs(t, <-results, replica.ErrDropped)
	g.ProposeWithMembers([]byte("current"), g.GetStatus().Members, reportResult)
	require.NoError(t, <-results)
	require.Equal(t, []string{"first", "current"}, c.read(1))
}

// A read runs on its own goroutine, which may start after the replica's log has been reset.
func TestLateLogReadOfARemovedReplicaDoesNotStopTheHost(t *testing.T) {
	c := startCluster(t, threeNodes...)
	c.moveLeader(1)
	c.write("value")
	g := c.getGroup(1)
	_, last := g.log.GetBounds()
	g.step(replica.Remove{})
	c.waitUntil("the replica is destroyed", func() bool { return g.host.findGroup(testGroup) == nil })
	g.readLog(replica.Read{Low: last.Index, High: last.Index + 1, MaxBytes: 1 << 10, Term: g.GetStatus().Term})
	require.NoError(t, g.host.ctx.Err())
}

// A recovery from a lagging replica forgets the replica IDs that the lost majority has used.
func TestLearnerSkipsTheReplicaIDsThatItsNodeHasUsed(t *testing.T) {
	c := startCluster(t, 1)
	c.start(2)
	c.write("value")
	log := c.getProcess(2).host.log.GetGroup(uint64(testGroup))
	require.NoError(t, log.Reset(wal.State{ReplicaID: 3, IsRemoved: true}, wal.EntryID{}))
	c.moveGroup([]nodeID{1, 2}, nil)
	c.requireAgreement([]nodeID{1, 2}, "value")
}
