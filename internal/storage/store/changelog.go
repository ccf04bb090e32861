package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/storage/datalog"
)

// chunkBytes is the size at which a ChangeWriter starts another chunk. A chunk
// is a pointer to the shard's previous chunk, its first sequence as a uvarint,
// and consecutive changes.
const chunkBytes = 32 << 10

// ErrChangesMissing reports that the change log does not continue from a
// sequence, because it was truncated or a snapshot skipped part of it.
var ErrChangesMissing = errors.New("the change log has a gap")

// ChangeWriter encodes consecutive changes. Its zero value is empty.
type ChangeWriter struct {
	// With SharesParts, the values of parts are not copied, and must not change until their batch is committed.
	SharesParts bool

	buffer []byte
	chunks []chunk
	// size includes the shared values.
	size int
}

type chunk struct {
	start, end                  int
	firstSequence, lastSequence uint64
	parts                       []loggedPart
	// committedAtMicros is that of the last change.
	committedAtMicros uint64
	sharesParts       bool
	// sharedBytes sums the values that the bytes from start to end omit.
	sharedBytes int
}

func (c *chunk) getSize() int { return c.end - c.start + c.sharedBytes }

type pendingChunk struct {
	chunk
	shardID uint64
	data    []byte
}

// Reset empties the writer and keeps its memory.
func (w *ChangeWriter) Reset() {
	for i := range w.chunks {
		clear(w.chunks[i].parts)
	}
	w.buffer, w.chunks, w.size = w.buffer[:0], w.chunks[:0], 0
}

// GetSize returns the size of the encoded changes in bytes.
func (w *ChangeWriter) GetSize() int { return w.size }

// Append adds the change that follows the previous one.
func (w *ChangeWriter) Append(change *Change) {
	if count := len(w.chunks); count == 0 || w.chunks[count-1].getSize() >= chunkBytes {
		// A chunk from before Reset keeps the memory of its parts.
		w.chunks = slices.Grow(w.chunks, 1)[:count+1]
		w.chunks[count] = chunk{
			start: len(w.buffer), end: len(w.buffer), firstSequence: change.Sequence, sharesParts: w.SharesParts,
			parts: w.chunks[count].parts[:0],
		}
		w.buffer = binary.AppendUvarint(w.buffer, change.Sequence)
	}
	last := &w.chunks[len(w.chunks)-1]
	previousSize := last.getSize()
	w.buffer = last.appendChange(w.buffer, change)
	last.end, last.lastSequence = len(w.buffer), change.Sequence
	w.size += last.getSize() - previousSize
}

// AppendChanges adds the writer's changes to a shard's log.
func (b *Batch) AppendChanges(shardID uint64, writer *ChangeWriter) {
	for _, chunk := range writer.chunks {
		b.loggedParts = append(b.loggedParts, chunk.parts...)
		chunk.parts = b.loggedParts[len(b.loggedParts)-len(chunk.parts):]
		b.chunks = append(b.chunks, pendingChunk{chunk, shardID, b.copyValue(writer.buffer[chunk.start:chunk.end])})
	}
}

func (b *Batch) encodeChunks(frame *datalog.Frame, logs logTable) {
	blobs := b.blobs
	for i := range b.chunks {
		pending := &b.chunks[i]
		previous := logs.getLog(pending.shardID).getLastRun().last
		for _, earlier := range b.edit.chunks {
			if earlier.shardID == pending.shardID {
				previous = earlier.run.last
			}
		}
		start := len(frame.Data)
		frame.Data = previous.Append(frame.Data)
		blobs = b.encodeChunk(frame, pending, blobs)
		cost := max(uint64(pending.getSize()), minChunkCost)
		run := chunkRun{pending.firstSequence, pending.lastSequence, cost, frame.GetPointer(start)}
		b.edit.chunks = append(b.edit.chunks, loggedChunk{pending.shardID, run})
	}
}

