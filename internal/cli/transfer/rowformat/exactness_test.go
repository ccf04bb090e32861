package rowformat

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/test/testtier"
)

func TestColumnFlagsMatchNestedFields(t *testing.T) {
	options := newOptions(t, map[string]string{"price": "int64", "payload": "keyword"})
	const nested = `{"id":"a","fields":{"price":1,"payload":"x"},"payload":2}`
	for name, expectedFieldCount := range map[string]int{"Price": 1, "fields.price": 1, "fields": 0, "payload": 2} {
		options.IgnoredColumns = []string{name}
		records, err := readRecords(JSONLines, nested, options)
		require.NoError(t, err)
		require.Len(t, records[0].Fields, expectedFieldCount, name)
	}
	options.IgnoredColumns = []string{"fields.price"}
	records, err := readRecords(CSV, "id,price\na,1", options)
	require.NoError(t, err)
	require.Empty(t, records[0].Fields)

	options.IgnoredColumns, options.PayloadColumns = []string{"payload"}, []string{"price"}
	records, err = readRecords(JSONLines, nested, options)
	require.NoError(t, err)
	require.EqualValues(t, 1, records[0].Fields["price"].GetInt64(), "only --ignore-columns matches without the prefix")
	require.Empty(t, records[0].Payload)
	_, err = readRecords(CSV, "id,fields.price\na,1", options)
	require.ErrorContains(t, err, `--payload-columns names "price"`)

	options.PayloadColumns = []string{"fields.price"}
	for format, data := range map[Format]string{JSONLines: nested, CSV: "id,fields.price\na,1"} {
		records, err = readRecords(format, data, options)
		require.NoError(t, err)
		require.NotContains(t, records[0].Fields, "price")
		require.Contains(t, records[0].Payload, `"fields.price"`)
	}
}

func TestLinesOfAPayloadAreNeverRows(t *testing.T) {
	options := newOptions(t, record.DefaultFieldTypes)
	const payload = "[\r\n\n  {\"id\": \"other\", \"price\": 1}\n]"
	const object = `{"id":"a","version":7,"fields":{},"payload":` + payload + "}"
	for _, data := range []string{object, `{"records":[` + object + `],"missing_shards":[]}`} {
		records, err := readRecords(JSONLines, data+"\n"+`{"id":"b"}`+"\n{}{}", options)
		require.ErrorContains(t, err, "6: text", "later line numbers count the payload's lines")
		require.Len(t, records, 2)
		require.Equal(t, []string{"a", payload, "b"}, []string{records[0].Id, records[0].Payload, records[1].Id})

		for length := 1; length < len(data); length++ {
			records, err = readRecords(JSONLines, data[:length], options)
			require.Error(t, err, data[:length])
			require.Empty(t, records, data[:length])
		}
	}
}

func TestTruncatedLineRejectsOnlyItself(t *testing.T) {
	const line = `{"id":"a","fields":{"price":10},"embedding":[0.5,1],"payload":[true]}`
	for length := 1; length < len(line); length++ {
		data := strings.Join([]string{line, line[:length], line, "", line, "{}{}"}, "\n")
		records, err := readRecords(JSONLines, data, newOptions(t, record.DefaultFieldTypes))
		require.ErrorContains(t, err, "2: invalid JSON", data)
		require.ErrorContains(t, err, "6: text", data)
		require.Len(t, records, 3, data)
	}
}

