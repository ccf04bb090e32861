package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/wal"
)

// commitWithSecondVoter commits and applies an entry that replica 3 does not acknowledge.
func (d *driver) commitWithSecondVoter() (index uint64) {
	d.step(Propose{Data: []byte("a")})
	d.syncWrites()
	d.receive(raftpb.MsgAppResp, 2, d.replica.hardState.Term, wal.EntryID{Index: d.replica.lastIndex})
	d.syncWrites()
	d.applyEntries()
	d.exchangeHeartbeats(HeartbeatTicks, 0)
	require.Equal(d, d.replica.lastIndex, d.replica.applied.Index)
	return d.replica.lastIndex
}

func (d *driver) offerTruncation(excessIndex uint64) uint64 {
	return d.step(Truncate{Index: 100, ExcessIndex: excessIndex}).TruncateIndex
}

// leadWithAbsentVoter returns the last index that replica 3 has acknowledged, and the last index.
func (d *driver) leadWithAbsentVoter() (acknowledgedIndex, lastIndex uint64) {
	d.becomeLeader()
	acknowledgedIndex = d.commitWithSecondVoter()
	d.receive(raftpb.MsgAppResp, 3, d.replica.hardState.Term, wal.EntryID{Index: acknowledgedIndex})
	d.commitWithSecondVoter()
	return acknowledgedIndex, d.commitWithSecondVoter()
}

func TestRetention(t *testing.T) {
	runScripts(t, map[string]func(*driver){
		"log is kept until the absent voter has it": func(d *driver) {
			acknowledgedIndex, lastIndex := d.leadWithAbsentVoter()
			require.Equal(d, acknowledgedIndex, d.offerTruncation(0))
			d.receive(raftpb.MsgAppResp, 3, d.replica.hardState.Term, wal.EntryID{Index: lastIndex})
			d.exchangeHeartbeats(HeartbeatTicks, 0)
			require.Equal(d, lastIndex, d.offerTruncation(0))
		},
		"log is kept for MaxAbsenceTicks": func(d *driver) {
			d.replica.config.MaxAbsenceTicks = 3 * minAbsenceTicks
			acknowledgedIndex, lastIndex := d.leadWithAbsentVoter()
			d.exchangeHeartbeats(2*minAbsenceTicks, 0)
			require.Equal(d, acknowledgedIndex, d.offerTruncation(0))
			d.exchangeHeartbeats(minAbsenceTicks, 0)
			require.Equal(d, lastIndex, d.offerTruncation(0))
		},
		"no log is kept for a voter that has lost an excess entry": func(d *driver) {
			acknowledgedIndex, lastIndex := d.leadWithAbsentVoter()
			require.Equal(d, acknowledgedIndex+1, d.offerTruncation(acknowledgedIndex+1))
			d.log.entries = d.log.entries[acknowledgedIndex+1-d.log.base.Index:]
			d.log.base = wal.EntryID{Index: acknowledgedIndex + 1, Term: d.replica.hardState.Term}
			d.exchangeHeartbeats(HeartbeatTicks, 0)
			require.Equal(d, lastIndex, d.offerTruncation(0))
		},
		"follower keeps what its leader's heartbeat names": func(d *driver) {
			d.receiveAppend(2, 2, initialEntry, initialEntry.Index+3, "a", "b", "c")
			d.syncWrites()
			d.advanceTicks(1)
			d.applyEntries()
			require.Zero(d, d.offerTruncation(0))
			d.receive(raftpb.MsgHeartbeat, 2, 2, wal.EntryID{Index: initialEntry.Index + 2})
			require.Equal(d, initialEntry.Index+1, d.offerTruncation(0))
			d.receive(raftpb.MsgHeartbeat, 2, 2, wal.EntryID{})
			require.Equal(d, initialEntry.Index+3, d.offerTruncation(0))
		},
	})
}
