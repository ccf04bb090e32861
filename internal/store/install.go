package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/failpoint"
	"github.com/lagbound/lagbound/internal/safefile"
)

const (
	stagedTableBytes = 8 << 20
	maxPairBytes     = 16 << 20
)

// StagedSnapshot is a received snapshot, in table files that are not yet part of
// the store.
type StagedSnapshot struct {
	State *ShardState
	store *Store
	paths []string
}

func (s *Store) getStagingDirectory() string {
	return s.config.FS.PathJoin(s.config.Directory, "staging")
}

// StageSnapshot reads a stream written by Snapshot.Encode. It calls accept with
// the shard's state before it stores anything. The caller must install or
// discard the result.
func (s *Store) StageSnapshot(source io.Reader, accept func(*ShardState) error) (*StagedSnapshot, error) {
	staged := &StagedSnapshot{store: s}
	err := safefile.Decode(source, snapshotFormat, func(reader io.Reader) (err error) {
		pairs := &pairReader{reader: reader}
		if err := pairs.advance(); err != nil {
			return err
		}
		if staged.State, err = decodeShardState(pairs.value); err != nil {
			return err
		}
		if err := accept(staged.State); err != nil {
			return err
		}
		return staged.writeTables(pairs)
	})
	if err != nil {
		staged.Discard()
		return nil, err
	}
	return staged, nil
}

func (s *StagedSnapshot) writeTables(pairs *pairReader) error {
	if err := pairs.advance(); err != nil {
		return err
	}
	for _, remaining := range listSpans(s.State) {
		for !bytes.Equal(remaining.start, remaining.end) {
			err := s.writeTable(func(writer *sstable.Writer) (err error) {
				remaining.start, err = copyPairs(writer, pairs, remaining)
				return err
			})
			if err != nil {
				return err
			}
		}
	}
	if pairs.key != nil {
		return fmt.Errorf("snapshot key %x is outside shard %d", pairs.key, s.State.ID)
	}
	return s.writeTable(func(writer *sstable.Writer) error {
		return writer.Set(newKey(stateTable, s.State.ID), s.State.encode())
	})
}

// copyPairs fills one table that replaces a prefix of keys, and returns the end
// of that prefix.
func copyPairs(writer *sstable.Writer, pairs *pairReader, keys span) ([]byte, error) {
	for size := 0; pairs.key != nil && bytes.Compare(pairs.key, keys.end) < 0; {
		if bytes.Compare(pairs.key, keys.start) < 0 {
			return nil, fmt.Errorf("snapshot key %x is out of order", pairs.key)
		}
		if size >= stagedTableBytes {
			keys.end = bytes.Clone(pairs.key)
			break
		}
		size += len(pairs.buffer)
		if err := errors.Join(writer.Set(pairs.key, pairs.value), pairs.advance()); err != nil {
			return nil, err
		}
	}
	return keys.end, writer.DeleteRange(keys.start, keys.end)
}

func (s *StagedSnapshot) writeTable(fill func(*sstable.Writer) error) error {
	fs := s.store.config.FS
	path := fs.PathJoin(s.store.getStagingDirectory(), fmt.Sprintf("%d.sst", s.store.stagingCount.Add(1)))
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	s.paths = append(s.paths, path)
	options := s.store.options.MakeWriterOptions(0, s.store.db.TableFormat())
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), options)
	return errors.Join(fill(writer), writer.Close())
}

// Install replaces the shard's state and the records in its range, atomically
// and durably. No other replica of the node may overlap that range. If the range
// has shrunk, the records outside it are deleted.
func (s *StagedSnapshot) Install() error {
	s.store.ownershipMutex.Lock()
	defer s.store.ownershipMutex.Unlock()
	failpoint.Reach("snapshot/before-ingest")
	if err := s.store.db.Ingest(context.Background(), s.paths); err != nil {
		return fmt.Errorf("install a snapshot of shard %d: %w", s.State.ID, classifyError(err))
	}
	s.paths = nil
	s.store.flushCount.Add(1)
	failpoint.Reach("snapshot/after-ingest")
	return s.store.deleteGarbageLocked(func(*ShardState) uint64 { return 0 })
}

// Discard removes the files that were not installed.
func (s *StagedSnapshot) Discard() {
	for _, path := range s.paths {
		if err := s.store.config.FS.Remove(path); err != nil {
			s.store.config.Logger.Warn("could not remove a staged table", "error", err)
		}
	}
	s.paths = nil
}

// pairReader holds the current pair of a snapshot stream. At the end of the
// stream, key is nil.
type pairReader struct {
	reader             io.Reader
	header             [8]byte
	buffer, key, value []byte
}

func (r *pairReader) advance() error {
	r.key, r.value = nil, nil
	if _, err := io.ReadFull(r.reader, r.header[:]); errors.Is(err, io.EOF) {
		return nil
	} else if err != nil {
		return err
	}
	keySize := int(binary.LittleEndian.Uint32(r.header[:]))
	size := keySize + int(binary.LittleEndian.Uint32(r.header[4:]))
	if keySize == 0 || size > maxPairBytes {
		return fmt.Errorf("a snapshot pair has %d bytes and a key of %d, expected a key and at most %d bytes", size, keySize, maxPairBytes)
	}
	r.buffer = slices.Grow(r.buffer[:0], size)[:size]
	r.key, r.value = r.buffer[:keySize], r.buffer[keySize:]
	_, err := io.ReadFull(r.reader, r.buffer)
	return err
}
