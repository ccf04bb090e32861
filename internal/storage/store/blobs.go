package store

import (
	"bytes"
	"slices"
	"sync"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/storage/datalog"
)

// samplesPerSegment is the number of blobSamples of a full segment.
const samplesPerSegment = 64

// pendingBlob is a large value of a batch. It is written before the commit takes writer.mutex,
// and is garbage if the commit's own frame is lost.
type pendingBlob struct {
	stream  datalog.Stream
	hash    uint64
	value   []byte
	pointer datalog.Pointer
	// These are from the blob's SourceLocation, or 0.
	sourceNumber, sourceOffset uint32
}

// blobWriter is the state of the blob streams.
type blobWriter struct {
	// streamMutexes serialize the frames of each stream. None is held together with writer.mutex.
	streamMutexes [datalog.StreamCount]sync.Mutex
	source        sourceFile
	// mutex guards uncommittedSlots, which has an element for each frame whose commit has not ended.
	mutex            sync.Mutex
	uncommittedSlots []datalog.Slot
}

var blobFramePool = sync.Pool{New: func() any { return new(datalog.Frame) }}

func (w *blobWriter) addUncommitted(slot datalog.Slot) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.uncommittedSlots = append(w.uncommittedSlots, slot)
}

func (w *blobWriter) removeUncommitted(b *Batch) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, slot := range b.blobSlots {
		i := slices.Index(w.uncommittedSlots, slot)
		w.uncommittedSlots = slices.Delete(w.uncommittedSlots, i, i+1)
	}
}

// hasUncommitted reports whether slot has blobs that no item or change points to yet, but may later.
func (w *blobWriter) hasUncommitted(slot datalog.Slot) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Contains(w.uncommittedSlots, slot)
}

// blobSample is the key hash of a blob in slot. Samples are evenly spaced in their segment.
type blobSample struct {
	slot datalog.Slot
	hash uint64
}

// blobUse says that a shard's changes up to lastSequence may point to blobs in slot.
type blobUse struct {
	slot                  datalog.Slot
	shardID, lastSequence uint64
}

// selectStream returns the stream for a blob that replaces previous.
func (b *Batch) selectStream(previous *part) datalog.Stream {
	switch {
	case b.isRelocation:
		return datalog.RelocatedBlobs
	case previous.isBlob():
		return datalog.EditedBlobs
	default:
		return datalog.CreatedBlobs
	}
}

// addBlob makes value the blob of part id of w.
func (b *Batch) addBlob(w *write, id record.PartID, value []byte) {
	previous := w.previous.parts.findPart(id)
	b.blobs = append(b.blobs, pendingBlob{stream: b.selectStream(&previous), hash: w.previous.key.Hash(), value: value})
	w.getPart(id).blobNumber = int32(len(b.blobs))
}

// getBlob returns the last result of addBlob for a part, or an empty blob.
func (b *Batch) getBlob(change *partWrite) pendingBlob {
	if change.blobNumber == 0 {
		return pendingBlob{}
	}
	return b.blobs[change.blobNumber-1]
}

// isLoggedAsBlob is false in a snapshot, whose items do not share the parts of its changes.
func (b *Batch) isLoggedAsBlob(id record.PartID, value []byte) bool {
	return b.staged == nil && b.store.needsBlob(id, len(value))
}

// listBlobs adds those of the changes first, in order, and then those of the parts that cannot share them.
func (b *Batch) listBlobs() error {
	if b.isRelocation {
		return b.listRelocatedBlobs()
	}
	for _, pending := range b.chunks {
		for _, logged := range pending.parts {
			if value := logged.getValue(pending.data); b.isLoggedAsBlob(logged.id, value) {
				b.addBlob(b.getWrite(logged.key), logged.id, value)
			}
		}
	}
	for i := range b.writes {
		w := &b.writes[i]
		for _, change := range w.parts {
			if b.store.needsBlob(change.id, len(change.value)) && !bytes.Equal(b.getBlob(&change).value, change.value) {
				b.addBlob(w, change.id, change.value)
			}
		}
	}
	return nil
}

func (b *Batch) listRelocatedBlobs() error {
	for i := range b.writes {
		w := &b.writes[i]
		for stored := range w.previous.parts.all() {
			if !b.relocatesBlob(&stored) {
				continue
			}
			b.reserveArena(stored.pointer.GetContentSize())
			content, err := b.store.readPart(&b.arena, &stored)
			if err != nil {
				return err
			}
			b.addBlob(w, stored.id, content)
		}
	}
	return nil
}