func TestConcatenatedTablesKeepTheirColumns(t *testing.T) {
	options := newOptions(t, record.DefaultFieldTypes)
	const first = "id,seller,category\na,s1,shoes\n"
	for _, second := range []string{
		"id,category,seller\nb,bags,s2", "ID,Seller,Category\nb,s2,bags", "\uFEFFseller,category,id,\ns2,bags,b",
		"\r\n\uFEFF\"category\",\"id\",\"seller\"\nbags,b,s2",
	} {
		records, err := readRecords(CSV, first+second, options)
		require.NoError(t, err, second)
		require.Len(t, records, 2, second)
		require.Equal(t, []string{"b", "s2"}, []string{records[1].Id, records[1].Fields["seller"].GetKeyword()}, second)
	}
	for _, second := range []string{"id,price,seller\nb,5,s2", "title,id,seller\nBag,b,s2", "id,title,brand\nb,Bag,x"} {
		records, err := readRecords(CSV, first+second, options)
		require.ErrorContains(t, err, "line 3 looks like the header", second)
		require.Len(t, records, 1, second)
	}
	const ambiguous = first + "b,ID,seller\nc,s2,id"
	records, err := readRecords(CSV, ambiguous, options)
	require.ErrorContains(t, err, "line 3 looks like the header")
	require.ErrorContains(t, err, "--same-columns")
	require.Len(t, records, 1)

	options.HasSameColumns = true
	records, err = readRecords(CSV, ambiguous, options)
	require.NoError(t, err)
	require.Len(t, records, 3)
}

func TestNoExportedRecordLooksLikeAHeader(t *testing.T) {
	options := newOptions(t, record.DefaultFieldTypes)
	for id, seller := range map[string]string{"id": "seller", "payload": "ID", "Id": "price"} {
		exported := []*lagboundv1.Record{{Id: id, Fields: client.Fields{"seller": client.Keyword(seller)}}}
		records, err := readRecords(CSV, writeRecords(t, CSV, options.Schema, exported), options)
		require.NoError(t, err)
		require.Equal(t, []string{id, seller}, []string{records[0].Id, records[0].Fields["seller"].GetKeyword()})
	}
}

func TestStrayQuotesMergeNoRows(t *testing.T) {
	options := newOptions(t, record.DefaultFieldTypes)
	for _, delimiter := range strings.Split(csvDelimiters, "") {
		for _, rows := range []string{"a,\"new,s1\nb,old,s2\n\nc,27\",s3", "a,\"new,s1\nb,old,27\""} {
			records, err := readRecords(CSV, strings.ReplaceAll("id,category,seller\n"+rows, ",", delimiter), options)
			require.ErrorContains(t, err, "line 2 starts a quoted cell that contains whole rows", delimiter)
			require.Empty(t, records)
		}
	}
	for _, data := range []string{
		"id,category,seller\na,\"1 Main St, Unit 4\nSpringfield, IL\",s1", "id\tcategory\tseller\na\t\"two\nlines\"\ts1",
	} {
		records, err := readRecords(CSV, data, options)
		require.NoError(t, err)
		require.Len(t, records, 1)
	}
}

func TestListTextIsReadExactlyOrRejected(t *testing.T) {
	for _, test := range []struct {
		text, separator string
		expected        []string
	}{
		{"(PRODUCT)RED,Black (matte)", ",", []string{"(PRODUCT)RED", "Black (matte)"}},
		{"(EU) 41,5|42 (wide)", "|", []string{"(EU) 41,5", "42 (wide)"}},
		{"(41,5)", "|", []string{"(41,5)"}},
		{"(41, 42)", "", []string{"41", "42"}},
		{"(41,)", "", []string{"41"}},
		{`[np.str_('a), b'), np.int64(-41), np.uint8(7)]`, "", []string{"a), b", "-41", "7"}},
		{`(np.str_("men's"),)`, "", []string{"men's"}},
		{"[32 34]", " ", []string{"32", "34"}},
		{"[32 34]", ",", []string{"32 34"}},
		{text: "(S),(M)"}, {text: "(1, 2) pack|XL (wide)"}, {text: "[32 34]"}, {text: "[41.0, 42.0]"}, {text: "77.0"},
		{text: "[np.float64(41.5)]"}, {text: "[np.True_]"}, {text: "[Decimal('41')]"}, {text: "[b'red']"},
	} {
		actual, err := readListCell(t, CSV, test.text, test.separator)
		require.Equal(t, test.expected, actual, "%s: %v", test.text, err)
	}
	records, err := readRecords(CSV, "id,seller\na,77.0\nb,'77.0", newEscapeOptions(t))
	require.ErrorContains(t, err, `2: seller is "77.0"`)
	require.Equal(t, "77.0", records[0].Fields["seller"].GetKeyword())
}

