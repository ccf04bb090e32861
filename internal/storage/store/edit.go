package store

import (
	"encoding/binary"
	"fmt"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/storage/datalog"
	"github.com/lagbound/lagbound/internal/storage/resultstore"
)

// edit is the metadata of a frame: everything that recovery and the cleaner need
// to know about it.
type edit struct {
	// updates is in order of hash. With isStaged, they and the chunks belong to a
	// snapshot, and take effect only through its install.
	updates  []update
	isStaged bool
	// blobHashes holds the hashes of the keys that have a blob in the frame.
	blobHashes []uint64
	// blobBytes is the change in each segment's live blob bytes.
	blobBytes map[datalog.Slot]int64
	// blobSamples, blobUses and epochChanges end the encoding, and are omitted if all are empty.
	blobSamples []blobSample
	blobUses    []blobUse
	// epochChanges is omitted if empty, which release 0.5.0 requires. The encoding of states has no epochs.
	epochChanges []epochChange

	chunks      []loggedChunk
	truncations []truncation
	states      []stateChange
	results     []savedResult
	// deletedGroups repeats deletions that the store of saved results can lose.
	deletedGroups []resultstore.Group

	// replacedRanges lose their records after the updates. If install.tableID is
	// not 0, they receive that table's.
	replacedRanges []record.Range
	install        install
}

// update replaces the entry of hash at previous with one at next. Either may be
// 0. Repeating the updates since a moment gives the right directory from any mix
// of its later states, so a checkpoint needs no lock.
type update struct {
	hash           uint64
	previous, next datalog.Location
}

type loggedChunk struct {
	shardID uint64
	run     chunkRun
}

// truncation drops a shard's changes up to sequence.
type truncation struct{ shardID, sequence uint64 }

// stateChange deletes a state if encoded is empty.
type stateChange struct {
	id uint64
	storedState
}

// epochChange replaces the epochs of a shard that is in edit.states.
type epochChange struct {
	shardID uint64
	epochs  EpochTable
}

// collectEpochChanges sets epochChanges to the epochs in states that differ from those in previous.
func (e *edit) collectEpochChanges(previous *stateTable) {
	for _, change := range e.states {
		if len(change.encoded) > 0 && change.epochs != previous.getState(change.id).epochs {
			e.epochChanges = append(e.epochChanges, epochChange{change.id, change.epochs})
		}
	}
}

// applyStates returns the table that follows previous.
func (e *edit) applyStates(previous *stateTable) stateTable {
	next := *previous
	for _, change := range e.states {
		epochs := previous.getState(change.id).epochs
		for _, replacement := range e.epochChanges {
			if replacement.shardID == change.id {
				epochs = replacement.epochs
			}
		}
		next.setState(change.id, storedState{change.encoded, epochs})
	}
	return next
}

type savedResult struct {
	key   resultstore.Key
	value []byte
}

type install struct{ shardID, tableID, entryCount uint64 }

func (e *edit) addBlobBytes(slot datalog.Slot, size int64) {
	if e.blobBytes == nil {
		e.blobBytes = map[datalog.Slot]int64{}
	}
	e.blobBytes[slot] += size
}

func appendList[T any](buffer []byte, elements []T, appendElement func([]byte, T) []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(elements)))
	for _, element := range elements {
		buffer = appendElement(buffer, element)
	}
	return buffer
}

func readList[T any](decoder *wire.Decoder, elements []T, readElement func() T) []T {
	for count := decoder.ReadCount(); count > 0 && decoder.Err() == nil; count-- {
		elements = append(elements, readElement())
	}
	return elements
}

