package host

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

// waitForWitness waits until witness durably holds node's current stamp.
func (c *cluster) waitForWitness(witness, node nodeID) {
	log, stamp := c.getProcess(witness).host.log, c.getProcess(node).host.log.GetStamp()
	c.waitUntil("the stamp is witnessed", func() bool { return log.GetWitnessedStamp(uint64(node)).Counter >= stamp.Counter })
	require.NoError(c.t, log.Sync())
}

// writeAfterBackup stops node 2, copies node 3's disk, and then writes the value "majority".
func writeAfterBackup(t *testing.T) (*cluster, *vfs.MemFS) {
	c := startCluster(t, threeNodes...)
	c.moveLeader(1)
	c.requireAgreement(threeNodes)
	c.crash(2)
	backup := c.copyDisk(3)
	c.write("majority")
	return c, backup
}

// restoreAfterWrite leaves all nodes stopped. Only node 1 has the acknowledged
// value "majority", because node 2 missed it and node 3's disk was restored.
func restoreAfterWrite(t *testing.T) *cluster {
	c, backup := writeAfterBackup(t)
	c.waitForWitness(1, 3)
	c.crash(1, 3)
	c.disks[3] = backup
	return c
}

func TestRestoredDiskIsDetectedAndReplaced(t *testing.T) {
	c := restoreAfterWrite(t)
	// Node 3 must not give up on node 1 because the machine is busy.
	c.configure = func(node nodeID, config *Config) {
		if node == 3 {
			config.TickInterval = time.Second
		}
	}
	c.start(1, 2, 3)
	c.requireFailure(3, replica.ErrStaleDisk)
	c.crash(3)
	c.start(4)
	c.moveGroup([]nodeID{1, 2, 4}, []nodeID{3})
	c.requireAgreement([]nodeID{1, 2, 4}, "majority")
}

func TestRestoredLeaderIsDetected(t *testing.T) {
	c := startCluster(t, threeNodes...)
	c.moveLeader(1)
	backup := c.copyDisk(1)
	c.write("value")
	c.waitForWitness(2, 1)
	c.crash(1)
	c.disks[1] = backup
	c.start(1)
	c.requireFailure(1, replica.ErrStaleDisk)
	c.requireAgreement([]nodeID{2, 3}, "value")
}

func TestLateWitnessStopsRestoredNodeThatSyncedPastItsCounter(t *testing.T) {
	c := restoreAfterWrite(t)
	c.start(2, 3)
	for range 50 {
		c.write("diverged")
	}
	c.start(1)
	c.requireFailure(3, replica.ErrStaleDisk)
}

func TestReplicaIsFencedByLeaderThatLacksCommittedEntries(t *testing.T) {
	c, backup := writeAfterBackup(t)
	c.read(1)
	c.isolate(1)
	c.block(2, 1)
	c.block(1, 2)
	c.crash(3)
	c.disks[3] = backup
	c.start(2, 3)
	c.moveLeader(2)
	c.write("diverged")

	// Node 3 never reaches its witness, and the leader does.
	c.heal()
	c.block(3, 1)
	c.waitUntil("node 1 is fenced", func() bool { return c.getGroup(1).GetStatus().IsFenced })
	_, err := c.getGroup(1).ReadBarrier(context.Background())
	require.ErrorIs(t, err, replica.ErrStopped)
	require.NoError(t, c.getProcess(1).host.RemoveGroup(testGroup, 100))
	require.NotNil(t, c.getGroup(1))
	require.Contains(t, c.getProcess(1).getMachine().getData().Values, "majority")
	require.NoError(t, c.getProcess(1).host.log.Sync())
	c.crash(1, 3)
	c.start(1)
	require.True(t, c.getGroup(1).GetStatus().IsFenced)
}

// appendToStoppedNode adds an entry to node's log.
func (c *cluster) appendToStoppedNode(node nodeID, command string) {
	log, err := wal.Open(wal.Config{FS: c.disks[node], Directory: "/raft", RetainedBytes: 1 << 20})
	require.NoError(c.t, err)
	group := log.GetGroup(uint64(testGroup))
	_, last := group.GetBounds()
	entry := wal.NewEntry(wal.EntryID{Index: last.Index + 1, Term: last.Term}, 0, []byte(command))
	log.Append(wal.Write{Group: group, Entries: []*raftpb.Entry{entry}, Done: func() {}})
	require.NoError(c.t, log.Close())
}

func TestStartingNodeElectsLongestLogWithoutWitness(t *testing.T) {
	c := newCluster(t)
	c.start(1, 2, 3)
	c.createGroup(testGroup, 2, 3, 1) // Node 2 campaigns first.
	c.moveLeader(1)
	c.requireAgreement(threeNodes)
	c.crash(1, 2, 3)

	// Node 1 alone has the next entry, and no stamp shows that node 3 had it.
	c.appendToStoppedNode(1, "majority")
	c.copiedNodes = []nodeID{3}

	c.configure = func(_ nodeID, config *Config) { config.TickInterval = 100 * time.Millisecond }
	c.start(1, 2, 3)
	c.requireAgreement(threeNodes, "majority")
}

func TestLostLogIsCorrupt(t *testing.T) {
	c := startCluster(t, 1)
	c.write("value")
	data := c.getProcess(1).getMachine().getData()
	c.crash(1)
	c.disks[1] = nil
	c.start(1)
	_, err := c.getProcess(1).host.StartGroup(testGroup, c.getProcess(1).addMachine(testGroup, data), data.State)
	require.ErrorIs(t, err, replica.ErrCorrupt)
}

// waitUntilCommitIsStored waits until node's log holds its commit index.
func (c *cluster) waitUntilCommitIsStored(node nodeID) {
	g := c.getGroup(node)
	c.waitUntil("the commit index is stored", func() bool { return g.log.GetState().Commit == g.GetStatus().CommitIndex })
	require.NoError(c.t, g.host.log.Sync())
}

// requireWitnessIsFenced continues without node 1, and then lets it return.
func (c *cluster) requireWitnessIsFenced(backup *vfs.MemFS) {
	c.waitForWitness(1, 3)
	_, last := c.getGroup(1).log.GetBounds()
	c.crash(1, 3)
	c.disks[3] = backup
	c.start(2, 3)
	for range 5 {
		c.write("diverged")
	}
	c.start(1)
	c.requireFailure(3, replica.ErrStaleDisk)
	c.waitUntil("node 1 is fenced", func() bool { return c.getGroup(1).GetStatus().IsFenced })
	entries, err := c.getGroup(1).log.Entries(last.Index, last.Index+1, replica.MaxCommandBytes)
	require.NoError(c.t, err)
	require.Equal(c.t, last.Term, entries[0].GetTerm())
	require.NotEqual(c.t, "diverged", string(entries[0].GetData()))
}

func TestReturningWitnessKeepsItsLastCommittedEntry(t *testing.T) {
	c, backup := writeAfterBackup(t)
	c.waitUntilCommitIsStored(1)
	c.requireWitnessIsFenced(backup)
}

// The restored disk forgets its vote, so it could give one term two leaders, whose
// entries Raft cannot tell apart.
func TestReturningWitnessOfAForgottenVoteIsFenced(t *testing.T) {
	c := startCluster(t, threeNodes...)
	c.moveLeader(3)
	c.requireAgreement(threeNodes)
	c.crash(2)
	backup := c.copyDisk(3)
	c.moveLeader(1)
	c.write("majority")
	c.write("stores the commit index")
	c.requireWitnessIsFenced(backup)
}
