package cli

import (
	"fmt"
	"strconv"
	"strings"
	"text/tabwriter"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/fieldtype"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

const (
	absentCell = "-"
	// maxCellRunes truncates payloads and embeddings in tables.
	maxCellRunes = 72
)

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
	if value.GetKind() == nil {
		return absentCell
	}
	return fieldtype.FormatText(value)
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

// warnIfPartial reports the shards that --allow-partial left out.
func (s *streams) warnIfPartial(response jsonapi.PartialResponse) {
	if len(response.GetMissingShards()) > 0 {
		fmt.Fprintf(s.stderr, "lagbound: the result is partial: %s\n", describeMissingShards(response))
	}
}

func describeMissingShards(response jsonapi.PartialResponse) string {
	text := fmt.Sprint("shards ", response.GetMissingShards())
	if response.GetMissingShardsUnconfirmed() {
		text += " and any that have split from them"
	}
	var ranges []string
	for _, hashes := range response.GetMissingRanges() {
		ranges = append(ranges, fmt.Sprintf("%016x-%016x", hashes.GetFirstHash(), hashes.GetLastHash()))
	}
	if text += " are unavailable"; len(ranges) > 0 {
		text += " (key hashes " + strings.Join(ranges, ", ") + ")"
	}
	return text
}
