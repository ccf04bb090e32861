package textindex

import (
	"math"
	"sync"

	"github.com/lagbound/lagbound/internal/base/record"
)

// ValueRange holds the lowest and the highest value of a column among some rows.
type ValueRange struct{ Min, Max int64 }

// EmptyRange is the range of rows that all lack a value.
var EmptyRange = ValueRange{math.MaxInt64, math.MinInt64}

// Unite returns the smallest range that contains both.
func (r ValueRange) Unite(other ValueRange) ValueRange {
	return ValueRange{min(r.Min, other.Min), max(r.Max, other.Max)}
}

type columnRange struct {
	field  record.FieldID
	values ValueRange
}

// rangeCache holds the ranges of the boosts' columns in a segment, each from the first search that needs it. With them,
// a search skips the segments in which no boost is high enough. Its mutex orders the readers, which share the lock.
type rangeCache struct {
	mutex   sync.Mutex
	columns []columnRange
}

// getRange computes a range that is not cached only if mayCompute.
func (x *Index) getRange(owner *segment, field record.FieldID, mayCompute bool) (values ValueRange, isKnown bool) {
	owner.ranges.mutex.Lock()
	defer owner.ranges.mutex.Unlock()
	for _, cached := range owner.ranges.columns {
		if cached.field == field {
			return cached.values, true
		}
	}
	if !mayCompute {
		return ValueRange{}, false
	}
	rows := owner.AppendLiveRows(make([]uint32, 0, owner.GetLiveCount()), owner.GetLiveBitmap())
	values = x.config.Table.ComputeRange(field, rows)
	owner.ranges.columns = append(owner.ranges.columns, columnRange{field, values})
	x.rangedFields.Or(uint64(record.NewFieldSet(field)))
	return values, true
}

// WidenRanges must follow each edit of a row's columns, under the same hold of the exclusive lock.
func (x *Index) WidenRanges(row uint32, changedFields record.FieldSet) {
	if uint64(changedFields)&x.rangedFields.Load() == 0 || x.rows.Items[row].slot == 0 {
		return
	}
	columns := x.slots[x.rows.Items[row].slot].ranges.columns
	for i, cached := range columns {
		if changedFields.Contains(cached.field) {
			columns[i].values = cached.values.Unite(x.config.Table.ComputeRange(cached.field, []uint32{row}))
		}
	}
}
