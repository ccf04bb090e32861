package index

import "slices"

// FillRows gives existing rows the values of the fields that SetFields has added, and the parts of the components that
// SetComponents has added. Each of records is a base record, with only those parts. FillRows never creates or deletes
// a row, so it may run ahead of the change log: at worst, a row gets the values of a pending change early.
// It is a writer method, and modifies records.
func (x *Index) FillRows(records []Change) error {
	if x.rows.IsClosed() {
		return ErrClosed
	}
	return x.Apply(slices.DeleteFunc(records, func(stored Change) bool {
		row := x.table.FindRow(stored.Key)
		if row == noRow || stored.EmbeddingChanged || len(stored.Parts) > 0 {
			return row == noRow
		}
		// A row that is behind its record has a pending change, which brings all fields but only the changed parts.
		return x.table.GetVersionByte(row) != uint8(stored.Version) || x.table.HasFields(row, stored.Fields)
	}))
}
