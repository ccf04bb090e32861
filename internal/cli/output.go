package cli

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

const (
	absentCell = "-"
	// maxCellRunes truncates payloads and embeddings in tables.
	maxCellRunes = 72
)

// escapeText replaces the characters that could control a terminal or reorder a
// line with Go escape sequences.
func escapeText(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if unicode.IsControl(character) || unicode.In(character, unicode.Bidi_Control, unicode.Zl, unicode.Zp) {
			escaped.WriteString(strings.Trim(strconv.QuoteRuneToASCII(character), "'"))
		} else {
			escaped.WriteRune(character)
		}
	}
	return escaped.String()
}

// escapeLines is escapeText for text whose line breaks are kept.
func escapeLines(text string) string {
	lines := strings.Split(text, "\n")
	for i, line := range lines {
		lines[i] = escapeText(line)
	}
	return strings.Join(lines, "\n")
}

// table collects rows, and formats them as aligned columns of escaped text.
type table [][]string

func (t *table) addRow(cells ...any) {
	row := make([]string, len(cells))
	for i, cell := range cells {
		row[i] = escapeText(fmt.Sprint(cell))
	}
	*t = append(*t, row)
}

func (t table) String() string {
	var text strings.Builder
	writer := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, row := range t {
		fmt.Fprintln(writer, strings.Join(row, "\t"))
	}
	_ = writer.Flush() // A strings.Builder cannot fail.
	return text.String()
}

func truncateCell(text string) string {
	if text == "" {
		return absentCell
	}
	if runes := []rune(text); len(runes) > maxCellRunes {
		return string(runes[:maxCellRunes-3]) + "..."
	}
	return text
}

func formatValue(value *lagboundv1.Value) string {
	switch kind := value.GetKind().(type) {
	case *lagboundv1.Value_Keyword:
		return kind.Keyword
	case *lagboundv1.Value_Int64:
		return strconv.FormatInt(kind.Int64, 10)
	default:
		return absentCell
	}
}

// formatEmbedding returns the form that --embedding accepts.
func formatEmbedding(embedding []float32) string {
	numbers := make([]string, len(embedding))
	for i, value := range embedding {
		numbers[i] = strconv.FormatFloat(float64(value), 'g', -1, 32)
	}
	return strings.Join(numbers, ",")
}

// formatState turns NODE_STATE_LIVE into "live".
func formatState(state fmt.Stringer) string {
	_, name, _ := strings.Cut(state.String(), "_STATE_")
	return strings.ToLower(name)
}

// recordColumn is one column of a table of records.
type recordColumn struct {
	header     string
	formatCell func(*lagboundv1.Record) any
}

// selectColumns returns the columns for which at least one record has a value.
func selectColumns(records []*lagboundv1.Record) []recordColumn {
	fieldNames := map[string]bool{}
	var hasEmbedding, hasPayload bool
	for _, record := range records {
		for name := range record.GetFields() {
			fieldNames[name] = true
		}
		hasEmbedding = hasEmbedding || len(record.GetEmbedding()) > 0
		hasPayload = hasPayload || record.GetPayload() != ""
	}
	columns := []recordColumn{{"ID", func(r *lagboundv1.Record) any { return r.GetId() }}}
	if records[0].Distance != nil {
		columns = append(columns, recordColumn{"DISTANCE", func(r *lagboundv1.Record) any { return fmt.Sprintf("%.4f", r.GetDistance()) }})
	}
	columns = append(columns, recordColumn{"VERSION", func(r *lagboundv1.Record) any { return r.GetVersion() }})
	for _, name := range slices.Sorted(maps.Keys(fieldNames)) {
		columns = append(columns, recordColumn{name, func(r *lagboundv1.Record) any { return formatValue(r.GetFields()[name]) }})
	}
	if hasEmbedding {
		columns = append(columns, recordColumn{"EMBEDDING", func(r *lagboundv1.Record) any { return truncateCell(formatEmbedding(r.GetEmbedding())) }})
	}
	if hasPayload {
		columns = append(columns, recordColumn{"PAYLOAD", func(r *lagboundv1.Record) any { return truncateCell(r.GetPayload()) }})
	}
	return columns
}

func formatRecords(records []*lagboundv1.Record) string {
	if len(records) == 0 {
		return "No records match.\n"
	}
	columns := selectColumns(records)
	var rows table
	cells := make([]any, len(columns))
	for i, column := range columns {
		cells[i] = column.header
	}
	rows.addRow(cells...)
	for _, record := range records {
		for i, column := range columns {
			cells[i] = column.formatCell(record)
		}
		rows.addRow(cells...)
	}
	return rows.String()
}

// warnIfPartial reports the shards that --allow-partial left out.
func (s *streams) warnIfPartial(missingShards []uint64) {
	if len(missingShards) > 0 {
		fmt.Fprintf(s.stderr, "lagbound: the result is partial: shards %v are unavailable\n", missingShards)
	}
}

// formatCommand returns words as a POSIX shell command.
func formatCommand(words ...string) string {
	needsQuotes := func(character rune) bool {
		return !unicode.IsLetter(character) && !unicode.IsDigit(character) && !strings.ContainsRune("-_./:,=", character)
	}
	quoted := slices.Clone(words)
	for i, word := range words {
		if word == "" || strings.ContainsFunc(word, needsQuotes) {
			quoted[i] = "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
		}
	}
	return strings.Join(quoted, " ")
}
