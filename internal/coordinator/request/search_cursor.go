package request

import (
	"encoding/binary"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
)

const (
	// maxSearchDepth is the number of records after which a search has no further page.
	maxSearchDepth = record.MaxResultCount
)

// SearchCursor lists the records of a search's earlier pages. No position could replace the list, because
// an edit moves a record, and an approximate search finds some records late. It is nil on the first page.
//
// Its token holds the search's fingerprint and each record's key.
// With group_by, it also holds the seed and each record's group.
// Before the records it has what the first page has looked up: the resolution of each text query, and the embedding of
// like_id. Later pages therefore survive new term statistics, and the sale of that listing.
type SearchCursor struct {
	// encodedRecords is the end of the token's content.
	encodedRecords []byte
	// keys is sorted.
	keys        []record.Key
	groupCounts map[record.Group]int
	groupLimit  int
}

// GetDepth returns the number of records.
func (c *SearchCursor) GetDepth() int {
	if c == nil {
		return 0
	}
	return len(c.keys)
}

// CountRecords returns the number of records in ranges, which are disjoint.
func (c *SearchCursor) CountRecords(ranges []record.Range) (count int) {
	if c == nil {
		return 0
	}
	for _, keyRange := range ranges {
		start := sort.Search(len(c.keys), func(i int) bool { return c.keys[i].Hash() >= keyRange.First })
		for ; start < len(c.keys) && c.keys[start].Hash() <= keyRange.Last; start++ {
			count++
		}
	}
	return count
}

// GetGroupCount returns the number of records in group.
func (c *SearchCursor) GetGroupCount(group record.Group) int {
	if c == nil {
		return 0
	}
	return c.groupCounts[group]
}

// Excludes reports whether the earlier pages hold the record with key, or the limit of its group.
func (c *SearchCursor) Excludes(key record.Key, group record.Group) bool {
	if c == nil {
		return false
	}
	_, isReturned := slices.BinarySearchFunc(c.keys, key, record.Key.Compare)
	return isReturned || group != record.NoGroup && c.groupCounts[group] >= c.groupLimit
}

// SkipRecords returns the search for the rest of a page that has records so far. It has no cursor of its own to encode.
func (s *Search) SkipRecords(records iter.Seq2[record.Key, record.Group]) *Search {
	rest := *s
	rest.Cursor = &SearchCursor{groupCounts: map[record.Group]int{}}
	if s.Cursor != nil {
		rest.Cursor.keys = slices.Clone(s.Cursor.keys)
		maps.Copy(rest.Cursor.groupCounts, s.Cursor.groupCounts)
	}
	if s.Grouping != nil {
		rest.Cursor.groupLimit = s.Grouping.Limit
	}
	for key, group := range records {
		rest.Cursor.keys = append(rest.Cursor.keys, key)
		rest.Cursor.groupCounts[group]++
		rest.K--
	}
	slices.SortFunc(rest.Cursor.keys, record.Key.Compare)
	return &rest
}

// parseGroupBy chooses a new seed, which the cursor of a later page replaces.
func parseGroupBy(schema *record.Schema, message *lagboundv1.GroupBy) (grouping *record.Grouping, _ error) {
	if message == nil {
		return grouping, nil
	}
	field, err := findIndexedField(schema, "group_by.field", message.Field)
	if err != nil {
		return nil, err
	}
	if field.Type != record.Keyword && field.Type != record.Int64 {
		return nil, newInvalidError("group_by.field names the %s field %q, expected a field with one value",
			field.Type, field.Name)
	}
	limit, err := parseCount("group_by.limit", message.Limit, 1, record.MaxResultCount)
	return &record.Grouping{Field: field.ID, Limit: limit, Seed: rand.Uint64() | 1}, err
}

