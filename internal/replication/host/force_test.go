package host

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

func (c *cluster) scanLastEntry(node nodeID) wal.EntryID {
	tail, err := c.getGroup(node).ScanLogTail(func([]byte) error { return nil })
	require.NoError(c.t, err)
	return wal.EntryID{Index: tail.State.Index, Term: tail.State.Term}
}

func TestForcedMembershipCommitsTheWholeLogDurably(t *testing.T) {
	c := startCluster(t, threeNodes...)
	c.moveLeader(1)
	c.write("committed")
	outdated := c.scanLastEntry(1)
	require.NoError(t, c.getProcess(1).host.BanNodes([]nodeID{2, 3}))
	c.getGroup(1).Propose([]byte("uncommitted"), func(any, error) {})

	_, err := c.getGroup(1).ForceMembership(outdated, []nodeID{1}, []byte("refused"))
	require.ErrorContains(t, err, "no longer ends")
	_, err = c.getGroup(1).ForceMembership(c.scanLastEntry(1), []nodeID{1}, []byte("forced"))
	require.NoError(t, err)
	c.requireFailure(2, replica.ErrStaleDisk)
	c.requireFailure(3, replica.ErrStaleDisk)
	c.crash(1)
	c.start(1)
	c.write("later")
	c.requireAgreement([]nodeID{1}, "committed", "uncommitted", "forced", "later")
	require.True(t, c.getProcess(1).host.IsBanned(2))
}

func TestBannedNodeCannotDeclareASurvivorStale(t *testing.T) {
	c := startCluster(t, 1)
	host := c.getProcess(1).host
	require.NoError(t, host.BanNodes([]nodeID{2}))
	err := host.checkHandshake(2, handshake{witnessed: wal.Stamp{Epoch: 2, Counter: 1 << 30}})
	require.ErrorContains(t, err, "declared lost")
	c.write("a")
}
