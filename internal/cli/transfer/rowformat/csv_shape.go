package rowformat

import (
	"slices"
	"strings"
)

// shapeSet is a bit set of the character classes of cells.
type shapeSet uint8

const (
	digitlessShape shapeSet = 1 << iota
	integerShape
	mixedShape
)

const (
	// shapePrefixBytes is the length of the prefix that determines a cell's shape.
	shapePrefixBytes = 64
	// movedIDRowCount bounds the rows that hasMovedIDs examines.
	movedIDRowCount = 100
)

func getShape(text string) shapeSet {
	text = strings.TrimSpace(text)
	length, digitCount := min(len(text), shapePrefixBytes), 0
	for index := range length {
		if '0' <= text[index] && text[index] <= '9' {
			digitCount++
		}
	}
	switch digitCount {
	case 0:
		return digitlessShape
	case length:
		return integerShape
	}
	return mixedShape
}

// hasMovedIDs reports whether cells, a valid row with a cell such as ID, is a header according to the rows around
// it: the cells below ID resemble the earlier ids, and that column or the id column changes its shape here.
func (r *csvReader) hasMovedIDs(cells []string) (bool, error) {
	oldIndex, newIndex := slices.Index(r.columns, column{idRole, "id"}), slices.IndexFunc(cells, isIDName)
	hasIDs, rowCount := false, 0
	rows, err := r.peekRows(func(row []string) bool {
		// An id without digits also resembles a country.
		hasIDs = newIndex < len(row) && getShape(row[newIndex])&r.shapes[oldIndex]&^digitlessShape != 0
		rowCount++
		return hasIDs && rowCount < movedIDRowCount
	})
	if err != nil || !hasIDs {
		return false, err
	}
	hasNewShape := func(row []string, index int) bool { return getShape(row[index])&r.shapes[index] == 0 }
	return hasNewShape(cells, oldIndex) || hasNewShape(rows[0], oldIndex) || hasNewShape(rows[0], newIndex), nil
}
