package fieldindex

import (
	"fmt"

	"github.com/lagbound/lagbound/internal/base/record"
)

// IntegerReader reads an Int64 column. It is valid for as long as its Matcher.
type IntegerReader struct{ column *column }

// NewIntegerReader returns ErrNotIndexed for a field that has no column.
func (m *Matcher) NewIntegerReader(field record.FieldID) (IntegerReader, error) {
	c, err := m.requireColumn(field)
	if err == nil && c.codes == nil {
		err = fmt.Errorf("field %q has type %s, expected int64", c.field.Name, c.field.Type)
	}
	return IntegerReader{c}, err
}

// GatherValues reads the values of rows in a loop whose cache misses overlap.
func (r IntegerReader) GatherValues(rows []uint32, values []int64, isPresent []bool) {
	codes, values, isPresent := r.column.codes.Items, values[:len(rows)], isPresent[:len(rows)]
	for i, row := range rows {
		values[i], isPresent[i] = decodeInt64(codes[row]), codes[row] != 0
	}
	for i := 0; r.column.usesMinimumRows && i < len(rows); i++ {
		isPresent[i] = isPresent[i] || r.column.minimumRows.contains(rows[i])
	}
}
