package rowformat

import (
	"errors"
	"math"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

// newEmbeddingOptions has the fields price, score and sizes, and the named embedding image.
func newEmbeddingOptions(t *testing.T, mode Mode) ReadOptions {
	message, err := jsonapi.DecodeSchema([]byte(`{"dimensions": 1, "embeddings": {"image": {"dimensions": 1}},
		"fields": {"price": "int64", "score": "float64", "sizes": "keyword_list"}}`))
	require.NoError(t, err)
	embeddings, err := metadata.ParseEmbeddings(message)
	require.NoError(t, err)
	schema := &record.Schema{}
	require.NoError(t, schema.SetInitialEmbeddings(embeddings))
	require.NoError(t, schema.AddFields(message.GetFields()))
	return ReadOptions{Schema: schema, Mode: mode}
}

func readOperation(t *testing.T, reader Reader) *lagboundv1.Operation {
	row, err := reader.ReadRow()
	require.NoError(t, err)
	require.NoError(t, row.Err)
	return row.Operation
}

// W322
func TestMissingValueClearsOnlyInARowWithASourceVersion(t *testing.T) {
	type row struct {
		ID        string    `parquet:"id"`
		Price     *int64    `parquet:"price"`
		Sizes     []string  `parquet:"sizes,list,optional"`
		Embedding []float32 `parquet:"embedding,list"`
		Image     []float32 `parquet:"embeddings.image,list"`
		Payload   *string   `parquet:"payload"`
		Version   *int64    `parquet:"source_version"`
	}
	var data strings.Builder
	require.NoError(t, parquet.Write(&data, []row{{ID: "a", Version: new(int64(2))}, {ID: "a"}}))
	options := newEmbeddingOptions(t, Upsert)
	parquetReader, err := NewParquetReader(strings.NewReader(data.String()), int64(data.Len()), options, "score="+hiveNullPartition)
	require.NoError(t, err)
	const header = "id,price,sizes,score,embedding,embeddings.image,payload,source_version\n"
	csvReader, err := NewCSVReader(strings.NewReader(header+"a,,,,,,,2\na,,,,,,,\n"), options)
	require.NoError(t, err)
	options.Dialect = PostgresDialect
	nulls := "a" + strings.Repeat(`,\N`, 6)
	postgresReader, err := NewCSVReader(strings.NewReader(header+nulls+",2\n"+nulls+",\\N\n"), options)
	require.NoError(t, err)

	for _, reader := range []Reader{parquetReader, csvReader, postgresReader} {
		versioned := readOperation(t, reader)
		require.Len(t, versioned.Fields, 3)
		for name, value := range versioned.Fields {
			require.Nil(t, value.GetKind(), name)
		}
		require.True(t, versioned.ClearEmbedding && versioned.ClearPayload)
		require.Contains(t, versioned.Embeddings, "image")
		plain := readOperation(t, reader)
		require.Empty(t, plain.Fields)
		require.Empty(t, plain.Embeddings)
		require.False(t, plain.ClearEmbedding || plain.ClearPayload)
	}
}

// L627, W626
func TestReplaceRemovesOnlyTheEmbeddingsThatAreNull(t *testing.T) {
	for _, test := range []struct {
		members                         string
		ignored, inPayload              []string
		hasFlag, clears, clearsTheImage bool
	}{
		{members: `"Embedding": null, "Embeddings.image": [1]`, clears: true},
		{members: `"Embedding": [1], "Embeddings.image": null`, clearsTheImage: true},
		{members: `"embedding": null, "embeddings.image": [1]`, ignored: []string{"embedding"}},
		{members: `"embedding": null, "embeddings.image": [1]`, inPayload: []string{"embedding"}},
		{members: `"embeddings.image": [1]`, hasFlag: true},
		{members: `"price": 1`, hasFlag: true, clears: true},
	} {
		options := newEmbeddingOptions(t, Replace)
		options.IgnoredColumns, options.PayloadColumns, options.ClearsEmbeddings = test.ignored, test.inPayload, test.hasFlag
		put := readOperation(t, NewJSONLinesReader(strings.NewReader(`{"id": "a", `+test.members+"}"), options))
		image, hasImage := put.Embeddings["image"]
		require.Equal(t, test.clears, put.ClearEmbedding, "%+v", test)
		require.Equal(t, test.clearsTheImage, hasImage && len(image.Values) == 0, "%+v", test)
	}
}

func TestNullSourceVersionIsRejected(t *testing.T) {
	for _, mode := range []Mode{Upsert, Replace} {
		for _, members := range []string{`"source_version": null`, `"fields": {}, "SourceVersion": null`} {
			_, err := readRecords(JSONLines, `{"id": "a", `+members+"}", newEmbeddingOptions(t, mode))
			require.ErrorContains(t, err, "source_version is null")
		}
	}
}

// L625
func TestKeysOfAResultAreDroppedOnlyIfNothingElseTakesThem(t *testing.T) {
	options := newEmbeddingOptions(t, Upsert)
	records, err := readRecords(JSONLines, `{"id": "a", "fields": {}, "version": 7, "score": 4.5, "distance": 1}`, options)
	require.NoError(t, err)
	require.Empty(t, records[0].Fields)

	const line = `{"id": "a", "fields": {}, "score": 4.5, "version": "2nd"}`
	_, err = readRecords(JSONLines, line, options)
	require.ErrorContains(t, err, `key "score" is beside fields`)
	options.PayloadColumns = []string{"score", "version"}
	records, err = readRecords(JSONLines, line, options)
	require.NoError(t, err)
	require.JSONEq(t, `{"score": 4.5, "version": "2nd"}`, records[0].Payload)
}

// W624, R534
func TestParquetFloatKeepsItsExactValue(t *testing.T) {
	type row struct {
		ID    string  `parquet:"id"`
		Score float32 `parquet:"score"`
	}
	var data strings.Builder
	require.NoError(t, parquet.Write(&data, []row{{"a", 4.9}, {"b", 123456792}, {"c", float32(math.NaN())}}))
	records, err := readRecords(Parquet, data.String(), newEmbeddingOptions(t, Upsert))
	require.NoError(t, err)
	require.Equal(t, float64(float32(4.9)), records[0].Fields["score"].GetFloat64())
	require.Equal(t, 123456792.0, records[1].Fields["score"].GetFloat64())
	require.Empty(t, records[2].Fields)

	require.Equal(t, "0.0999755859375", convertExactFloat(parquet.FixedLenByteArrayValue([]byte{0x66, 0x2e})).text)
	require.True(t, (&parquetColumn{isFloat16: true}).isMissing(parquet.FixedLenByteArrayValue([]byte{0, 0x7e})))
}

func readParquetRows[Row any](t *testing.T, rows ...Row) ([]*lagboundv1.Record, error) {
	var data strings.Builder
	require.NoError(t, parquet.Write(&data, rows))
	return readRecords(Parquet, data.String(), newOptions(t, map[string]string{"at": "timestamp", "location": "geo_point"}))
}

// R325, R628
func TestParquetTypeIsRefusedWithAdviceForItsField(t *testing.T) {
	type dateRow struct {
		ID string `parquet:"id"`
		At int32  `parquet:"at,date"`
	}
	_, err := readParquetRows(t, dateRow{"a", 1})
	require.ErrorContains(t, err, "expected a timestamp with a time zone")

	type pointRow struct {
		ID       string                     `parquet:"id"`
		Location struct{ Lat, Lon float64 } `parquet:"location"`
	}
	_, err = readParquetRows(t, pointRow{ID: "a"})
	require.ErrorContains(t, err, "convert the struct to JSON text")

	type localRow struct {
		ID string `parquet:"id"`
		At int64  `parquet:"at,optional,timestamp(microsecond:local)"`
	}
	_, err = readParquetRows(t, localRow{"a", 0}, localRow{"b", 1})
	require.ErrorContains(t, err, "without a time zone")
	records, err := readParquetRows(t, localRow{"a", 0})
	require.NoError(t, err)
	require.Empty(t, records[0].Fields)
}

// R1161
func TestAbsentKeysClearOnlyKnownValuesThatTheRowOmits(t *testing.T) {
	const line = `{"id":"a","source_version":1,"fields":{"seller":"s"},"$absent":["fields.seller","fields.price","fields.x"]}`
	options := newOptions(t, record.DefaultFieldTypes)
	options.Mode = Upsert
	row, err := NewJSONLinesReader(strings.NewReader(line), options).ReadRow()
	require.NoError(t, errors.Join(err, row.Err))
	require.Len(t, row.Operation.Fields, 2)
	require.Equal(t, "s", row.Operation.Fields["seller"].GetKeyword())
	require.True(t, proto.Equal(client.Null(), row.Operation.Fields["price"]))
}
