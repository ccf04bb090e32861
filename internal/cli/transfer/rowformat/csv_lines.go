package rowformat

import (
	"bufio"
	"strings"
)

// csvLineReader gives the CSV parser one line at a time, and keeps that line.
type csvLineReader struct {
	input      *bufio.Reader
	line, rest string
	lineCount  int64
	err        error
}

func (r *csvLineReader) Read(buffer []byte) (int, error) {
	if r.rest == "" && r.err == nil {
		r.line, r.err = r.input.ReadString('\n')
		// The byte order mark of an appended file would make its quoted header invalid.
		if strings.HasPrefix(trimMark(r.line), `"`) {
			r.line = trimMark(r.line)
		}
		r.rest = r.line
		r.lineCount++
	}
	if r.rest == "" {
		return 0, r.err
	}
	count := copy(buffer, r.rest)
	r.rest = r.rest[count:]
	return count, nil
}

// hasOpenCell reports whether the last line, which has a stray quote, may end within a quoted cell.
func (r *csvLineReader) hasOpenCell(delimiter rune) bool {
	isOpen := false
	for part := range strings.SplitSeq(r.line, string(delimiter)) {
		if (isOpen || strings.HasPrefix(strings.TrimSpace(part), `"`)) && strings.Count(part, `"`)%2 == 1 {
			isOpen = !isOpen
		}
	}
	return isOpen
}