func (b *Batch) relocatesBlob(stored *part) bool {
	return b.isRelocation && stored.isBlob() && stored.pointer.Slot == b.sourceSlot
}

// writeBlobs sets the pointers of the batch's blobs. removeUncommitted must follow, even after an error.
func (s *Store) writeBlobs(b *Batch) error {
	if err := b.listBlobs(); err != nil {
		return err
	}
	if err := s.shareBlobs(b); err != nil {
		return err
	}
	for stream := range datalog.StreamCount {
		for blobs := b.blobs; stream != datalog.SharedBlobs && len(blobs) > 0; {
			// Smaller frames fill a segment better.
			count, contentBytes := measureBlobFrame(blobs, stream, s.GetMaxFrameBytes()/4)
			if contentBytes == 0 {
				break
			}
			if err := s.appendBlobFrame(b, blobs[:count], stream, contentBytes); err != nil {
				return err
			}
			blobs = blobs[count:]
			failpoint.Reach("store/after-blobs")
		}
	}
	return nil
}

// measureBlobFrame returns the length of the longest prefix of blobs whose members of stream fit in maxBytes, or that
// has one of them. It also returns a bound of their frame's values and metadata, which is 0 without any.
func measureBlobFrame(blobs []pendingBlob, stream datalog.Stream, maxBytes int) (count, contentBytes int) {
	// The metadata is an edit that has only the blobs' hashes.
	const hashBytes, maxEmptyEditBytes = 8, 64
	for i := range blobs {
		if blobs[i].stream != stream {
			continue
		}
		nextBytes := max(contentBytes, maxEmptyEditBytes) + len(blobs[i].value) + hashBytes
		if contentBytes > 0 && nextBytes > maxBytes {
			return i, contentBytes
		}
		contentBytes = nextBytes
	}
	return len(blobs), contentBytes
}

func (s *Store) appendBlobFrame(b *Batch, blobs []pendingBlob, stream datalog.Stream, contentBytes int) error {
	s.blobWriter.streamMutexes[stream].Lock()
	defer s.blobWriter.streamMutexes[stream].Unlock()
	if err := s.getFailure(); err != nil {
		return err
	}
	return s.appendBlobFrameLocked(b, blobs, stream, contentBytes)
}

// appendBlobFrameLocked writes the members of stream in blobs, a slice of b.blobs. It requires the mutex of stream.
// contentBytes is from measureBlobFrame, or 0 for datalog.SharedBlobs.
func (s *Store) appendBlobFrameLocked(b *Batch, blobs []pendingBlob, stream datalog.Stream, contentBytes int) error {
	frame := blobFramePool.Get().(*datalog.Frame)
	defer blobFramePool.Put(frame)
	defer releaseLargeFrame(frame)
	if err := s.log.StartSizedFrame(frame, stream, contentBytes); err != nil {
		return err
	}
	slot := datalog.GetSlot(frame.Position.Segment)
	s.blobWriter.addUncommitted(slot)
	b.blobSlots = append(b.blobSlots, slot)
	frame.Data = slices.Grow(frame.Data, contentBytes)
	var metadata edit
	for i := range blobs {
		blob := &blobs[i]
		if blob.stream != stream {
			continue
		}
		if stream == datalog.SharedBlobs {
			blob.pointer = frame.AddSharedBlob(blob.sourceOffset, blob.value)
		} else {
			blob.pointer = frame.AppendBlob(blob.value)
		}
		metadata.blobHashes = append(metadata.blobHashes, blob.hash)
		b.blobFramingBytes -= int64(blob.pointer.Size)
		if uint64(blob.pointer.Offset+blob.pointer.Size)%(s.log.GetSegmentBytes()/samplesPerSegment) < uint64(blob.pointer.Size) {
			b.edit.blobSamples = append(b.edit.blobSamples, blobSample{slot, blob.hash})
		}
	}
	frame.StartMetadata()
	frame.Data = metadata.appendTo(frame.Data)
	if _, err := s.log.AppendFrame(frame); err != nil {
		return err
	}
	b.blobFramingBytes += int64(len(frame.Data))
	s.countAppended(len(frame.Data))
	return nil
}

func (e *edit) addBlobUse(use blobUse) {
	isSuperseded := func(other blobUse) bool { return other.slot == use.slot && other.shardID == use.shardID }
	e.blobUses = append(slices.DeleteFunc(e.blobUses, isSuperseded), use)
}
