package fieldindex

import (
	"math"

	"github.com/lagbound/lagbound/internal/base/record"
)

const groupCacheBits = 8

// GroupReader returns the groups of rows. It is valid for as long as its Matcher.
type GroupReader struct {
	column *column
	seed   uint64
	// cache holds the groups of recent nonzero codes, as of dictionaryEpoch.
	cache [1 << groupCacheBits]struct {
		code  uint64
		group record.Group
	}
	dictionaryEpoch uint64
	maxGroupCount   int
	codes           [filterBatchSize]uint64
	buffer          keywordBuffer
}

// NewGroupReader returns a reader for a keyword or int64 field.
func (m *Matcher) NewGroupReader(field record.FieldID, seed uint64) (*GroupReader, error) {
	c, err := m.requireSingleValues(field)
	if err != nil {
		return nil, err
	}
	r := &GroupReader{column: c, seed: seed, maxGroupCount: math.MaxInt}
	if d := c.dictionary; d != nil && c.index.entryCount == c.index.table.GetRowCount() {
		r.maxGroupCount, r.dictionaryEpoch = d.keywordCount, d.epoch
	}
	return r, nil
}

// AppendGroups appends the group of each of rows.
func (r *GroupReader) AppendGroups(groups []record.Group, rows []uint32) []record.Group {
	if d := r.column.dictionary; d != nil && d.epoch != r.dictionaryEpoch {
		clear(r.cache[:])
		r.dictionaryEpoch, r.maxGroupCount = d.epoch, math.MaxInt
	}
	for start := 0; start < len(rows); start += filterBatchSize {
		batch := rows[start:min(len(rows), start+filterBatchSize)]
		r.column.gatherCodes(batch, r.codes[:])
		for i, code := range r.codes[:len(batch)] {
			cached := &r.cache[code*goldenRatio64>>(64-groupCacheBits)]
			if cached.code != code || code == 0 {
				cached.code, cached.group = code, record.NewGroup(r.column.getValue(batch[i], &r.buffer), r.seed)
			}
			groups = append(groups, cached.group)
		}
	}
	return groups
}

// GetMaxGroupCount returns a bound on the groups that the rows had at the start, together with those that AppendGroups
// has returned. There is none if a row had no value, or once the keywords have changed.
func (r *GroupReader) GetMaxGroupCount() int { return r.maxGroupCount }

// ExtendMaxGroupCount makes that bound cover the groups of earlier, a reader of the same field that may be closed.
func (r *GroupReader) ExtendMaxGroupCount(earlier *GroupReader) {
	if r.dictionaryEpoch != earlier.dictionaryEpoch || r.maxGroupCount != earlier.maxGroupCount {
		r.ClearMaxGroupCount()
	}
}

// ClearMaxGroupCount removes that bound, which does not cover the groups of another reader.
func (r *GroupReader) ClearMaxGroupCount() { r.maxGroupCount = math.MaxInt }
