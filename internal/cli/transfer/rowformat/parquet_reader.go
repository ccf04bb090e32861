package rowformat

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
	"github.com/x448/float16"

	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/fieldtype"
)

const (
	parquetReadRowCount = 64
	// listPathLength counts a list's column, its repeated group and its element.
	listPathLength = 3
	// pandasIndexColumn holds a data frame's unnamed index.
	pandasIndexColumn = "__index_level_0__"
)

// parquetColumn is a leaf column.
type parquetColumn struct {
	column
	convertValue func(parquet.Value) cell
	// elementLevel is the lowest definition level at which a list has an element. It is 0 for no list.
	elementLevel int
	isInt32      bool
	isJSON       bool
	isFloat16    bool
}

// ParquetReader reads a Parquet file, holding one page of each column in memory.
type ParquetReader struct {
	columns        []parquetColumn
	partitionCells []partitionCell
	options        ReadOptions
	// groups holds the row groups after the one that rows reads.
	groups          []parquet.RowGroup
	rows            parquet.Rows
	buffer, pending []parquet.Row
	position        int64
	rowCount        int64
}

// NewParquetReader reads the file of size bytes in input. directoryNames are the segments of its path, which may
// be partitions. Its columns override partitions of the same name.
func NewParquetReader(
	input io.ReaderAt, size int64, options ReadOptions, directoryNames ...string,
) (reader *ParquetReader, err error) {
	defer recoverParquetPanic(&err)
	file, err := openParquetFile(input, size)
	var groups []parquet.RowGroup
	if err == nil {
		groups, err = listRowGroups(file)
	}
	if err != nil {
		return nil, fmt.Errorf("invalid or truncated Parquet file: %w", err)
	}
	if _, isField := options.Schema.FindField(pandasIndexColumn); !isField && file.Root().Column(pandasIndexColumn) != nil {
		options.IgnoredColumns = append(slices.Clip(options.IgnoredColumns), pandasIndexColumn)
	}
	leaves := collectLeaves(file.Root(), nil)
	names := make([]string, len(leaves))
	for index, leaf := range leaves {
		names[index] = getLeafName(leaf, options)
	}
	partitions, err := parsePartitions(file, directoryNames)
	if err != nil {
		return nil, err
	}
	partitions = slices.DeleteFunc(partitions, func(p partition) bool { return findName(names, p.name) >= 0 })
	for _, partition := range partitions {
		names = append(names, partition.name)
	}
	columns, err := options.resolveHeader(names)
	if err != nil {
		return nil, err
	}
	reader = &ParquetReader{
		options: options, groups: groups, buffer: make([]parquet.Row, parquetReadRowCount), rowCount: file.NumRows(),
	}
	timeTypes := readArrowTimeTypes(file, len(leaves))
	for index, leaf := range leaves {
		resolved, err := newParquetColumn(columns[index], leaf, timeTypes[index], hasOnlyNulls(file, leaf))
		if err != nil {
			return nil, fmt.Errorf("column %q %w", names[index], err)
		}
		reader.columns = append(reader.columns, resolved)
	}
	for index, partition := range partitions {
		reader.partitionCells, err = partition.appendCell(reader.partitionCells, columns[len(leaves)+index], &options)
		if err != nil {
			return nil, err
		}
	}
	return reader, nil
}

func openParquetFile(input io.ReaderAt, size int64) (*parquet.File, error) {
	return parquet.OpenFile(input, size,
		parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true), parquet.ReadBufferSize(256<<10))
}

// recoverParquetPanic reports the corruption on which the decoder panics.
func recoverParquetPanic(err *error) {
	if cause := recover(); cause != nil {
		*err = fmt.Errorf("invalid Parquet file: %v", cause)
	}
}

func collectLeaves(parent *parquet.Column, leaves []*parquet.Column) []*parquet.Column {
	for _, child := range parent.Columns() {
		if child.Leaf() {
			leaves = append(leaves, child)
		} else {
			leaves = collectLeaves(child, leaves)
		}
	}
	return leaves
}

// getLeafName names a struct's member by its path, such as fields.price, and a list by its column.
func getLeafName(leaf *parquet.Column, options ReadOptions) string {
	path := leaf.Path()
	switch {
	case findName(options.IgnoredColumns, path[0]) >= 0:
	case leaf.MaxRepetitionLevel() == 0:
		return strings.Join(path, ".")
	case isStructName(path[0]) && len(path) > listPathLength:
		return path[0] + "." + path[1]
	}
	return path[0]
}