// DuckDB 1.5.1 wrote the file with PARQUET_VERSION V2. Its INTEGER column has differences of 33 bits.
func TestParquetInt32WithWideDeltas(t *testing.T) {
	data, err := os.ReadFile("testdata/duckdb_v2.parquet")
	require.NoError(t, err)
	records, err := readRecords(Parquet, string(data), newOptions(t, record.DefaultFieldTypes))
	require.NoError(t, err)
	require.Len(t, records, 300)
	for i, actual := range records {
		expected, isSentinel := map[int]int{0: -1, 1: 1<<31 - 1, 2: -1}[i%50]
		if !isSentinel {
			expected = 2_000_000_000 + 77*i
		}
		require.EqualValues(t, expected, actual.Fields["expires_at"].GetInt64(), i)
	}
}

func TestParquetInt32WithWrappedDeltas(t *testing.T) {
	type row struct {
		ID        string  `parquet:"id"`
		Price     uint32  `parquet:"price,delta"`
		ExpiresAt int32   `parquet:"expires_at,optional,delta"`
		Embedding []int32 `parquet:"embedding,list" parquet-element:",delta"`
	}
	var rows []row
	for i := range uint32(300) {
		value := i * 2654435761
		rows = append(rows, row{fmt.Sprint(i), value, int32(value), []int32{int32(value), -1}})
	}
	var data strings.Builder
	require.NoError(t, parquet.Write(&data, rows, parquet.MaxRowsPerRowGroup(200)))
	records, err := readRecords(Parquet, data.String(), newOptions(t, record.DefaultFieldTypes))
	require.NoError(t, err)
	for i, expected := range rows {
		require.Equal(t, int64(expected.Price), records[i].Fields["price"].GetInt64())
		require.Equal(t, int64(expected.ExpiresAt), records[i].Fields["expires_at"].GetInt64())
		require.Equal(t, []float32{float32(expected.ExpiresAt), -1}, records[i].Embedding)
	}
}

func TestLinesOfAMalformedRowAreNeverRows(t *testing.T) {
	options := newOptions(t, record.DefaultFieldTypes)
	records, err := readRecords(CSV, "id,seller,category\na,27\" monitors,\"see\nm2, m7, m9\ntoo\"", options)
	require.ErrorContains(t, err, "line 2 has a stray quote and a quoted cell")
	require.Empty(t, records)

	records, err = readRecords(CSV, "id,seller,category\na,27\" monitors,\"x\"\nb,\"new\" shop,y\nc,s1,z", options)
	require.ErrorContains(t, err, "3: extraneous")
	require.Len(t, records, 1)
}

func TestDamagedTextIsRejected(t *testing.T) {
	// The id ends with an unpaired surrogate of UTF-16.
	records, err := readRecords(CSV, "\xff\xfei\x00d\x00\n\x00a\x00\x3d\xd8\n\x00b\x00", newOptions(t, nil))
	require.ErrorContains(t, err, "U+FFFD")
	require.Len(t, records, 1)
}

func TestIgnoredNameMatchesOneColumn(t *testing.T) {
	options := newOptions(t, record.DefaultFieldTypes)
	for format, data := range map[Format]string{
		CSV: "id,Price,price\na,1.5,150", JSONLines: `{"id":"a","Price":1.5,"price":150}`,
	} {
		options.IgnoredColumns = []string{"Price"}
		_, err := readRecords(format, data, options)
		require.ErrorContains(t, err, `"Price" and "price" both match`)
		options.IgnoredColumns = []string{"Price", "price"}
		_, err = readRecords(format, data, options)
		require.NoError(t, err)
	}
}

func TestPayloadLinesOfAMalformedObjectAreNeverRows(t *testing.T) {
	const inner = `{"id":"other","price":1}`
	for _, lines := range [][]string{
		{`{"id":"a","price":NaN,"payload":[`, inner, "", " ]}"},
		{`{"id":"a","price":NaN,"payload":[`, inner + ",", `{"unknown":1}`, ",", inner, "]}"},
		{`{"id":"a","price":NaN,"payload":`, "{", inner[1:], "}"},
		{`{"id":"a","payload":[`, inner, ",NaN]}"},
		{`{"id":"b"}{"id":"a","payload":[`, inner, "]}"},
		{`{"id":"b","payload":[`, `]}{"id":"a","payload":[`, inner, "]}"},
	} {
		records, err := readRecords(JSONLines, strings.Join(lines, "\n"), newOptions(t, record.DefaultFieldTypes))
		require.Empty(t, records, lines)
		require.ErrorContains(t, err, "is part of a malformed object", lines)
	}
}

