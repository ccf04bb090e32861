package itemlog

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/safefile"
)

const (
	// MinSliceBytes is what one call of Writer.TakeTurn copies, unless Writer.Slice is larger.
	MinSliceBytes = 1 << 20
	// A segment ends with the write that reaches 1/segmentsPerLog of its log, or one of the bounds.
	segmentsPerLog                   = 24
	minSegmentBytes, maxSegmentBytes = 256 << 10, 64 << 20
	// Garbage may arrive all at once, as at the end of a sweep. So that a checkpoint stays short, it refreshes at most
	// baseRefreshCount items plus the share of maxGarbagePerChange for each change, and leaves the rest to later ones.
	baseRefreshCount    = 64 << 10
	maxGarbagePerChange = 3
)

// Source is an array at the start of a checkpoint.
type Source struct {
	// ItemCount may decrease. An item that returns must then be among the changes, or it may load an old version.
	ItemCount int
	// Changes has ChangedCount sealed members, which are below ItemCount.
	Changes      *ChangeSet
	ChangedCount int
	// GarbageCount saved items have become obsolete since the last checkpoint. For each, the cursor advances by
	// RefreshFactor items, so the log holds about 1 + 1/RefreshFactor versions per item.
	GarbageCount, RefreshFactor int
	// Skips, if not nil, spares over half of the refreshes. Any item may then stay unchanged for longer.
	Skips *SkipCounts
	// AppendItem appends the present content of an item, which is at most 60 KiB. Calls for different items may overlap.
	AppendItem func(buffer []byte, number uint32) []byte
}

// Writer writes the logs of one checkpoint.
type Writer struct {
	Directory Directory
	// Sequence is positive, and exceeds that of each earlier checkpoint.
	Sequence uint32
	// TakeTurn calls work while the arrays do not change. No I/O happens within it.
	TakeTurn func(work func() error) error
	// Guard, if not nil, encloses every read of a Source, within a turn or not. If it returns an error
	// instead of calling read, Write fails and uses the Source no further.
	Guard func(read func()) error
	// Slice is optional scratch memory. One call of TakeTurn copies up to its length.
	Slice []byte
	// WorkerCount is the maximum parallelism within a turn.
	WorkerCount int
}

// Write appends the changed and the refreshed items of source to log, and syncs them. They are ignored unless
// Log.Commit follows. Each item is saved as it was at some moment during the call.
func (w *Writer) Write(log *Log, source Source) (err error) {
	s := &log.pending
	*s = log.committed
	// Unless this checkpoint is committed, the next one must not write at the same offsets.
	clear(log.committed.tailIDs[:])
	s.segments, s.itemCount = slices.Clone(s.segments), source.ItemCount
	if number := s.cursor % cycleLength; number >= uint64(s.itemCount) {
		s.cursor += cycleLength - number
	}
	log.sweep = w.planSweep(s, source, max(0, source.GarbageCount, log.committed.itemCount-s.itemCount))

	var replacingCount int
	if err := w.ReadGuarded(func() { replacingCount = source.Changes.CountSealed(log.committed.itemCount) }); err != nil {
		return err
	}
	for kind, items := range [segmentKindCount]*selection{
		replacingKind: {refreshCount: log.sweep.length, changedCount: replacingCount},
		extendingKind: {nextChanged: uint32(log.committed.itemCount), changedCount: source.ChangedCount - replacingCount},
	} {
		items.state, items.changes, items.sweep = s, source.Changes, &log.sweep
		if err := w.writeItems(kind, items, source.AppendItem); err != nil {
			return err
		}
	}
	s.segments = slices.DeleteFunc(s.segments, func(old segment) bool { return old.obsoleteAt <= s.cursor })
	return nil
}

// planSweep updates the debt of s. It advances the cursor by all cycles but the last, in which the items are written.
func (w *Writer) planSweep(s *state, source Source, garbageCount int) sweep {
	planned := sweep{skips: source.Skips, changes: source.Changes, start: int(s.cursor % cycleLength), passCount: 1}
	speedup := 1
	if source.Skips.hasCounts() {
		speedup, planned.writtenSkipCount = skipSpeedup, maxSkipCount
	}
	maxDebt := s.itemCount * int(1+planned.writtenSkipCount)
	debt := min(maxDebt, math.MaxInt32, s.refreshDebt+speedup*source.RefreshFactor*garbageCount)
	planned.length = min(debt, speedup*(baseRefreshCount+maxGarbagePerChange*source.RefreshFactor*source.ChangedCount))
	if planned.length > s.itemCount {
		planned.length, planned.passCount = s.itemCount, planned.length/s.itemCount
	}
	s.refreshDebt = debt - planned.length*planned.passCount
	s.cursor += uint64(planned.passCount-1) * cycleLength
	return planned
}

