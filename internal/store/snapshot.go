package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lagbound/lagbound/internal/safefile"
)

// sliceBytes bounds what a long scan reads through one View.
const sliceBytes = 1 << 20

// A snapshot stream is a sequence of pairs in key order, after a first pair that
// holds the ShardState. A pair is two little-endian uint32 lengths, a Pebble key
// and its value.
var snapshotFormat = safefile.Format{Name: "shard-snapshot", Version: 1}

// Snapshot is one shard at one log index. Unlike a View it holds no memory, so
// it may stay open for a long scan.
type Snapshot struct {
	State    *ShardState
	snapshot *pebble.Snapshot
}

// OpenSnapshot returns the current content of a shard. The caller must close it.
func (s *Store) OpenSnapshot(shardID uint64) (*Snapshot, error) {
	snapshot := &Snapshot{snapshot: s.db.NewSnapshot()}
	err := snapshot.WithView(func(view *View) (err error) {
		if snapshot.State, err = view.GetState(shardID); err == nil && snapshot.State == nil {
			return errors.New("the node has no replica of the shard")
		}
		return err
	})
	if err != nil {
		return nil, errors.Join(err, snapshot.Close())
	}
	return snapshot, nil
}

// WithView calls read with a new view of the snapshot, and closes the view.
func (s *Snapshot) WithView(read func(*View) error) error {
	return withView(s.snapshot, pebble.IterOptions{}, read)
}

// Close frees the snapshot.
func (s *Snapshot) Close() error { return s.snapshot.Close() }

// listSpans returns the spans that a snapshot holds, in key order.
func listSpans(state *ShardState) []span {
	spans := listRecordSpans(state.Range)
	for _, generation := range state.Generations {
		spans = append(spans, newGenerationSpan(generation))
	}
	slices.SortFunc(spans, func(a, b span) int { return bytes.Compare(a.start, b.start) })
	return spans
}

func appendPair(buffer, key, value []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(key)))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(value)))
	return append(append(buffer, key...), value...)
}

// Encode writes the stream that StageSnapshot reads.
func (s *Snapshot) Encode(destination io.Writer) error { return s.encode(destination, s.State) }

// ComputeChecksum returns a digest that is equal on replicas with equal content.
func (s *Snapshot) ComputeChecksum() ([]byte, error) {
	state := s.State.Clone()
	state.Raft = nil
	digest := sha256.New()
	err := s.encode(digest, state)
	return digest.Sum(nil), err
}

func (s *Snapshot) encode(destination io.Writer, state *ShardState) error {
	return safefile.Encode(destination, snapshotFormat, func(writer io.Writer) error {
		buffer := appendPair(nil, newKey(stateTable, state.ID), state.encode())
		for _, remaining := range listSpans(state) {
			for isFull := true; isFull; buffer = buffer[:0] {
				isFull = false
				err := s.WithView(func(view *View) error {
					return view.scan(remaining, func(key, value []byte) (bool, error) {
						buffer = appendPair(buffer, key, value)
						if isFull = len(buffer) >= sliceBytes; isFull {
							remaining.start = append(bytes.Clone(key), 0)
						}
						return !isFull, nil
					})
				})
				if err != nil {
					return err
				}
				if _, err := writer.Write(buffer); err != nil {
					return err
				}
			}
		}
		return nil
	})
}
