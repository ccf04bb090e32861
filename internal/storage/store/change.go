package store

import (
	"encoding/binary"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/storage/datalog"
)

// A uvarint of these flags precedes the embedding of a change, and says which optional members follow that.
const (
	embeddingChangedFlag = 1 << iota
	// With embeddingPointerFlag, the embedding is a pointer to a blob. Snapshot streams have no pointers.
	embeddingPointerFlag
	// With changedPartsFlag, the ID and the content of each of Change.Parts follow, and then the ID 0.
	changedPartsFlag
	keepsTextFlag
	createdFlag
	// With each of these, a uvarint follows the embedding. A change without commitTimeFlag has the
	// time of the previous one in its chunk, or 0.
	sourceVersionFlag
	commitTimeFlag
	jobIDFlag
	changeFlagLimit
)

// Change is one entry of a shard's change log.
type Change struct {
	Sequence uint64
	Key      record.Key
	ID       []byte
	Version  uint64
	Deleted  bool
	// Fields holds all the record's fields after the change, apart from those in its record.TextPart.
	Fields record.Fields
	// With EmbeddingChanged, Embedding is the new record.EmbeddingPart, or empty for none.
	EmbeddingChanged bool
	Embedding        record.Embedding
	// Parts holds the other parts that the change has set, and an empty value for each that it has removed.
	// A change never has the payload, and a delete lists no parts.
	Parts record.Parts
	// KeepsText says that the record has a record.TextPart from an earlier change.
	KeepsText bool
	// SourceVersion is that of the id after the change, or 0.
	SourceVersion uint64
	Origin
}

// Origin says how a change came about. It is zero for a log entry before version 5.
type Origin struct {
	// Created says that the record was absent before the change.
	Created bool
	// CommittedAtMicros is the Unix time at which the leader logged the change.
	CommittedAtMicros uint64
	// JobID is the purge or update that made the change, or 0.
	JobID uint64
}

// GetPart returns the new value of part id, which is empty if the change has removed it.
func (c *Change) GetPart(id record.PartID) (value []byte, isChanged bool) {
	if id == record.EmbeddingPart {
		return c.Embedding, c.EmbeddingChanged
	}
	return c.Parts.Get(id)
}

// loggedPart is the value of a part in an encoded change. Its offsets are in its chunk.
type loggedPart struct {
	key record.Key
	id  record.PartID
	// A pointer replaces the bytes from lengthOffset to end, if pointerFlag is set in the byte at flagsOffset.
	pointerFlag                           byte
	flagsOffset, lengthOffset, start, end int32
	// shared, unless nil, is the value. The chunk then omits it, so start equals end.
	shared []byte
}

// getValue returns the part's value, given the bytes of its chunk.
func (p *loggedPart) getValue(chunkData []byte) []byte {
	if p.shared != nil {
		return p.shared
	}
	return chunkData[p.start:p.end]
}

// appendChange appends change to buffer, which ends with the chunk.
func (c *chunk) appendChange(buffer []byte, change *Change) []byte {
	buffer = wire.AppendBytes(append(buffer, change.Key[:]...), change.ID)
	buffer = wire.AppendBytes(wire.AppendBool(binary.AppendUvarint(buffer, change.Version), change.Deleted), change.Fields)
	var flags uint64
	if change.EmbeddingChanged {
		flags |= embeddingChangedFlag
	}
	if len(change.Parts) > 0 {
		flags |= changedPartsFlag
	}
	if change.KeepsText {
		flags |= keepsTextFlag
	}
	if change.Created {
		flags |= createdFlag
	}
	numbers := make([]uint64, 0, 3)
	if change.SourceVersion != 0 {
		flags, numbers = flags|sourceVersionFlag, append(numbers, change.SourceVersion)
	}
	if change.CommittedAtMicros != c.committedAtMicros {
		c.committedAtMicros = change.CommittedAtMicros
		flags, numbers = flags|commitTimeFlag, append(numbers, change.CommittedAtMicros)
	}
	if change.JobID != 0 {
		flags, numbers = flags|jobIDFlag, append(numbers, change.JobID)
	}
	buffer = c.appendPart(buffer, change.Key, record.EmbeddingPart, flags, embeddingPointerFlag, change.Embedding)
	buffer = wire.AppendUvarints(buffer, numbers...)
	if len(change.Parts) == 0 {
		return buffer
	}
	for id, value := range change.Parts.All() {
		// These flags are the boolean of part.readContent.
		buffer = c.appendPart(binary.AppendUvarint(buffer, uint64(id)), change.Key, id, 0, 1, value)
	}
	return append(buffer, 0)
}

