package rowformat

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// separatorLinePattern matches the line that precedes the header in a file for Excel.
var separatorLinePattern = regexp.MustCompile(`^\x{FEFF}?sep=[,;\t|]\r?\n$`)

// isHeader recognizes the header of a file that was appended to the first. It has the cell id,
// and either that is in the id column, or most cells name columns.
func (r *csvReader) isHeader(cells []string) (bool, error) {
	idIndex := slices.IndexFunc(cells, isIDName)
	if idIndex < 0 || len(cells) < 2 {
		return false, nil
	}
	var names []string
	for _, text := range cells {
		if isName, err := r.options.isColumnName(trimMark(text)); err != nil {
			return false, err
		} else if isName && findName(names, text) < 0 {
			names = append(names, text)
		}
	}
	expectedIndex := slices.Index(r.columns, column{idRole, "id"})
	if trimMark(cells[idIndex]) == r.header[expectedIndex] && (idIndex == expectedIndex || 2*len(names) > len(cells)) {
		return true, nil
	}
	return len(names) > 1 && expectedIndex < len(cells) && slices.Contains(names, cells[expectedIndex]), nil
}

func isIDName(text string) bool {
	const maxSpellingBytes = 16
	return len(text) <= maxSpellingBytes && normalizeName(trimMark(text)) == "id"
}

// endsWithOtherHeader reports whether the last line is a row without a line break, followed by a header that
// differs from the current one. The row's last cell and the header's first one are then joined.
func (r *csvReader) endsWithOtherHeader() (bool, error) {
	parts := strings.Split(strings.ReplaceAll(r.lines.line, `"`, ""), string(r.rows.Comma))
	if !slices.ContainsFunc(parts, endsWithIDName) {
		return false, nil
	}
	parts = trimEmptyEnd(parts)
	start := len(parts)
	for ; start > 1; start-- {
		if isName, err := r.options.isColumnName(strings.TrimSpace(parts[start-1])); err != nil {
			return false, err
		} else if !isName {
			break
		}
	}
	// A header on a line of its own may have more empty cells than the current one.
	if start == 1 && findName(r.header, trimMark(parts[0])) >= 0 && normalizeName(parts[0]) != "" {
		return false, nil
	}
	names := parts[start:]
	hasID := findName(names, "id") >= 0 || endsWithIDName(parts[start-1])
	header, isSameName := r.header[:r.requiredCount], func(a, b string) bool { return normalizeName(a) == normalizeName(b) }
	isCurrent := slices.EqualFunc(names, header[1:], isSameName) || slices.EqualFunc(names, header, isSameName)
	// A lone ID may be a country. If it ends a header, the rows below have too few cells.
	isValue := len(names) == 1 && isIDName(names[0]) && r.requiredCount > 2
	return len(names) > 0 && hasID && !isCurrent && !isValue, nil
}

func trimEmptyEnd(cells []string) []string {
	for len(cells) > 1 && strings.TrimSpace(cells[len(cells)-1]) == "" {
		cells = cells[:len(cells)-1]
	}
	return cells
}

// endsWithSeparatorLine reports whether the last line is a row without a line break, followed by a sep= line.
func (r *csvReader) endsWithSeparatorLine() bool {
	line := strings.TrimRight(r.lines.line, "\r\n")
	start := len(line) - len("sep=;")
	return start > 0 && line[start] == 's' && separatorLinePattern.MatchString(r.lines.line[start:])
}

func endsWithIDName(text string) bool { return strings.HasSuffix(normalizeName(text), "id") }

func trimMark(text string) string { return strings.TrimPrefix(text, "\uFEFF") }

// replaceHeader accepts the current columns in any order.
func (r *csvReader) replaceHeader(cells []string) error {
	cells = slices.Clone(cells)
	cells[0] = trimMark(cells[0])
	if !slices.Equal(sortNames(cells), sortNames(r.header)) {
		return fmt.Errorf("line %d looks like the header of another file, with the columns %.64q, expected %.64q: "+
			"import the files separately, or write the value id as 'id", r.lastLine, cells, r.header)
	}
	r.header = cells
	return r.resolveHeader(r.options)
}

func sortNames(header []string) (names []string) {
	for _, name := range header {
		if name != "" {
			names = append(names, normalizeName(name))
		}
	}
	slices.Sort(names)
	return names
}
