package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/storage/resultstore"
)

const (
	markerTableTag = 0x85
	// markerGenerationBit is set in the Number of a generation of markers, and in none of saved results.
	markerGenerationBit = 1 << 63
)

// DeleteMarker keeps the source version of an id without a record. A record with that id takes precedence.
// Markers share the store of saved results, so they take no memory. See journal/source-versions.md.
type DeleteMarker struct {
	ID            []byte
	SourceVersion uint64
	// DeletedAtMillis is a value of ShardState.ClockMillis.
	DeletedAtMillis uint64
}

// encode returns the value that is stored under the marker's record.Key in a generation.
func (m DeleteMarker) encode() []byte {
	buffer := make([]byte, 0, len(m.ID)+2*binary.MaxVarintLen64)
	return append(wire.AppendUvarints(buffer, m.SourceVersion, m.DeletedAtMillis), m.ID...)
}

// DecodeDeleteMarker is the inverse of encode. The result aliases value.
func DecodeDeleteMarker(value []byte) (DeleteMarker, error) {
	decoder := wire.NewDecoder(value)
	marker := DeleteMarker{SourceVersion: decoder.ReadUvarint(), DeletedAtMillis: decoder.ReadUvarint()}
	if marker.ID = decoder.Remaining(); decoder.Err() != nil {
		return DeleteMarker{}, fmt.Errorf("%w: the delete marker %x is malformed", ErrCorrupt, value)
	}
	return marker, nil
}

// MarkerGeneration is a group of delete markers whose disk space is freed together.
type MarkerGeneration struct {
	Generation
	// LastHash ended the shard's range when the generation opened. A split therefore closes it, and both halves read it.
	LastHash uint64
	// WrittenAtMillis is the latest DeletedAtMillis of its markers.
	WrittenAtMillis  uint64
	MaxSourceVersion uint64
	// Checksum sums the hashes of all markers that were written to it, and is part of the replica's digest.
	Checksum uint64
}

// MarkerTable describes the delete markers of a shard. It is zero until the shard stores a source version.
type MarkerTable struct {
	// HasSourceVersions stays set once a record or a marker has had a source version.
	HasSourceVersions bool
	// RetentionMillis is the last one that a leader has logged.
	RetentionMillis uint64
	// OpenedCount numbers the generations.
	OpenedCount uint64
	// Generations is oldest first. A marker replaces those of its key in earlier generations.
	Generations []MarkerGeneration
}

// HasExpired reports whether the retention of a marker from deletedAtMillis has ended.
func (s *ShardState) HasExpired(deletedAtMillis uint64) bool {
	return s.ClockMillis-deletedAtMillis >= s.Markers.RetentionMillis
}

// RecordMarker returns a marker from the current ClockMillis, and the generation in which to store it.
// A generation stays open for one retention, so a lookup reads two of them, and one more for each recent split.
func (s *ShardState) RecordMarker(id []byte, sourceVersion uint64) (_ Generation, encoded []byte) {
	table := &s.Markers
	if last := len(table.Generations) - 1; last < 0 || table.Generations[last].ShardID != s.ID ||
		table.Generations[last].LastHash != s.Range.Last || s.HasExpired(table.Generations[last].OpenedAtMillis) {
		table.OpenedCount++
		table.Generations = append(table.Generations, MarkerGeneration{
			Generation: Generation{s.ID, markerGenerationBit | table.OpenedCount, s.ClockMillis}, LastHash: s.Range.Last,
		})
	}
	open := &table.Generations[len(table.Generations)-1]
	open.MaxSourceVersion = max(open.MaxSourceVersion, sourceVersion)
	encoded = DeleteMarker{ID: id, SourceVersion: sourceVersion, DeletedAtMillis: s.ClockMillis}.encode()
	open.WrittenAtMillis, open.Checksum = s.ClockMillis, open.Checksum+xxhash.Sum64(encoded)
	return open.Generation, encoded
}

// DropExpiredMarkers removes the generations in which every marker has expired.
func (s *ShardState) DropExpiredMarkers() {
	for table := &s.Markers; len(table.Generations) > 0 && s.HasExpired(table.Generations[0].WrittenAtMillis); {
		table.Generations = table.Generations[1:]
	}
}

// Append appends nothing for a shard that has stored no source version, which release 0.5.0 requires.
func (t *MarkerTable) Append(buffer []byte) []byte {
	if !t.HasSourceVersions {
		return buffer
	}
	buffer = wire.AppendUvarints(append(buffer, markerTableTag), t.RetentionMillis, t.OpenedCount)
	return appendList(buffer, t.Generations, func(buffer []byte, g MarkerGeneration) []byte {
		return wire.AppendUvarints(buffer, g.ShardID, g.Number, g.OpenedAtMillis, g.LastHash, g.WrittenAtMillis,
			g.MaxSourceVersion, g.Checksum)
	})
}

func readMarkerTable(d *wire.Decoder) MarkerTable {
	if !skipTag(d, markerTableTag) {
		return MarkerTable{}
	}
	table := MarkerTable{HasSourceVersions: true, RetentionMillis: d.ReadUvarint(), OpenedCount: d.ReadUvarint()}
	table.Generations = readList(d, nil, func() MarkerGeneration {
		generation := Generation{d.ReadUvarint(), d.ReadUvarint(), d.ReadUvarint()}
		return MarkerGeneration{generation, d.ReadUvarint(), d.ReadUvarint(), d.ReadUvarint(), d.ReadUvarint()}
	})
	return table
}

// getSpan returns the keys of the generation's markers in keyRange.
func (g MarkerGeneration) getSpan(keyRange record.Range) resultstore.Span {
	var first record.Key
	binary.BigEndian.PutUint64(first[:], keyRange.First)
	return resultstore.Span{First: g.getResultKey(first), Last: g.getResultKey(keyRange.GetLastKey())}
}

// KeyedMarker is a DeleteMarker with the key of its id.
type KeyedMarker struct {
	Key record.Key
	DeleteMarker
}

// ListMarkers returns, in key order, all unexpired markers in keyRange whose keys are above after and at most last.
// It reads at most limit markers of each generation. last is the last key of keyRange unless that limit applied.
func (s *Snapshot) ListMarkers(
	keyRange record.Range, after record.Key, limit int,
) (markers []KeyedMarker, last record.Key, err error) {
	last, keyRange.First = keyRange.GetLastKey(), max(keyRange.First, after.Hash())
	latest := map[record.Key]DeleteMarker{}
	for _, generation := range s.State.Markers.Generations {
		count := 0
		err := s.results.ScanSpan(generation.getSpan(keyRange), func(stored resultstore.Key, value []byte) (bool, error) {
			key := record.Key(stored[len(resultstore.Group{}):])
			if key.Compare(after) <= 0 || key.Compare(last) > 0 {
				return key.Compare(last) <= 0, nil
			}
			marker, err := DecodeDeleteMarker(bytes.Clone(value))
			latest[key] = marker
			if count++; count == limit {
				last = key
			}
			return count < limit, err
		})
		if err != nil {
			return nil, last, err
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(latest), record.Key.Compare) {
		if marker := latest[key]; key.Compare(last) <= 0 && !s.State.HasExpired(marker.DeletedAtMillis) {
			markers = append(markers, KeyedMarker{key, marker})
		}
	}
	return markers, last, nil
}
