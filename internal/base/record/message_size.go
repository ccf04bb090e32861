package record

// MeasureListOverhead returns the bytes that the lists in f take as messages, beyond their text.
func (f Fields) MeasureListOverhead() (size int) {
	const listBytes, elementBytes = 80, 16
	for _, value := range f.All() {
		if value.Type == KeywordList {
			size += listBytes + elementBytes*value.CountElements()
		}
	}
	return size
}

// MeasureMessageOverhead returns the bytes that the fields of r take as a map of messages, beyond their encoding
// and beyond the first includedFieldCount entries, which callers count in a constant for each record.
func (r *Record) MeasureMessageOverhead() int {
	const includedFieldCount, fieldBytes = 4, 160
	fieldCount := 0
	for range r.AllFields() {
		fieldCount++
	}
	return fieldBytes*max(0, fieldCount-includedFieldCount) + r.Fields.MeasureListOverhead()
}

// MeasureNames returns the total length of the names that schema gives the fields of r. An encoded message repeats them.
func (r *Record) MeasureNames(schema *Schema) (size int) {
	for id := range r.AllFields() {
		if int(id) < len(schema.Fields) {
			size += len(schema.Fields[id].Name)
		}
	}
	return size
}
