package store

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/lineage"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/storage/datalog"
	"github.com/lagbound/lagbound/internal/storage/keydir"
)

const (
	checkpointName = "directory.checkpoint"
	// A checkpoint is due when the main stream after it is replayFactor times its size, and all
	// streams have grown by minReplaySegmentCount segments. On a nearly full disk the factor is 1,
	// because the segments that recovery replays cannot be cleaned.
	replayFactor          = 8
	minReplaySegmentCount = 2
	// Open needs memory for every entry of the checkpoint. So one is also due when the directory has lost one in
	// shrinkDivisor of those, unless there are at most maxSmallEntryCount, which fit in any memory limit.
	shrinkDivisor, maxSmallEntryCount = 8, 2_000_000
)

// A checkpoint is a checkpointHeader, an edit that creates the states and change
// logs at its position, the directory's entries from that position or later, and
// from version 2 a lineage.Stamp of the log that covers those entries.
// Its version also covers the edits, items, chunks and tables. Version 3 adds blob
// segments: the samples and uses of an edit, and the pointers of a change.
var checkpointFormat = safefile.Format{Name: "store-checkpoint", Version: 3, OldestVersion: 1}

type checkpointHeader struct {
	Position  datalog.Position
	EditBytes uint32
}

func (s *Store) isCheckpointDue() bool {
	start := s.maintenance.replayStart
	var replayBytes, blobBytes, smallCount uint64
	for _, segment := range s.log.ListSegments() {
		switch {
		case segment.Stream == datalog.MainStream && segment.Number >= start.Segment:
			replayBytes += segment.Size
			if segment.IsSmall(s.log.GetSegmentBytes()) {
				smallCount++
			}
		case !segment.CreatedAt.IsBefore(start):
			blobBytes += segment.GetDiskBytes()
		}
	}
	if smallCount > maxSmallSegmentCount {
		return true // The cleaner can merge them only after a checkpoint.
	}
	replayBytes -= start.Offset
	factor := replayFactor
	if s.exceedsSpareSpace(float64(replayBytes)) {
		factor = 1
	}
	savedCount := int(s.maintenance.checkpointEntryCount.Load())
	isShrinkable := savedCount > maxSmallEntryCount && !s.isDiskFull()
	s.writer.mutex.Lock()
	defer s.writer.mutex.Unlock()
	if isShrinkable && s.directory.GetCount() < savedCount-savedCount/shrinkDivisor {
		return true
	}
	isLarge := replayBytes+blobBytes >= minReplaySegmentCount*s.log.GetSegmentBytes()
	return isLarge && replayBytes >= uint64(factor*keydir.EntryBytes*s.directory.GetCount()) || len(s.writer.installedTables) > 0
}

// describeCurrent returns an edit that creates the current version without its
// entries, at a moment when the directory reflects every replacement.
func (s *Store) describeCurrent() (base *edit, position datalog.Position, tables []uint64) {
	s.replacementMutex.Lock()
	defer s.replacementMutex.Unlock()
	s.writer.mutex.Lock()
	defer s.writer.mutex.Unlock()
	base = &edit{}
	for _, id := range s.current.states.listIDs() {
		base.states = append(base.states, stateChange{id, s.current.states.getState(id)})
	}
	base.collectEpochChanges(&stateTable{})
	for id, log := range s.current.logs.iterateLogs() {
		for _, run := range log.runs {
			base.chunks = append(base.chunks, loggedChunk{id, run})
		}
	}
	for _, segment := range s.log.ListSegments() {
		if slot := datalog.GetSlot(segment.Number); s.writer.usage[slot] != nil {
			s.writer.usage[slot].describeBlobs(base, slot)
		}
	}
	return base, s.current.end, slices.Clone(s.writer.installedTables)
}

// reserveCheckpointSpace takes the bytes that a running checkpoint has written.
func (s *Store) reserveCheckpointSpace(writtenBytes int) {
	if s.config.SetCheckpointBytes != nil {
		s.directoryMutex.RLock()
		defer s.directoryMutex.RUnlock()
		s.config.SetCheckpointBytes(int64(max(keydir.EntryBytes*s.directory.GetCount()-writtenBytes, 0)))
	}
}

