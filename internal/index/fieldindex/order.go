package fieldindex

import (
	"bytes"
	"fmt"
	"math"
	"runtime"

	"github.com/lagbound/lagbound/internal/base/geo"
	"github.com/lagbound/lagbound/internal/base/record"
)

// Order is a record.Order bound to a table. It is valid as long as the matcher
// that created it refreshes without an error.
type Order struct {
	record.Order
	table  *Table
	column *column // nil for key order
	buffer keywordBuffer
	// tieBreakers binds TieBreakers, and tieValues backs the last result of GetPosition.
	tieBreakers []*Order
	tieValues   record.TieValues
}

// NewOrder returns ErrNotIndexed for an order on a field that has no column.
func (m *Matcher) NewOrder(order record.Order) (*Order, error) {
	bound := &Order{Order: order, table: m.table}
	if !order.HasField {
		return bound, nil
	}
	var err error
	if bound.column, err = m.requireSingleValues(order.Field); err != nil {
		return nil, err
	}
	if order.Near != nil && bound.column.codes == nil {
		return nil, fmt.Errorf("the order on field %q has Near, which requires a geo_point", bound.column.field.Name)
	}
	bound.tieBreakers = make([]*Order, len(order.TieBreakers))
	for i := 0; err == nil && i < len(order.TieBreakers); i++ {
		bound.tieBreakers[i], err = m.NewOrder(order.TieBreakers[i])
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
	if o.Near != nil {
		return o.dropFartherRows(rows, end)
	}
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

// dropFartherRows is DropRowsAfter for an order with Near.
func (o *Order) dropFartherRows(rows []uint32, end *record.Position) []uint32 {
	if end == nil || end.Value.Type == record.Null || o.Descending {
		return rows
	}
	box := geo.NewBox(o.GetCircle(end.Value))
	return filterPoints(o.column, rows, box.Contains)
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

// GetPosition returns the position of a live row. Its keywords and TieValues are valid until the
// next call or the next change of the table: see ClonePosition.
func (o *Order) GetPosition(row uint32) record.Position {
	position := record.Position{Key: o.table.GetKey(row)}
	if o.column != nil {
		position.Value = o.getSortValue(row)
	}
	for i, tieBreaker := range o.tieBreakers {
		position.TieValues, o.tieValues[i] = &o.tieValues, tieBreaker.getSortValue(row)
	}
	return position
}

func (o *Order) getSortValue(row uint32) record.Value {
	return o.ComputeSortValue(o.column.getValue(row, &o.buffer))
}

// ClonePosition returns a copy of position that owns its keywords and TieValues.
func ClonePosition(position record.Position) record.Position {
	position.Value.Keyword = bytes.Clone(position.Value.Keyword)
	if position.TieValues != nil {
		position.TieValues = new(*position.TieValues)
		for i, value := range position.TieValues {
			position.TieValues[i].Keyword = bytes.Clone(value.Keyword)
		}
	}
	return position
}
