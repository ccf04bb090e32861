package host

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// startIdleCluster returns three nodes that node 2 leads, and the log blocker of node 1,
// which has stored all its state.
func startIdleCluster(t *testing.T) (*cluster, *logBlocker) {
	c := startCluster(t, threeNodes...)
	c.moveLeader(2)
	c.setTarget(nil, nil, 0)
	c.requireAgreement(threeNodes)
	g := c.getGroup(1)
	c.waitUntil("node 1 has stored its commit index", func() bool { return g.log.GetState().Commit == g.getLastIndex() })
	require.NoError(t, g.host.log.Sync())
	return c, &c.getProcess(1).logBlocker
}

// A leader whose term is not durable could win that term again after a crash, and
// write other entries with the same indexes and term.
func TestCandidateLeadsOnlyAfterItsTermIsStored(t *testing.T) {
	c, blocker := startIdleCluster(t)
	leader := c.getGroup(2)
	term := leader.GetStatus().Term
	blocker.block(errorfs.OpFileWriteAt)
	var successor nodeID
	c.waitUntil("a later term has a leader", func() bool {
		if leader.GetStatus().Term == term {
			c.transferLeadership(1)
		}
		successor = c.findLeader()
		if successor == 0 {
			return false
		}
		status := c.getGroup(successor).GetStatus()
		return status.IsLeader && status.Term > term
	})
	require.NotEqual(t, nodeID(1), successor)
	c.write("value")
	blocker.resume()
	c.requireAgreement(threeNodes, "value")
}
