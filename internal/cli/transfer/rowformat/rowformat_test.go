package rowformat

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

func newOptions(t require.TestingT, fieldTypes map[string]string) ReadOptions {
	schema, err := record.NewSchema(2, vector.L2, fieldTypes)
	require.NoError(t, err)
	return ReadOptions{Schema: schema, Mode: Replace}
}

// newEscapeOptions is for a CSV file with the default fields, whose apostrophes are escapes.
func newEscapeOptions(t require.TestingT) ReadOptions {
	options := newOptions(t, record.DefaultFieldTypes)
	options.Apostrophes = EscapeApostrophes
	return options
}

// readRecords returns the valid rows, and the errors of the others and of the file.
func readRecords(format Format, data string, options ReadOptions) (records []*lagboundv1.Record, failures error) {
	var reader Reader
	var err error
	switch format {
	case JSONLines:
		reader = NewJSONLinesReader(strings.NewReader(data), options)
	case CSV:
		reader, err = NewCSVReader(strings.NewReader(data), options)
	case Parquet:
		reader, err = NewParquetReader(strings.NewReader(data), int64(len(data)), options)
	}
	for err == nil {
		var row Row
		if row, err = reader.ReadRow(); errors.Is(err, io.EOF) {
			return records, failures
		} else if row.Err != nil {
			failures = errors.Join(failures, fmt.Errorf("%d: %w", row.Position, row.Err))
		} else if put := row.Operation; err == nil {
			records = append(records, &lagboundv1.Record{
				Id: put.Id, Fields: put.Fields, Embedding: put.Embedding, Payload: put.Payload,
			})
		}
	}
	return records, errors.Join(failures, err)
}

func writeRecords(t require.TestingT, format Format, schema *record.Schema, records []*lagboundv1.Record) string {
	var output bytes.Buffer
	csvWriter := NewCSVWriter(&output, schema, ',')
	if format == CSV {
		require.NoError(t, csvWriter.WriteHeader())
	}
	writer := map[Format]Writer{
		JSONLines: NewJSONLinesWriter(&output, schema), CSV: csvWriter, Parquet: NewParquetWriter(&output, schema),
	}[format]
	require.NoError(t, writer.WriteRecords(records))
	require.NoError(t, writer.Close())
	return output.String()
}

func TestWriteThenReadIsLossless(t *testing.T) {
	options := newOptions(t, map[string]string{
		"id": "keyword", "Price": "keyword", "price": "int64",
		"version": "int64", "fields.x": "keyword", "fields": "keyword", "sizes": "keyword_list",
	})
	text := rapid.OneOf(rapid.String(), rapid.StringOf(rapid.RuneFrom([]rune("'\"=-+@07.,; \t\r\n\\\uFEFFe"))))
	float := rapid.OneOf(rapid.Float32Range(-math.MaxFloat32, math.MaxFloat32), rapid.Just(float32(math.Copysign(0, -1))))
	generator := rapid.Custom(func(t *rapid.T) *lagboundv1.Record {
		result := &lagboundv1.Record{
			Id: text.Draw(t, "id"), Fields: client.Fields{}, Embedding: rapid.SliceOfN(float, 0, 2).Draw(t, "embedding"),
		}
		for _, field := range options.Schema.Fields {
			switch {
			case rapid.Bool().Draw(t, "is absent"):
			case field.Type == record.Int64:
				result.Fields[field.Name] = client.Int64(rapid.Int64().Draw(t, "int64"))
			case field.Type == record.KeywordList:
				result.Fields[field.Name] = client.KeywordList(rapid.SliceOf(text).Draw(t, "keywords")...)
			default:
				result.Fields[field.Name] = client.Keyword(text.Draw(t, "keyword"))
			}
		}
		quoted := string(appendQuoted(nil, text.Draw(t, "payload text")))
		result.Payload = rapid.SampledFrom([]string{"", "-1.50", "true", quoted, `{"a": 1e400, "a":` + quoted + "}"}).Draw(t,
			"payload")
		return result
	})
	rapid.Check(t, func(t *rapid.T) {
		expected := rapid.SliceOf(generator).Draw(t, "records")
		for _, format := range []Format{JSONLines, CSV, Parquet} {
			actual, err := readRecords(format, writeRecords(t, format, options.Schema, expected), options)
			require.NoError(t, err, format)
			require.Len(t, actual, len(expected), format)
			for index := range expected {
				require.Equal(t, string(jsonapi.AppendRecord(nil, expected[index])),
					string(jsonapi.AppendRecord(nil, actual[index])), format)
			}
		}
	})
}