func TestColumnFlagsDistinguishAColumnFromItsPrefixedField(t *testing.T) {
	for format, data := range map[Format]string{
		CSV: "id,price,fields.price\na,1,2", JSONLines: `{"id":"a","price":1,"fields":{"price":2}}`,
	} {
		for name, expectedPrice := range map[string]int64{"price": 2, "fields.price": 1} {
			options := newOptions(t, record.DefaultFieldTypes)
			for _, flag := range []*[]string{&options.IgnoredColumns, &options.PayloadColumns} {
				*flag = []string{name}
				records, err := readRecords(format, data, options)
				require.NoError(t, err, data)
				require.Equal(t, expectedPrice, records[0].Fields["price"].GetInt64(), data)
				*flag = nil
			}
		}
	}
}

func TestNullMemberIsDistinguishedFromItsPrefixedField(t *testing.T) {
	for name, data := range map[string]string{
		"price":        `{"id":"a","price":null,"fields":{"price":2},"unknown":null}`,
		"fields.price": `{"id":"a","price":2,"fields":{"price":null}}`,
	} {
		options := newOptions(t, record.DefaultFieldTypes)
		options.Mode, options.IgnoredColumns = Replace, []string{name}
		records, err := readRecords(JSONLines, data, options)
		require.NoError(t, err, data)
		require.EqualValues(t, 2, records[0].Fields["price"].GetInt64(), data)
	}
}

// Each edit replaces or deletes one byte, or cuts off the rest of a line or of the file. An emptied line before an
// object is left out, because that file has only whole and truncated rows.
func TestNoEditMakesAPayloadLineARow(t *testing.T) {
	testtier.RequireIntegration(t)
	const inner, nextRows = `{"id":"other","price":1}`, "{\"id\":\"b\"}\n{\"id\":\"c\"}\n"
	for _, payload := range []string{"[\n" + inner + "\n]", "{\"k\":\n" + inner + "\n}", "[1,\n" + inner + "\n,\n2]"} {
		row := `{"id":"a","payload":` + payload + "}\n"
		data := `{"id":"first"}` + "\n" + row + nextRows
		for index := range len(data) - len(nextRows) {
			edits := []string{data[:index], data[:index] + data[index+strings.Index(data[index:], "\n"):]}
			for _, replacement := range []string{"", `"`, "x", ",", "}", "]", "{", "[", "\n"} {
				edits = append(edits, data[:index]+replacement+data[index+1:])
			}
			for _, edited := range edits {
				if strings.Contains(edited, "\n\n{") {
					continue
				}
				reader := NewJSONLinesReader(strings.NewReader(edited), newOptions(t, record.DefaultFieldTypes))
				for row, err := reader.ReadRow(); err == nil; row, err = reader.ReadRow() {
					assert.False(t, row.Err == nil && row.Operation.Id == "other", "%q", edited)
				}
			}
		}
	}
}

func TestLaterHeaderIsNeverMissed(t *testing.T) {
	options := newOptions(t, record.DefaultFieldTypes)
	for _, data := range []string{
		"_id,seller,category\na,s1,shoes\n_id,category,seller\nb,bags,s2",
		"sep=;\nid;seller\na;s1\nsep=;\r\nid;seller\nb;s2",
	} {
		records, err := readRecords(CSV, data, options)
		require.NoError(t, err, data)
		require.Len(t, records, 2, data)
		require.Equal(t, "s2", records[1].Fields["seller"].GetKeyword(), data)
	}
	const unterminated = "id,seller,category\na,s1,shoes"
	for _, header := range []string{"id,category,seller", `"id","category","seller"`, "\uFEFFseller,category,id", "id,price"} {
		records, err := readRecords(CSV, unterminated+header+"\nb,bags,s2", options)
		require.ErrorContains(t, err, "line 2 seems to end with the header of another file", header)
		require.Empty(t, records, header)
	}
	records, err := readRecords(CSV, unterminated+"id,seller,category\nb,s2,bags", options)
	require.ErrorContains(t, err, "the row has 5 cells")
	require.Len(t, records, 1)
}

