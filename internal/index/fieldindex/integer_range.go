package fieldindex

import (
	"math"

	"github.com/lagbound/lagbound/internal/base/record"
)

// ComputeIntegerRange returns the lowest and the highest value that rows have in an Int64 column. If none has one, or
// the field has no such column, minValue exceeds maxValue.
func (t *Table) ComputeIntegerRange(field record.FieldID, rows []uint32) (minValue, maxValue int64) {
	minCode, maxCode := uint64(math.MaxUint64), uint64(0)
	if c, err := t.findColumn(field); err == nil && c.codes != nil {
		for _, row := range rows {
			if stored := c.get(row); stored.isPresent {
				minCode, maxCode = min(minCode, stored.code), max(maxCode, stored.code)
			}
		}
	}
	return decodeInt64(minCode), decodeInt64(maxCode)
}