func TestPayloadWithLineBreaks(t *testing.T) {
	options := newOptions(t, nil)
	for _, space := range []string{"\n", "\r\n", "\r", "\n\t \t\t ", "\t\r\t\n  ", "\t ", escapedPayloadMarker} {
		inner := `{"payload":` + space + `"\n"` + space + "}"
		for _, payload := range []string{inner, space + inner, inner + space} {
			for _, format := range []Format{CSV, Parquet, JSONLines} {
				data := writeRecords(t, format, options.Schema, []*lagboundv1.Record{{Id: "a", Payload: payload}})
				actual, err := readRecords(format, data, options)
				require.NoError(t, err)
				require.Equal(t, payload, actual[0].Payload, format)
				if format == JSONLines {
					require.Equal(t, len(data)-1, strings.IndexAny(data, "\r\n"))
					require.JSONEq(t, `{"id":"a","version":0,"fields":{},"payload":{"payload":"\n"}}`, data)
				}
			}
		}
	}
}

func TestCSVKeepsTextAsTextInSpreadsheets(t *testing.T) {
	schema := newOptions(t, nil).Schema
	for text, expected := range map[string]string{
		"=1+1": "'=1+1", "@SUM(A1)": "'@SUM(A1)", "+1": "'+1", "-x": "'-x", "\t=1": `'"\t=1"`, "a;=1": `'"a\u003b=1"`,
		"007": "'007", "1-2": "'1-2", "1e5": "'1e5", "true": "'true", "123456789012": "'123456789012", "": "'",
		"42": "42", "shoes": "shoes", "SEPT2": "'SEPT2", "1-Mar": "'1-Mar", "May 5, 2026": "'May 5, 2026",
		"3:30 PM": "'3:30 PM", "May": "May", "market1": "market1",
	} {
		rows, err := csv.NewReader(strings.NewReader(writeRecords(t, CSV, schema, []*lagboundv1.Record{{Id: text}}))).ReadAll()
		require.NoError(t, err)
		require.Equal(t, expected, rows[1][0])
	}
	require.Equal(t, "'90s", unescapeCell("'90s"))
	require.Equal(t, `'"a"`, unescapeCell(`'"a"`))
}

func TestSavedVariantsLoadLikeCleanFiles(t *testing.T) {
	const cleanCSV = "id,seller,expires_at,embedding\né,007,5,\"[0.1, 0.2]\"\n"
	const cleanJSON = `{"id":"é","fields":{"seller":"007","expires_at":5},"embedding":[0.1,0.2]}` + "\n"
	expected := &lagboundv1.Record{
		Id: "é", Fields: client.Fields{"seller": client.Keyword("007"), "expires_at": client.Int64(5)},
		Embedding: []float32{0.1, 0.2},
	}
	for format, files := range map[Format][]string{
		CSV: {
			cleanCSV, cleanCSV + "id,seller,expires_at,embedding\n",
			"sep=;\n;;;\n ID ;Seller;Expires At;embedding;;\n\n;;;;;\né;007;5.0;0.1,0.2;;",
			"id\tprice\tseller\texpiresAt\tembedding\né\t\t007\t+5\t[0.1 0.2]\n",
			"id, seller, expires_at, embedding\né , 007, 5, \"{0.1,2e-1}\",,\n",
		},
		JSONLines: {cleanJSON, "\n \n" + `{"ID":"\u00e9","seller":"007","expires_at":5.0,"price":null,"embedding":"[0.1, 0.2]"}`},
	} {
		for _, file := range files {
			littleEndian, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(file)
			require.NoError(t, err)
			for _, data := range []string{file, "\uFEFF" + file, strings.ReplaceAll(file, "\n", "\r\n"), littleEndian} {
				actual, err := readRecords(format, data, newOptions(t, record.DefaultFieldTypes))
				require.NoError(t, err, "%q", data)
				require.Len(t, actual, 1, "%q", data)
				require.True(t, proto.Equal(expected, actual[0]), "%q gives %v", data, actual[0])
			}
		}
	}
}

