package fieldindex

import "github.com/lagbound/lagbound/internal/record"

// EstimateFieldBytes returns what EstimateBytes would gain, at the present rows,
// from one more field of the given type.
func (t *Table) EstimateFieldBytes(fieldType record.FieldType) int64 {
	added := &column{}
	if fieldType == record.Keyword {
		added.dictionary = &dictionary{}
	}
	rowLimit := t.GetRowLimit()
	return (&Table{columns: []*column{added}}).EstimateBytes(rowLimit) - new(Table).EstimateBytes(rowLimit)
}
