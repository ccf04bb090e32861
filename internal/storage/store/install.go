package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/storage/datalog"
	"github.com/lagbound/lagbound/internal/storage/keydir"
)

const stagedBatchBytes = 256 << 10

// StagedSnapshot is a received snapshot. Its records and changes are in the log,
// but only its own table and logs refer to them.
type StagedSnapshot struct {
	State   *ShardState
	store   *Store
	tableID uint64
	// table is nil after Install or Discard.
	table       *keydir.Table
	blobBytes   map[datalog.Slot]int64
	blobSamples []blobSample
	logs        logTable
	// digestSum is Digest.Sum of the records received.
	digestSum uint64
	// copiedResultBytes is the size of the results that Install writes again.
	copiedResultBytes int64
	// committed holds the entries of the last batch of records.
	committed []keydir.Entry
}

// StageSnapshot reads a stream written by Snapshot.Encode. Before it stores anything,
// it calls accept with the shard's state and the estimated bytes of its records and results.
// The caller must install or discard the result.
func (s *Store) StageSnapshot(source io.Reader, accept func(*ShardState, uint64) error) (*StagedSnapshot, error) {
	staged := &StagedSnapshot{store: s, tableID: s.tableCount.Add(1), blobBytes: map[datalog.Slot]int64{}}
	err := safefile.Decode(source, snapshotFormat, func(reader io.Reader) error {
		stream := &messageReader{reader: reader}
		liveBytes, err := staged.readHeader(stream)
		if err != nil {
			return err
		}
		if err := accept(staged.State, liveBytes); err != nil {
			return err
		}
		if err := staged.checkCapacity(); err != nil {
			return err
		}
		if err := staged.stageRecords(stream); err != nil {
			return err
		}
		if err := staged.stageChanges(stream); err != nil {
			return err
		}
		return staged.stageResults(stream)
	})
	if err != nil {
		staged.Discard()
		return nil, err
	}
	return staged, nil
}

// readHeader sets State, and leaves stream at the message that follows the size. Without
// a size, it assumes that the records are like this store's.
func (s *StagedSnapshot) readHeader(stream *messageReader) (liveBytes uint64, err error) {
	if err := stream.advance(); err != nil {
		return 0, err
	}
	if stream.kind != stateMessage {
		return 0, fmt.Errorf("a snapshot starts with a message of kind %d, expected %d", stream.kind, stateMessage)
	}
	s.State, err = decodeShardState(bytes.Clone(stream.fields[0]))
	if err != nil {
		return 0, err
	}
	if err := stream.advance(); err != nil {
		return 0, err
	}
	if stream.kind != sizeMessage {
		return 0, fmt.Errorf("%w: a snapshot's second message has kind %d, expected its size", wire.ErrMalformed, stream.kind)
	}
	decoder := wire.NewDecoder(stream.fields[0])
	liveBytes = decoder.ReadUvarint()
	return liveBytes, errors.Join(decoder.Finish(), stream.advance())
}

func (s *StagedSnapshot) checkCapacity() error {
	return s.store.WithView(func(view *View) error {
		states, err := view.ListStates()
		count := s.State.RecordCount
		for _, state := range states {
			if state.ID != s.State.ID {
				count += state.RecordCount
			}
		}
		// A full shard stays repairable, although its record limit is not exact.
		if limit := uint64(s.store.GetRecordCapacity()) * 5 / 4; count > limit {
			return fmt.Errorf("%w: with shard %d the store would hold %d records, and its limit is %d",
				memory.ErrExhausted, s.State.ID, count, limit)
		}
		return err
	})
}

// stageRecords leaves stream at the first message that is not a record.
func (s *StagedSnapshot) stageRecords(stream *messageReader) (err error) {
	s.table, err = keydir.CreateTable(s.store.config.BulkFS, s.store.getTablePath(s.tableID, entriesSuffix))
	if err != nil {
		return err
	}
	s.store.writer.mutex.Lock()
	s.store.writer.stagingStarts[s.tableID] = s.store.current.end
	s.store.writer.mutex.Unlock()
	sorter := s.store.newSorter()
	defer func() { err = errors.Join(err, sorter.Close()) }()
	for stream.isAtRecord() {
		if err := s.stageBatch(stream); err != nil {
			return err
		}
		for _, entry := range s.committed {
			if err := sorter.Add(entry); err != nil {
				return err
			}
		}
	}
	failpoint.Reach("snapshot/before-sort")
	if err := s.fillTable(sorter); err != nil {
		return err
	}
	return errors.Join(s.table.Finish(), s.table.Sync())
}

