package host

import (
	"context"
	"encoding/binary"
	"io"
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

func encodeFrame(messages ...message) []byte {
	frame := make([]byte, frameHeaderBytes)
	for _, m := range messages {
		frame = m.appendTo(frame)
	}
	return frame
}

func decodeMessages(frame []byte) (messages []message, err error) {
	err = decodeFrame(frame, func(wal.Stamp) {}, func(m message) { messages = append(messages, m) })
	return messages, err
}

func newMessage(kind raftpb.MessageType, term uint64, edit func(*raftpb.Message)) message {
	m := &raftpb.Message{Type: &kind, From: new(uint64(2)), To: new(uint64(1)), Term: &term}
	if edit != nil {
		edit(m)
	}
	return message{replica.Message{Raft: m}, testGroup}
}

func FuzzDecodeFrame(f *testing.F) {
	f.Add(encodeFrame(newMessage(raftpb.MsgHeartbeat, 3, nil), newMessage(raftpb.MsgApp, 3, func(m *raftpb.Message) {
		m.Entries = []*raftpb.Entry{wal.NewEntry(wal.EntryID{Index: 1, Term: 2}, raftpb.EntryNormal, []byte("data"))}
	})))
	f.Fuzz(func(t *testing.T, frame []byte) {
		messages, err := decodeMessages(frame)
		if err != nil {
			require.ErrorIs(t, err, errInvalidMessage)
		}
		encoded := encodeFrame(messages...)
		again, err := decodeMessages(encoded)
		require.NoError(t, err)
		require.Equal(t, encoded, encodeFrame(again...))
	})
}

// While a follower's sync hangs, its leader repeats one append, and each held response has that append's From pointer.
func TestResponseDoesNotRetainTheEntriesOfItsAppend(t *testing.T) {
	messages, err := decodeMessages(encodeFrame(newMessage(raftpb.MsgApp, 3, func(m *raftpb.Message) {
		m.Entries = []*raftpb.Entry{wal.NewEntry(wal.EntryID{Index: 1, Term: 2}, raftpb.EntryNormal, []byte("data"))}
	})))
	require.NoError(t, err)
	sender, entry := messages[0].Raft.From, weak.Make(messages[0].Raft.Entries[0])
	clear(messages)
	runtime.GC()
	require.Nil(t, entry.Value())
	runtime.KeepAlive(sender)
}

func FuzzDecodeHandshake(f *testing.F) {
	f.Add(handshake{wal.Stamp{Epoch: 1, Counter: 2}, map[uint64]wal.EntryID{3: {Index: 4, Term: 5}}}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		var reply, replyAgain handshake
		if reply.decode(data) == nil {
			require.NoError(t, replyAgain.decode(reply.encode()))
			require.Equal(t, reply, replyAgain)
		}
	})
}

func TestInvalidMessagesAreRefused(t *testing.T) {
	for name, m := range map[string]message{
		"local type":         newMessage(raftpb.MsgHup, 1, nil),
		"forwarded proposal": newMessage(raftpb.MsgProp, 1, nil),
		"inline snapshot":    newMessage(raftpb.MsgSnap, 1, nil),
		"no term":            newMessage(raftpb.MsgApp, 0, nil),
		"overflowing term":   newMessage(raftpb.MsgVote, 1<<64-1, nil),
		"self-addressed":     newMessage(raftpb.MsgVote, 1, func(m *raftpb.Message) { m.From = m.To }),
		"short context":      newMessage(raftpb.MsgHeartbeatResp, 1, func(m *raftpb.Message) { m.Context = []byte{1} }),
		"read without entry": newMessage(raftpb.MsgReadIndex, 0, nil),
		"entry above term": newMessage(raftpb.MsgApp, 1, func(m *raftpb.Message) {
			m.Entries = []*raftpb.Entry{{Term: new(uint64(2))}}
		}),
	} {
		_, err := decodeMessages(encodeFrame(m))
		require.ErrorIs(t, err, errInvalidMessage, name)
	}
}

func TestLeaderIgnoresImpossibleResponses(t *testing.T) {
	c := startCluster(t, threeNodes...)
	c.moveLeader(1)
	c.write("before")
	term := c.getGroup(1).GetStatus().Term
	for from := nodeID(2); from <= 3; from++ {
		for _, m := range []message{
			newMessage(raftpb.MsgAppResp, term, func(m *raftpb.Message) { m.Index = new(uint64(1 << 40)) }),
			newMessage(raftpb.MsgHeartbeatResp, term, func(m *raftpb.Message) {
				m.Context = binary.LittleEndian.AppendUint64(nil, 1<<40)
			}),
		} {
			m.Raft.From = new(uint64(from))
			c.getProcess(1).host.dispatchMessage(from, m)
		}
	}
	c.requireAgreement(threeNodes, "before")
}

func TestHeartbeatBeyondTheLogMeansStaleDisk(t *testing.T) {
	for _, group := range []membership.GroupID{testGroup, testGroup + 1} {
		c := startCluster(t, threeNodes...)
		c.requireAgreement(threeNodes)
		m := newMessage(raftpb.MsgHeartbeat, 2, func(m *raftpb.Message) { m.Commit = new(uint64(1000)) })
		m.group = group
		c.getProcess(1).host.dispatchMessage(2, m)
		c.requireFailure(1, replica.ErrStaleDisk)
	}
}

func TestMalformedFrameClosesOnlyItsStream(t *testing.T) {
	c := startCluster(t, threeNodes...)
	c.start(4)
	stream, err := c.getProcess(4).host.config.Transport.OpenStream(context.Background(), 1, messageStreamName)
	require.NoError(t, err)
	defer stream.Close()
	require.NoError(t, stream.Receive(discardData))
	require.NoError(t, stream.Send(nil, []byte("short")))
	require.ErrorIs(t, stream.Receive(discardData), io.EOF)
	c.requireAgreement(threeNodes)
}
