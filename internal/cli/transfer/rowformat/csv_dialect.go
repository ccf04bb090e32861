package rowformat

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/lagbound/lagbound/client"
)

// Dialect says how a delimited file writes the special characters of a cell.
// The zero value is CSVDialect, except that it rejects a tab-separated cell that the dialects read differently.
type Dialect string

const (
	// CSVDialect encloses such a cell in quotes. A backslash is text.
	CSVDialect Dialect = "csv"
	// PostgresDialect is the text format of PostgreSQL's COPY. It has backslash escapes, and a quote is text.
	PostgresDialect Dialect = "postgres"
)

// endOfDataMarker is the line that ends the data of a COPY in a dump.
const endOfDataMarker = `\.`

var (
	// escapePattern matches what COPY reads as one byte.
	escapePattern = regexp.MustCompile(`(?s)\\(?:[0-7]{1,3}|x[[:xdigit:]]{1,2}|.)`)
	// writtenEscapePattern matches the escapes that PostgreSQL, MySQL and ClickHouse write.
	writtenEscapePattern = regexp.MustCompile(`\\(?:[\\'0bfnrtv]|$)`)
)

// decodeEscapes returns the value of a cell in PostgresDialect.
func decodeEscapes(text string) string {
	if !strings.Contains(text, `\`) {
		return text
	}
	return escapePattern.ReplaceAllStringFunc(text, func(escape string) string {
		if index := strings.IndexByte("bfnrtv", escape[1]); index >= 0 {
			return "\b\f\n\r\t\v"[index : index+1]
		}
		// With a leading 0, ParseUint reads both the octal and the hexadecimal form.
		if value, err := strconv.ParseUint("0"+escape[1:], 0, 16); err == nil {
			return string([]byte{byte(value)})
		}
		return escape[1:]
	})
}

// splitEscaped splits line at each delimiter that no backslash escapes. isComplete is false if line ends in an escape.
func splitEscaped(line string, delimiter byte) (cells []string, isComplete bool) {
	start, index := 0, 0
	for ; index < len(line); index++ {
		switch line[index] {
		case '\\':
			index++
		case delimiter:
			cells, start = append(cells, line[start:index]), index+1
		}
	}
	return append(cells, line[start:]), index == len(line)
}

func isQuoted(text string) bool { return strings.HasPrefix(strings.TrimSpace(text), `"`) }

// convertToCSV returns the first line of a row as standard CSV. That differs from line if its quotes are text: always
// in PostgresDialect, and in a tab-separated line if none starts a cell. Escapes stay, for decodeEscapes.
func (d Dialect) convertToCSV(line string, delimiter rune) (string, error) {
	content := strings.TrimRight(line, "\r\n")
	var cells []string
	switch {
	case d == PostgresDialect && content == endOfDataMarker:
		return "\n", nil
	case d == PostgresDialect:
		var isComplete bool
		if cells, isComplete = splitEscaped(content, byte(delimiter)); !isComplete {
			return "", fmt.Errorf(`the row %.40q ends with a single backslash, expected \n for a line break in a cell`, content)
		}
	case delimiter != '\t' || !strings.Contains(content, `"`):
		return line, nil
	default:
		if cells = strings.Split(content, "\t"); slices.ContainsFunc(cells, isQuoted) {
			return line, nil
		}
	}
	for index, text := range cells {
		cells[index] = `"` + strings.ReplaceAll(text, `"`, `""`) + `"`
	}
	return strings.Join(cells, string(delimiter)) + line[len(content):], nil
}

// mayHaveEscapes reports whether the dialects read text, which is a cell of the last row, differently, and none is known.
func (r *csvReader) mayHaveEscapes(text string) bool {
	if r.lines.dialect != "" || r.rows.Comma != '\t' || !writtenEscapePattern.MatchString(text) {
		return false
	}
	// Only an unquoted cell equals its part of the line.
	return slices.ContainsFunc(strings.Split(trimMark(r.lines.sourceLine), "\t"), func(part string) bool {
		return strings.TrimSpace(part) == text
	})
}

// mayHaveLiteralQuotes reports whether the cell at index of the last row, whose value in CSVDialect is text,
// is also a valid value with its quotes, and no dialect is known.
func (r *csvReader) mayHaveLiteralQuotes(index int, text string) bool {
	if r.lines.dialect != "" || r.rows.Comma != '\t' {
		return false
	}
	// PostgreSQL escapes each tab and line break of a value, and writes every column.
	parts := strings.Split(r.lines.sourceLine, "\t")
	if len(parts) != len(r.columns) || !isQuoted(parts[index]) {
		return false
	}
	switch role := r.columns[index].role; role {
	case listRole:
		return !strings.HasPrefix(text, "[")
	case payloadRole:
		return json.Valid([]byte(parts[index]))
	default:
		return role.isText() || role == payloadMemberRole
	}
}

// setPostgresCell takes text exactly as the database wrote it, so no check for a spreadsheet's changes applies.
func (b *rowBuilder) setPostgresCell(destination column, text string) {
	canBeEmpty := destination.role == keywordRole || destination.role == payloadMemberRole
	if text == nullMarker || text == "" && !canBeEmpty {
		b.setMissing(destination)
		return
	}
	text = decodeEscapes(text)
	if destination.role == listRole && utf8.ValidString(text) && postgresArrayPattern.MatchString(text) {
		keywords, err := parsePostgresArray(text)
		if b.operation.Fields[destination.name] = client.KeywordList(keywords...); err != nil {
			b.setError(fmt.Errorf("%s%w", destination.name, err))
		}
		return
	}
	b.setCell(destination, cell{text: text})
}