func (s *StagedSnapshot) stageBatch(stream *messageReader) error {
	batch := s.store.NewBatch()
	batch.staged = s
	for stream.isAtRecord() && batch.GetSize() < stagedBatchBytes {
		key := stream.fields[0]
		if len(key) != record.KeySize || !s.State.Range.Contains(record.Key(key).Hash()) {
			return fmt.Errorf("snapshot key %x is outside shard %d", key, s.State.ID)
		}
		if _, err := record.DecodeRecord(stream.fields[1]); err != nil {
			return fmt.Errorf("snapshot record %x: %w", key, err)
		}
		target := batch.getWrite(record.Key(key))
		if target.hasRecord {
			return newRepeatedKeyError(record.Key(key))
		}
		target.record, target.hasRecord = batch.copyValue(stream.fields[1]), true
		batch.SetEmbedding(record.Key(key), stream.fields[2])
		batch.SetPayload(record.Key(key), stream.fields[3])
		if stream.kind == recordWithPartsMessage {
			for id, value := range record.Parts(stream.fields[4]).All() {
				batch.SetPart(record.Key(key), id, value)
			}
		}
		if err := stream.advance(); err != nil {
			return err
		}
	}
	return batch.Commit()
}

func newRepeatedKeyError(key record.Key) error { return fmt.Errorf("snapshot key %x is repeated", key) }

func (s *StagedSnapshot) fillTable(sorter *keydir.Sorter) error {
	var colliding []keydir.Entry
	return sorter.VisitSorted(func(entry keydir.Entry) error {
		if len(colliding) == 0 || colliding[0].Hash != entry.Hash {
			colliding = colliding[:0]
		} else if err := s.checkDistinct(entry, colliding); err != nil {
			return err
		}
		colliding = append(colliding, entry)
		return s.table.Add(entry)
	})
}

// checkDistinct returns an error if entry has the key of one of others, which have its hash.
func (s *StagedSnapshot) checkDistinct(entry keydir.Entry, others []keydir.Entry) error {
	var buffer []byte
	var stored item
	if err := s.store.readItem(&buffer, entry.Location, &stored); err != nil {
		return err
	}
	if err := s.store.findItem(&buffer, stored.key, others, &stored); err != nil || stored.location == 0 {
		return err
	}
	return newRepeatedKeyError(stored.key)
}

func (s *StagedSnapshot) addEdit(e *edit) {
	s.logs, s.blobSamples = editChangeLogs(s.logs, e), append(s.blobSamples, e.blobSamples...)
	for slot, size := range e.blobBytes {
		s.blobBytes[slot] += size
	}
	s.committed = s.committed[:0]
	for _, change := range e.updates {
		s.committed = append(s.committed, keydir.Entry{Hash: change.hash, Location: change.next})
	}
}

// Install replaces the shard's state and the records in its range, and adds its
// changes, atomically and durably. No other replica of the node may overlap that
// range. If the range has shrunk, the records outside it are deleted.
func (s *StagedSnapshot) Install() error {
	store := s.store
	store.ownershipMutex.Lock()
	defer store.ownershipMutex.Unlock()
	installed := install{s.State.ID, s.tableID, uint64(s.table.GetCount())}
	replaced := &replacement{
		ranges: []record.Range{s.State.Range}, table: s.table, blobBytes: s.blobBytes, onFinish: s.releaseSegments,
	}
	batch := store.NewBatch()
	batch.edit = edit{
		replacedRanges: replaced.ranges, install: installed, blobBytes: maps.Clone(s.blobBytes), chunks: s.listChunks(),
	}
	batch.edit.blobSamples, replaced.blobSamples = s.blobSamples, s.blobSamples
	batch.SetState(s.State)
	store.recentMarkers.addOlderMarkers(s.State)
	batch.digest.delta = s.digestSum
	failpoint.Reach("snapshot/before-ingest")
	err := store.replaceRanges(replaced, func() error {
		if err := store.commit(batch, replaced); err != nil {
			return err
		}
		s.table = nil
		// The new state is visible, so the store cannot continue without the rest.
		if err := store.Flush(); err != nil {
			return store.fail(err)
		}
		failpoint.Reach("snapshot/before-results")
		if err := store.loadInstalledResults(installed); err != nil {
			return store.fail(err)
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("install a snapshot of shard %d: %w", s.State.ID, err)
	}
	failpoint.Reach("snapshot/after-ingest")
	return store.deleteGarbageLocked(KeepAllChanges)
}

// releaseSegments lets the cleaner take the segments that hold staged records.
func (s *StagedSnapshot) releaseSegments() {
	s.store.writer.mutex.Lock()
	defer s.store.writer.mutex.Unlock()
	delete(s.store.writer.stagingStarts, s.tableID)
}

// Discard frees a snapshot that was not installed.
func (s *StagedSnapshot) Discard() {
	if s.table != nil {
		s.store.logCleanupError(s.table.Close())
		s.store.removeTableFiles(s.tableID)
		s.releaseSegments()
		s.table = nil
	}
}
