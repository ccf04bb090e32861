package rowformat

import (
	"encoding/csv"
	"io"
	"strconv"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/fieldtype"
	"github.com/lagbound/lagbound/internal/base/record"
)

// CSVWriter writes the columns id, each field, each named embedding, embedding and payload, without
// buffering across calls. An empty cell is an absent value.
type CSVWriter struct {
	output     io.Writer
	rows       *csv.Writer
	schema     *record.Schema
	embeddings []column
	cells      []string
	buffer     []byte
}

// NewCSVWriter returns a writer that separates cells with delimiter.
func NewCSVWriter(output io.Writer, schema *record.Schema, delimiter rune) *CSVWriter {
	rows := csv.NewWriter(output)
	rows.Comma = delimiter
	return &CSVWriter{output: output, rows: rows, schema: schema, embeddings: listEmbeddingColumns(schema)}
}

// WriteHeader starts the file. Without a byte order mark, Excel does not read it as UTF-8.
func (w *CSVWriter) WriteHeader() error {
	if _, err := io.WriteString(w.output, byteOrderMark); err != nil {
		return err
	}
	names := []string{"id"}
	for _, field := range w.schema.Fields {
		names = append(names, getColumnName(field))
	}
	for _, embedding := range w.embeddings {
		names = append(names, embedding.name)
	}
	return w.rows.WriteAll([][]string{append(names, "embedding", "payload")})
}

// WriteRecords writes one row for each record.
func (w *CSVWriter) WriteRecords(records []*lagboundv1.Record) error {
	for _, source := range records {
		if err := setSourceVersionCell(w.schema, source); err != nil {
			return err
		}
		if err := checkFields(w.schema, source); err != nil {
			return err
		}
		w.cells = append(w.cells[:0], escapeCell(source.GetId()))
		for _, field := range w.schema.Fields {
			w.cells = append(w.cells, formatField(field, source.GetFields()[field.Name]))
		}
		for _, embedding := range w.embeddings {
			w.cells = append(w.cells, w.formatEmbedding(source.GetEmbeddingValues(embedding.getEmbeddingName())))
		}
		payload := source.GetPayload()
		if payload != "" {
			payload = escapeCell(payload)
		}
		w.cells = append(w.cells, w.formatEmbedding(source.GetEmbedding()), payload)
		if err := w.rows.Write(w.cells); err != nil {
			return err
		}
	}
	w.rows.Flush()
	return w.rows.Error()
}

// formatField leaves numbers, booleans and timestamps for a spreadsheet to convert.
func formatField(field record.Field, value *lagboundv1.Value) string {
	if value == nil || field.Type == record.Int64 {
		return fieldtype.FormatText(value)
	}
	return escapeCell(fieldtype.FormatText(value))
}

func (w *CSVWriter) formatEmbedding(embedding []float32) string {
	if len(embedding) == 0 {
		return ""
	}
	w.buffer = append(w.buffer[:0], '[')
	for _, value := range embedding {
		w.buffer = append(strconv.AppendFloat(w.buffer, float64(value), 'g', -1, 32), ',')
	}
	w.buffer[len(w.buffer)-1] = ']'
	return string(w.buffer)
}

// Close does nothing, because a CSV file has no footer.
func (*CSVWriter) Close() error { return nil }
