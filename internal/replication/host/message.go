package host

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

type messageKind uint64

const (
	kindRaft messageKind = iota
	// kindCommitNotice is an empty MsgApp that needs no acknowledgment.
	kindCommitNotice
	// kindNoReplica tells a sender that the node lacks the addressed replica.
	kindNoReplica
	// kindRemoved tells a replica that its group has removed it.
	kindRemoved
	// kindResignation tells a follower that the leader of a term has stepped down.
	// With term 0 it is a probe for kindNoReplica, which a replica of any release ignores.
	kindResignation
)

const (
	flagReject = 1 << iota
	flagDraining
	flagApplyBehind
	flagUnreachable
	flagRecipientUnreachable
)

// A frame is the sender's wal.Stamp followed by any number of messages.
const frameHeaderBytes = 16

var errInvalidMessage = errors.New("invalid Raft message")

// message is the unit of the peer stream. From kindNoReplica on, raft holds only
// From, To and Term.
type message struct {
	kind  messageKind
	group membership.GroupID
	// isDraining means that the sender is shutting down or has diverged, and will not lead.
	isDraining bool
	// isApplyBehind means that the sender would be slow to answer as the leader.
	isApplyBehind bool
	// isRecipientUnreachable means that the sender's calls to the recipient go
	// unanswered, and isUnreachable that a peer has said so of the sender.
	isRecipientUnreachable, isUnreachable bool
	raft                                  *raftpb.Message
}

func putStamp(frame []byte, stamp wal.Stamp) {
	binary.LittleEndian.PutUint64(frame, stamp.Epoch)
	binary.LittleEndian.PutUint64(frame[8:], stamp.Counter)
}

func encodeFlag(flag uint64, isSet bool) uint64 {
	if isSet {
		return flag
	}
	return 0
}

func (e message) appendTo(frame []byte) []byte {
	m := e.raft
	flags := encodeFlag(flagReject, m.GetReject()) | encodeFlag(flagDraining, e.isDraining) | encodeFlag(flagApplyBehind, e.isApplyBehind) |
		encodeFlag(flagUnreachable, e.isUnreachable) | encodeFlag(flagRecipientUnreachable, e.isRecipientUnreachable)
	frame = wire.AppendUvarints(frame, uint64(e.kind), uint64(e.group), flags, uint64(m.GetType()),
		m.GetTo(), m.GetFrom(), m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit(), m.GetRejectHint())
	frame = wire.AppendUvarints(wire.AppendBytes(frame, m.GetContext()), uint64(len(m.GetEntries())))
	for _, entry := range m.GetEntries() {
		frame = wire.AppendBytes(wire.AppendUvarints(frame, entry.GetTerm(), uint64(entry.GetType())), entry.GetData())
	}
	return frame
}

// decodeFrame calls visitStamp and then visit for each message, which does not
// alias frame. It stops at the first invalid message.
func decodeFrame(frame []byte, visitStamp func(wal.Stamp), visit func(message)) error {
	if len(frame) < frameHeaderBytes {
		return fmt.Errorf("%w: the frame has %d bytes, expected at least %d", errInvalidMessage, len(frame), frameHeaderBytes)
	}
	visitStamp(wal.Stamp{Epoch: binary.LittleEndian.Uint64(frame), Counter: binary.LittleEndian.Uint64(frame[8:])})
	for reader := wire.NewDecoder(frame[frameHeaderBytes:]); reader.HasMore(); {
		incoming := readMessage(&reader)
		if reader.Err() != nil {
			return fmt.Errorf("%w: %w", errInvalidMessage, reader.Err())
		}
		if m := incoming.raft; !incoming.isValid() {
			return fmt.Errorf("%w: kind %d, type %s, group %d, from %d, to %d, term %d", errInvalidMessage,
				incoming.kind, m.GetType(), incoming.group, m.GetFrom(), m.GetTo(), m.GetTerm())
		}
		visit(incoming)
	}
	return nil
}

