package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/wal"
)

// becomeStalledLeader makes replica 1 lead term 3 with commands of term 2 that it does not know to be committed.
// Replicas 2 to fullCount+1 respond without disk space, and the others are silent.
func (d *driver) becomeStalledLeader(fullCount uint64, commands ...string) {
	d.receiveAppend(2, 2, initialEntry, initialIndex, commands...)
	d.syncWrites()
	d.advanceTicks(2 * ElectionTicks)
	for _, kind := range []raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgVoteResp} {
		for id := range fullCount {
			d.receive(kind, id+2, 3, wal.EntryID{})
		}
		d.syncWrites()
	}
	for range 2 * ElectionTicks {
		for id := range fullCount {
			d.respondWithFullDisk(id+2, 3, nil)
		}
		d.advanceTicks(1)
	}
	require.True(d, d.isLeader())
}

func (d *driver) respondWithFullDisk(from, term uint64, context []byte) {
	d.receiveKind(KindRaft, FlagLacksDiskSpace, from, term, &raftpb.Message{
		Type: raftpb.MsgHeartbeatResp.Enum(), Context: context,
	})
}

// requestReadContext returns the context of the heartbeats for the read id.
func (d *driver) requestReadContext(id uint64) []byte {
	d.pending.Messages = nil
	d.step(RequestReadIndex{ID: id})
	require.NotEmpty(d, d.pending.Messages)
	return d.pending.Messages[0].Raft.GetContext()
}

// H84
func TestStalledLeaderNamesItsUndecidedEntries(t *testing.T) {
	for name, test := range map[string]struct {
		commands []string
		expected Undecided
	}{
		"none": {},
		"two":  {[]string{"a", "b"}, Undecided{Low: initialIndex + 1, High: initialIndex + 3, Term: 3}},
	} {
		t.Run(name, func(t *testing.T) {
			const id = 1<<63 + 7
			d := newDriver(t, 1, 3)
			d.becomeStalledLeader(1, test.commands...)
			d.respondWithFullDisk(2, 3, d.requestReadContext(id))
			require.Equal(t, []ReadIndex{{ID: id, Index: initialIndex, Undecided: test.expected}}, d.pending.ReadIndexes)
		})
	}
}

func TestStalledReadNeedsAMajorityInItsTermAfterItsRequest(t *testing.T) {
	d := newDriver(t, 1, 5)
	d.becomeStalledLeader(2)
	earlier := d.requestReadContext(1)
	d.respondWithFullDisk(3, 3, earlier)
	context := d.requestReadContext(2)
	d.respondWithFullDisk(3, 3, earlier)
	d.respondWithFullDisk(3, 2, context)
	d.respondWithFullDisk(2, 3, context)
	d.respondWithFullDisk(2, 3, context)
	require.Empty(t, d.pending.ReadIndexes)
	d.respondWithFullDisk(3, 3, context)
	require.Equal(t, []ReadIndex{{ID: 2, Index: initialIndex}}, d.pending.ReadIndexes)
}
