package rowformat

import (
	"bufio"
	"encoding/csv"
	"fmt"
	"strings"
)

// csvLineReader gives the CSV parser one line at a time, and keeps that line.
type csvLineReader struct {
	input     *bufio.Reader
	dialect   Dialect
	delimiter rune
	// isSwapped says that input is a lineEndSwapper.
	isSwapped bool
	// line is sourceLine as standard CSV, and rest is its unread part.
	sourceLine, line, rest string
	// isInsideRow says that the next line continues a quoted cell.
	isInsideRow bool
	// headerLine is the line of the header. The parser counts lines from the one after it.
	headerLine int64
	lineCount  int64
	err        error
	// endsWithCRLF has an element for each line since the start of readCells.
	endsWithCRLF []bool
}

func (r *csvLineReader) Read(buffer []byte) (int, error) {
	if r.rest == "" && r.err == nil {
		r.readLine()
	}
	if r.rest == "" {
		return 0, r.err
	}
	count := copy(buffer, r.rest)
	r.rest = r.rest[count:]
	return count, nil
}

func (r *csvLineReader) readLine() {
	r.line, r.err = r.input.ReadString('\n')
	r.lineCount++
	// The byte order mark of an appended file would make its quoted header invalid.
	if strings.HasPrefix(trimMark(r.line), `"`) {
		r.line = trimMark(r.line)
	}
	if r.sourceLine = r.line; !r.isInsideRow && strings.TrimRight(r.line, "\r\n") != "" {
		var err error
		if r.line, err = r.dialect.convertToCSV(r.line, r.delimiter); err != nil {
			r.err = fmt.Errorf("line %d: %w", r.lineCount, err)
		}
		r.isInsideRow = true
	}
	r.rest = r.line
	r.endsWithCRLF = append(r.endsWithCRLF, strings.HasSuffix(r.line, "\r\n"))
}

// readCells returns the next row of parser, which reads from r. It restores each CRLF inside a cell, which
// encoding/csv has converted to LF.
func (r *csvLineReader) readCells(parser *csv.Reader) ([]string, error) {
	r.endsWithCRLF, r.isInsideRow = r.endsWithCRLF[:0], false
	firstLine := r.lineCount + 1 - r.headerLine
	cells, err := parser.Read()
	if err != nil || len(r.endsWithCRLF) < 2 && !r.isSwapped {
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
		if r.isSwapped {
			cells[index] = string(swapLineEnds([]byte(cells[index])))
		}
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
