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

// MeasureEmbeddingOverhead returns the bytes that the embeddings in p take as messages, beyond their encoding.
func (p Parts) MeasureEmbeddingOverhead() (size int) {
	const embeddingBytes = 256
	for id, value := range p.All() {
		if id.IsEmbedding() && len(value) > 0 {
			size += embeddingBytes + len(value)/id.GetElementType().GetSize()*4 - len(value)
		}
	}
	return size
}

// MeasureMessageOverhead returns the bytes that the fields and parts of r take as messages, beyond their encoding
// and beyond the first includedFieldCount entries, which callers count in a constant for each record.
func (r *Record) MeasureMessageOverhead() int {
	const includedFieldCount, fieldBytes = 4, 160
	fieldCount := 0
	for range r.AllFields() {
		fieldCount++
	}
	return fieldBytes*max(0, fieldCount-includedFieldCount) + r.Fields.MeasureListOverhead() + r.Parts.MeasureEmbeddingOverhead()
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
