package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

func (d *driver) receiveSlowFrame(node transport.NodeID, tickCount int) {
	for range tickCount {
		d.step(FrameProgressed{Node: node})
		d.advanceTicks(1)
	}
}

func TestSlowFramesCountAsContactAfterAnElection(t *testing.T) {
	runScripts(t, map[string]func(*driver){
		"follower": func(d *driver) {
			d.receiveAppend(2, 2, initialEntry, 0)
			d.syncWrites()
			d.receiveSlowFrame(2, ElectionTicks+1)
			d.requireSent(raftpb.MsgPreVote, 2, 3)

			d.receiveAppend(3, 3, initialEntry, 0)
			d.syncWrites()
			d.pending.Messages = nil
			for range 2 * slowLinkTicks {
				d.receiveSlowFrame(3, 1)
				d.requireSent(raftpb.MsgAppResp, 3)
			}
			d.requireSent(raftpb.MsgPreVote)

			d.receiveSlowFrame(2, ElectionTicks)
			d.requireSent(raftpb.MsgPreVote, 2, 3)
		},
		"not from the same leader": func(d *driver) {
			for term := range uint64(2) {
				d.receiveAppend(2, 2+term, initialEntry, 0)
				d.syncWrites()
				d.receiveSlowFrame(2, ElectionTicks+1)
				d.requireSent(raftpb.MsgPreVote, 2, 3)
			}
		},
		"leader": func(d *driver) {
			d.receiveAppend(3, 2, initialEntry, 0)
			d.syncWrites()
			d.receiveSlowFrame(3, ElectionTicks)

			d.step(Activate{})
			for _, kind := range []raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgVoteResp, raftpb.MsgAppResp} {
				d.receive(kind, 2, 3, wal.EntryID{Index: initialIndex + 1})
				d.syncWrites()
			}
			d.applyEntries()
			d.step(Propose{Data: []byte("command"), Done: func(any, error) {}})
			d.syncWrites()
			d.step(RequestReadIndex{ID: 1})
			d.receiveSlowFrame(2, 5*ElectionTicks)
			require.True(d, d.replica.GetStatus().IsLeader)
			require.Empty(d, d.pending.Apply, "progress acknowledges no entry")
			require.Empty(d, d.pending.ReadIndexes, "progress confirms no read")

			d.advanceTicks(ElectionTicks + HeartbeatTicks)
			require.False(d, d.replica.GetStatus().IsLeader)
		},
	})
}
