package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/base/wire"
)

// replaySegments rebuilds the in-memory tables from the newest checkpoint, the
// older segments that it lists, and the frames that follow it.
func (l *Log) replaySegments() error {
	numbers, err := ListSegmentNumbers(l.config.FS, l.config.Directory)
	if err != nil || len(numbers) == 0 {
		return err
	}
	newest, err := l.openSegment(slices.Max(numbers), 0)
	if err != nil {
		return err
	}
	reader, err := newFrameReader(newest)
	if err != nil {
		return err
	}
	if err := l.loadCheckpoint(reader.payload, newest.number, reader.offset); err != nil {
		return err
	}
	if err := l.replayNewestSegment(reader); err != nil {
		return err
	}
	if err := l.persistLastFrame(reader); err != nil {
		return err
	}
	for _, number := range numbers {
		if !slices.ContainsFunc(l.segments, func(s *segment) bool { return s.number == number }) {
			err = errors.Join(err, l.config.FS.Remove(l.getPath(formatSegmentName(number))))
		}
	}
	return err
}

// ListSegmentNumbers returns the numbers of the segment files in directory.
func ListSegmentNumbers(fileSystem vfs.FS, directory string) (numbers []uint32, err error) {
	names, err := fileSystem.List(directory)
	for _, name := range names {
		var number uint32
		if _, err := fmt.Sscanf(name, segmentNameFormat, &number); err == nil && name == formatSegmentName(number) {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

// openSegment adds a segment to l.segments, keeping them in order.
func (l *Log) openSegment(number uint32, size int64) (*segment, error) {
	file, err := l.config.FS.Open(l.getPath(formatSegmentName(number)))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: segment %d is missing", ErrCorrupt, number)
	} else if err != nil {
		return nil, err
	}
	opened := &segment{number: number, size: size, file: file}
	l.segments = slices.Insert(l.segments, max(0, len(l.segments)-1), opened)
	return opened, nil
}

// persistLastFrame makes the replayed frames durable. Each was synced before the next was
// written, but after a process crash or a failed sync the last may be only in the page cache.
func (l *Log) persistLastFrame(reader *frameReader) error {
	frame, err := reader.rereadFrame()
	if err != nil {
		return err
	}
	path := l.getPath(formatSegmentName(reader.segment.number))
	if err := safefile.Rewrite(l.config.FS, path, frame, reader.frameOffset); err != nil {
		return err
	}
	return safefile.SyncDirectory(l.config.FS, l.config.Directory)
}

func (l *Log) loadCheckpoint(payload []byte, number uint32, endOffset int64) error {
	reader := new(wire.NewDecoder(payload))
	l.stamps.readCheckpoint(reader)
	storedNumber := reader.ReadUvarint()
	entryCounts := map[*GroupLog]uint64{}
	for range reader.ReadListLength(10) {
		group := l.GetGroup(reader.ReadUvarint())
		group.state, group.base = readState(reader), EntryID{reader.ReadUvarint(), reader.ReadUvarint()}
		entryCounts[group] = reader.ReadUvarint()
		for range reader.ReadListLength(2) {
			group.termStarts = append(group.termStarts, EntryID{reader.ReadUvarint(), reader.ReadUvarint()})
		}
	}
	for range reader.ReadListLength(2) {
		older, err := l.openSegment(uint32(reader.ReadUvarint()), int64(reader.ReadUvarint()))
		if err != nil {
			return err
		}
		if err := l.locateEntries(older, entryCounts); err != nil {
			return err
		}
	}
	if reader.Err() != nil || storedNumber != uint64(number) || len(l.stamps.epochs) == 0 {
		return fmt.Errorf("%w: segment %d has an invalid checkpoint", ErrCorrupt, number)
	}
	for group, expected := range entryCounts {
		if uint64(len(group.positions)) != expected {
			return fmt.Errorf("%w: group %d has %d entries before segment %d, expected %d",
				ErrCorrupt, group.id, len(group.positions), number, expected)
		}
	}
	// From version 2 on, records of the groups' histories follow.
	return l.applyRecords(reader.Remaining(), number, endOffset-int64(len(reader.Remaining())))
}

// locateEntries fills the position tables from a segment that precedes the
// checkpoint. The last record of each index is the current one, and these come
// in order of index, so any record that leaves a gap was replaced later.
func (l *Log) locateEntries(older *segment, entryCounts map[*GroupLog]uint64) error {
	visit := func(next record) error {
		if group := l.groups[next.owner]; group != nil && next.kind == recordEntry && next.id.Index > group.base.Index {
			if slot := next.id.Index - group.base.Index - 1; slot < entryCounts[group] && slot <= uint64(len(group.positions)) {
				group.positions = append(group.positions[:slot], next.position)
			}
		}
		return nil
	}
	safefile.Prefetch(older.file, 0, older.size)
	reader, err := newFrameReader(older)
	if err != nil {
		return err
	}
	stamps, checkpoint := stampBook{witnessed: map[uint64]Stamp{}}, wire.NewDecoder(reader.payload)
	stamps.readCheckpoint(&checkpoint)
	storedNumber := checkpoint.ReadUvarint()
	for reader.offset < older.size {
		if err := reader.readSyncedFrame(); err != nil {
			return err
		}
		if err := scanRecords(reader.payload, older.number, reader.getPayloadOffset(), visit); err != nil {
			return err
		}
	}
	// A copy may have read the file after it was recycled, or from another history of the log.
	last := Stamp{Epoch: stamps.epochs.GetLast().Epoch, Counter: reader.counter}
	if storedNumber != uint64(older.number) || !l.ContainsStamp(last) {
		return fmt.Errorf("%w: the file of segment %d holds segment %d up to %v",
			safefile.ErrMixedFiles, older.number, storedNumber, last)
	}
	return nil
}

func (l *Log) replayNewestSegment(reader *frameReader) error {
	for {
		if err := reader.readFrame(); errors.Is(err, errInvalidFrame) {
			reader.segment.size = reader.offset
			l.hasDiscardedFrame, err = reader.checkTornTail()
			return err
		} else if err != nil {
			return err
		}
		if err := l.applyRecords(reader.payload, reader.segment.number, reader.getPayloadOffset()); err != nil {
			return err
		}
		l.stamps.setCounter(reader.counter)
	}
}
