package rowformat

import (
	"fmt"
	"slices"
	"strings"
)

// isHeader recognizes the header of a file that was appended to the first. It has the cell id,
// and either that is in the id column, or most cells name columns.
func (r *csvReader) isHeader(cells []string) bool {
	idIndex := slices.IndexFunc(cells, func(text string) bool { return strings.EqualFold(trimMark(text), "id") })
	if idIndex < 0 || len(cells) < 2 {
		return false
	}
	var names []string
	for _, text := range cells {
		if _, err := r.options.resolveColumn(trimMark(text)); err == nil && findName(names, text) < 0 {
			names = append(names, text)
		}
	}
	expectedIndex := slices.Index(r.columns, column{idRole, "id"})
	if trimMark(cells[idIndex]) == r.header[expectedIndex] && (idIndex == expectedIndex || 2*len(names) > len(cells)) {
		return true
	}
	return len(names) > 1 && expectedIndex < len(cells) && slices.Contains(names, cells[expectedIndex])
}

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