func TestErrorsNameLineAndCause(t *testing.T) {
	for _, test := range []struct {
		format         Format
		data, expected string
		validCount     int
	}{
		{CSV, "\nid,price\n\"a\nb\",1\n\nb,19.99\nc,2", `6: price is "19.99", expected an int64: an integer without a fraction`, 2},
		{CSV, "id,price\na,1.000", `2: price is "1.000"`, 0},
		{CSV, "id,price\na,9223372036854775808", "outside the int64 range", 0},
		{CSV, "id,price\na,9007199254740993.0", "too large to be exact", 0},
		{CSV, "id,price\na\nb,1", "2: the row has 1 cells, expected 2", 1},
		{CSV, "id,price\na,1,2", "2: the row has 3 cells", 0},
		{CSV, "id,seller\na,12\" pan\nb,c", `2: bare "`, 1},
		{CSV, "id,seller\na,\"x\nb,c\nd,e", "line 2 starts a quoted cell", 0},
		{CSV, "id,seller\na,\"" + strings.Repeat("x\n", maxRowBytes), "unclosed quote", 0},
		{CSV, "id,seller\na,caf\xe9", "save the file as UTF-8", 0},
		{CSV, "id,embedding\na,\"[1,,2]\"", `embedding[1] is ""`, 0},
		{CSV, "id,price\n'Total,1\nTotal,1", "3: id is \"Total\", which suggests a summary row", 1},
		{
			CSV, "id,price\n'4.00638E+11,1\n4.00638E+11,2",
			`3: id is "4.00638E+11", which suggests a number that a spreadsheet rounded`, 1,
		},
		{CSV, "id;seller\n1E5;5E10\nb;4,00638E+011", `3: seller is "4,00638E+011"`, 1},
		{CSV, ",id\n0,a", "--ignore-columns '#1'", 0},
		{CSV, "id,title\na,b", `line 1: column "title" is not in the schema`, 0},
		{CSV, "id,price,PRICE\n", "both price", 0},
		{CSV, "Listings\nid,price\n", "expected a header with an id column", 0},
		{CSV, "\nid,price\ra,1\r", "line 2 ends differently", 0},
		{CSV, "i\x00d\x00", "byte order mark", 0},
		{CSV, "", "empty", 0},
		{JSONLines, "{\"id\":\"a\"}\n\n" + `{"id":"b","fields":{"price":19.99}}`, `3: price is "19.99"`, 1},
		{JSONLines, `{"id":"a",` + "\n" + `{"id":"b"}`, "1: invalid JSON", 1},
		{JSONLines, `{"id":"a"}{"id":"b"}`, "follows the object", 0},
		{JSONLines, `{"id":"a","price":1,"fields":{"price":2}}`, "repeats price", 0},
		{JSONLines, `{"id":"a","op":"delete"}`, `column "op"`, 0},
		{JSONLines, `{"id":"a","seller":true}`, "seller is true", 0},
		{JSONLines, `[{"id":"a"}]`, "jq -c '.[]'", 0},
		{Parquet, "PAR1 truncated", "invalid or truncated", 0},
	} {
		records, err := readRecords(test.format, test.data, newEscapeOptions(t))
		require.ErrorContains(t, err, test.expected, "%.80q", test.data)
		require.Len(t, records, test.validCount, "%.80q", test.data)
	}
}

func TestPayloadAndIgnoredColumns(t *testing.T) {
	options := newOptions(t, nil)
	options.PayloadColumns, options.IgnoredColumns = []string{"title"}, []string{"#1", "note"}
	for format, data := range map[Format]string{
		CSV: ",id,Title,note\n0,a,007,x", JSONLines: `{"id":"a","title":"007","note":[1]}`,
	} {
		records, err := readRecords(format, data, options)
		require.NoError(t, err)
		require.Equal(t, `{"title":"007"}`, records[0].Payload)
	}
}

func TestTablesRefuseFieldWithoutColumn(t *testing.T) {
	schema, records := newOptions(t, nil).Schema, []*lagboundv1.Record{{
		Id: "a", Fields: client.Fields{"brand": client.Keyword("x")},
	}}
	require.ErrorContains(t, NewCSVWriter(io.Discard, schema, ',').WriteRecords(records), "schema changed")
	require.ErrorContains(t, NewParquetWriter(io.Discard, schema).WriteRecords(records), "schema changed")
}

func TestTabBesideAnUnnamedColumnIsADelimiter(t *testing.T) {
	for data, ignored := range map[string]string{
		"\tid\n0\tm1\n": "#1", "id\t\nm1\tx\n": "#2", "note,\t\tid\nx,\t\tm1\n": "note", "id,a|id\nm1,x\n": "a|id",
	} {
		options := newOptions(t, nil)
		options.IgnoredColumns = []string{ignored}
		records, err := readRecords(CSV, data, options)
		require.NoError(t, err, "%q", data)
		require.Len(t, records, 1)
		require.Equal(t, "m1", records[0].Id)
	}
}

func TestOnlyEmbeddingsOfALineAreReadAsNumbers(t *testing.T) {
	array := "[" + strings.Repeat("0.5, ", minCutLength) + "-1e1]"
	expected := append(slices.Repeat([]float32{0.5}, minCutLength), -10)
	for _, test := range []struct{ members, seller, payload string }{
		{`"seller": "ana"`, "ana", ""},
		{`"seller": "` + array + `"`, array, ""},
		{`"payload": ` + array, "", array},
		{`"payload": {"embedding": ` + array + `}`, "", `{"embedding": ` + array + `}`},
		{`"payload":` + escapedPayloadMarker + array + "\t ", "", array + "\n"},
	} {
		for _, format := range []string{`{"id": "a", %[1]s, "embedding": %[2]s}`, `{"embedding": %[2]s, %[1]s, "id": "a"}`} {
			line := fmt.Sprintf(format, test.members, array)
			records, err := readRecords(JSONLines, line, newOptions(t, map[string]string{"seller": "keyword"}))
			require.NoError(t, err, line)
			require.Equal(t, expected, records[0].Embedding, line)
			require.Equal(t, test.seller, records[0].Fields["seller"].GetKeyword(), line)
			require.Equal(t, test.payload, records[0].Payload, line)
		}
	}
	line := `{"embedding": ` + array + `, "id" "a"}`
	_, err := readRecords(JSONLines, line, newOptions(t, nil))
	require.ErrorContains(t, err, fmt.Sprint("offset ", len(line)-len(`"a"}`)))
}
