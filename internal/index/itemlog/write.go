package itemlog

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/invariant"
	"github.com/lagbound/lagbound/internal/base/safefile"
)

const (
	// MinSliceBytes is what one call of Writer.TakeTurn copies, unless Writer.Slice is larger.
	MinSliceBytes = 1 << 20
	// A segment ends with the slice that reaches 1/segmentsPerLog of its log, or one of the bounds.
	segmentsPerLog                   = 24
	minSegmentBytes, maxSegmentBytes = 256 << 10, 64 << 20
	// Garbage may arrive all at once, as at the end of a sweep. So that a checkpoint stays short, it refreshes at most
	// baseRefreshCount items plus the share of maxGarbagePerChange for each change, and leaves the rest to later ones.
	baseRefreshCount    = 64 << 10
	maxGarbagePerChange = 3
)

// Source is an array at the start of a checkpoint.
type Source struct {
	// ItemCount never decreases.
	ItemCount int
	// Changes has ChangedCount sealed members, which are below ItemCount.
	Changes      *ChangeSet
	ChangedCount int
	// GarbageCount saved items have become obsolete since the last checkpoint. For each, the cursor advances by
	// RefreshFactor items, so the log holds about 1 + 1/RefreshFactor versions per item.
	GarbageCount, RefreshFactor int
	// AppendItem appends the present content of an item, which is at most 60 KiB.
	AppendItem func(buffer []byte, number uint32) []byte
}

// Writer writes the logs of one checkpoint.
type Writer struct {
	Directory Directory
	// Sequence is positive, and exceeds that of each earlier checkpoint.
	Sequence uint32
	// TakeTurn calls work while the arrays do not change. No I/O happens within it.
	TakeTurn func(work func() error) error
	// Slice is optional scratch memory. One call of TakeTurn copies up to its length.
	Slice []byte

	slice, item []byte
}

// Write appends the changed and the refreshed items of source to log, and syncs them. They are ignored unless
// Log.Commit follows. Each item is saved as it was at some moment during the call.
func (w *Writer) Write(log *Log, source Source) (err error) {
	s := &log.pending
	*s = log.committed
	// Unless this checkpoint is committed, the next one must not write at the same offsets.
	clear(log.committed.tailIDs[:])
	s.segments, s.itemCount = slices.Clone(s.segments), source.ItemCount
	debt := min(s.itemCount, s.refreshDebt+source.RefreshFactor*max(0, source.GarbageCount))
	refreshCount := min(debt, baseRefreshCount+maxGarbagePerChange*source.RefreshFactor*source.ChangedCount)
	s.refreshDebt = debt - refreshCount

	replacingCount := source.Changes.CountSealed(log.committed.itemCount)
	for kind, items := range [segmentKindCount]selection{
		replacingKind: {refreshCount: refreshCount, changedCount: replacingCount},
		extendingKind: {nextChanged: uint32(log.committed.itemCount), changedCount: source.ChangedCount - replacingCount},
	} {
		items.state, items.changes = s, source.Changes
		if err := w.writeItems(kind, items, source.AppendItem); err != nil {
			return err
		}
	}
	s.segments = slices.DeleteFunc(s.segments, func(old segment) bool { return old.obsoleteAt <= s.cursor })
	return nil
}

func (w *Writer) writeItems(kind int, items selection, appendItem func([]byte, uint32) []byte) (err error) {
	output := segmentWriter{
		directory: w.Directory, state: items.state, tailID: &items.state.tailIDs[kind], minBytes: failpoint.Vary[int64](minSegmentBytes, 1),
	}
	defer func() { err = errors.Join(err, output.closeFile()) }()
	if w.slice == nil {
		w.slice = w.Slice
	}
	for maxBytes := failpoint.Vary(max(len(w.Slice)-maxFrameBytes, MinSliceBytes), 1<<10); items.hasMore(); {
		err := w.TakeTurn(func() error {
			output.selectSegment()
			for w.slice = w.slice[:0]; len(w.slice) < maxBytes && items.hasMore(); {
				w.appendFrame(&output.segment, &items, appendItem, min(maxBytes, targetFrameBytes))
			}
			return nil
		})
		if err == nil {
			err = output.writeSlice(w.slice)
		}
		if err != nil {
			return err
		}
		failpoint.Reach("checkpoint/after-slice")
	}
	return output.finish()
}

