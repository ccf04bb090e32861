package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"github.com/lagbound/lagbound/internal/base/lineage"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/storage/datalog"
	"github.com/lagbound/lagbound/internal/storage/keydir"
	"github.com/lagbound/lagbound/internal/storage/resultstore"
)

// On a small disk, the tables and memtables of saved results shrink with the segments, and so do their compactions.
const (
	tablesPerSegment = 4
	minMemtableBytes = 1 << 20
)

func (s *Store) recoverState() error {
	if err := s.openFiles(); err != nil {
		return err
	}
	var err error
	if s.directory, err = keydir.New(s.config.Budget); err != nil {
		return err
	}
	info, err := s.config.FS.Stat(s.getPath(checkpointName))
	if err != nil {
		return err
	}
	maxEntryCount := int(info.Size() / keydir.EntryBytes)
	// The log may delete one in shrinkDivisor of the entries. They fit until then, because ascending inserts fill
	// the directory's pages more densely than keydir.BytesPerEntry assumes.
	if err := s.checkRecordCount(maxEntryCount - maxEntryCount/shrinkDivisor); err != nil {
		return err
	}
	s.directory.Reserve(maxEntryCount)
	var checkpointStamp lineage.Stamp
	load := func(reader io.Reader) error { return s.loadCheckpoint(reader, &checkpointStamp) }
	if err := safefile.Read(s.config.FS, s.getPath(checkpointName), checkpointFormat, load); err != nil {
		return err
	}
	s.maintenance.checkpointEntryCount.Store(int64(s.directory.GetCount()))
	if err := s.checkLineage(checkpointStamp); err != nil {
		return err
	}
	if err := s.detectUnverifiedResults(checkpointStamp); err != nil {
		return err
	}
	if err := s.results.SetUpperBound(s.GetStamp()); err != nil {
		return err
	}
	if err := s.replayLog(); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	} else if err != nil {
		return err
	}
	if checkpointStamp == (lineage.Stamp{}) {
		if err := s.checkUnstampedResults(); err != nil {
			return err
		}
	}
	if err := s.checkRecordCount(s.directory.GetCount()); err != nil {
		return err
	}
	if count := s.directory.GetCount(); count > s.GetRecordCapacity() {
		s.config.Logger.Warn("the store has more records than its memory budget allows", "record_count", count,
			"record_capacity", s.GetRecordCapacity())
	}
	states, err := s.current.listStates()
	s.recentMarkers.addOlderMarkers(states...)
	return errors.Join(err, s.log.RemoveUnlisted(), s.removeUnusedTables())
}

func (s *Store) checkRecordCount(recordCount int) error {
	if maxCount := s.config.MaxRecordCount; maxCount > 0 && recordCount > maxCount {
		return fmt.Errorf("the store has about %d records, and --memory-limit leaves room for the keys of %d; raise the limit",
			recordCount, maxCount)
	}
	return nil
}

// openFiles creates the checkpoint last, so a store exists exactly if it has one.
func (s *Store) openFiles() error {
	config := s.config
	_, err := config.FS.Stat(s.getPath(checkpointName))
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew && config.MustExist {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	} else if err != nil && !isNew {
		return err
	}
	// This also syncs the rename of the checkpoint, before anything depends on it.
	if err := safefile.CreateDirectory(config.FS, s.getPath(tablesName)); err != nil {
		return err
	}
	segmentBytes := s.chooseSegmentBytes()
	s.results, err = resultstore.Open(resultstore.Config{
		MaxTableBytes: int64(segmentBytes / tablesPerSegment), GetAvailableBytes: config.GetAvailableBytes,
		MaxFlushedTableBytes: int64(s.GetMaxFrameBytes()),
		FS:                   config.FS, Directory: s.getPath("results"), MustExist: !isNew,
		MemtableBytes: min(config.MemtableBytes, max(2*int64(segmentBytes), minMemtableBytes)),
		CacheBytes:    config.CacheBytes, Logger: config.Logger, OnFailure: func(err error) { _ = s.fail(err) },
	})
	if err != nil {
		return err
	}
	logConfig := datalog.Config{FS: config.FS, Directory: s.getPath("log"), SegmentBytes: segmentBytes}
	if isNew {
		if err := datalog.Create(logConfig); err != nil {
			return err
		}
		err := safefile.Write(config.FS, s.getPath(checkpointName), checkpointFormat, func(writer io.Writer) error {
			_, err := writeCheckpointBase(writer, &edit{}, datalog.Position{})
			return errors.Join(err, binary.Write(writer, binary.BigEndian, lineage.Stamp{}))
		})
		if err != nil {
			return err
		}
	}
	s.log, err = datalog.Open(logConfig)
	return err
}

func (s *Store) replayLog() error {
	start, end := s.maintenance.replayStart, s.log.GetEnd()
	var replayed edit
	isPresent := map[datalog.Slot]bool{}
	var segments []datalog.Segment
	for _, segment := range s.log.ListSegments() {
		isPresent[datalog.GetSlot(segment.Number)] = true
		if segment.Number >= start.Segment && segment.Stream == datalog.MainStream {
			segments = append(segments, segment)
		}
	}
	var prefetch sync.WaitGroup
	defer prefetch.Wait()
	for i, segment := range segments {
		offset := uint64(0)
		if segment.Number == start.Segment {
			offset = start.Offset
		}
		if i == 0 {
			s.log.PrefetchSegment(segment, offset)
		}
		if i+1 < len(segments) {
			prefetch.Go(func() { s.log.PrefetchSegment(segments[i+1], 0) })
		}
		if err := s.log.ScanFrames(segment, offset, func(frame *datalog.Frame) error {
			return s.replayFrame(frame, &replayed)
		}); err != nil {
			return err
		}
	}
	s.current.end, s.current.undo = end, &undoNode{}
	s.current.logs = removeDanglingRuns(s.current.logs, isPresent)
	for slot, usage := range s.writer.usage {
		if !isPresent[slot] && usage.itemBytes != 0 {
			return fmt.Errorf("%w: the segment in slot %d has live records, but the manifest omits it", ErrCorrupt, slot)
		} else if !isPresent[slot] {
			// Recovery merges runs differently, so a truncation can keep changes whose blobs are deleted.
			for shardID, sequence := range usage.lastSequences {
				s.current.logs = removeChangesUpTo(s.current.logs, shardID, sequence)
			}
			delete(s.writer.usage, slot)
		}
	}
	return nil
}

func (s *Store) replayFrame(frame *datalog.Frame, e *edit) (err error) {
	if err := e.decode(frame.GetMetadata()); err != nil {
		return err
	}
	s.directory.Prefetch(len(e.updates), func(i int) uint64 { return e.updates[i].hash })
	s.publishEdit(e, frame.Position, nil)
	if err := s.results.DeleteGroups(e.deletedGroups); err != nil {
		return err
	}
	for _, result := range e.results {
		if err := s.results.Restore(result.key, result.value); err != nil {
			return err
		}
	}
	if len(e.replacedRanges) == 0 {
		return nil
	}
	replaced := &replacement{ranges: e.replacedRanges}
	if e.install.tableID != 0 {
		if replaced.table, err = keydir.OpenTable(s.config.FS, s.getTablePath(e.install.tableID, entriesSuffix),
			int(e.install.entryCount)); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, replaced.table.Close()) }()
		replaced.blobBytes, replaced.blobSamples = e.blobBytes, e.blobSamples
		if err := s.loadInstalledResults(e.install); err != nil {
			return err
		}
	}
	return s.applyReplacement(replaced, s.editDirectory)
}
