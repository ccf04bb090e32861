package analyzer

import "unicode/utf8"

// The analysis takes byteNanoseconds for each byte of a text, and normalizedByteNanoseconds for one beyond ASCII.
const byteNanoseconds, normalizedByteNanoseconds = 4, 60

// EstimateNanoseconds returns about how long the analysis of text takes.
func EstimateNanoseconds(text []byte) int {
	remaining := text[findNonASCII(text):]
	normalizedCount := CountAddedBytes(remaining)
	for _, character := range remaining {
		normalizedCount += int(character / utf8.RuneSelf)
	}
	return byteNanoseconds*len(text) + normalizedByteNanoseconds*normalizedCount
}