// isStructName reports whether the members of a struct column called name may be lists.
func isStructName(name string) bool { return name == "fields" || name == "embeddings" }

// newTypeError continues a sentence that starts with the column's name.
func newTypeError(destination column, typeName string) error {
	if destination.fieldType == fieldtype.Timestamp {
		return fmt.Errorf("has type %s, expected a timestamp with a time zone: cast it to one, "+
			"and in Spark set spark.sql.parquet.outputTimestampType to TIMESTAMP_MICROS", typeName)
	}
	return fmt.Errorf("has type %s, expected a string, an integer or a floating-point number: "+
		"cast it, a time to Unix seconds for example", typeName)
}

// hasOnlyNulls reports whether the statistics of file show that leaf has no value.
func hasOnlyNulls(file *parquet.File, leaf *parquet.Column) bool {
	return !slices.ContainsFunc(file.Metadata().RowGroups, func(group format.RowGroup) bool {
		chunk := &group.Columns[leaf.Index()].MetaData
		return chunk.Statistics.NullCount != chunk.NumValues
	})
}

// newParquetColumn takes the element of readArrowTimeTypes for leaf as timeType.
func newParquetColumn(destination column, leaf *parquet.Column, timeType string, isEmpty bool) (parquetColumn, error) {
	result := parquetColumn{column: destination, isInt32: leaf.Type().Kind() == parquet.Int32, isFloat16: isFloat16(leaf.Type())}
	if destination.role == ignoredRole {
		return result, nil
	}
	result.convertValue = selectConverter(leaf.Type())
	if destination.fieldType == fieldtype.Float64 && isFloat(leaf.Type()) {
		result.convertValue = convertExactFloat
	}
	timestampType, isTimestamp := getLogicalType(leaf.Type()).(*format.TimestampType)
	if isTimestamp && destination.fieldType == fieldtype.Timestamp {
		// pandas gives a column of only NaT no time zone.
		if !timestampType.IsAdjustedToUTC && !isEmpty {
			return result, errors.New("has timestamps without a time zone: give it one, with tz_localize in pandas for example")
		}
		result.convertValue = func(value parquet.Value) cell { return convertTimestamp(value, timestampType) }
	}
	_, result.isJSON = getLogicalType(leaf.Type()).(*format.JsonType)
	switch {
	case result.convertValue == nil:
		return result, newTypeError(destination, leaf.Type().String())
	case timeType != "":
		return result, newTypeError(destination, timeType)
	case leaf.MaxRepetitionLevel() == 0:
	case destination.role != embeddingRole && destination.role != listRole || !isFlatList(leaf):
		return result, errors.New("is a list, expected one value in each row, or a flat list for embedding or a keyword_list")
	case destination.role == embeddingRole && !isFloat(leaf.Type()) && !isPlainInteger(leaf.Type()):
		return result, fmt.Errorf("is a list of %s, expected a list of float16, float32, float64 or integers", leaf.Type())
	default:
		if result.elementLevel = leaf.MaxDefinitionLevel(); leaf.Optional() {
			result.elementLevel--
		}
	}
	return result, nil
}

// isFlatList is false for a list of lists or structs.
func isFlatList(leaf *parquet.Column) bool {
	path := leaf.Path()
	if isStructName(path[0]) {
		path = path[1:]
	}
	return leaf.MaxRepetitionLevel() == 1 && len(path) <= listPathLength
}

func isFloat(valueType parquet.Type) bool {
	return valueType.Kind() == parquet.Float || valueType.Kind() == parquet.Double || isFloat16(valueType)
}

func getLogicalType(valueType parquet.Type) any {
	if logical := valueType.LogicalType(); logical != nil && logical.Value != nil {
		return logical.Value
	}
	return nil
}

func isFloat16(valueType parquet.Type) bool {
	_, matches := getLogicalType(valueType).(*format.Float16Type)
	return matches
}

func decodeFloat16(value parquet.Value) float32 {
	return float16.Frombits(binary.LittleEndian.Uint16(value.ByteArray())).Float32()
}

// isPlainInteger reports whether the signed physical value is the column's value.
func isPlainInteger(valueType parquet.Type) bool {
	switch logical := getLogicalType(valueType).(type) {
	case *format.IntType:
		return logical.IsSigned || logical.BitWidth < 32
	case *format.NullType:
		return true
	case nil:
		return valueType.Kind() == parquet.Int32 || valueType.Kind() == parquet.Int64
	}
	return false
}

