package rowformat

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// separatorLinePattern matches the line that precedes the header in a file for Excel.
var separatorLinePattern = regexp.MustCompile(`^\x{FEFF}*sep=[,;\t|]\r?\n$`)

// isHeader reports whether cells may be the header of a file that was appended to the first. Every header has
// the cell id, and any text can name its other columns.
func (r *csvReader) isHeader(cells []string) bool {
	if len(cells) == 1 && !r.options.HasSameColumns {
		cells = strings.FieldsFunc(cells[0], isDelimiter)
	}
	switch {
	case !slices.ContainsFunc(cells, func(text string) bool { return isIDName(strings.TrimSpace(text)) }):
		return false
	case r.hasCurrentColumns(cells):
		return true
	}
	// A row that is joined to a repeat of the header is rejected for its cell count, and changes no column.
	isJoinedRow := len(cells) > max(2*r.requiredCount, len(r.columns)) && r.endsWithCurrentHeader(cells)
	return !r.options.HasSameColumns && !isJoinedRow && !r.hasVector(cells)
}

func isDelimiter(character rune) bool { return strings.ContainsRune(csvDelimiters, character) }

// hasVector reports whether the cell of an embedding has several numbers, as no column name does.
func (r *csvReader) hasVector(cells []string) bool {
	for index, destination := range r.columns {
		if destination.role == embeddingRole && r.isValidCellCount(len(cells)) {
			if embedding, err := parseEmbedding(cells[index]); err == nil && len(embedding) > 1 {
				return true
			}
		}
	}
	return false
}

func (r *csvReader) hasCurrentColumns(cells []string) bool {
	return slices.Equal(sortNames(cells), sortNames(r.header))
}

func isIDName(text string) bool {
	const maxSpellingBytes = 16
	return len(text) <= maxSpellingBytes && normalizeName(trimMark(text)) == "id"
}

// endsWithOtherHeader reports whether the last line is a row without a line break, followed by a header that
// differs from the current one. The row's last cell and the header's first one are then joined.
// cells is empty if the line has a syntax error.
func (r *csvReader) endsWithOtherHeader(cells []string) (bool, error) {
	parts := cells
	if len(parts) == 0 {
		parts = strings.Split(strings.ReplaceAll(r.lines.line, `"`, ""), string(r.rows.Comma))
		// The quotes of a header with another delimiter are a syntax error.
		if len(parts) == 1 && strings.ContainsAny(parts[0], csvDelimiters) {
			return r.isHeader(parts), nil
		}
	}
	if !slices.ContainsFunc(parts, endsWithIDName) || r.hasCurrentColumns(parts) || r.endsWithCurrentHeader(parts) {
		return false, nil
	}
	mayHaveHeader := !r.options.HasSameColumns && r.mayEndWithHeader(parts)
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
	// A lone ID may be a country. If it ends a header, the rows below have too few cells.
	isValue := len(names) == 1 && isIDName(names[0]) && r.requiredCount > 2
	return mayHaveHeader || len(names) > 0 && hasID && !isValue, nil
}

// mayEndWithHeader reports whether cells may be a row and a header with any names, both with a valid cell count.
func (r *csvReader) mayEndWithHeader(cells []string) bool {
	for start := r.requiredCount - 1; start < len(cells); start++ {
		header := cells[start:]
		if r.isValidCellCount(len(header)) && (endsWithIDName(header[0]) || slices.ContainsFunc(header, isIDName)) {
			return true
		}
	}
	return false
}

func (r *csvReader) endsWithCurrentHeader(cells []string) bool {
	joinNames := func(names []string) string { return normalizeName(strings.Join(trimEmptyEnd(names), ",")) }
	return strings.HasSuffix(joinNames(cells), joinNames(r.header))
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

func trimMark(text string) string { return strings.TrimLeft(text, byteOrderMark) }

// replaceHeader accepts the current columns in any order.
func (r *csvReader) replaceHeader(cells []string) error {
	cells = slices.Clone(cells)
	// A tab next to the only name has been trimmed as white space, but delimits an unnamed column.
	hasOtherDelimiter := len(cells) == 1 && strings.Contains(r.lines.line, "\t")
	if hasOtherDelimiter {
		cells = strings.Split(strings.TrimRight(r.lines.line, "\r\n"), "\t")
	}
	if hasOtherDelimiter || !r.hasCurrentColumns(cells) {
		return fmt.Errorf("line %d looks like the header of another file, with the columns %.64q, expected %.64q: "+
			"import the files separately, or, if it is a row, pass --same-columns or %s",
			r.lastLine, cells, r.header, r.adviseEscape("id"))
	}
	r.header, r.isWidthKnown = cells, false
	return r.resolveHeader(r.options)
}

func sortNames(header []string) (names []string) {
	for _, name := range header {
		if name = normalizeName(trimMark(name)); name != "" {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
