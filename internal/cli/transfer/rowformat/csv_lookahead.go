package rowformat

import (
	"bufio"
	"encoding/csv"
	"errors"
	"io"
	"slices"
)

// errLookaheadLimit replaces bufio.ErrBufferFull, after which the CSV parser would read again.
var errLookaheadLimit = errors.New("the lookahead has reached the size of the input buffer")

// lookaheadReader reads input without consuming it, and returns errLookaheadLimit at the end of its buffer.
type lookaheadReader struct {
	input  *bufio.Reader
	offset int
}

func (r *lookaheadReader) Read(buffer []byte) (int, error) {
	if r.offset == r.input.Size() {
		return 0, errLookaheadLimit
	}
	text, err := r.input.Peek(max(r.offset+1, r.input.Buffered()))
	count := copy(buffer, text[r.offset:])
	r.offset += count
	return count, err
}

// peekRows returns the whole rows up to the next header that fit in the input buffer, and consumes none. It ends
// after a row for which shouldContinue is false. It waits for input, so a pipe gives the same rows as a file.
func (r *csvReader) peekRows(shouldContinue func(cells []string) bool) (rows [][]string, err error) {
	r.lookahead.Reset(&lookaheadReader{input: r.lines.input})
	parser := newCSVParser(&r.lookahead, r.rows.Comma)
	for {
		cells, err := parser.Read()
		_, isSyntaxError := errors.AsType[*csv.ParseError](err)
		switch {
		case errors.Is(err, io.EOF) || errors.Is(err, errLookaheadLimit),
			slices.ContainsFunc(cells, endsWithIDName) && r.hasCurrentColumns(cells):
			return rows, nil
		case isSyntaxError: // ReadRow reports it.
		case err != nil:
			return nil, err
		case r.isWholeRow(cells):
			if rows = append(rows, slices.Clone(cells)); !shouldContinue(cells) {
				return rows, nil
			}
		}
	}
}
