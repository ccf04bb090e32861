package store

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/storage/datalog"
	"github.com/lagbound/lagbound/internal/storage/keydir"
)

// writer is the state of commits, which mutex serializes.
type writer struct {
	mutex   sync.Mutex
	frame   datalog.Frame
	entries []keydir.Entry
	parts   partList
	usage   segmentUsages
	// installedTables are the tables that the frames after the checkpoint need.
	installedTables []uint64
	// stagingStarts holds, for each snapshot that is being received, the end of the
	// log before its records.
	stagingStarts map[uint64]datalog.Position
	// digestReplacedAt holds, for each shard, the last version whose Digest.Sum does not follow from the one before.
	digestReplacedAt map[uint64]uint64
}

// GetMaxFrameBytes returns the size that a batch without its blobs should not exceed, which is usually math.MaxInt.
func (s *Store) GetMaxFrameBytes() int {
	if s.config.GetMaxFrameBytes == nil {
		return math.MaxInt
	}
	return s.config.GetMaxFrameBytes()
}

func releaseLargeFrame(frame *datalog.Frame) {
	if cap(frame.Data) > maxRetainedBytes {
		frame.Data = nil
	}
}

// commit appends and publishes a batch, and frees it. With a replacement, the
// caller must hold replacementMutex.
func (s *Store) commit(b *Batch, replaced *replacement) error {
	defer b.release()
	defer s.blobWriter.removeUncommitted(b)
	if err := s.writeBlobs(b); err != nil {
		return err
	}
	s.lockWriter(b)
	defer s.writer.mutex.Unlock()
	if err := s.getFailure(); err != nil {
		return err
	}
	frame := &s.writer.frame
	defer releaseLargeFrame(frame)
	if err := s.encodeBatch(b, frame); err != nil {
		return err
	}
	end, err := s.log.AppendFrame(frame)
	if err != nil {
		return err
	}
	failpoint.Reach("store/after-append")
	s.recentMarkers.addMarkers(b.edit.results)
	for _, result := range b.edit.results {
		s.results.Add(result.key, result.value)
	}
	s.publishEdit(&b.edit, end, replaced)
	s.countAppended(len(frame.Data))
	if b.isRelocation && len(b.blobSlots) > 0 {
		s.writer.usage.get(b.blobSlots[0]).framingBytes += b.blobFramingBytes
	}
	if b.staged != nil {
		b.staged.addEdit(&b.edit)
	}
	return nil
}

// lockWriter first waits for a replacement of any key that b writes.
func (s *Store) lockWriter(b *Batch) {
	for {
		s.writer.mutex.Lock()
		pending := s.current.replacement
		if pending == nil || b.staged != nil || s.getFailure() != nil ||
			!slices.ContainsFunc(b.writes, func(w write) bool { return pending.contains(w.previous.key.Hash()) }) {
			return
		}
		s.writer.mutex.Unlock()
		<-pending.done
	}
}

func (s *Store) encodeBatch(b *Batch, frame *datalog.Frame) error {
	// The batch's size omits the changes and the metadata.
	const minEstimateBytes = 16 << 10
	if err := s.log.StartFrame(frame, datalog.MainStream, 2*b.GetSize()+minEstimateBytes); err != nil {
		return err
	}
	logs := s.current.logs
	if b.staged != nil {
		logs = b.staged.logs
	}
	b.encodeChunks(frame, logs)
	b.edit.isStaged, b.edit.updates = b.staged != nil, make([]update, 0, len(b.writes))
	for i := range b.writes {
		if w := &b.writes[i]; w.isChanged() || b.isRelocation {
			if err := s.encodeWrite(b, w, frame); err != nil {
				return err
			}
		}
	}
	if err := s.encodeDigests(b); err != nil {
		return err
	}
	b.edit.collectEpochChanges(&s.current.states)
	slices.SortFunc(b.edit.updates, func(a, b update) int { return cmp.Compare(a.hash, b.hash) })
	frame.StartMetadata()
	frame.Data = b.edit.appendTo(frame.Data)
	return nil
}

// publishEdit makes an edit the current version, apart from its saved results.
func (s *Store) publishEdit(e *edit, end datalog.Position, replaced *replacement) {
	next := s.current
	next.number, next.end, next.replacement = next.number+1, end, cmp.Or(replaced, next.replacement)
	next.states = e.applyStates(&s.current.states)
	if len(e.chunks)+len(e.truncations) > 0 && !e.isStaged {
		s.writer.usage.addBlobUses(next.logs, e)
		next.logs = editChangeLogs(next.logs, e)
	}
	if e.install.tableID != 0 {
		s.writer.installedTables = append(s.writer.installedTables, e.install.tableID)
	}

	s.directoryMutex.Lock()
	defer s.directoryMutex.Unlock()
	if !e.isStaged {
		for _, change := range e.updates {
			s.applyUpdate(change)
		}
		// An install's blobs are counted after those that it replaces.
		if e.install.tableID == 0 {
			s.writer.usage.addBlobs(e.blobBytes, e.blobSamples)
		}
		next.undo = &undoNode{updates: e.updates}
		s.current.undo.next = next.undo
	}
	s.current = next
}

func (s *Store) applyUpdate(change update) {
	var isRemoved, isInserted bool
	switch previous := (keydir.Entry{Hash: change.hash, Location: change.previous}); {
	case change.previous == 0:
		isInserted = s.directory.Insert(keydir.Entry{Hash: change.hash, Location: change.next})
	case change.next == 0:
		isRemoved = s.directory.Remove(previous)
	default:
		isRemoved, isInserted = s.directory.Move(previous, change.next)
	}
	if isRemoved {
		s.writer.usage.get(change.previous.GetSlot()).itemBytes -= getItemBytes(change.previous)
	}
	if isInserted {
		s.writer.usage.get(change.next.GetSlot()).itemBytes += getItemBytes(change.next)
	}
}

// cloneMap is maps.Clone with a result that is never nil.
func cloneMap[K comparable, V any](source map[K]V) map[K]V {
	if source == nil {
		return map[K]V{}
	}
	return maps.Clone(source)
}
