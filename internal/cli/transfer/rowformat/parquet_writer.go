package rowformat

import (
	"io"

	"github.com/parquet-go/parquet-go"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/fieldtype"
	"github.com/lagbound/lagbound/internal/base/record"
)

// rowGroupBytes bounds the records that the writer holds in memory.
const rowGroupBytes = 32 << 20

var parquetNodes = map[*fieldtype.Type]parquet.Node{
	fieldtype.Keyword:     parquet.String(),
	fieldtype.KeywordList: parquet.List(parquet.String()),
	fieldtype.Int64:       parquet.Int(64),
	fieldtype.Float64:     parquet.Leaf(parquet.DoubleType),
	fieldtype.Bool:        parquet.Leaf(parquet.BooleanType),
	fieldtype.Timestamp:   parquet.Timestamp(parquet.Microsecond),
	fieldtype.GeoPoint:    parquet.String(),
	fieldtype.Text:        parquet.String(),
}

// newParquetValue converts any value but a list for its element of parquetNodes.
func newParquetValue(value *lagboundv1.Value) parquet.Value {
	switch kind := value.GetKind().(type) {
	case *lagboundv1.Value_Int64:
		return parquet.Int64Value(kind.Int64)
	case *lagboundv1.Value_Float64:
		return parquet.DoubleValue(kind.Float64)
	case *lagboundv1.Value_Bool:
		return parquet.BooleanValue(kind.Bool)
	case *lagboundv1.Value_TimestampMicros:
		return parquet.Int64Value(kind.TimestampMicros)
	default:
		return parquet.ByteArrayValue([]byte(fieldtype.FormatText(value)))
	}
}

type parquetWriter struct {
	rows   *parquet.GenericWriter[any]
	schema *record.Schema
	// columns is in the order of the file's leaf columns.
	columns       []column
	row           parquet.Row
	bufferedBytes int
}

// NewParquetWriter writes the columns id, embedding, payload, each field and each named embedding. A
// null is an absent value. The file is unreadable until Close returns.
func NewParquetWriter(output io.Writer, schema *record.Schema) Writer {
	nodes := parquet.Group{
		"id":        parquet.String(),
		"embedding": parquet.Optional(parquet.List(parquet.Leaf(parquet.FloatType))),
		"payload":   parquet.Optional(parquet.String()),
	}
	columns := map[string]column{}
	for name, role := range reservedRoles {
		columns[name] = column{role: role, name: name}
	}
	for _, field := range schema.Fields {
		name := getColumnName(field)
		nodes[name], columns[name] = parquet.Optional(parquetNodes[fieldtype.Get(field)]), newFieldColumn(field)
	}
	for _, embedding := range listEmbeddingColumns(schema) {
		nodes[embedding.name], columns[embedding.name] = nodes["embedding"], embedding
	}
	fileSchema := parquet.NewSchema("record", nodes)
	w := &parquetWriter{schema: schema, rows: parquet.NewGenericWriter[any](output, fileSchema,
		parquet.Compression(&parquet.Snappy),
		// The most widely readable encoding, and no payloads in the footer, which stays in memory.
		parquet.DefaultEncoding(&parquet.Plain), parquet.SkipPageBounds("payload"), parquet.SkipPageStatistics("payload"))}
	for _, path := range fileSchema.Columns() {
		w.columns = append(w.columns, columns[path[0]])
	}
	return w
}

func (w *parquetWriter) WriteRecords(records []*lagboundv1.Record) error {
	for _, source := range records {
		if err := setSourceVersionCell(w.schema, source); err != nil {
			return err
		}
		if err := checkFields(w.schema, source); err != nil {
			return err
		}
		w.row = w.row[:0]
		for index, destination := range w.columns {
			w.row = appendParquetValues(w.row, index, destination, source)
		}
		if _, err := w.rows.WriteRows([]parquet.Row{w.row}); err != nil {
			return err
		}
		if w.bufferedBytes += proto.Size(source); w.bufferedBytes >= rowGroupBytes {
			w.bufferedBytes = 0
			if err := w.rows.Flush(); err != nil {
				return err
			}
		}
	}
	return nil
}

func appendParquetValues(row parquet.Row, columnIndex int, destination column, source *lagboundv1.Record) parquet.Row {
	const requiredLevel, optionalLevel, elementLevel = 0, 1, 2
	field := source.GetFields()[destination.name]
	switch {
	case destination.role == idRole:
		return append(row, parquet.ByteArrayValue([]byte(source.GetId())).Level(0, requiredLevel, columnIndex))
	case destination.role == payloadRole && source.GetPayload() != "":
		return append(row, parquet.ByteArrayValue([]byte(source.GetPayload())).Level(0, optionalLevel, columnIndex))
	case destination.role == listRole && field != nil:
		keywords := field.GetKeywordList().GetKeywords()
		if len(keywords) == 0 {
			return append(row, parquet.NullValue().Level(0, optionalLevel, columnIndex))
		}
		for index, keyword := range keywords {
			row = append(row, parquet.ByteArrayValue([]byte(keyword)).Level(min(index, 1), elementLevel, columnIndex))
		}
		return row
	case destination.fieldType != nil && field != nil:
		return append(row, newParquetValue(field).Level(0, optionalLevel, columnIndex))
	case destination.role == embeddingRole && len(source.GetEmbeddingValues(destination.getEmbeddingName())) > 0:
		for index, value := range source.GetEmbeddingValues(destination.getEmbeddingName()) {
			row = append(row, parquet.FloatValue(value).Level(min(index, 1), elementLevel, columnIndex))
		}
		return row
	}
	return append(row, parquet.NullValue().Level(0, 0, columnIndex))
}

func (w *parquetWriter) Close() error { return w.rows.Close() }