// appendFrame appends a frame to the slice, which will follow the content of target.
func (w *Writer) appendFrame(target *segment, items *selection, appendItem func([]byte, uint32) []byte, targetBytes int) {
	buffer, start, previous := w.slice, len(w.slice), uint32(0)
	for len(buffer)-start < targetBytes && items.hasMore() {
		number, changedBit := items.takeNext()
		w.item = appendItem(w.item[:0], number)
		buffer = binary.AppendVarint(buffer, int64(number)-int64(previous))
		buffer = append(binary.AppendUvarint(buffer, uint64(len(w.item))<<1|changedBit), w.item...)
		previous, target.obsoleteAt = number, max(target.obsoleteAt, items.state.findNextRefresh(number))
	}
	length := len(buffer) - start
	if length > maxFrameBytes {
		invariant.Failf("a frame that ends with item %d has %d bytes, expected at most %d", previous, length, maxFrameBytes)
	}
	buffer = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(buffer, w.Sequence), uint32(length))
	w.slice = binary.LittleEndian.AppendUint32(buffer, target.computeChecksum(target.size+int64(start), buffer[start:]))
}

// selection yields the refreshed items and then the changed ones. No item is both.
type selection struct {
	state                      *state
	changes                    *ChangeSet
	refreshCount, changedCount int
	nextChanged                uint32
}

func (s *selection) hasMore() bool {
	for s.refreshCount > 0 && s.changes.getSealedBits(uint32(s.state.cursor))&1 != 0 {
		s.advanceCursor()
	}
	return s.refreshCount+s.changedCount > 0
}

func (s *selection) advanceCursor() {
	s.refreshCount--
	s.state.cursor++
	if number := s.state.cursor % cycleLength; number == uint64(s.state.itemCount) {
		s.state.cursor += cycleLength - number
	}
}

// takeNext follows a call of hasMore that reported true.
func (s *selection) takeNext() (number uint32, changedBit uint64) {
	if s.refreshCount > 0 {
		number = uint32(s.state.cursor)
		s.advanceCursor()
		return number, 0
	}
	for s.changes.getSealedBits(s.nextChanged) == 0 {
		s.nextChanged += itemsPerWord - s.nextChanged%itemsPerWord
	}
	number = s.nextChanged + uint32(bits.TrailingZeros64(s.changes.getSealedBits(s.nextChanged)))
	s.nextChanged = number + 1
	s.changedCount--
	return number, 1
}

// findNextRefresh returns the least cursor above the present one at which an item has just been refreshed.
func (s *state) findNextRefresh(number uint32) uint64 {
	return s.cursor + uint64(number-uint32(s.cursor)) + 1
}

// segmentWriter appends slices to the segments of a state.
type segmentWriter struct {
	directory Directory
	state     *state
	minBytes  int64
	tailID    *uint64
	// segment receives the next slice. If it is empty, it has no file and is not in state.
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

func (w *segmentWriter) writeSlice(slice []byte) (err error) {
	s, size := w.state, w.segment.size+int64(len(slice))
	if w.segment.size == 0 {
		err = w.createFile()
	} else if w.file == nil {
		w.file, err = w.directory.FS.OpenReadWrite(w.directory.getPath(&w.segment), vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return err
	}
	if _, err := w.file.WriteAt(slice, w.segment.size); err != nil {
		return err
	}
	s.segments[w.findTail()] = segment{id: w.segment.id, size: size, obsoleteAt: w.segment.obsoleteAt}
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
