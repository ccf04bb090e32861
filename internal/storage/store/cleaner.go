package store

import (
	"cmp"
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

// cleanSegment copies the live items and blobs of a segment, and retires it.
func (s *Store) cleanSegment(segment datalog.Segment) error {
	relocation := relocation{store: s, slot: datalog.GetSlot(segment.Number)}
	if err := s.log.ScanFrames(segment, 0, relocation.addFrame); err != nil {
		return err
	}
	if err := relocation.commit(); err != nil {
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

// relocation collects the keys that depend on one segment. A commit can only
// inherit a dependency from the key's current item, so none appears afterwards.
type relocation struct {
	store *Store
	slot  datalog.Slot
	batch *Batch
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
	r.entries = r.entries[:0]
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
		r.batch = r.store.NewBatch()
		r.batch.isRelocation, r.batch.sourceSlot = true, r.slot
	}
	var stored item
	if err := stored.decode(r.batch.copyValue(data), location); err != nil {
		return err
	}
	if r.size += len(data); stored.dependsOn(r.slot) {
		r.batch.getWrite(stored.key).previous = stored
		for blob := range stored.parts.all() {
			if r.batch.relocatesBlob(&blob) {
				r.size += int(blob.pointer.Size)
			}
		}
	}
	if r.size >= relocationBytes {
		return r.commit()
	}
	return nil
}

func (r *relocation) commit() error {
	batch := r.batch
	if r.batch, r.size = nil, 0; batch == nil || len(batch.writes) == 0 {
		return nil
	}
	failpoint.Reach("store/before-relocate")
	return batch.Commit()
}
