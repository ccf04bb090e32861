package store

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/lagbound/lagbound/internal/record"
	"github.com/lagbound/lagbound/internal/wire"
)

// chunkBytes is the size at which a ChangeWriter starts another chunk. A chunk
// is its first sequence as a uvarint, then consecutive changes.
const chunkBytes = 32 << 10

// ErrChangesMissing reports that the change log does not continue from a
// sequence, because it was truncated or a snapshot skipped part of it.
var ErrChangesMissing = errors.New("the change log has a gap")

// Change is one entry of a shard's change log.
type Change struct {
	Sequence uint64
	Key      record.Key
	ID       []byte
	Version  uint64
	Deleted  bool
	// Fields holds all the record's fields after the change.
	Fields record.Fields
	// With EmbeddingChanged, Embedding is the new embedding, or empty for none.
	EmbeddingChanged bool
	Embedding        record.Embedding
}

// ChangeWriter encodes consecutive changes. Its zero value is empty.
type ChangeWriter struct {
	buffer []byte
	chunks []chunk
}

type chunk struct {
	start, end   int
	lastSequence uint64
}

// Reset empties the writer and keeps its memory.
func (w *ChangeWriter) Reset() { w.buffer, w.chunks = w.buffer[:0], w.chunks[:0] }

// GetSize returns the size of the encoded changes in bytes.
func (w *ChangeWriter) GetSize() int { return len(w.buffer) }

// Append adds the change that follows the previous one.
func (w *ChangeWriter) Append(change *Change) {
	if count := len(w.chunks); count == 0 || len(w.buffer)-w.chunks[count-1].start >= chunkBytes {
		w.chunks = append(w.chunks, chunk{start: len(w.buffer)})
		w.buffer = binary.AppendUvarint(w.buffer, change.Sequence)
	}
	buffer := wire.AppendBytes(append(w.buffer, change.Key[:]...), change.ID)
	buffer = wire.AppendBool(binary.AppendUvarint(buffer, change.Version), change.Deleted)
	buffer = wire.AppendBool(wire.AppendBytes(buffer, change.Fields), change.EmbeddingChanged)
	w.buffer = wire.AppendBytes(buffer, change.Embedding)
	last := &w.chunks[len(w.chunks)-1]
	last.end, last.lastSequence = len(w.buffer), change.Sequence
}

func readChange(decoder *wire.Decoder, sequence uint64) Change {
	return Change{
		Sequence:         sequence,
		Key:              record.ReadKey(decoder),
		ID:               decoder.ReadBytes(),
		Version:          decoder.ReadUvarint(),
		Deleted:          decoder.ReadBool(),
		Fields:           decoder.ReadBytes(),
		EmbeddingChanged: decoder.ReadBool(),
		Embedding:        decoder.ReadBytes(),
	}
}

// AppendChanges adds the writer's changes to a shard's log.
func (b *Batch) AppendChanges(shardID uint64, writer *ChangeWriter) {
	for _, chunk := range writer.chunks {
		b.set(newKey(changeTable, shardID, chunk.lastSequence), writer.buffer[chunk.start:chunk.end])
	}
}

// ScanChanges visits, in order, the changes to keys in the shard's range with
// sequences above after and up to state.Sequence, until visit returns false. A
// change is valid only during its visit. It returns the last sequence examined.
func (v *View) ScanChanges(state *ShardState, after uint64, visit func(*Change) bool) (uint64, error) {
	more := true
	var change Change
	for _, log := range state.listLogs() {
		if after >= log.LastSequence {
			continue
		}
		keys := span{newKey(changeTable, log.ShardID, after+1), newKey(changeTable, log.ShardID+1)}
		err := v.scan(keys, func(_, chunk []byte) (bool, error) {
			decoder := wire.NewDecoder(chunk)
			sequence := decoder.ReadUvarint()
			if sequence > after+1 {
				return false, nil
			}
			for ; more && decoder.HasMore() && sequence <= log.LastSequence; sequence++ {
				if change = readChange(&decoder, sequence); decoder.Err() != nil {
					return false, fmt.Errorf("%w: change %d of shard %d is malformed", ErrCorrupt, sequence, log.ShardID)
				}
				if sequence > after {
					after = sequence
					more = !state.Range.Contains(change.Key.Hash()) || visit(&change)
				}
			}
			return more && after < log.LastSequence, nil
		})
		if err != nil || !more {
			return after, err
		}
		if after < log.LastSequence {
			return after, fmt.Errorf("%w: shard %d lacks sequence %d", ErrChangesMissing, state.ID, after+1)
		}
	}
	return after, nil
}