// encodeChunk replaces large parts with pointers to the first of blobs, and returns the rest.
func (b *Batch) encodeChunk(frame *datalog.Frame, pending *pendingChunk, blobs []pendingBlob) []pendingBlob {
	offset := 0
	for _, logged := range pending.parts {
		if !b.isLoggedAsBlob(logged.id, logged.getValue(pending.data)) {
			frame.Data = append(append(frame.Data, pending.data[offset:logged.end]...), logged.shared...)
			offset = int(logged.end)
			continue
		}
		pointer := blobs[0].pointer
		b.edit.addBlobUse(blobUse{pointer.Slot, pending.shardID, pending.lastSequence})
		frame.Data = append(frame.Data, pending.data[offset:logged.lengthOffset]...)
		frame.Data[len(frame.Data)-int(logged.lengthOffset-logged.flagsOffset)] |= logged.pointerFlag
		frame.Data = pointer.Append(frame.Data)
		offset, blobs = int(logged.end), blobs[1:]
	}
	frame.Data = append(frame.Data, pending.data[offset:]...)
	return blobs
}

// readChunks returns, newest first, the chunks of run that hold the sequences from
// first on, without their pointers.
func (s *Store) readChunks(buffer *[]byte, chunks [][]byte, run chunkRun, first uint64) ([][]byte, error) {
	for pointer := run.last; ; {
		data, err := s.readPart(buffer, &part{pointer: pointer})
		if err != nil {
			return nil, err
		}
		decoder := wire.NewDecoder(data)
		pointer = datalog.ReadPointer(&decoder)
		if chunks = append(chunks, decoder.Remaining()); decoder.ReadUvarint() <= first {
			return chunks, nil
		}
	}
}

// ScanChanges visits, in order, the changes to keys in the shard's range with
// sequences above after and up to state.Sequence, until visit returns false. A
// change is valid only during its visit. It returns the last sequence examined.
func (v *View) ScanChanges(state *ShardState, after uint64, visit func(*Change) bool) (uint64, error) {
	return v.scanChanges(state, after, true, visit)
}

// ScanChangeFields is ScanChanges without the Embedding and Parts of the changes, so it reads no blob.
func (v *View) ScanChangeFields(state *ShardState, after uint64, visit func(*Change) bool) (uint64, error) {
	return v.scanChanges(state, after, false, visit)
}

func (v *View) scanChanges(
	state *ShardState, after uint64, loadsParts bool, visit func(*Change) bool,
) (_ uint64, err error) {
	buffer := chunkBufferPool.Get().(*[]byte)
	defer chunkBufferPool.Put(buffer)
	var chunks [][]byte
	var reader changeReader
	for logs := state.listLogs(); after < state.Sequence; {
		run, log, exists := v.pin.findRun(logs, after+1)
		if !exists {
			return after, fmt.Errorf("%w: shard %d lacks sequence %d", ErrChangesMissing, state.ID, after+1)
		}
		*buffer = (*buffer)[:0]
		if chunks, err = v.store.readChunks(buffer, chunks[:0], run, after+1); err != nil {
			return after, err
		}
		for _, chunk := range slices.Backward(chunks) {
			decoder := wire.NewDecoder(chunk)
			for sequence := reader.startChunk(&decoder); decoder.HasMore() && sequence <= log.LastSequence; sequence++ {
				reader.readChange(&decoder, sequence)
				if decoder.Err() != nil || sequence > after+1 {
					break
				} else if sequence <= after {
					continue
				}
				isInRange := state.Range.Contains(reader.change.Key.Hash())
				if isInRange && loadsParts {
					if err := reader.loadParts(v.store); err != nil {
						return after, err
					}
				}
				after = sequence
				if isInRange && !visit(&reader.change) {
					return after, nil
				}
			}
		}
		if after < min(run.lastSequence, log.LastSequence) {
			return after, v.store.fail(fmt.Errorf("%w: change %d of shard %d is malformed", ErrCorrupt, after+1, log.ShardID))
		}
	}
	return after, nil
}

// findRun looks for sequence in all of a shard's logs that reach it, because a log
// that came from a snapshot also holds the changes of its ancestors.
func (v *version) findRun(logs []Ancestor, sequence uint64) (chunkRun, Ancestor, bool) {
	for _, log := range logs {
		if run, exists := v.logs.getLog(log.ShardID).findRun(sequence); exists && sequence <= log.LastSequence {
			return run, log, true
		}
	}
	return chunkRun{}, Ancestor{}, false
}

var chunkBufferPool = sync.Pool{New: func() any { return new([]byte) }}
