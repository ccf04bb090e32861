package cli

import (
	"fmt"
	"maps"
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// recordColumn is one column of a table of records.
type recordColumn struct {
	header     string
	formatCell func(*lagboundv1.Record) any
}

// removeUnreadEmbeddings removes the reserved value that the client puts into records that were read without their
// embeddings. In any other record, that value is the stored one.
func removeUnreadEmbeddings(withEmbedding bool, records ...*lagboundv1.Record) {
	for _, record := range records {
		if record != nil && !withEmbedding {
			record.Embedding = nil
		}
	}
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
		hasPayload = hasPayload || record.HasPayload()
	}
	columns := []recordColumn{{"ID", func(r *lagboundv1.Record) any { return r.GetId() }}}
	if records[0].Score != nil {
		columns = append(columns, recordColumn{"SCORE", func(r *lagboundv1.Record) any { return formatRankCell(r.Score) }})
	}
	if slices.ContainsFunc(records, func(r *lagboundv1.Record) bool { return r.Distance != nil }) {
		columns = append(columns, recordColumn{"DISTANCE", func(r *lagboundv1.Record) any { return formatRankCell(r.Distance) }})
	}
	delete(fieldNames, lagboundv1.PartialKey)
	columns = append(columns, recordColumn{"VERSION", func(r *lagboundv1.Record) any { return r.GetVersion() }})
	for _, name := range slices.Sorted(maps.Keys(fieldNames)) {
		columns = append(columns, recordColumn{
			name, func(r *lagboundv1.Record) any { return formatFieldCell(r.GetFields()[name]) },
		})
	}
	if hasEmbedding {
		columns = append(columns, recordColumn{
			"EMBEDDING", func(r *lagboundv1.Record) any { return truncateCell(formatEmbedding(r.GetEmbedding())) },
		})
	}
	for _, name := range listEmbeddingNames(records...) {
		columns = append(columns, recordColumn{"EMBEDDING " + name, func(r *lagboundv1.Record) any {
			return truncateCell(formatEmbedding(r.GetEmbeddingValues(name)))
		}})
	}
	if hasPayload {
		columns = append(columns, recordColumn{"PAYLOAD", func(r *lagboundv1.Record) any { return truncateCell(r.GetPayload()) }})
	}
	return columns
}

func formatRankCell[T float32 | float64](value *T) string {
	if value == nil {
		return absentCell
	}
	return fmt.Sprintf("%.4f", *value)
}

func formatFieldCell(value *lagboundv1.Value) string {
	if value.GetKeywordList() != nil || value.GetText() != "" {
		return truncateCell(formatValue(value))
	}
	return formatValue(value)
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