// selectConverter returns nil for a type whose values have no single meaning here, such as a timestamp.
func selectConverter(valueType parquet.Type) func(parquet.Value) cell {
	switch logical := getLogicalType(valueType).(type) {
	case *format.DecimalType:
		return func(value parquet.Value) cell { return convertDecimal(value, logical.Scale) }
	case *format.IntType:
		if !logical.IsSigned {
			return convertUnsigned
		}
	case *format.Float16Type:
		return func(value parquet.Value) cell { return convertFloat(float64(decodeFloat16(value)), 32, 1<<11) }
	case *format.UUIDType:
		return convertUUID
	case *format.StringType, *format.EnumType, *format.JsonType, *format.NullType:
	case nil:
		if valueType.Kind() == parquet.Int96 || valueType.Kind() == parquet.FixedLenByteArray {
			return nil
		}
	default:
		return nil
	}
	return convertPrimitive
}

func convertPrimitive(value parquet.Value) cell {
	switch value.Kind() {
	case parquet.Boolean:
		return cell{strconv.FormatBool(value.Boolean()), true}
	case parquet.Int32:
		return cell{strconv.Itoa(int(value.Int32())), true}
	case parquet.Int64:
		return cell{strconv.FormatInt(value.Int64(), 10), true}
	case parquet.Float:
		return convertFloat(float64(value.Float()), 32, 1<<24)
	case parquet.Double:
		return convertFloat(value.Double(), 64, maxExactFloat)
	}
	return cell{text: string(value.ByteArray())}
}

// convertFloat uses an exponent from exactLimit on, so that a rounded integer is no valid int64.
func convertFloat(value float64, bitSize int, exactLimit float64) cell {
	if math.Abs(value) >= exactLimit {
		return cell{strconv.FormatFloat(value, 'e', -1, bitSize), true}
	}
	return cell{strconv.FormatFloat(value, 'f', -1, bitSize), true}
}

// convertExactFloat returns the text of the float64 that equals value, which is a FLOAT16, FLOAT or DOUBLE.
func convertExactFloat(value parquet.Value) cell {
	return convertFloat(widenFloat(value), 64, maxExactFloat)
}

func widenFloat(value parquet.Value) float64 {
	switch value.Kind() {
	case parquet.FixedLenByteArray:
		return float64(decodeFloat16(value))
	case parquet.Float:
		return float64(value.Float())
	}
	return value.Double()
}

func convertUnsigned(value parquet.Value) cell {
	if value.Kind() == parquet.Int32 {
		return cell{strconv.FormatUint(uint64(value.Uint32()), 10), true}
	}
	return cell{strconv.FormatUint(value.Uint64(), 10), true}
}

func convertTimestamp(value parquet.Value, timestampType *format.TimestampType) cell {
	instant := time.Unix(0, value.Int64())
	switch timestampType.Unit.Value.(type) {
	case *format.MilliSeconds:
		instant = time.UnixMilli(value.Int64())
	case *format.MicroSeconds:
		instant = time.UnixMicro(value.Int64())
	}
	if !timestampType.IsAdjustedToUTC {
		return cell{text: instant.UTC().Format(time.DateTime)}
	}
	return cell{text: instant.UTC().Format(time.RFC3339Nano)}
}

func convertUUID(value parquet.Value) cell {
	data := value.ByteArray()
	return cell{text: fmt.Sprintf("%x-%x-%x-%x-%x", data[:4], data[4:6], data[6:8], data[8:10], data[10:])}
}

func convertDecimal(value parquet.Value, scale int32) cell {
	unscaled := new(big.Int)
	switch value.Kind() {
	case parquet.Int32:
		unscaled.SetInt64(int64(value.Int32()))
	case parquet.Int64:
		unscaled.SetInt64(value.Int64())
	default:
		// The bytes are a big-endian two's complement.
		data := value.ByteArray()
		if unscaled.SetBytes(data); len(data) > 0 && data[0] >= 0x80 {
			unscaled.Sub(unscaled, new(big.Int).Lsh(big.NewInt(1), uint(8*len(data))))
		}
	}
	divisor := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(scale)), nil)
	return cell{new(big.Rat).SetFrac(unscaled, divisor).FloatString(int(scale)), true}
}

// GetRowCount returns the number of rows in the file.
func (r *ParquetReader) GetRowCount() int64 { return r.rowCount }

