package rowformat

import (
	"bytes"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/lagbound/lagbound/internal/base/fieldtype"
)

// groupedNumberPattern matches a number such as 1,250.
var groupedNumberPattern = regexp.MustCompile(`^-?[1-9]\d{0,2},\d{3}$`)

// extendHeader adds unnamed columns to the header if all rows end with empty cells beyond it. If only
// some do, an unquoted delimiter may have shifted their cells. It does nothing unless first is a whole row.
func (r *csvReader) extendHeader(first []string) error {
	if r.isWidthKnown = r.isWholeRow(first); !r.isWidthKnown || len(first) <= len(r.columns) {
		return nil
	}
	rows, err := r.peekRows()
	if err != nil {
		return err
	}
	rows = append(rows, first)
	width := len(slices.MinFunc(rows, func(a, b []string) int { return len(a) - len(b) }))
	if width <= len(r.columns) {
		return nil
	}
	areAllSplit := true
	for _, cells := range rows {
		if len(cells) == width && !areBlank(cells[len(r.columns):]) {
			return nil
		}
		areAllSplit = areAllSplit && r.hasSplitNumber(cells)
	}
	if areAllSplit {
		return nil
	}
	r.header = append(r.header, make([]string, width-len(r.header))...)
	return r.resolveHeader(r.options)
}

// peekRows returns the whole rows up to the next header that fit in the input buffer, and consumes none.
// It waits for a full buffer or the end of the input, so a pipe gives the same rows as a file.
func (r *csvReader) peekRows() (rows [][]string, err error) {
	text, err := r.lines.input.Peek(r.lines.input.Size())
	if err == nil {
		text = text[:bytes.LastIndexByte(text, '\n')+1]
	} else if !errors.Is(err, io.EOF) {
		return nil, err
	}
	parser := newCSVParser(bytes.NewReader(text), r.rows.Comma)
	for {
		cells, err := parser.Read()
		if errors.Is(err, io.EOF) || r.hasCurrentColumns(cells) {
			return rows, nil
		}
		// ReadRow reports the syntax errors.
		if err == nil && r.isWholeRow(cells) {
			rows = append(rows, slices.Clone(cells))
		}
	}
}

func (r *csvReader) isWholeRow(cells []string) bool {
	return len(cells) >= r.requiredCount && !areBlank(cells)
}

// hasSplitNumber reports whether a numeric cell and the next one may be one number with a thousands separator
// or a decimal comma.
// cells is longer than r.columns.
func (r *csvReader) hasSplitNumber(cells []string) bool {
	for index, current := range r.columns {
		if current.fieldType == fieldtype.Float64 && cells[index+1] != "" {
			if _, err := fieldtype.Float64.ParseText(cells[index] + "." + cells[index+1]); err == nil {
				return true
			}
		}
		isNumeric := current.role == int64Role || current.role == sourceVersionRole || current.fieldType == fieldtype.Float64
		if isNumeric && groupedNumberPattern.MatchString(cells[index]+string(r.rows.Comma)+cells[index+1]) {
			return true
		}
	}
	return false
}

func areBlank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(text string) bool { return strings.TrimSpace(text) != "" })
}
