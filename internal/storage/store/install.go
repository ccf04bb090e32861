package store

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/storage/datalog"
	"github.com/lagbound/lagbound/internal/storage/keydir"
	"github.com/lagbound/lagbound/internal/storage/resultstore"
)

const stagedBatchBytes = 256 << 10

// A staged snapshot's results file is a sequence of result messages.
var resultsFormat = safefile.Format{Name: "staged-results", Version: 1}

// StagedSnapshot is a received snapshot. Its records and changes are in the log,
// but only its own table and logs refer to them.
type StagedSnapshot struct {
	State   *ShardState
	store   *Store
	tableID uint64
	// table is nil after Install or Discard.
	table     *keydir.Table
	blobBytes map[datalog.Slot]int64
	logs      map[uint64]changeLog
	// digestSum is Digest.Sum of the records received.
	digestSum uint64
}

// StageSnapshot reads a stream written by Snapshot.Encode. It calls accept with
// the shard's state before it stores anything. The caller must install or
// discard the result.
func (s *Store) StageSnapshot(source io.Reader, accept func(*ShardState) error) (*StagedSnapshot, error) {
	staged := &StagedSnapshot{store: s, tableID: s.tableCount.Add(1), blobBytes: map[datalog.Slot]int64{}}
	err := safefile.Decode(source, snapshotFormat, func(reader io.Reader) (err error) {
		stream := &messageReader{reader: reader}
		if err := stream.advance(); err != nil {
			return err
		} else if stream.kind != stateMessage {
			return fmt.Errorf("a snapshot starts with a message of kind %d, expected %d", stream.kind, stateMessage)
		}
		if staged.State, err = decodeShardState(stream.fields[0]); err != nil {
			return err
		}
		if err := accept(staged.State); err != nil {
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
			return fmt.Errorf("%w: with shard %d the store would hold %d records, and its limit is %d", memory.ErrExhausted, s.State.ID, count, limit)
		}
		return err
	})
}

// stageRecords leaves stream at the first message that is not a record.
func (s *StagedSnapshot) stageRecords(stream *messageReader) (err error) {
	if s.table, err = keydir.CreateTable(s.store.config.FS, s.store.getTablePath(s.tableID, entriesSuffix)); err != nil {
		return err
	}
	s.store.writer.mutex.Lock()
	s.store.writer.stagingStarts[s.tableID] = s.store.current.end.Segment
	s.store.writer.mutex.Unlock()
	var previous record.Key
	for err = stream.advance(); err == nil && stream.kind == recordMessage; {
		batch := s.store.NewBatch()
		for batch.staged = s; err == nil && stream.kind == recordMessage && batch.GetSize() < stagedBatchBytes; err = stream.advance() {
			key := stream.fields[0]
			if len(key) != record.KeySize || record.Key(key).Compare(previous) <= 0 || !s.State.Range.Contains(record.Key(key).Hash()) {
				return fmt.Errorf("snapshot key %x is out of order or outside shard %d", key, s.State.ID)
			}
			if _, err := record.DecodeRecord(stream.fields[1]); err != nil {
				return fmt.Errorf("snapshot record %x: %w", key, err)
			}
			previous = record.Key(key)
			target := batch.getWrite(previous)
			target.record, target.hasRecord = batch.copyValue(stream.fields[1]), true
			batch.SetEmbedding(previous, stream.fields[2])
			batch.SetPayload(previous, stream.fields[3])
		}
		if err == nil {
			err = batch.Commit()
		}
	}
	if err != nil {
		return err
	}
	return errors.Join(s.table.Finish(), s.table.Sync())
}

func (s *StagedSnapshot) addEdit(e *edit) error {
	s.logs = editChangeLogs(s.logs, e)
	for slot, size := range e.blobBytes {
		s.blobBytes[slot] += size
	}
	for _, change := range e.updates {
		if err := s.table.Add(keydir.Entry{Hash: change.hash, Location: change.next}); err != nil {
			return err
		}
	}
	return nil
}

// stageResults first makes the name of the table durable.
func (s *StagedSnapshot) stageResults(stream *messageReader) error {
	if err := safefile.SyncDirectory(s.store.config.FS, s.store.getPath(tablesName)); err != nil {
		return err
	}
	groups := listResultGroups(s.State)
	return safefile.Write(s.store.config.FS, s.store.getTablePath(s.tableID, resultsSuffix), resultsFormat, func(writer io.Writer) error {
		file := &messageWriter{writer: writer}
		return stream.visitResults(func(key resultstore.Key, value []byte) error {
			if !slices.Contains(groups, key.GetGroup()) {
				return fmt.Errorf("snapshot result %x is outside shard %d", key, s.State.ID)
			}
			return file.write(resultMessage, key[:], value)
		})
	})
}

// visitResults visits the current and all later messages, which must be results.
func (r *messageReader) visitResults(visit func(resultstore.Key, []byte) error) error {
	for r.kind != endOfStream {
		if r.kind != resultMessage || len(r.fields[0]) != len(resultstore.Key{}) {
			return fmt.Errorf("a snapshot has a message of kind %d with a key of %d bytes, expected a result", r.kind, len(r.fields[0]))
		}
		if err := visit(resultstore.Key(r.fields[0]), r.fields[1]); err != nil {
			return err
		}
		if err := r.advance(); err != nil {
			return err
		}
	}
	return nil
}

// Install replaces the shard's state and the records in its range, and adds its
// changes, atomically and durably. No other replica of the node may overlap that
// range. If the range has shrunk, the records outside it are deleted.
func (s *StagedSnapshot) Install() error {
	store := s.store
	store.ownershipMutex.Lock()
	defer store.ownershipMutex.Unlock()
	installed := install{s.State.ID, s.tableID, uint64(s.table.GetCount())}
	replaced := &replacement{ranges: []record.Range{s.State.Range}, table: s.table, blobBytes: s.blobBytes, onFinish: s.releaseSegments}
	batch := store.NewBatch()
	batch.edit = edit{replacedRanges: replaced.ranges, install: installed, blobBytes: maps.Clone(s.blobBytes), chunks: s.listChunks()}
	batch.SetState(s.State)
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

// loadInstalledResults replaces the saved results of a shard whose install is
// durable. Generations that it shares with another replica are closed, so they
// are already equal, and must stay readable.
func (s *Store) loadInstalledResults(installed install) error {
	states, err := s.listStatesAndUnpin(s.pinCurrent())
	if err != nil {
		return err
	}
	index := slices.IndexFunc(states, func(state *ShardState) bool { return state.ID == installed.shardID })
	if index < 0 {
		return fmt.Errorf("the installed shard %d has no state", installed.shardID)
	}
	groups := listResultGroups(states[index])
	if err := s.results.DeleteGroups(removeReferencedGroups(groups, slices.Delete(states, index, index+1))); err != nil {
		return err
	}
	return safefile.Read(s.config.FS, s.getTablePath(installed.tableID, resultsSuffix), resultsFormat, func(reader io.Reader) error {
		stream := &messageReader{reader: reader}
		if err := stream.advance(); err != nil {
			return err
		}
		return stream.visitResults(s.results.Restore)
	})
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
