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
