package host

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

// flagReject shares a field with replica.Flags.
const flagReject = 1

// A frame is the sender's wal.Stamp followed by any number of messages.
const frameHeaderBytes = 16

var errInvalidMessage = errors.New("invalid Raft message")

// message is the unit of the peer stream.
type message struct {
	replica.Message
	group membership.GroupID
}

func putStamp(frame []byte, stamp wal.Stamp) {
	binary.LittleEndian.PutUint64(frame, stamp.Epoch)
	binary.LittleEndian.PutUint64(frame[8:], stamp.Counter)
}

func hasEpoch(frame []byte, epoch uint64) bool {
	return len(frame) >= frameHeaderBytes && binary.LittleEndian.Uint64(frame) == epoch
}

func (e message) appendTo(frame []byte) []byte {
	m := e.Raft
	flags := uint64(e.Flags)
	if m.GetReject() {
		flags |= flagReject
	}
	frame = wire.AppendUvarints(frame, uint64(e.Kind), uint64(e.group), flags, uint64(m.GetType()),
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
		if m := incoming.Raft; !incoming.IsValid() {
			return fmt.Errorf("%w: kind %d, type %s, group %d, from %d, to %d, term %d", errInvalidMessage,
				incoming.Kind, m.GetType(), incoming.group, m.GetFrom(), m.GetTo(), m.GetTerm())
		}
		visit(incoming)
	}
	return nil
}

func readMessage(reader *wire.Decoder) message {
	var incoming message
	incoming.Kind, incoming.group = replica.Kind(reader.ReadUvarint()), membership.GroupID(reader.ReadUvarint())
	flags := reader.ReadUvarint()
	// The targets of the pointer fields share one allocation, which excludes the message. Raft copies those
	// pointers into its response, which would keep the entries in memory while it waits for a sync.
	storage := &struct {
		values [7]uint64
		kind   raftpb.MessageType
		reject bool
	}{kind: raftpb.MessageType(reader.ReadUvarint()), reject: flags&flagReject != 0}
	m, values := &raftpb.Message{}, &storage.values
	for i := range values {
		values[i] = reader.ReadUvarint()
	}
	m.Type, m.Reject, m.To, m.From, m.Term = &storage.kind, &storage.reject, &values[0], &values[1], &values[2]
	m.LogTerm, m.Index, m.Commit, m.RejectHint = &values[3], &values[4], &values[5], &values[6]
	m.Context = bytes.Clone(reader.ReadBytes())
	count := reader.ReadListLength(3)
	if count > replica.MaxMessageEntries {
		reader.Fail()
	} else if count > 0 {
		m.Entries = make([]*raftpb.Entry, count)
	}
	for i := range m.Entries {
		id := wal.EntryID{Index: m.GetIndex() + uint64(i) + 1, Term: reader.ReadUvarint()}
		m.Entries[i] = wal.NewEntry(id, raftpb.EntryType(reader.ReadUvarint()), bytes.Clone(reader.ReadBytes()))
	}
	incoming.Raft, incoming.Flags = m, replica.Flags(flags&^flagReject)
	return incoming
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
