package rowformat

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// listRowGroups returns the row groups of file, in which each delta-encoded INT32 chunk yields
// INT64 values for narrowValues. DuckDB stores the differences of such a chunk in up to 33 bits,
// which the 32-bit decoder of parquet-go 0.34 misreads without an error.
func listRowGroups(file *parquet.File) ([]parquet.RowGroup, error) {
	groups := slices.Clone(file.RowGroups())
	var widened *parquet.File
	for groupIndex, group := range file.Metadata().RowGroups {
		chunks := slices.Clone(groups[groupIndex].ColumnChunks())
		for index, chunk := range group.Columns {
			if !isDeltaInt32(&chunk.MetaData) {
				continue
			}
			if widened == nil {
				var err error
				if widened, err = openWidenedFile(file); err != nil {
					return nil, err
				}
			}
			chunks[index] = widened.RowGroups()[groupIndex].ColumnChunks()[index]
		}
		groups[groupIndex] = mixedRowGroup{groups[groupIndex], chunks}
	}
	return groups, nil
}

// isDeltaInt32 is false if a page has another encoding of values, which depends on their width.
func isDeltaInt32(chunk *format.ColumnMetaData) bool {
	return chunk.Type == format.Int32 && slices.Contains(chunk.Encoding, format.DeltaBinaryPacked) &&
		!slices.ContainsFunc(chunk.Encoding, func(encoding format.Encoding) bool {
			return encoding != format.DeltaBinaryPacked && encoding != format.RLE && encoding != format.BitPacked
		})
}

type mixedRowGroup struct {
	parquet.RowGroup
	chunks []parquet.ColumnChunk
}

func (g mixedRowGroup) ColumnChunks() []parquet.ColumnChunk { return g.chunks }

func (g mixedRowGroup) Rows() parquet.Rows { return parquet.NewRowGroupRowReader(g) }

// openWidenedFile opens file with a further footer, in which every INT32 column is a plain INT64.
func openWidenedFile(file *parquet.File) (*parquet.File, error) {
	metadata := *file.Metadata()
	metadata.Schema, metadata.RowGroups = slices.Clone(metadata.Schema), slices.Clone(metadata.RowGroups)
	for index, element := range metadata.Schema {
		if element.Type == thrift.New(format.Int32) {
			metadata.Schema[index] = format.SchemaElement{
				Type: thrift.New(format.Int64), Name: element.Name, RepetitionType: element.RepetitionType,
			}
		}
	}
	for groupIndex, group := range metadata.RowGroups {
		chunks := slices.Clone(group.Columns)
		for index := range chunks {
			if chunk := &chunks[index].MetaData; chunk.Type == format.Int32 {
				chunk.Type, chunk.Statistics = format.Int64, format.Statistics{}
			}
		}
		metadata.RowGroups[groupIndex].Columns = chunks
	}
	footer, err := thrift.Marshal(new(thrift.CompactProtocol), &metadata)
	if err != nil {
		return nil, err
	}
	footer = append(binary.LittleEndian.AppendUint32(footer, uint32(len(footer))), "PAR1"...)
	return openParquetFile(extendedFile{file, bytes.NewReader(footer)}, file.Size()+int64(len(footer)))
}

// extendedFile is a file that a footer follows. No read spans both.
type extendedFile struct {
	file   *parquet.File
	footer io.ReaderAt
}

func (f extendedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < f.file.Size() {
		return f.file.ReadAt(buffer, offset)
	}
	return f.footer.ReadAt(buffer, offset-f.file.Size())
}

// narrowValues converts the values of a widened chunk back to INT32.
func narrowValues(values []parquet.Value) {
	for index, value := range values {
		if value.Kind() == parquet.Int64 {
			narrowed := parquet.Int32Value(int32(value.Int64()))
			values[index] = narrowed.Level(value.RepetitionLevel(), value.DefinitionLevel(), value.Column())
		}
	}
}
