package rowformat

import (
	"bufio"
	"io"
)

// hasCRLineEnds reports whether the first line of input ends with CR alone, as in Excel's "CSV (Macintosh)".
// It consumes nothing. A later read returns any error again.
func hasCRLineEnds(input *bufio.Reader) bool {
	for length := 1; ; length++ {
		text, err := input.Peek(length)
		if err != nil || text[length-1] == '\n' {
			return false
		}
		if length > 1 && text[length-2] == '\r' && text[length-1] != '\r' {
			return true
		}
	}
}

// lineEndSwapper exchanges CR and LF, so that encoding/csv finds the lines. swapLineEnds restores each cell.
type lineEndSwapper struct{ io.Reader }

func (r lineEndSwapper) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	swapLineEnds(buffer[:count])
	return count, err
}

func swapLineEnds(text []byte) []byte {
	for index, character := range text {
		if character == '\r' || character == '\n' {
			text[index] ^= '\r' ^ '\n'
		}
	}
	return text
}
