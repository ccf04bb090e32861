package fieldindex

import "github.com/lagbound/lagbound/internal/base/record"

// GetSortKey returns the order by one of o's fields alone. After the last field, it returns that by the records' keys.
func (o *Order) GetSortKey(depth int) *Order {
	switch {
	case len(o.tieBreakers) == 0:
		return o
	case depth == 0:
		first := &Order{Order: o.Order, table: o.table, column: o.column}
		first.TieBreakers = nil
		return first
	case depth <= len(o.tieBreakers):
		return o.tieBreakers[depth-1]
	default:
		return &Order{Order: record.Order{Descending: o.Descending}, table: o.table}
	}
}

// GetTieBounds returns the positions before and after all rows with value. o has no TieBreakers.
func (o *Order) GetTieBounds(value record.Value) (first, last record.Position) {
	first, last = record.Position{Value: value}, record.Position{Value: value, Key: record.FullRange.GetLastKey()}
	if o.Descending {
		return last, first
	}
	return first, last
}

// NewTieWalk returns a walk over the matches with value in order, which has a field and neither Near nor TieBreakers.
// tieCount estimates the rows with that value.
func (m *Matcher) NewTieWalk(order *Order, value record.Value) (_ *Walk, tieCount int) {
	first, last := order.GetTieBounds(value)
	w := m.NewOrderedWalk(order, &first, 1, 1)
	w.SetEnd(last)
	if value.Type == record.Null {
		w.Length = m.table.GetRowCount()
		return w, order.column.countAbsentRows()
	}
	w.Length = order.column.index.estimateRows(&interval{newValueBound(value, false), newValueBound(value, true)})
	return w, w.Length
}