// appendPart appends flags and value, and lists the value in c.parts unless it is empty.
func (c *chunk) appendPart(
	buffer []byte, key record.Key, id record.PartID, flags uint64, pointerFlag byte, value []byte,
) []byte {
	flagsOffset := int32(len(buffer) - c.start)
	buffer = binary.AppendUvarint(buffer, flags)
	lengthOffset := int32(len(buffer) - c.start)
	if buffer = binary.AppendUvarint(buffer, uint64(len(value))); len(value) == 0 {
		return buffer
	}
	start := int32(len(buffer) - c.start)
	logged := loggedPart{key, id, pointerFlag, flagsOffset, lengthOffset, start, start, nil}
	if c.sharesParts {
		logged.shared, c.sharedBytes = value, c.sharedBytes+len(value)
	} else {
		buffer, logged.end = append(buffer, value...), start+int32(len(value))
	}
	c.parts = append(c.parts, logged)
	return buffer
}

// changeReader decodes one change at a time, and reuses its memory.
type changeReader struct {
	// change lacks Embedding and Parts until loadParts.
	change Change
	// embedding and parts are those of change, as they are logged.
	embedding part
	parts     []part
	hasBlob   bool

	embeddingBuffer, partBuffer []byte
	partValues                  record.Parts
}

// startChunk returns the sequence of the chunk's first change.
func (r *changeReader) startChunk(decoder *wire.Decoder) uint64 {
	r.change.CommittedAtMicros = 0
	return decoder.ReadUvarint()
}

func (r *changeReader) readChange(decoder *wire.Decoder, sequence uint64) {
	r.change = Change{
		Origin:   Origin{CommittedAtMicros: r.change.CommittedAtMicros},
		Sequence: sequence,
		Key:      record.ReadKey(decoder),
		ID:       decoder.ReadBytes(),
		Version:  decoder.ReadUvarint(),
		Deleted:  decoder.ReadBool(),
		Fields:   decoder.ReadBytes(),
	}
	flags := decoder.ReadUvarint()
	if flags >= changeFlagLimit {
		decoder.Fail()
	}
	r.change.EmbeddingChanged, r.parts = flags&embeddingChangedFlag != 0, r.parts[:0]
	r.change.KeepsText, r.change.Created = flags&keepsTextFlag != 0, flags&createdFlag != 0
	if r.hasBlob = flags&embeddingPointerFlag != 0; r.hasBlob {
		r.embedding = part{pointer: datalog.ReadPointer(decoder)}
	} else {
		r.embedding = part{value: decoder.ReadBytes()}
	}
	if flags&sourceVersionFlag != 0 {
		r.change.SourceVersion = decoder.ReadUvarint()
	}
	if flags&commitTimeFlag != 0 {
		r.change.CommittedAtMicros = decoder.ReadUvarint()
	}
	if flags&jobIDFlag != 0 {
		r.change.JobID = decoder.ReadUvarint()
	}
	if flags&changedPartsFlag == 0 {
		return
	}
	for id := decoder.ReadUvarint(); id != 0; id = decoder.ReadUvarint() {
		logged := part{id: record.PartID(id)}
		logged.readContent(decoder)
		r.parts, r.hasBlob = append(r.parts, logged), r.hasBlob || logged.isBlob()
	}
}

// loadParts completes r.change, with its blobs from source.
func (r *changeReader) loadParts(source *Store) (err error) {
	if r.change.Embedding, err = source.readLoggedPart(&r.embeddingBuffer, &r.embedding); err != nil || len(r.parts) == 0 {
		return err
	}
	r.partValues = r.partValues[:0]
	for i := range r.parts {
		value, err := source.readLoggedPart(&r.partBuffer, &r.parts[i])
		if err != nil {
			return err
		}
		r.partValues = r.partValues.Append(r.parts[i].id, value)
	}
	r.change.Parts = r.partValues
	return nil
}

// readLoggedPart returns the value of a change's part, which it may read into buffer. Later changes
// have the blobs that follow it, so it prefetches those at each multiple of readAheadBytes.
func (s *Store) readLoggedPart(buffer *[]byte, logged *part) ([]byte, error) {
	const readAheadBytes = 128 << 10
	if end := logged.pointer.Offset + logged.pointer.Size; end%readAheadBytes < logged.pointer.Size {
		s.log.Prefetch(logged.pointer.Slot, end, readAheadBytes)
	}
	*buffer = (*buffer)[:0]
	return s.readPart(buffer, logged)
}
