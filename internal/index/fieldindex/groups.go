package fieldindex

import (
	"math"

	"github.com/lagbound/lagbound/internal/base/record"
)

const groupCacheBits = 8

// GroupReader returns the groups of rows. It is valid for as long as its Matcher.
type GroupReader struct {
	column *column
	// cache holds the groups of recent nonzero codes, as of dictionaryEpoch.
	cache [1 << groupCacheBits]struct {
		code  uint64
		group record.Group
	}
	dictionaryEpoch uint64
	codes           [filterBatchSize]uint64
	buffer          keywordBuffer
}

// NewGroupReader returns a reader for a keyword or int64 field.
func (m *Matcher) NewGroupReader(field record.FieldID) (*GroupReader, error) {
	c, err := m.requireSingleValues(field)
	if err != nil {
		return nil, err
	}
	return &GroupReader{column: c}, nil
}

// AppendGroups appends the group of each of rows.
func (r *GroupReader) AppendGroups(groups []record.Group, rows []uint32) []record.Group {
	if d := r.column.dictionary; d != nil && d.epoch != r.dictionaryEpoch {
		clear(r.cache[:])
		r.dictionaryEpoch = d.epoch
	}
	for start := 0; start < len(rows); start += filterBatchSize {
		batch := rows[start:min(len(rows), start+filterBatchSize)]
		r.column.gatherCodes(batch, r.codes[:])
		for i, code := range r.codes[:len(batch)] {
			cached := &r.cache[code*goldenRatio64>>(64-groupCacheBits)]
			if cached.code != code || code == 0 {
				cached.code, cached.group = code, record.NewGroup(r.column.getValue(batch[i], &r.buffer))
			}
			groups = append(groups, cached.group)
		}
	}
	return groups
}

// GetMaxGroupCount returns a bound on the number of groups. There is none if a row has no value.
func (r *GroupReader) GetMaxGroupCount() int {
	if c := r.column; c.dictionary != nil && c.index.entryCount == c.index.table.GetRowCount() {
		return c.dictionary.keywordCount
	}
	return math.MaxInt
}
