package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

// The log durably holds term 5, a vote for replica 2, and entries through 20 of term 4.
func TestOutboxRefusesWhatPrecedesItsSync(t *testing.T) {
	newEntries := func(index uint64) []*raftpb.Entry {
		return []*raftpb.Entry{wal.NewEntry(wal.EntryID{Index: index, Term: 5}, raftpb.EntryNormal, nil)}
	}
	stored := wal.State{Term: 5, Vote: 2}
	appending, replacing, nextTerm := &Write{stored, newEntries(21)}, &Write{stored, newEntries(20)}, &Write{
		State: wal.State{Term: 6, Vote: 2},
	}
	for name, test := range map[string]struct {
		pending         *Write
		kind            raftpb.MessageType
		to, term, index uint64
		isReleased      bool
	}{
		"stored vote":                        {nil, raftpb.MsgVoteResp, 2, 5, 0, true},
		"vote for another candidate":         {nil, raftpb.MsgVoteResp, 3, 5, 0, false},
		"vote in a pending term":             {nextTerm, raftpb.MsgVoteResp, 2, 6, 0, false},
		"vote request for stored entries":    {nextTerm, raftpb.MsgVote, 2, 6, 20, true},
		"vote request for a pending entry":   {appending, raftpb.MsgVote, 2, 6, 21, false},
		"acknowledgment of stored entries":   {appending, raftpb.MsgAppResp, 2, 5, 20, true},
		"acknowledgment of a pending entry":  {appending, raftpb.MsgAppResp, 2, 5, 21, false},
		"acknowledgment of a replaced entry": {replacing, raftpb.MsgAppResp, 2, 5, 20, false},
		"acknowledgment in a pending term":   {nextTerm, raftpb.MsgAppResp, 2, 6, 20, false},
		"append of a pending entry":          {appending, raftpb.MsgApp, 2, 5, 21, true},
		"append in a pending term":           {nextTerm, raftpb.MsgApp, 2, 6, 20, false},
		"heartbeat in a pending term":        {nextTerm, raftpb.MsgHeartbeat, 2, 6, 0, false},
		"apply of stored entries":            {appending, raftpb.MsgStorageApply, 0, 0, 20, true},
		"apply of a pending entry":           {appending, raftpb.MsgStorageApply, 0, 0, 21, false},
		"apply of a replaced entry":          {replacing, raftpb.MsgStorageApply, 0, 0, 20, false},
		"apply in a pending term":            {nextTerm, raftpb.MsgStorageApply, 0, 0, 20, false},
	} {
		isRouted := false
		o := outbox{effects: &Effects{}, route: func(*raftpb.Message) { isRouted = true }}
		o.start(durableState{stored, wal.EntryID{Index: 20, Term: 4}})
		if test.pending != nil {
			o.beginWrite(*test.pending, 0)
		}
		err := concurrent.CatchPanic(func() error {
			o.release(&raftpb.Message{
				Type: &test.kind, To: &test.to, Term: &test.term,
				Index: &test.index, LogTerm: new(uint64(4)), Entries: newEntries(test.index),
			})
			return nil
		})
		require.Equal(t, test.isReleased, isRouted, name)
		if !test.isReleased {
			require.ErrorContains(t, err, "precedes its sync", name)
		}
	}
}

func TestRepeatedAppendsDoNotAccumulateResponses(t *testing.T) {
	d := newDriver(t, 1, 3)
	for range 100 {
		d.receiveAppend(2, 2, initialEntry, initialIndex, "a")
	}
	d.requireSent(raftpb.MsgAppResp)
	d.syncWrites()
	// One response belongs to the write, and one to all its repetitions.
	d.requireSent(raftpb.MsgAppResp, 2, 2)
}
