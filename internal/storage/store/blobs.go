package store

import (
	"slices"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/storage/datalog"
)

// samplesPerSegment is the number of blobSamples of a full segment.
const samplesPerSegment = 64

// blobFrame collects the blobs that one commit appends to one stream. It is written before
// the commit's own frame, and is garbage if that one is lost.
type blobFrame struct {
	datalog.Frame
	// hashes holds the key hash of each blob. The frame is started unless it is empty.
	hashes []uint64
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

// encodeBlob adds value to the commit's frame of stream.
func (b *Batch) encodeBlob(stream datalog.Stream, key record.Key, value []byte) (datalog.Pointer, error) {
	s := b.store
	frame := &s.writer.blobFrames[stream]
	if len(frame.hashes) == 0 {
		if err := s.log.StartFrame(&frame.Frame, stream); err != nil {
			return datalog.Pointer{}, err
		}
	}
	pointer := frame.AppendBlob(value)
	frame.hashes = append(frame.hashes, key.Hash())
	if uint64(pointer.Offset+pointer.Size)%(s.config.SegmentBytes/samplesPerSegment) < uint64(pointer.Size) {
		b.edit.blobSamples = append(b.edit.blobSamples, blobSample{pointer.Slot, key.Hash()})
	}
	return pointer, nil
}

// encodeLoggedEmbedding makes a blob of a change's embedding, which the key's item can share.
func (b *Batch) encodeLoggedEmbedding(pending *pendingChunk, embedding loggedEmbedding) (datalog.Pointer, error) {
	target, value := b.getWrite(embedding.key), pending.data[embedding.start:embedding.end]
	pointer, err := b.encodeBlob(b.selectStream(&target.previous.parts[embeddingPart]), embedding.key, value)
	target.logged = part{value, pointer}
	use := blobUse{pointer.Slot, pending.shardID, pending.lastSequence}
	isSuperseded := func(other blobUse) bool { return other.slot == use.slot && other.shardID == use.shardID }
	b.edit.blobUses = append(slices.DeleteFunc(b.edit.blobUses, isSuperseded), use)
	return pointer, err
}

func (s *Store) appendBlobFrames() error {
	for i := range s.writer.blobFrames {
		frame := &s.writer.blobFrames[i]
		if len(frame.hashes) == 0 {
			continue
		}
		frame.StartMetadata()
		frame.Data = (&edit{blobHashes: frame.hashes}).appendTo(frame.Data)
		if _, err := s.log.AppendFrame(&frame.Frame); err != nil {
			return err
		}
		s.countAppended(len(frame.Data))
		failpoint.Reach("store/after-blobs")
	}
	return nil
}

// readLoggedEmbedding reads a change's blob into buffer. Later changes have the blobs
// that follow it, so it prefetches those at each multiple of readAheadBytes.
func (s *Store) readLoggedEmbedding(buffer *[]byte, pointer datalog.Pointer) ([]byte, error) {
	const readAheadBytes = 128 << 10
	if end := pointer.Offset + pointer.Size; end%readAheadBytes < pointer.Size {
		s.log.Prefetch(pointer.Slot, end, readAheadBytes)
	}
	*buffer = (*buffer)[:0]
	return s.readPart(buffer, &part{pointer: pointer})
}