func readMessage(reader *wire.Decoder) message {
	incoming := message{kind: messageKind(reader.ReadUvarint()), group: membership.GroupID(reader.ReadUvarint())}
	flags := reader.ReadUvarint()
	// The message and the targets of its pointer fields share one allocation.
	storage := &struct {
		message raftpb.Message
		values  [7]uint64
		kind    raftpb.MessageType
		reject  bool
	}{kind: raftpb.MessageType(reader.ReadUvarint()), reject: flags&flagReject != 0}
	m, values := &storage.message, &storage.values
	for i := range values {
		values[i] = reader.ReadUvarint()
	}
	m.Type, m.Reject, m.To, m.From, m.Term = &storage.kind, &storage.reject, &values[0], &values[1], &values[2]
	m.LogTerm, m.Index, m.Commit, m.RejectHint = &values[3], &values[4], &values[5], &values[6]
	m.Context = bytes.Clone(reader.ReadBytes())
	count := reader.ReadListLength(3)
	if count > maxMessageEntries {
		reader.Fail()
	} else if count > 0 {
		m.Entries = make([]*raftpb.Entry, count)
	}
	for i := range m.Entries {
		id := wal.EntryID{Index: m.GetIndex() + uint64(i) + 1, Term: reader.ReadUvarint()}
		m.Entries[i] = wal.NewEntry(id, raftpb.EntryType(reader.ReadUvarint()), bytes.Clone(reader.ReadBytes()))
	}
	incoming.raft, incoming.isDraining, incoming.isApplyBehind = m, flags&flagDraining != 0, flags&flagApplyBehind != 0
	incoming.isUnreachable, incoming.isRecipientUnreachable = flags&flagUnreachable != 0, flags&flagRecipientUnreachable != 0
	return incoming
}

// maxMessageEntries exceeds what fits in maxAppendBytes, since Raft counts at
// least 4 bytes per entry.
const maxMessageEntries = maxAppendBytes / 4

// isValid makes the checks that need no replica state.
func (e message) isValid() bool {
	m := e.raft
	if m.GetTo() == 0 || m.GetFrom() == 0 || m.GetTo() == m.GetFrom() || e.kind > kindResignation ||
		max(m.GetTo(), m.GetFrom(), m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit()) > membership.MaxRaftValue {
		return false
	}
	if e.kind >= kindNoReplica {
		return true
	}
	// Raft takes a message without a term for a local one.
	if (m.GetTerm() == 0) != (m.GetType() == raftpb.MsgReadIndex) {
		return false
	}
	switch m.GetType() {
	case raftpb.MsgApp:
		return hasValidEntries(m)
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		return len(m.GetContext()) == 0 || len(m.GetContext()) == 8
	case raftpb.MsgReadIndex, raftpb.MsgReadIndexResp:
		return len(m.GetEntries()) == 1 && len(m.GetEntries()[0].GetData()) == 8
	case raftpb.MsgAppResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgTimeoutNow:
		return true
	}
	return false
}

func hasValidEntries(m *raftpb.Message) bool {
	term := m.GetLogTerm()
	for _, entry := range m.GetEntries() {
		if entry.GetTerm() < term || len(entry.GetData()) > MaxCommandBytes || (entry.GetType() != raftpb.EntryNormal && !isMembershipEntry(entry)) {
			return false
		}
		term = entry.GetTerm()
	}
	return term <= m.GetTerm()
}

// handshake is the first and only reply on a message stream.
type handshake struct {
	// witnessed is the latest stamp that the caller has sent to this node.
	witnessed wal.Stamp
	// lastEntries holds this node's last entry by group.
	lastEntries map[uint64]wal.EntryID
}

func (s handshake) encode() []byte {
	data := wire.AppendUvarints(nil, s.witnessed.Epoch, s.witnessed.Counter, uint64(len(s.lastEntries)))
	for group, last := range s.lastEntries {
		data = wire.AppendUvarints(data, group, last.Index, last.Term)
	}
	return data
}

func (s *handshake) decode(data []byte) error {
	reader := wire.NewDecoder(data)
	*s = handshake{wal.Stamp{Epoch: reader.ReadUvarint(), Counter: reader.ReadUvarint()}, map[uint64]wal.EntryID{}}
	for range reader.ReadListLength(3) {
		group := reader.ReadUvarint()
		s.lastEntries[group] = wal.EntryID{Index: reader.ReadUvarint(), Term: reader.ReadUvarint()}
	}
	return reader.Finish()
}
