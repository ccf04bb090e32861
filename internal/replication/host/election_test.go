package host

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/wal"
)

// startIdleCluster returns three nodes that node 2 leads, and the log blocker of node 1,
// which has stored all its state.
func startIdleCluster(t *testing.T) (*cluster, *logBlocker) {
	c := startCluster(t, threeNodes...)
	c.moveLeader(2)
	c.setTarget(nil, nil, 0)
	c.requireAgreement(threeNodes)
	g := c.getGroup(1)
	c.waitUntil("node 1 has stored its commit index", func() (isStored bool) {
		g.run(func() { isStored = g.writes.pendingCount == 0 && g.log.GetState().Commit == g.lastIndex })
		return isStored
	})
	return c, &c.getProcess(1).logBlocker
}

// A leader whose term is not durable could win that term again after a crash, and
// write other entries with the same indexes and term.
func TestCandidateLeadsOnlyAfterItsTermIsStored(t *testing.T) {
	c, blocker := startIdleCluster(t)
	leader, candidate := c.getGroup(2), c.getGroup(1)
	term := leader.GetStatus().Term
	blocker.block(errorfs.OpFileWrite)
	var successor nodeID
	c.waitUntil("a later term has a leader", func() bool {
		leader.run(func() {
			if leader.hardState.Term == term {
				leader.node.TransferLeader(candidate.replicaID)
			}
		})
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

// A vote for unsynced entries could arrive after a crash has discarded them.
func TestVoteIsRequestedOnlyForStoredEntries(t *testing.T) {
	c, blocker := startIdleCluster(t)
	candidate := c.getGroup(1)
	blocker.block(errorfs.OpFileWrite)
	c.write("unsynced")
	c.waitUntil("node 1 has an unsynced entry", func() (isPending bool) {
		candidate.run(func() { isPending = candidate.writes.pendingCount > 0 })
		return isPending
	})
	voter := candidate.host.getPeer(3)
	voter.sendMutex.Lock() // Messages stay in the queue.
	defer voter.sendMutex.Unlock()
	candidate.step(func() {
		candidate.stepRaft(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(candidate.softState.Lead), Term: new(candidate.hardState.Term)})
	})
	voter.mutex.Lock()
	defer voter.mutex.Unlock()
	if len(voter.frame) > 0 {
		require.NoError(t, decodeFrame(voter.frame, func(wal.Stamp) {}, func(queued message) {
			require.NotEqual(t, raftpb.MsgVote, queued.raft.GetType())
		}))
	}
}