// ReadRow returns the next row, or io.EOF.
func (r *ParquetReader) ReadRow() (row Row, err error) {
	defer recoverParquetPanic(&err)
	if err := r.fillPending(); err != nil {
		return Row{}, err
	}
	builder := newRowBuilder(&r.options)
	for index, values := range r.pending[0].Range {
		if r.columns[index].isInt32 {
			narrowValues(values)
		}
		switch source := &r.columns[index]; {
		case source.role == ignoredRole:
		case source.elementLevel > 0 && source.role == listRole:
			source.setKeywordList(&builder, values)
		case source.elementLevel > 0:
			source.setEmbedding(&builder, values)
		case source.isMissing(values[0]):
			builder.setMissing(source.column)
		default:
			source.setValue(&builder, values[0])
		}
	}
	for _, partition := range r.partitionCells {
		if builder.setError(partition.err); partition.isMissing {
			builder.setMissing(partition.column)
		} else {
			builder.setCell(partition.column, partition.value)
		}
	}
	r.pending = r.pending[1:]
	r.position++
	return builder.buildRow(r.position), nil
}

// isMissing also accepts NaN, which is how NumPy marks a missing number.
func (c *parquetColumn) isMissing(value parquet.Value) bool {
	hasFloat := c.isFloat16 || value.Kind() == parquet.Float || value.Kind() == parquet.Double
	return value.IsNull() || hasFloat && math.IsNaN(widenFloat(value))
}

func (r *ParquetReader) fillPending() error {
	for len(r.pending) == 0 {
		if r.rows == nil {
			if len(r.groups) == 0 && r.position != r.rowCount {
				return fmt.Errorf("invalid Parquet file: it has %d rows, expected the %d of its footer", r.position, r.rowCount)
			} else if len(r.groups) == 0 {
				return io.EOF
			}
			r.rows, r.groups = r.groups[0].Rows(), r.groups[1:]
		}
		count, err := r.rows.ReadRows(r.buffer)
		r.pending = r.buffer[:count]
		if errors.Is(err, io.EOF) && count == 0 {
			err, r.rows = r.rows.Close(), nil
		}
		if err != nil && !errors.Is(err, io.EOF) {
			return fmt.Errorf("invalid Parquet data after row %d: %w", r.position, err)
		}
	}
	return nil
}

func (c *parquetColumn) setValue(builder *rowBuilder, value parquet.Value) {
	// A payload is JSON text in a column of any type.
	if converted := c.convertValue(value); !c.isJSON || c.role == payloadRole {
		builder.setCell(c.column, converted)
	} else if text, err := trimJSON(converted.text); err != nil {
		builder.setError(fmt.Errorf("%s%w", c.name, err))
	} else {
		builder.setJSON(c.column, text)
	}
}

// setKeywordList takes a null for a missing value, but not an empty list.
func (c *parquetColumn) setKeywordList(builder *rowBuilder, values []parquet.Value) {
	switch level := values[0].DefinitionLevel(); {
	case level < c.elementLevel-1:
		builder.setMissing(c.column)
		return
	case level < c.elementLevel:
		values = nil
	}
	keywords := make([]string, len(values))
	for index, value := range values {
		keyword, err := c.parseElement(value)
		if err != nil {
			builder.setError(fmt.Errorf("%s[%d]%w", c.name, index, err))
			return
		}
		keywords[index] = keyword
	}
	builder.operation.Fields[c.name] = client.KeywordList(keywords...)
}

func (c *parquetColumn) parseElement(value parquet.Value) (string, error) {
	if c.isMissing(value) {
		return "", errors.New(" is null, expected a keyword")
	}
	element := c.convertValue(value)
	if c.isJSON {
		text, err := trimJSON(element.text)
		if err == nil {
			element, err = decodeJSONCell(text)
		}
		if err != nil {
			return "", err
		}
	}
	return parseKeyword(element)
}

// setEmbedding takes a null or an empty list for a missing value.
func (c *parquetColumn) setEmbedding(builder *rowBuilder, values []parquet.Value) {
	if values[0].DefinitionLevel() < c.elementLevel {
		builder.setMissing(c.column)
		return
	}
	embedding := make([]float32, len(values))
	for index := range values {
		switch value := &values[index]; value.Kind() {
		case parquet.FixedLenByteArray:
			embedding[index] = decodeFloat16(*value)
		case parquet.Float:
			embedding[index] = value.Float()
		case parquet.Double:
			embedding[index] = float32(value.Double())
		case parquet.Int32:
			embedding[index] = float32(value.Int32())
		case parquet.Int64:
			embedding[index] = float32(value.Int64())
		default:
			builder.setError(fmt.Errorf("%s[%d] is null, expected a number", c.name, index))
		}
	}
	if values[0].Kind() == parquet.Double && builder.err == nil {
		for index := range values {
			builder.corrections.AddNumber(embedding, index, values[index].Double())
		}
	}
	builder.setEmbedding(c.column, embedding)
}
