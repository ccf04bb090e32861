package host

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/test/testtier"
)

// waitForProbeTimeout waits until node would have sent several snapshots to a missing voter.
func (c *cluster) waitForProbeTimeout(node nodeID) {
	tick := &c.getProcess(node).host.tick
	endTick := tick.Load() + startupCheckTicks + 3*replica.MissingVoterTicks
	c.waitUntil("the ticks have passed", func() bool { return tick.Load() >= endTick })
}

func TestGroupRecoversFromAMinorityOfCreatedReplicas(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	withLearner := membership.NewInitialState([]nodeID{1, 2, 3, 4})
	withLearner.Members[3].Learner = true
	for name, test := range map[string]struct {
		state            membership.AppliedState
		running, holders []nodeID
	}{
		"first of three":         {membership.NewInitialState([]nodeID{1, 2, 3}), []nodeID{1, 2, 3}, []nodeID{1}},
		"one of three, one down": {membership.NewInitialState([]nodeID{1, 2, 3}), []nodeID{2, 3}, []nodeID{3}},
		"two of five":            {fiveVoterState, []nodeID{1, 2, 3, 4, 5}, []nodeID{2, 5}},
		"only a learner":         {withLearner, []nodeID{1, 2, 3, 4}, []nodeID{4}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.start(test.running...)
			for _, node := range test.holders {
				p := c.getProcess(node)
				machine := p.addMachine(testGroup, machineData{test.state, []string{"inherited"}})
				require.NoError(t, machine.flush())
				_, err := p.host.StartGroup(testGroup, machine, test.state)
				require.NoError(t, err)
			}
			c.requireAgreement(test.running, "inherited")
		})
	}
}

// startWithMissingVoter returns a group without a leader. Node 1 has the command
// "acknowledged", node 2 has it and is down, and node 3 never had its replica and is down.
func startWithMissingVoter(t *testing.T) *cluster {
	c := newCluster(t)
	c.start(1, 2)
	for _, node := range c.listNodes() {
		c.createReplica(node, testGroup, membership.NewInitialState([]nodeID{1, 2, 3}))
	}
	c.write("acknowledged")
	c.crash(1, 2)
	c.start(1)
	return c
}

func TestMissingVoterRestoresTheMajority(t *testing.T) {
	t.Parallel()
	c := startWithMissingVoter(t)
	c.start(3)
	c.requireAgreement([]nodeID{1, 3}, "acknowledged")
	c.start(2)
	c.requireAgreement([]nodeID{1, 2, 3}, "acknowledged")
}

func TestDivergedReplicaCreatesNoVoter(t *testing.T) {
	t.Parallel()
	c := startWithMissingVoter(t)
	c.getGroup(1).SetDiverged(true)
	c.start(3)
	c.waitForProbeTimeout(1)
	require.Nil(t, c.getGroup(3))
}

func TestDivergedReplicaPassesItsLogToALaggingSurvivor(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 2, 3)
	c.moveLeader(1)
	c.crash(3)
	c.write("acknowledged")
	c.getGroup(2).SetDiverged(true)
	c.crash(1)
	c.start(3)
	c.waitUntil("the intact survivor leads", func() bool { return c.findLeader() == 3 })
	require.Equal(t, []string{"acknowledged"}, c.read(3))
}

// A second majority of the old membership would fork the log.
func TestStaleReplicaDoesNotRecreateRemovedVoters(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 2, 3)
	c.start(4, 5, 6)
	c.write("before")
	c.crash(1)
	c.moveGroup([]nodeID{4, 5, 6}, nil)
	for _, node := range []nodeID{2, 3} {
		host := c.getProcess(node).host
		require.NoError(t, host.RemoveGroup(testGroup, 4))
		c.waitUntil("the replica is destroyed", func() bool { return host.findGroup(testGroup) == nil })
	}
	c.write("after")
	c.start(1)
	c.waitForProbeTimeout(1)
	require.Nil(t, c.getGroup(2))
	require.Nil(t, c.getGroup(3))
	c.requireAgreement([]nodeID{4, 5, 6}, "before", "after")
}
