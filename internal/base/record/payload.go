package record

// MeasureJSONDepth returns the deepest nesting of arrays and objects in JSON text.
func MeasureJSONDepth(text []byte) int {
	depth, maxDepth, isInString := 0, 0, false
	for i := 0; i < len(text); i++ {
		switch character := text[i]; {
		case character == '"':
			isInString = !isInString
		case isInString:
			if character == '\\' {
				i++
			}
		case character == '[' || character == '{':
			depth++
			maxDepth = max(maxDepth, depth)
		case character == ']' || character == '}':
			depth--
		}
	}
	return maxDepth
}