func (e *edit) appendTo(buffer []byte) []byte {
	appendUint64 := binary.BigEndian.AppendUint64
	buffer = appendList(wire.AppendBool(buffer, e.isStaged), e.updates, func(buffer []byte, u update) []byte {
		return appendUint64(appendUint64(appendUint64(buffer, u.hash), uint64(u.previous)), uint64(u.next))
	})
	buffer = wire.AppendUvarints(appendList(buffer, e.blobHashes, appendUint64), uint64(len(e.blobBytes)))
	for slot, size := range e.blobBytes {
		buffer = binary.AppendVarint(wire.AppendUvarints(buffer, uint64(slot)), size)
	}
	buffer = appendList(buffer, e.chunks, func(buffer []byte, c loggedChunk) []byte {
		return wire.AppendUvarints(c.run.last.Append(buffer), c.shardID, c.run.firstSequence, c.run.lastSequence, c.run.cost)
	})
	buffer = appendList(buffer, e.truncations, func(buffer []byte, t truncation) []byte {
		return wire.AppendUvarints(buffer, t.shardID, t.sequence)
	})
	buffer = appendList(buffer, e.states, func(buffer []byte, s stateChange) []byte {
		return wire.AppendBytes(wire.AppendUvarints(buffer, s.id), s.encoded)
	})
	buffer = appendList(buffer, e.results, func(buffer []byte, r savedResult) []byte {
		return wire.AppendBytes(append(buffer, r.key[:]...), r.value)
	})
	buffer = appendList(buffer, e.deletedGroups, func(buffer []byte, g resultstore.Group) []byte {
		return append(buffer, g[:]...)
	})
	buffer = appendList(buffer, e.replacedRanges, func(buffer []byte, r record.Range) []byte {
		return wire.AppendUvarints(buffer, r.First, r.Last)
	})
	buffer = wire.AppendUvarints(buffer, e.install.shardID, e.install.tableID, e.install.entryCount)
	if len(e.blobSamples)+len(e.blobUses)+len(e.epochChanges) == 0 {
		return buffer
	}
	buffer = appendList(buffer, e.blobSamples, func(buffer []byte, s blobSample) []byte {
		return appendUint64(wire.AppendUvarints(buffer, uint64(s.slot)), s.hash)
	})
	buffer = appendList(buffer, e.blobUses, func(buffer []byte, u blobUse) []byte {
		return wire.AppendUvarints(buffer, uint64(u.slot), u.shardID, u.lastSequence)
	})
	if len(e.epochChanges) == 0 {
		return buffer
	}
	return appendList(buffer, e.epochChanges, func(buffer []byte, c epochChange) []byte {
		return c.epochs.appendTo(wire.AppendUvarints(buffer, c.shardID))
	})
}

// decode reuses the memory of e.updates. The edit aliases data.
func (e *edit) decode(data []byte) error {
	decoder := wire.NewDecoder(data)
	d := &decoder
	*e = edit{isStaged: d.ReadBool(), updates: e.updates[:0]}
	e.updates = readList(d, e.updates, func() update {
		return update{d.ReadUint64(), datalog.Location(d.ReadUint64()), datalog.Location(d.ReadUint64())}
	})
	e.blobHashes = readList(d, nil, d.ReadUint64)
	for range d.ReadCount() {
		e.addBlobBytes(datalog.Slot(d.ReadUvarint()), d.ReadVarint())
	}
	e.chunks = readList(d, nil, func() loggedChunk {
		last := datalog.ReadPointer(d)
		return loggedChunk{d.ReadUvarint(), chunkRun{d.ReadUvarint(), d.ReadUvarint(), d.ReadUvarint(), last}}
	})
	e.truncations = readList(d, nil, func() truncation { return truncation{d.ReadUvarint(), d.ReadUvarint()} })
	e.states = readList(d, nil, func() stateChange {
		return stateChange{d.ReadUvarint(), storedState{encoded: d.ReadBytes()}}
	})
	e.results = readList(d, nil, func() (result savedResult) {
		copy(result.key[:], d.ReadFixed(uint64(len(result.key))))
		result.value = d.ReadBytes()
		return result
	})
	e.deletedGroups = readList(d, nil, func() (group resultstore.Group) {
		copy(group[:], d.ReadFixed(uint64(len(group))))
		return group
	})
	e.replacedRanges = readList(d, nil, func() record.Range {
		return record.Range{First: d.ReadUvarint(), Last: d.ReadUvarint()}
	})
	e.install = install{d.ReadUvarint(), d.ReadUvarint(), d.ReadUvarint()}
	if d.HasMore() {
		e.blobSamples = readList(d, nil, func() blobSample { return blobSample{datalog.Slot(d.ReadUvarint()), d.ReadUint64()} })
		e.blobUses = readList(d, nil, func() blobUse {
			return blobUse{datalog.Slot(d.ReadUvarint()), d.ReadUvarint(), d.ReadUvarint()}
		})
	}
	if d.HasMore() {
		e.epochChanges = readList(d, nil, func() epochChange { return epochChange{d.ReadUvarint(), readEpochTable(d)} })
	}
	if d.Finish() != nil {
		return fmt.Errorf("%w: the %d bytes of a frame's metadata are malformed", ErrCorrupt, len(data))
	}
	return nil
}