// computeFingerprint hashes what must stay the same from page to page.
func (s *Search) computeFingerprint() uint64 {
	header := binary.BigEndian.AppendUint64(make([]byte, 0, 32), xxhash.Sum64(s.Embedding))
	header = binary.BigEndian.AppendUint64(header, xxhash.Sum64String(s.LikeID))
	header = binary.BigEndian.AppendUint64(header, xxhash.Sum64(s.EncodedFilter))
	if s.Using.PartID != record.EmbeddingPart {
		header = binary.AppendUvarint(header, uint64(s.Using.PartID))
	}
	if s.Grouping != nil {
		header = binary.BigEndian.AppendUint16(header, uint16(s.Grouping.Field))
		header = binary.BigEndian.AppendUint16(header, uint16(s.Grouping.Limit))
	}
	return xxhash.Sum64(s.TextFilter.appendIdentity(s.Text.appendIdentity(header, "text"), lagboundv1.TextKey))
}

// EncodeCursor returns the text that continues s after a full page, or "" at the maximum depth.
func (s *Search) EncodeCursor(page iter.Seq2[record.Key, record.Group]) string {
	depth := s.Cursor.GetDepth() + s.K
	if depth >= maxSearchDepth {
		return ""
	}
	content := binary.BigEndian.AppendUint64(make([]byte, 0, 8+16*depth), s.fingerprint)
	if s.Grouping != nil {
		content = binary.BigEndian.AppendUint64(content, s.Grouping.Seed)
	}
	content = s.TextFilter.appendResolution(s.Text.appendResolution(content))
	format := byte(searchCursorFormat)
	if s.LikeID != "" {
		format, content = exampleSearchCursorFormat, wire.AppendBytes(content, s.Embedding)
	}
	if s.Cursor != nil {
		content = append(content, s.Cursor.encodedRecords...)
	}
	for key, group := range page {
		content = append(content, key[:]...)
		if s.Grouping != nil {
			content = binary.BigEndian.AppendUint64(content, uint64(group))
		}
	}
	return encodeToken(format, s.clusterID, content)
}

// readLookups reads what follows the fingerprint of a cursor, up to its records.
func (s *Search) readLookups(schema *record.Schema, decoder *wire.Decoder, format byte) {
	if s.Grouping != nil {
		s.Grouping.Seed = decoder.ReadUint64()
	}
	s.Text.readResolution(schema, decoder)
	s.TextFilter.readResolution(schema, decoder)
	if format == exampleSearchCursorFormat {
		values := record.Embedding(decoder.ReadBytes()).Decode(nil)
		if s.Embedding = s.Embedding.AppendValues(values); validateEmbedding(s.Using, values, false) != nil {
			decoder.Fail()
		}
	}
}

func (s *Search) decodeCursor(schema *record.Schema, text string) (*SearchCursor, error) {
	if len(text) > maxCursorBytes {
		return nil, newTooLargeError("cursor", len(text), maxCursorBytes)
	}
	format := byte(searchCursorFormat)
	if hasTokenFormat(text, exampleSearchCursorFormat) {
		format = exampleSearchCursorFormat
	}
	var fingerprint uint64
	cursor := &SearchCursor{}
	err := decodeToken(format, s.clusterID, text, func(decoder *wire.Decoder) {
		if fingerprint = decoder.ReadUint64(); fingerprint == s.fingerprint {
			s.readLookups(schema, decoder, format)
		}
		cursor.encodedRecords = decoder.ReadFixed(uint64(len(decoder.Remaining())))
	})
	if err != nil {
		return nil, err
	}
	if fingerprint != s.fingerprint {
		return nil, newInvalidError("cursor %.32q belongs to another embedding, "+
			"like_id, text, filter or group_by, expected those of the first page", text)
	}
	if s.Grouping != nil {
		cursor.groupCounts, cursor.groupLimit = map[record.Group]int{}, s.Grouping.Limit
	}
	decoder := wire.NewDecoder(cursor.encodedRecords)
	for decoder.HasMore() {
		var key record.Key
		copy(key[:], decoder.ReadFixed(record.KeySize))
		cursor.keys = append(cursor.keys, key)
		if s.Grouping != nil {
			cursor.groupCounts[record.Group(decoder.ReadUint64())]++
		}
	}
	if decoder.Err() != nil || len(cursor.keys) >= maxSearchDepth {
		return nil, newMalformedCursorError(text)
	}
	slices.SortFunc(cursor.keys, record.Key.Compare)
	return cursor, nil
}
