package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/storage/datalog"
	"github.com/lagbound/lagbound/internal/storage/keydir"
)

// relocationBytes bounds what the cleaner copies in one commit.
const relocationBytes = 128 << 10

func (s *Store) isSegmentPinned(segment datalog.Segment) bool {
	return s.pins.containsFunc(func(pinned *pin) bool {
		return segment.CreatedAt.IsBefore(pinned.end) && pinned.end.IsBefore(segment.RetiredAt)
	})
}

// errPaused ends the scan of a segment between two commits.
var errPaused = errors.New("the cleaner has paused")

// cleanSegment copies the live items and blobs of a segment, and retires it. It returns early if the disk has no
// space for the next commit. It also does once it has rewritten a segment's size of items for their blobs,
// so that a checkpoint and the cleaner can free the earlier items. A later call resumes.
func (s *Store) cleanSegment(segment datalog.Segment) error {
	relocation := relocation{store: s, segment: segment, slot: datalog.GetSlot(segment.Number)}
	s.writer.mutex.Lock()
	offset := s.writer.usage.get(relocation.slot).cleanedOffset
	s.writer.mutex.Unlock()
	err := s.log.ScanFrames(segment, offset, relocation.addFrame)
	if err == nil {
		err = relocation.commit()
	}
	if errors.Is(err, errPaused) {
		return nil
	} else if err != nil {
		return err
	}
	// Views older than a replacement read the entries that it is removing.
	s.replacementMutex.Lock()
	s.writer.mutex.Lock()
	remainingBytes := s.writer.usage.get(relocation.slot).itemBytes
	delete(s.writer.usage, relocation.slot)
	s.writer.mutex.Unlock()
	s.replacementMutex.Unlock()
	if err := s.getFailure(); err != nil {
		return err
	}
	if remainingBytes != 0 {
		return s.fail(fmt.Errorf("segment %d has %d live bytes after cleaning, expected 0", segment.Number, remainingBytes))
	}
	failpoint.Reach("store/before-retire")
	s.log.Retire(segment.Number)
	s.RequestFlush()
	return nil
}

// blobCopy counts relocated blobs, and the items that are rewritten with them.
type blobCopy struct{ blobBytes, itemBytes int64 }

func (c blobCopy) add(other blobCopy) blobCopy {
	return blobCopy{c.blobBytes + other.blobBytes, c.itemBytes + other.itemBytes}
}

// relocation collects the keys that depend on one segment. A commit can only
// inherit a dependency from the key's current item, so none appears afterwards.
type relocation struct {
	store   *Store
	segment datalog.Segment
	slot    datalog.Slot
	// frameOffset is that of the frame that is being scanned, and batchOffset that of the batch's first frame.
	frameOffset, batchOffset uint64
	// pending measures the batch, and committed the earlier ones.
	pending, committed blobCopy
	batch              *Batch
	// size counts the batch's items and the blobs that its commit will read.
	size    int
	edit    edit
	entries []keydir.Entry
	buffer  []byte
	yielder concurrent.Yielder
}

func (r *relocation) addFrame(frame *datalog.Frame) error {
	s := r.store
	s.maintenance.yieldUnlessUrgent(&r.yielder)
	if err := cmp.Or(s.ctx.Err(), r.edit.decode(frame.GetMetadata())); err != nil {
		return err
	}
	r.entries, r.frameOffset = r.entries[:0], frame.Position.Offset
	written := slices.DeleteFunc(r.edit.updates, func(change update) bool { return change.next == 0 })
	s.directoryMutex.RLock()
	s.directory.Prefetch(len(written), func(i int) uint64 { return written[i].hash })
	for _, change := range written {
		if entry := (keydir.Entry{Hash: change.hash, Location: change.next}); s.directory.Contains(entry) {
			r.entries = append(r.entries, entry)
		}
	}
	itemCount := len(r.entries)
	for _, hash := range r.edit.blobHashes {
		r.entries, _ = s.directory.AppendRange(r.entries, hash, hash, 1)
	}
	s.directoryMutex.RUnlock()
	failpoint.Reach("store/after-liveness-check")
	for i, entry := range r.entries {
		s.maintenance.yieldUnlessUrgent(&r.yielder)
		var err error
		if i < itemCount {
			err = r.addItem(frame.GetValue(entry.Location), entry.Location)
		} else if !frame.Contains(entry.Location) {
			// Even an item in a later frame is read now, because an edit may pass its
			// blob on before the scan reaches it.
			if r.buffer, err = s.log.AppendLocation(r.buffer[:0], entry.Location); err == nil {
				err = r.addItem(r.buffer, entry.Location)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *relocation) addItem(data []byte, location datalog.Location) error {
	if r.batch == nil {
		r.batch, r.batchOffset = r.store.NewBatch(), r.frameOffset
		r.batch.isRelocation, r.batch.sourceSlot = true, r.slot
	}
	var stored item
	if err := stored.decode(r.batch.copyValue(data), location); err != nil {
		return err
	}
	if r.size += len(data); stored.dependsOn(r.slot) {
		r.batch.getWrite(stored.key).previous = stored
		blobBytes := 0
		for blob := range stored.parts.all() {
			if r.batch.relocatesBlob(&blob) {
				blobBytes += int(blob.pointer.Size)
			}
		}
		if r.size += blobBytes; blobBytes > 0 {
			r.pending = r.pending.add(blobCopy{int64(blobBytes), getItemBytes(location)})
		}
	}
	if r.size >= relocationBytes {
		return r.commit()
	}
	return nil
}

// checkSpace saves the progress and returns errPaused unless the batch may be committed.
func (r *relocation) checkSpace() error {
	s := r.store
	space := s.measureCleanerSpace()
	s.writer.mutex.Lock()
	defer s.writer.mutex.Unlock()
	usage := s.writer.usage.get(r.slot)
	measured := *usage
	if total := r.committed.add(r.pending); total.blobBytes > 0 {
		measured.itemRatio = float64(total.itemBytes) / float64(total.blobBytes)
		measured.blobBytes = max(measured.blobBytes, r.pending.blobBytes) // It is an estimate.
	}
	if r.committed.itemBytes < int64(s.log.GetSegmentBytes()) && space.allowsCopy(r.segment, measured.estimateCopyBytes()) {
		return nil
	}
	measured.cleanedOffset = r.batchOffset
	*usage = measured
	return errPaused
}

func (r *relocation) commit() error {
	batch := r.batch
	if r.batch, r.size = nil, 0; batch == nil || len(batch.writes) == 0 {
		return nil
	}
	if err := r.checkSpace(); err != nil {
		batch.release()
		return err
	}
	r.committed, r.pending = r.committed.add(r.pending), blobCopy{}
	failpoint.Reach("store/before-relocate")
	return batch.Commit()
}
