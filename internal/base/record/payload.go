package record

// MeasureJSONDepth returns the deepest nesting of arrays and objects in the text of one JSON value.
func MeasureJSONDepth(text []byte) int {
	var scanner JSONDepthScanner
	return scanner.ScanChunk(text)
}

// JSONDepthScanner is MeasureJSONDepth for text that arrives in chunks. It ignores the text after the first container.
type JSONDepthScanner struct {
	depth, maxDepth                 int
	isInString, isEscaped, isClosed bool
}

// ScanChunk returns the deepest nesting so far.
func (s *JSONDepthScanner) ScanChunk(text []byte) int {
	for i := 0; i < len(text) && !s.isClosed; i++ {
		switch character := text[i]; {
		case s.isEscaped:
			s.isEscaped = false
		case character == '"':
			s.isInString = !s.isInString
		case s.isInString:
			s.isEscaped = character == '\\'
		case character == '[' || character == '{':
			s.depth++
			s.maxDepth = max(s.maxDepth, s.depth)
		case character == ']' || character == '}':
			s.depth--
			s.isClosed = s.depth == 0
		}
		if !s.isEscaped {
			for i+1 < len(text) && !affectsJSONDepth[text[i+1]] {
				i++
			}
		}
	}
	return s.maxDepth
}

var affectsJSONDepth = [256]bool{'"': true, '\\': true, '[': true, ']': true, '{': true, '}': true}