// ReadGuarded calls read within Guard.
func (w *Writer) ReadGuarded(read func()) error {
	if w.Guard != nil {
		return w.Guard(read)
	}
	read()
	return nil
}

func (w *Writer) writeItems(kind int, items *selection, appendItem func([]byte, uint32) []byte) (err error) {
	output := segmentWriter{
		directory: w.Directory, state: items.state, tailID: &items.state.tailIDs[kind],
		minBytes: failpoint.Vary[int64](minSegmentBytes, 1),
	}
	defer func() { err = errors.Join(err, output.closeFile()) }()
	var hasMore bool
	if err := w.ReadGuarded(func() { hasMore = items.hasMore() }); err != nil {
		return err
	}
	if w.Slice == nil && hasMore {
		w.Slice = make([]byte, MinSliceBytes)
	}
	for maxBytes := failpoint.Vary(max(len(w.Slice), MinSliceBytes), 1<<10); hasMore; {
		var parts []slicePart
		err := w.TakeTurn(func() error {
			return w.ReadGuarded(func() {
				parts = w.copySlice(items, appendItem, maxBytes)
				hasMore = items.hasMore()
			})
		})
		for i := 0; err == nil && i < len(parts); i++ {
			err = output.writePart(&parts[i])
		}
		if err != nil {
			return err
		}
		failpoint.Reach("checkpoint/after-slice")
	}
	return output.finish()
}

// segmentWriter appends slices to the segments of a state.
type segmentWriter struct {
	directory Directory
	state     *state
	minBytes  int64
	tailID    *uint64
	// segment receives the next part. If it is empty, it has no file and is not in state.
	segment    segment
	file       vfs.File
	hasCreated bool
}

// findTail returns the index of the segment that may be extended, or -1.
func (w *segmentWriter) findTail() int {
	return slices.IndexFunc(w.state.segments, func(s segment) bool { return s.id == *w.tailID })
}

func (w *segmentWriter) selectSegment() {
	s := w.state
	targetBytes := min(max(s.getSize()/segmentsPerLog, w.minBytes), maxSegmentBytes)
	if tail := w.findTail(); tail >= 0 && s.segments[tail].size < targetBytes {
		w.segment = s.segments[tail]
	} else {
		w.segment = segment{id: rand.Uint64() | 1}
	}
}

func (w *segmentWriter) writePart(part *slicePart) (err error) {
	if len(part.frames) == 0 {
		return nil
	}
	w.selectSegment()
	part.setChecksums(&w.segment)
	s, size := w.state, w.segment.size+int64(len(part.frames))
	if w.segment.size == 0 {
		err = w.createFile()
	} else if w.file == nil {
		w.file, err = w.directory.FS.OpenReadWrite(w.directory.getPath(&w.segment), vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return err
	}
	if _, err := w.file.WriteAt(part.frames, w.segment.size); err != nil {
		return err
	}
	s.segments[w.findTail()] = segment{id: w.segment.id, size: size, obsoleteAt: max(w.segment.obsoleteAt, part.obsoleteAt)}
	// Early writeback keeps the final sync from delaying the Raft log's.
	_, err = w.file.SyncTo(size)
	return err
}

func (w *segmentWriter) createFile() (err error) {
	if err := w.syncFile(); err != nil {
		return err
	}
	// Before the first commit, the directory may exist without being durable.
	if _, err := w.directory.FS.Stat(w.directory.Path); err != nil || len(w.state.segments) == 0 {
		if err := safefile.CreateDirectory(w.directory.FS, w.directory.Path); err != nil {
			return err
		}
	}
	w.state.segments, *w.tailID, w.hasCreated = append(w.state.segments, w.segment), w.segment.id, true
	w.file, err = w.directory.FS.Create(w.directory.getPath(&w.segment), vfs.WriteCategoryUnspecified)
	return err
}

func (w *segmentWriter) syncFile() error {
	if w.file == nil {
		return nil
	}
	failpoint.Reach("checkpoint/before-sync")
	return errors.Join(w.file.SyncData(), w.closeFile())
}

func (w *segmentWriter) closeFile() error {
	file := w.file
	if file == nil {
		return nil
	}
	w.file = nil
	return file.Close()
}

func (w *segmentWriter) finish() error {
	if err := w.syncFile(); err != nil || !w.hasCreated {
		return err
	}
	return safefile.SyncDirectory(w.directory.FS, w.directory.Path)
}