func TestExponentOfPandasIsNoKeyword(t *testing.T) {
	for _, text := range []string{"1.2345678901234568e+18", "-1e+16"} {
		records, err := readRecords(CSV, "id,seller\na,"+text+"\nb,'"+text, newEscapeOptions(t))
		require.ErrorContains(t, err, "rounded")
		require.Len(t, records, 1)
		require.Equal(t, text, records[0].Fields["seller"].GetKeyword())
	}
}

func TestFieldThatResemblesThePandasIndexIsImported(t *testing.T) {
	options := newOptions(t, map[string]string{"index_level_0": "int64"})
	written := []*lagboundv1.Record{{Id: "a", Fields: client.Fields{"index_level_0": client.Int64(7)}}}
	records, err := readRecords(Parquet, writeRecords(t, Parquet, options.Schema, written), options)
	require.NoError(t, err)
	require.EqualValues(t, 7, records[0].Fields["index_level_0"].GetInt64())
}

func TestLaterHeaderIsNoRowWithAnUnconfirmedSchema(t *testing.T) {
	options := newOptions(t, record.DefaultFieldTypes)
	options.ConfirmSchema = func() error { return os.ErrDeadlineExceeded }
	const first = "id,seller,category\na,s1,shoes"
	for _, header := range []string{"\nSeller,Category,id", "id,Category,Seller"} {
		records, err := readRecords(CSV, first+header+"\nb,bags,s2", options)
		require.ErrorIs(t, err, ErrUnconfirmedSchema, header)
		require.Less(t, len(records), 2, header)
	}
	records, err := readRecords(CSV, first+"\nc,s3,shoes,excess\nseller,category,id\ns2,bags,b", options)
	require.ErrorContains(t, err, "the row has 4 cells")
	require.Len(t, records, 2)

	options.ConfirmSchema = func() error { return nil }
	records, err = readRecords(CSV, first+"\nSeller,Category,id\ns2,bags,b", options)
	require.NoError(t, err)
	require.Len(t, records, 2)
	require.Equal(t, "b", records[1].Id)
}

func TestJoinedLinesAreToldFromBadRows(t *testing.T) {
	for _, test := range []struct {
		data, expectedError string
		expectedCount       int
	}{
		{"id,seller,category,\na,s,c,id,category,seller,\nb,c,s,\n", "the header of another file", 0},
		{"id,seller,category,\na,s,c,id,seller,category,\nb,s,c,\n", "the row has 7 cells", 1},
		{"id,seller\na,sseller,id\ns,b\n", "the header of another file", 0},
		{"sep=;\nid;seller;category\na;s;csep=;\r\nid;category;seller\nb;c;s\n", "the sep= line", 1},
		{"id,seller,category\na,12\" vinyl,ID\nb,s,c\n", "bare", 1},
		{"id,seller,category\na,Smith, Jones,ID\nb,s,c\n", "the header of another file", 0},
	} {
		records, err := readRecords(CSV, test.data, newOptions(t, record.DefaultFieldTypes))
		require.ErrorContains(t, err, test.expectedError, test.data)
		require.Len(t, records, test.expectedCount, test.data)
		for _, found := range records {
			require.Equal(t, []string{"b", "s"}, []string{found.Id, found.Fields["seller"].GetKeyword()}, test.data)
		}
	}
}

func TestNullMarkerIsNoKeyword(t *testing.T) {
	options := newEscapeOptions(t)
	options.IgnoredColumns = []string{"note"}
	records, err := readRecords(CSV, "id,seller,note\na,\\N,\n\\N,s,\nb,"+escapeCell(`\N`)+",\\N\n", options)
	require.ErrorContains(t, err, "which a database writes for NULL")
	require.Len(t, records, 1)
	require.Equal(t, `\N`, records[0].Fields["seller"].GetKeyword())
}
