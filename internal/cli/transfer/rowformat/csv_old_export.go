package rowformat

import (
	"bytes"
	"slices"
	"strings"

	"github.com/lagbound/lagbound/internal/base/record"
)

// exportOrder checks that the rows of a file ascend by key, as those of every export do. Keys are hashes of ids,
// so the rows of other programs break that order.
type exportOrder struct {
	lastKey  record.Key
	isBroken bool
}

// addRow takes the id cell of the next row, and reports whether all rows so far ascend.
func (o *exportOrder) addRow(idCell string) bool {
	if !o.isBroken {
		key := record.NewKey(unescapeCell(idCell))
		o.lastKey, o.isBroken = key, key.Compare(o.lastKey) <= 0
	}
	return !o.isBroken
}

// lacksEscape matches a cell that only an export of release 0.4.0 or earlier has without an escape.
func lacksEscape(text string) bool {
	return !strings.HasPrefix(text, "'") &&
		(text == nullMarker || isIDName(text) || strings.Contains(text, replacementCharacter) || text != trimMark(text))
}

// addMissingEscapes escapes the cells that match lacksEscape, if their row has the form and the position of a row of
// an export. In any other row they are signs of a damaged or an appended file. It must get every row of the file.
func (r *csvReader) addMissingEscapes(cells []string) {
	if !r.isExport || !r.hasEscapes() || !r.order.addRow(cells[0]) || !slices.ContainsFunc(cells, lacksEscape) ||
		!r.hasExportForm(cells) || !r.isNextRowInOrder() {
		return
	}
	for index, text := range cells {
		role := r.columns[index].role
		if lacksEscape(text) && (role.isText() || role == payloadMemberRole || role == ignoredRole) {
			cells[index] = escapeCell(text)
		}
	}
}

// hasExportForm checks the cell count, the line break and the embedding, which is the last cell but one.
func (r *csvReader) hasExportForm(cells []string) bool {
	if len(cells) != len(r.columns) || r.columns[0].role != idRole || cells[0] == "" {
		return false
	}
	embedding := cells[len(cells)-2]
	return (embedding == "" || embedding[0] == '[') &&
		strings.HasSuffix(r.lines.line, "\n") && !strings.HasSuffix(r.lines.line, "\r\n")
}

// isNextRowInOrder reports whether the next line continues the order, starts another export, or does not exist.
func (r *csvReader) isNextRowInOrder() bool {
	line := r.lines.peekLine()
	if line == "" || line != trimMark(line) && exportHeaderPattern.MatchString(line) {
		return true
	}
	cells, _ := newCSVParser(strings.NewReader(line), r.rows.Comma).Read() // After an error, it has the earlier cells.
	order := r.order
	return len(cells) > 0 && order.addRow(cells[0])
}

// peekLine returns the next line without its LF, or the part of it that fits in the buffer.
func (r *csvLineReader) peekLine() string {
	for size := 1; ; size = r.input.Buffered() + 1 {
		_, err := r.input.Peek(size) // The next read returns any error of the input again.
		buffered, _ := r.input.Peek(r.input.Buffered())
		if line, _, isComplete := bytes.Cut(buffered, []byte("\n")); isComplete || err != nil {
			return string(line)
		}
	}
}
