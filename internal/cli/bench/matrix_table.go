package bench

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
)

// writeTable writes each latency as p50/p99, for gRPC and then for HTTP.
func (m *Matrix) writeTable(output io.Writer) error {
	w := tabwriter.NewWriter(output, 0, 0, 1, ' ', 0)
	fmt.Fprintln(w, "p50/p99 ms\tcount\tHTTP\tpage 1\tHTTP\tpages 2-5\tHTTP\tk=10\tHTTP\tk=100\tHTTP\trecall")
	for _, row := range m.Filters {
		cells, recalls :=
			[]string{row.Class, formatCell(row.Count), formatCell(row.FirstPage), formatCell(row.LaterPages)}, []string(nil)
		for _, search := range row.Searches {
			recall := "-"
			if search.Recall != nil {
				recall = formatDecimals(*search.Recall, 3)
			}
			cells, recalls = append(cells, formatCell(search.Latency)), append(recalls, recall)
		}
		fmt.Fprintf(w, "%s\t%s\n", strings.Join(cells, "\t"), strings.Join(recalls, "/"))
	}
	fmt.Fprintln(w, "\nrequest\tgRPC\tHTTP")
	for _, row := range m.Requests {
		fmt.Fprintf(w, "%s\t%s\n", row.Name, formatCell(row.Latency))
	}
	fmt.Fprintf(w, "verify, s\t%s\t%s\n", formatNumber(m.Verify[0].Seconds), formatNumber(m.Verify[1].Seconds))
	for _, row := range m.Restarts {
		fmt.Fprintf(w, "restart after %s, s: read %s, HTTP %s; search %s, HTTP %s; ready %s\n",
			row.Signal, formatNumber(row.FirstRead[0]),
			formatNumber(row.FirstRead[1]), formatNumber(row.FirstSearch[0]), formatNumber(row.FirstSearch[1]),
			formatNumber(row.ReadySeconds))
	}
	return w.Flush()
}

func formatCell(cell ByProtocol[RequestStats]) string {
	var columns []string
	for _, stats := range cell {
		column := "-"
		if stats.Succeeded > 0 {
			column = formatNumber(stats.P50Ms) + "/" + formatNumber(stats.P99Ms)
		}
		columns = append(columns, column)
	}
	return strings.Join(columns, "\t")
}

// formatNumber keeps about two significant digits.
func formatNumber(value float64) string {
	switch {
	case value < 0.995:
		return formatDecimals(value, 2)
	case value < 9.95:
		return formatDecimals(value, 1)
	default:
		return formatDecimals(value, 0)
	}
}

// formatDecimals omits a leading zero, and formats 1 without decimals.
func formatDecimals(value float64, decimalCount int) string {
	if value == 1 {
		return "1"
	}
	return strings.TrimPrefix(strconv.FormatFloat(value, 'f', decimalCount, 64), "0")
}
