package textindex

import (
	"math"
	"sync"
)

// ValueRange holds the lowest and the highest value of a column among some rows.
type ValueRange struct{ Min, Max int64 }

// EmptyRange is the range of rows that all lack a value.
var EmptyRange = ValueRange{math.MaxInt64, math.MinInt64}

// Unite returns the smallest range that contains both.
func (r ValueRange) Unite(other ValueRange) ValueRange {
	return ValueRange{min(r.Min, other.Min), max(r.Max, other.Max)}
}

// Column is an input of boosts. The index keeps its range in each segment from the first search that needs it, and a
// search skips the segments in which no boost is high enough.
type Column interface {
	// GetID returns a number that no other column has ever had.
	GetID() uint64
	// ComputeRange is called under the lock.
	ComputeRange(rows []uint32) ValueRange
}

type columnRange struct {
	columnID uint64
	values   ValueRange
}

// rangeCache holds the ranges of a segment. Its mutex orders the readers, which share the lock.
type rangeCache struct {
	mutex   sync.Mutex
	columns []columnRange
}

func (c *rangeCache) findRange(columnID uint64) *ValueRange {
	for i := range c.columns {
		if c.columns[i].columnID == columnID {
			return &c.columns[i].values
		}
	}
	return nil
}

// getRange computes a range that is not cached only if mayCompute.
func (s *segment) getRange(column Column, mayCompute bool) (values ValueRange, isKnown bool) {
	s.ranges.mutex.Lock()
	defer s.ranges.mutex.Unlock()
	if cached := s.ranges.findRange(column.GetID()); cached != nil {
		return *cached, true
	}
	if !mayCompute {
		return ValueRange{}, false
	}
	values = column.ComputeRange(s.AppendLiveRows(make([]uint32, 0, s.GetLiveCount()), s.GetLiveBitmap()))
	s.ranges.columns = append(s.ranges.columns, columnRange{column.GetID(), values})
	return values, true
}

// WidenRanges must follow each edit of a column's values, under the same hold of the exclusive lock.
func (x *Index) WidenRanges(column Column, rows []uint32) {
	columnID := column.GetID()
	for i, row := range rows {
		if slot := x.rows.Items[row].slot; slot != 0 {
			if cached := x.slots[slot].ranges.findRange(columnID); cached != nil {
				*cached = cached.Unite(column.ComputeRange(rows[i : i+1]))
			}
		}
	}
}
