package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/storage/keydir"
	"github.com/lagbound/lagbound/internal/storage/resultstore"
)

// Snapshot is one shard at one log index. Its directory entries are in a file, so
// unlike a View it may stay open for a long scan. It keeps overwritten data on disk.
// It holds a descriptor only during FinishOpening and WithView.
type Snapshot struct {
	State   *ShardState
	store   *Store
	pin     *pin
	results *resultstore.Snapshot
	tableID uint64
	// table is closed once it is written. Each view opens a copy.
	table *keydir.Table
	// tableFS is Config.BulkFS, or is in memory and has reservedBytes of Config.TableBudget.
	tableFS       vfs.FS
	reservedBytes int64
	isClosed      atomic.Bool
	// writeTable creates table at its first call. Reads report its error instead of
	// OpenSnapshot, whose caller may be applying a command that cannot fail.
	writeTable func() error
	// versionNumber is the number of the version that the snapshot shows.
	versionNumber  uint64
	hasWrongDigest bool
}

// OpenSnapshot returns the current content of a shard. The caller must close it.
func (s *Store) OpenSnapshot(shardID uint64) (*Snapshot, error) {
	snapshot, err := s.BeginSnapshot(shardID)
	if err == nil {
		snapshot.FinishOpening()
	}
	return snapshot, err
}

// BeginSnapshot is the part of OpenSnapshot that takes constant time. The snapshot
// holds a View until FinishOpening, which the caller must start soon.
func (s *Store) BeginSnapshot(shardID uint64) (*Snapshot, error) {
	snapshot := &Snapshot{store: s, tableID: s.tableCount.Add(1)}
	s.ownershipMutex.Lock()
	if err := s.lockOutsideGroup(); err != nil {
		s.ownershipMutex.Unlock()
		return nil, err
	}
	s.writer.mutex.Lock()
	pinned, state, err := s.pinShard(shardID)
	if err == nil {
		snapshot.State, snapshot.results = state, s.results.OpenSnapshot(listResultGroups(state))
	}
	s.writer.mutex.Unlock()
	s.flusher.group.mutex.Unlock()
	s.ownershipMutex.Unlock()
	if err != nil {
		return nil, err
	}
	view := s.newView(pinned)
	snapshot.pin = s.pins.add(&pin{
		version: version{end: view.pin.end, states: view.pin.states, logs: view.pin.logs}, isDetached: true,
	})
	snapshot.versionNumber = view.pin.number
	snapshot.writeTable = sync.OnceValue(func() error { return view.readAndClose(snapshot.copyEntries) })
	return snapshot, nil
}

// FinishOpening copies the directory entries to a file. It may run concurrently with the other methods, which wait for it.
func (s *Snapshot) FinishOpening() { _ = s.writeTable() }

// createTable lets a node that can create no file still serve a backup or another replica.
func (s *Snapshot) createTable() (err error) {
	path, budget := s.store.getTablePath(s.tableID, entriesSuffix), s.store.config.TableBudget
	s.tableFS = s.store.config.BulkFS
	if s.table, err = keydir.CreateTable(s.tableFS, path); !safefile.IsOutOfSpace(err) || budget == nil {
		return err
	}
	byteCount := 2 * keydir.EntryBytes * int64(s.State.RecordCount) // A file in memory grows by copies.
	if budget.Used()+byteCount > budget.Limit()/2 || budget.TryReserve(byteCount) != nil {
		return fmt.Errorf("%w, and the node cannot spare %d bytes of memory instead", err, byteCount)
	}
	s.tableFS, s.reservedBytes = vfs.NewMem(), byteCount
	s.table, err = keydir.CreateTable(s.tableFS, entriesSuffix)
	return err
}

func (s *Snapshot) copyEntries(view *View) (err error) {
	if s.isClosed.Load() {
		return fs.ErrClosed
	}
	if err := s.createTable(); err != nil {
		return err
	}
	err = view.scanEntries(s.State.Range, func(entries []keydir.Entry) (bool, error) {
		for _, entry := range entries {
			if err := s.table.Add(entry); err != nil {
				return false, err
			}
		}
		return true, nil
	})
	return errors.Join(err, s.table.Finish(), s.table.Close())
}

// WithView calls read with a new view of the snapshot, and closes the view. The
// view has only the records in the shard's range, and may stay open for long.
func (s *Snapshot) WithView(read func(*View) error) error {
	if err := s.writeTable(); err != nil {
		return fmt.Errorf("open a snapshot of shard %d: %w", s.State.ID, err)
	}
	table, err := s.table.OpenCopy(s.tableFS)
	if err != nil {
		return fmt.Errorf("read a snapshot of shard %d: %w", s.State.ID, err)
	}
	defer func() { s.store.logCleanupError(table.Close()) }()
	view := s.store.newView(&pin{version: s.pin.version})
	view.snapshot, view.table = s, table
	return view.readAndClose(read)
}

// Close frees the snapshot.
func (s *Snapshot) Close() error {
	wasClosed := s.isClosed.Swap(true)
	s.FinishOpening()
	if s.reservedBytes > 0 && !wasClosed {
		s.store.config.TableBudget.Release(s.reservedBytes)
	}
	s.store.pins.remove(s.pin)
	if s.table != nil {
		s.store.removeTableFiles(s.tableID)
	}
	return s.results.Close()
}

// Encode writes the stream that StageSnapshot reads.
func (s *Snapshot) Encode(destination io.Writer) error {
	return safefile.Encode(destination, snapshotFormat, func(writer io.Writer) error {
		stream := &messageWriter{writer: writer}
		if err := stream.write(stateMessage, s.State.encode()); err != nil {
			return err
		}
		size := s.store.EstimateLiveBytes(s.State.RecordCount)
		for _, span := range s.State.listResultSpans() {
			spanBytes, err := s.store.results.EstimateSpanBytes(span)
			if size += spanBytes; err != nil {
				return err
			}
		}
		if err := stream.write(sizeMessage, binary.AppendUvarint(nil, size)); err != nil {
			return err
		}
		if err := s.scanRecords(stream.writeRecord); err != nil {
			return err
		}
		if err := s.WithView(func(view *View) error { return s.encodeChanges(view, stream) }); err != nil {
			return err
		}
		return s.encodeResults(stream)
	})
}

func (s *Snapshot) encodeResults(stream *messageWriter) error {
	writeResult := func(key resultstore.Key, value []byte) (bool, error) {
		return true, stream.write(resultMessage, key[:], value)
	}
	for _, span := range s.State.listResultSpans() {
		if err := s.results.ScanSpan(span, writeResult); err != nil {
			return err
		}
	}
	return nil
}

// scanRecords visits each item with the values of its parts.
func (s *Snapshot) scanRecords(visit func(*item, *partValues) error) error {
	var values partValues
	return s.WithView(func(view *View) error {
		return s.scanAndCorrectDigest(view, SelectAllParts, func(stored *item) error {
			if err := view.readParts(&values, stored, SelectAllParts); err != nil {
				return err
			}
			return visit(stored, &values)
		})
	})
}
