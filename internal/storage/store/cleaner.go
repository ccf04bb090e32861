package store

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/storage/datalog"
	"github.com/lagbound/lagbound/internal/storage/keydir"
)

const (
	// relocationBytes bounds what the cleaner copies in one commit.
	relocationBytes = 128 << 10

	// The cleaner runs while the garbage that it could free exceeds this share of
	// the live data, and for any segment with less than sparseRatio live.
	garbageRatio         = 0.7
	diskFullGarbageRatio = 0.1
	sparseRatio          = 0.1

	// The cleaner is behind while that garbage exceeds behindRatio times the live
	// data plus behindSegmentCount segments. Truncating the change logs releases
	// many segments at once, so the debt rises only after debtDelay.
	behindRatio        = 2
	behindSegmentCount = 16
	debtDelay          = 10 * time.Second
	debtRiseTime       = 30 * time.Second
)

func (s *Store) isSegmentPinned(segment datalog.Segment) bool {
	return s.pins.containsFunc(func(pinned *pin) bool {
		return pinned.end.IsBefore(segment.RetiredAt) && pinned.end.Segment >= segment.Number
	})
}

// selectSegment returns the sparsest segment, if it should be cleaned. Segments
// that recovery replays, or that hold retained changes or staged records, stay.
func (s *Store) selectSegment() (selected datalog.Segment, exists bool) {
	s.writer.mutex.Lock()
	segments, logs, limit := s.log.ListSegments(), s.current.logs, s.maintenance.replayStart.Segment
	liveBytes := make([]float64, len(segments))
	for i, segment := range segments {
		liveBytes[i] = float64(s.writer.usage.getLiveBytes(datalog.GetSlot(segment.Number)))
	}
	for _, start := range s.writer.stagingStarts {
		limit = min(limit, start)
	}
	recordCount := s.directory.GetCount()
	s.writer.mutex.Unlock()

	hasChanges := listChangeSlots(logs)
	live, garbage, lowestRatio := 0.0, 0.0, 1.0
	for i, segment := range segments {
		live += liveBytes[i]
		if segment.Number < limit && !segment.IsRetired() && !hasChanges[datalog.GetSlot(segment.Number)] {
			garbage += max(float64(segment.Size)-liveBytes[i], 0)
			if ratio := liveBytes[i] / float64(max(segment.Size, 1)); ratio < lowestRatio {
				selected, lowestRatio = segment, ratio
			}
		}
	}
	s.maintenance.recordBytes.Store(uint64(live) / uint64(max(recordCount, 1)))
	if now := time.Now(); garbage > behindRatio*live+float64(behindSegmentCount*s.config.SegmentBytes) {
		s.maintenance.behindSince.CompareAndSwap(nil, &now)
	} else {
		s.maintenance.behindSince.Store(nil)
	}
	allowedRatio := garbageRatio
	if s.config.IsDiskFull != nil && s.config.IsDiskFull() {
		allowedRatio = diskFullGarbageRatio
	}
	return selected, lowestRatio < sparseRatio || garbage > allowedRatio*live && lowestRatio < 1/(1+allowedRatio)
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
}

func (r *relocation) addFrame(frame *datalog.Frame) error {
	s := r.store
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
		r.size += int(stored.parts[embeddingPart].pointer.Size + stored.parts[payloadPart].pointer.Size)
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
