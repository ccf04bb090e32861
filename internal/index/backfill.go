package index

import "slices"

// FillRows applies those of changes whose row has the same version byte but
// other values, as it does for a field that SetFields has added. It never creates
// or deletes a row, so it may run ahead of the change log: at worst, a row gets
// the values of a pending change early. It is a writer method, and modifies changes.
func (x *Index) FillRows(changes []Change) error {
	if x.rows.IsClosed() {
		return ErrClosed
	}
	return x.Apply(slices.DeleteFunc(changes, func(change Change) bool {
		row := x.table.FindRow(change.Key)
		return row == noRow || x.table.GetVersionByte(row) != uint8(change.Version) || x.table.HasFields(row, change.Fields)
	}))
}
