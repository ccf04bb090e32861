package rowformat

import (
	"bufio"
	"encoding/csv"
	"slices"
	"strings"
)

// csvLineReader gives the CSV parser one line at a time, and keeps that line.
type csvLineReader struct {
	input      *bufio.Reader
	line, rest string
	lineCount  int64
	err        error
	// endsWithCRLF has an element for each line since the start of readCells.
	endsWithCRLF []bool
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
		r.endsWithCRLF = append(r.endsWithCRLF, strings.HasSuffix(r.line, "\r\n"))
	}
	if r.rest == "" {
		return 0, r.err
	}
	count := copy(buffer, r.rest)
	r.rest = r.rest[count:]
	return count, nil
}

// readCells returns the next row of parser, which reads from r. It restores each CRLF inside a cell, which
// encoding/csv has converted to LF.
func (r *csvLineReader) readCells(parser *csv.Reader) ([]string, error) {
	firstLine := r.lineCount + 1
	r.endsWithCRLF = r.endsWithCRLF[:0]
	cells, err := parser.Read()
	if err != nil || len(r.endsWithCRLF) < 2 || !slices.Contains(r.endsWithCRLF, true) {
		return cells, err
	}
	for index, text := range cells {
		startLine, _ := parser.FieldPos(index)
		lines := strings.Split(text, "\n")
		for offset, isCRLF := range r.endsWithCRLF[int64(startLine)-firstLine:][:len(lines)-1] {
			if isCRLF {
				lines[offset] += "\r"
			}
		}
		cells[index] = strings.Join(lines, "\n")
	}
	return cells, nil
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