func (s *Store) saveCheckpoint() error {
	base, position, tables := s.describeCurrent()
	if err := s.getFailure(); err != nil {
		return err
	}
	var size, entryCount int
	err := safefile.Write(s.config.BulkFS, s.getPath(checkpointName), checkpointFormat, func(writer io.Writer) (err error) {
		if size, entryCount, err = s.writeCheckpoint(writer, base, position); err != nil {
			return err
		}
		// The entries may come from any commit so far, and the saved results before
		// position will not be replayed.
		failpoint.Reach("store-checkpoint/before-flush")
		if err := s.Flush(); err != nil {
			return err
		}
		if err := s.results.SetLowerBound(position.GetAddress()); err != nil {
			return err
		}
		if err := s.results.Flush(); err != nil {
			return err
		}
		return binary.Write(writer, binary.BigEndian, s.GetStamp())
	})
	if err != nil {
		return err
	}
	s.maintenance.replayStart = position
	s.maintenance.checkpointBytes.Store(uint64(size))
	s.maintenance.checkpointEntryCount.Store(int64(entryCount))
	s.writer.mutex.Lock()
	s.writer.installedTables = s.writer.installedTables[len(tables):]
	s.writer.mutex.Unlock()
	for _, id := range tables {
		s.removeTableFiles(id)
	}
	return nil
}

func writeCheckpointBase(writer io.Writer, base *edit, position datalog.Position) (int, error) {
	encoded := base.appendTo(nil)
	if err := binary.Write(writer, binary.BigEndian, checkpointHeader{position, uint32(len(encoded))}); err != nil {
		return 0, err
	}
	return writer.Write(encoded)
}

func (s *Store) writeCheckpoint(
	writer io.Writer, base *edit, position datalog.Position,
) (size, entryCount int, err error) {
	size, err = writeCheckpointBase(writer, base, position)
	var entries []keydir.Entry
	var buffer []byte
	var yielder concurrent.Yielder
	for first, covered := uint64(0), uint64(0); err == nil && covered != math.MaxUint64; first = covered + 1 {
		s.maintenance.yieldUnlessUrgent(&yielder)
		s.directoryMutex.RLock()
		entries, covered = s.directory.AppendRange(entries[:0], first, math.MaxUint64, scanEntryCount)
		s.directoryMutex.RUnlock()
		buffer, entryCount = keydir.AppendEncoded(buffer[:0], entries), entryCount+len(entries)
		_, err = writer.Write(buffer)
		size, err = size+len(buffer), errors.Join(err, s.ctx.Err())
		s.reserveCheckpointSpace(size)
	}
	return size, entryCount, err
}

func (s *Store) loadCheckpoint(reader io.Reader, stamp *lineage.Stamp) error {
	var header checkpointHeader
	if err := binary.Read(reader, binary.BigEndian, &header); err != nil {
		return fmt.Errorf("read the header: %w", err)
	}
	encoded, err := io.ReadAll(io.LimitReader(reader, int64(header.EditBytes)))
	if err != nil {
		return err
	}
	var base edit
	if err := base.decode(encoded); err != nil {
		return err
	}
	s.publishEdit(&base, header.Position, nil)
	s.maintenance.replayStart = header.Position
	if safefile.GetVersion(reader) == 1 {
		_, err := s.loadEntries(reader, 0)
		return err
	}
	trailer, err := s.loadEntries(reader, binary.Size(stamp))
	if err != nil {
		return err
	}
	return binary.Read(trailer, binary.BigEndian, stamp)
}

// loadEntries reads entries up to the last trailerBytes of reader, and returns a reader of those.
func (s *Store) loadEntries(reader io.Reader, trailerBytes int) (io.Reader, error) {
	buffered := bufio.NewReaderSize(reader, scanEntryCount*keydir.EntryBytes+trailerBytes)
	var entries []keydir.Entry
	for {
		data, err := buffered.Peek(buffered.Size())
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		if len(data) <= trailerBytes {
			return buffered, nil
		}
		data = data[:len(data)-trailerBytes]
		entries = keydir.AppendDecoded(entries[:0], data)
		for _, entry := range entries {
			s.applyUpdate(update{hash: entry.Hash, next: entry.Location})
		}
		s.maintenance.checkpointBytes.Add(uint64(len(data)))
		_, _ = buffered.Discard(len(data)) // The bytes are buffered, so it cannot fail.
	}
}
