package index

import (
	"cmp"

	"github.com/lagbound/lagbound/internal/index/component"
)

// Comparison is the relation of a row to a base record.
type Comparison uint8

const (
	// Equal means that the row reflects the record.
	Equal Comparison = iota
	// Missing means that the key has no row.
	Missing
	// Different means that the version's low byte, an indexed field or an indexed part differs.
	Different
)

// CompareRecords stores in results how the rows relate to records, each of which sets all the parts that it has.
// It holds the lock throughout, so records should be few.
func (x *Index) CompareRecords(records []Change, results []Comparison) error {
	return x.rows.RunShortRead(func() error {
		comparisons, indexes := make([]component.Comparison, 0, len(records)), make([]int, 0, len(records))
		for i := range records {
			stored := &records[i]
			if row := x.table.FindRow(stored.Key); row == noRow {
				results[i] = Missing
			} else {
				indexes, comparisons = append(indexes, i), append(comparisons, component.Comparison{
					Row: row, Fields: stored.Fields, IsDifferent: x.table.GetVersionByte(row) != uint8(stored.Version),
				})
			}
		}
		err := fieldColumns{x}.CompareRows(comparisons)
		for _, m := range x.listMembers() {
			for i, recordIndex := range indexes {
				comparisons[i].Part, _ = records[recordIndex].GetPart(m.PartID)
			}
			if !m.isDropped.Load() {
				err = cmp.Or(err, m.CompareRows(comparisons))
			}
		}
		for i, recordIndex := range indexes {
			if results[recordIndex] = Equal; comparisons[i].IsDifferent || err != nil {
				results[recordIndex] = Different
			}
		}
		return err
	})
}

// CheckStructure counts the rows that repeat a key, the live slots that no search
// can reach, and all other violations of the index's invariants. It calls yield,
// if not nil, every few milliseconds. Other writer methods may run during yield,
// but not Close.
func (x *Index) CheckStructure(yield func()) (duplicateCount, unreachableCount, corruptCount int) {
	if yield == nil {
		yield = func() {}
	}
	check := func(structure component.Structure) {
		violations := structure.CheckStructure(yield)
		duplicateCount += violations.DuplicateCount
		unreachableCount += violations.UnreachableCount
		corruptCount += violations.CorruptCount
	}
	check(fieldColumns{x})
	for _, m := range x.listMembers() {
		m.use(func() { check(m.Component) })
	}
	return duplicateCount, unreachableCount, corruptCount
}
