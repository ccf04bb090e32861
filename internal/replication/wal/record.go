package wal

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/base/lineage"
	"github.com/lagbound/lagbound/internal/base/wire"
)

// A record starts with its kind and a group or node ID.
const (
	recordEntry   = iota + 1 // index, term, type, data, CRC-32C of the record
	recordState              // State
	recordBase               // index, term
	recordStamp              // Stamp
	recordHistory            // History
)

const (
	flagRemoved = 1 << iota
	flagFenced
)

const checksumBytes = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// NewEntry returns an entry that takes one allocation and aliases data.
func NewEntry(id EntryID, kind raftpb.EntryType, data []byte) *raftpb.Entry {
	storage := &struct {
		entry raftpb.Entry
		id    EntryID
		kind  raftpb.EntryType
	}{id: id, kind: kind}
	entry := &storage.entry
	entry.Index, entry.Term, entry.Type, entry.Data = &storage.id.Index, &storage.id.Term, &storage.kind, data
	return entry
}

func appendWrite(frame []byte, write *Write) []byte {
	if write.base != nil {
		frame = wire.AppendUvarints(frame, recordBase, write.Group.id, write.base.Index, write.base.Term)
	}
	if len(write.history) > 0 {
		frame = write.history.AppendTo(wire.AppendUvarints(frame, recordHistory, write.Group.id))
	}
	for _, entry := range write.Entries {
		start := len(frame)
		frame = wire.AppendUvarints(frame, recordEntry, write.Group.id, entry.GetIndex(), entry.GetTerm(), uint64(entry.GetType()))
		frame = wire.AppendBytes(frame, entry.GetData())
		frame = binary.LittleEndian.AppendUint32(frame, crc32.Checksum(frame[start:], castagnoli))
	}
	if write.State.ReplicaID != 0 {
		frame = write.State.appendTo(wire.AppendUvarints(frame, recordState, write.Group.id))
	}
	return frame
}

func (s State) appendTo(frame []byte) []byte {
	var flags uint64
	if s.IsRemoved {
		flags |= flagRemoved
	}
	if s.IsFenced {
		flags |= flagFenced
	}
	return wire.AppendUvarints(frame, s.ReplicaID, s.Term, s.Vote, s.Commit, flags)
}

func readState(reader *wire.Decoder) State {
	state := State{
		ReplicaID: reader.ReadUvarint(), Term: reader.ReadUvarint(), Vote: reader.ReadUvarint(), Commit: reader.ReadUvarint(),
	}
	flags := reader.ReadUvarint()
	state.IsRemoved, state.IsFenced = flags&flagRemoved != 0, flags&flagFenced != 0
	return state
}

// record is a decoded record. Its kind decides which fields are set.
type record struct {
	kind, owner uint64
	id          EntryID
	entryType   raftpb.EntryType
	data        []byte
	state       State
	stamp       Stamp
	history     History
	position    position
}

// scanRecords calls visit for each record of a payload that starts at offset in
// the given segment.
func scanRecords(payload []byte, segmentNumber uint32, offset int64, visit func(record) error) error {
	for reader := wire.NewDecoder(payload); reader.HasMore(); {
		size := len(reader.Remaining())
		next, err := readRecord(&reader)
		if err != nil {
			return fmt.Errorf("%w: record at offset %d of segment %d: %w", ErrCorrupt, offset, segmentNumber, err)
		}
		size -= len(reader.Remaining())
		next.position = position{segmentNumber, uint32(offset), uint32(size)}
		if err := visit(next); err != nil {
			return err
		}
		offset += int64(size)
	}
	return nil
}

func readRecord(reader *wire.Decoder) (record, error) {
	next := record{kind: reader.ReadUvarint(), owner: reader.ReadUvarint()}
	switch next.kind {
	case recordEntry:
		next.id = EntryID{reader.ReadUvarint(), reader.ReadUvarint()}
		next.entryType, next.data = raftpb.EntryType(reader.ReadUvarint()), reader.ReadBytes()
		reader.ReadFixed(checksumBytes)
	case recordState:
		next.state = readState(reader)
	case recordBase:
		next.id = EntryID{reader.ReadUvarint(), reader.ReadUvarint()}
	case recordHistory:
		next.history = ReadHistory(reader)
	case recordStamp:
		next.stamp = lineage.ReadStamp(reader)
	default:
		return next, fmt.Errorf("unknown record kind %d", next.kind)
	}
	return next, reader.Err()
}

// applyRecords updates the in-memory tables, both when a frame is written and
// when it is replayed.
func (l *Log) applyRecords(payload []byte, segmentNumber uint32, offset int64) error {
	return scanRecords(payload, segmentNumber, offset, func(next record) error {
		if next.kind == recordStamp {
			l.stamps.restoreWitnessed(next.owner, next.stamp)
			return nil
		}
		return l.GetGroup(next.owner).applyRecord(next)
	})
}
