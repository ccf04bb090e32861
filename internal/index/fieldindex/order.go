package fieldindex

import (
	"bytes"
	"math"
	"runtime"

	"github.com/lagbound/lagbound/internal/base/record"
)

// Order is a record.Order bound to a table. It is valid as long as the matcher
// that created it refreshes without an error.
type Order struct {
	record.Order
	table  *Table
	column *column // nil for key order
	buffer keywordBuffer
}

// NewOrder returns ErrNotIndexed for an order on a field that has no column.
func (m *Matcher) NewOrder(order record.Order) (*Order, error) {
	bound := &Order{Order: order, table: m.table}
	var err error
	if order.HasField {
		bound.column, err = m.requireSingleValues(order.Field)
	}
	return bound, err
}

// NormalizePosition returns position as the order's rows would have it, or an
// error if its value has the wrong type.
func (o *Order) NormalizePosition(position record.Position) (record.Position, error) {
	if o.column == nil {
		return record.Position{Key: position.Key}, nil
	}
	return position, o.column.checkType(&position.Value)
}

// GetRank returns a number that never decreases along the order.
func (o *Order) GetRank(position record.Position) uint64 {
	inversion := -uint64(convertToInt(o.Descending))
	switch {
	case o.column == nil:
		return position.Key.Hash() ^ inversion
	case position.Value.Type == record.Null:
		return math.MaxUint64
	default:
		return getValuePrefix(&position.Value) ^ inversion
	}
}

// DropRowsAfter removes from live rows most of those that sort after end, by a
// comparison of prefixes. It prefetches what GetPosition reads for the rest.
func (o *Order) DropRowsAfter(rows []uint32, end *record.Position) []uint32 {
	var prefixes [filterBatchSize]uint64
	// Inverting the prefixes of a descending order makes smaller ones sort first.
	inversion, maxPrefix, count := -uint64(convertToInt(o.Descending)), ^uint64(0), 0
	if end != nil {
		maxPrefix = o.GetRank(*end)
	}
	for start := 0; start < len(rows); start += filterBatchSize {
		batch := rows[start:min(len(rows), start+filterBatchSize)]
		o.gatherPrefixes(batch, prefixes[:len(batch)])
		for i, row := range batch {
			rows[count] = row
			count += convertToInt(prefixes[i]^inversion <= maxPrefix)
		}
	}
	var loaded uint64
	for _, row := range rows[:count] {
		loaded += o.table.rows.get(row).keyLow
	}
	runtime.KeepAlive(loaded)
	return rows[:count]
}

func (o *Order) gatherPrefixes(rows []uint32, prefixes []uint64) {
	if o.column == nil {
		for i, row := range rows {
			prefixes[i] = o.table.rows.get(row).keyHigh
		}
		return
	}
	o.column.gatherCodes(rows, prefixes)
	if d := o.column.dictionary; d != nil {
		for i, id := range prefixes {
			prefixes[i] = d.getPrefix(uint32(id))
		}
	}
}

// GetPosition returns the position of a live row. Its keyword is valid until the
// next call or the next change of the table: see ClonePosition.
func (o *Order) GetPosition(row uint32) record.Position {
	position := record.Position{Key: o.table.GetKey(row)}
	if o.column != nil {
		position.Value = o.column.getValue(row, &o.buffer)
	}
	return position
}

// ClonePosition returns a copy of position that owns its keyword.
func ClonePosition(position record.Position) record.Position {
	position.Value.Keyword = bytes.Clone(position.Value.Keyword)
	return position
}
