package jsonapi

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
)

func newTextInput(text string) Input { return NewInput([]byte(text)) }

func newKeyword(text string) *lagboundv1.Value {
	return &lagboundv1.Value{Kind: &lagboundv1.Value_Keyword{Keyword: text}}
}

func newInt64(number int64) *lagboundv1.Value {
	return &lagboundv1.Value{Kind: &lagboundv1.Value_Int64{Int64: number}}
}

func requireEqualMessages(t require.TestingT, expected, actual proto.Message) {
	require.True(t, proto.Equal(expected, actual), "expected %v\nactual %v", expected, actual)
}

func requireInvalid(t *testing.T, err error, expectedText string) {
	t.Helper()
	var apiError *apierror.Error
	require.ErrorAs(t, err, &apiError)
	require.Equal(t, apierror.InvalidArgument, apiError.Code)
	require.Contains(t, apiError.Message, expectedText)
	require.Less(t, len(apiError.Message), 400)
}

func TestRecordRoundTrip(t *testing.T) {
	value := rapid.OneOf(rapid.Map(rapid.String(), newKeyword), rapid.Map(rapid.Int64(), newInt64))
	finite := rapid.Map(rapid.Uint32(), math.Float32frombits).Filter(func(f float32) bool {
		return math.Abs(float64(f)) <= math.MaxFloat32
	})
	rapid.Check(t, func(t *rapid.T) {
		expected := &lagboundv1.Record{
			Id:        rapid.String().Draw(t, "id"),
			Version:   rapid.Uint64().Draw(t, "version"),
			Fields:    rapid.MapOfN(rapid.String(), value, 0, 64).Draw(t, "fields"),
			Embedding: rapid.SliceOf(rapid.OneOf(finite, rapid.Float32Range(-1, 1))).Draw(t, "embedding"),
			Payload:   rapid.SampledFrom([]string{"", `{ "b":1.50, "a":"\u00e9[" }`, "1e400", "false"}).Draw(t, "payload"),
			Distance:  rapid.Ptr(finite, true).Draw(t, "distance"),
		}
		text := AppendRecord(nil, expected)
		require.True(t, json.Valid(text))
		actual, err := decode(NewInput(text), (*decoder).readRecord)
		require.NoError(t, err)
		requireEqualMessages(t, expected, actual)
	})
}

func TestPayloadKeepsUnpairedSurrogates(t *testing.T) {
	const payload = `{"title":"Like new \ud83d","\udc00":"\ud83d\u0041"}`
	actual, err := decode(NewInput([]byte(`{"id":"a","payload":`+payload+`}`)), (*decoder).readRecord)
	require.NoError(t, err)
	require.Equal(t, payload, actual.Payload) //nolint:testifylint // The text must be equal, not only its value.
}

func TestInvalidPutNamesPathAndValue(t *testing.T) {
	for body, expected := range map[string]string{
		`{"field":{}}`:                       "field is an unknown key, expected one of: fields,",
		`{"payload":1,"p\u0061yload":2}`:     "payload is a duplicate key",
		`{"fields":{"a":1,"a":null}}`:        "fields.a is a duplicate key",
		`{"fields":{"price":{}}}`:            "fields.price is an object without lat, expected a number for each of: lat, lon",
		`{"fields":[]}`:                      "fields is an array, expected an object",
		"{\"fields\":{\"a\":\"\xff\"}}":      "invalid UTF-8",
		"{\"payload\":[\"\xff\"]}":           "invalid JSON in payload at byte offset 11: invalid UTF-8",
		"{\"payload\":{\"\xed\xa0\xbd\":1}}": "invalid UTF-8",
		`{"fields":{"a":"x\ud83d"}}`:         "invalid JSON in fields.a at byte offset 15",
		`{"fields":{"a":["\udc00"]}}`:        "invalid JSON in fields.a[0]",
		`{"fields":{"\ud83d":1}}`:            "invalid JSON",
		`{"embedding":[ ]}`:                  "embedding is an empty array",
		`{"embedding":[1,1e39]}`:             "embedding[1] is 1e39, outside the float32 range",
		`{"embedding":[1,"NaN"]}`:            `embedding[1] is "NaN", expected a number`,
		`{"embedding":[1,null]}`:             "embedding[1] is null",
		`{"embedding":[[1,2]]}`:              "embedding[0] is [1",
		`{"embedding":[NaN]}`:                "invalid JSON in embedding[0]",
		`{"if_version":-1}`:                  "if_version is -1",
		`{} {}`:                              "unexpected data after",
		`{}]`:                                "unexpected data after",
		`{"fields":`:                         "unexpected EOF",
		`{"fields":{},}`:                     "invalid JSON",
		`[]`:                                 "the document is an array, expected an object",
		`null`:                               "the document is null",
		`}`:                                  "invalid JSON",
		`a=b`:                                "invalid JSON",
		`{"` + strings.Repeat("k", 9999) + `":1}`:   "k... is an unknown key",
		`{"payload":` + strings.Repeat("[", 20_000): "invalid JSON",

		`{"embedding":[0` + strings.Repeat(",0",
			4096) + `]}`: "has 4097 dimensions, above the limit of 4096 dimensions",
		`{"embedding":[0` + strings.Repeat(", 0", 4999) + `]}`:                  "has 5000 dimensions",
		`{"payload":` + strings.Repeat("[", 65) + strings.Repeat("]", 65) + `}`: "payload has nesting depth 65",
		`{"payload":"` + strings.Repeat("x", 65535) + `"}`:                      "payload is 65537 bytes",
		`{"payload":"` + strings.Repeat("x", 4<<20) + `"}`:                      "longer than the limit",
		`{"payload":"` + strings.Repeat(" ", 4<<20) + `"}`:                      "above the limit of 65536",
	} {
		_, err := DecodePutRequest(newTextInput(body))
		requireInvalid(t, err, expected)
	}
}

func TestNoConditionOrContentIsIgnored(t *testing.T) {
	_, err := DecodePutRequest(newTextInput(`{"if_version":null}`))
	requireInvalid(t, err, "if_version is null")
	_, err = DecodePatchRequest(newTextInput(`{"if_version":null}`))
	requireInvalid(t, err, "if_version is null")
	for members, expected := range map[string]string{
		`"op":"delete","if_version":null`:       "if_version is null",
		`"fields":{"price":null},"op":"delete"`: "delete with fields",
		`"op":"delete","embedding":null`:        "delete with embedding",
		`"op":"delete","payload":null`:          "delete with payload",
		`"op":"put","replace_fields":false`:     "put with replace_fields",
		`"upsert":false,"op":"put"`:             "put with upsert",
	} {
		_, operationErrors, err := DecodeWriteRequest(newTextInput(`{"operations":[{"id":"a",` + members + `}]}`))
		require.NoError(t, err)
		require.Len(t, operationErrors, 1, members)
		requireInvalid(t, operationErrors[0], expected)
	}
}

func TestNullClearsOnlyInPatch(t *testing.T) {
	const body = `{"fields":{"a":null,"b":-9223372036854775808},"embedding":null,"payload":null,"if_version":0}`
	patch, err := DecodePatchRequest(newTextInput(body))
	require.NoError(t, err)
	requireEqualMessages(t, &lagboundv1.PatchRequest{
		Fields:         map[string]*lagboundv1.Value{"a": {}, "b": newInt64(math.MinInt64)},
		ClearEmbedding: true, ClearPayload: true, IfVersion: new(uint64(0)),
	}, patch)
	put, err := DecodePutRequest(newTextInput(body))
	require.NoError(t, err)
	requireEqualMessages(t, &lagboundv1.PutRequest{
		Fields: map[string]*lagboundv1.Value{"b": newInt64(math.MinInt64)}, IfVersion: new(uint64(0)),
	}, put)
	_, err = DecodePatchRequest(newTextInput(`{"fields":null}`))
	requireInvalid(t, err, "fields is null")
}

func TestEmptyDocuments(t *testing.T) {
	padding := strings.Repeat(" ", 4<<20)
	for _, body := range []string{
		"", " \n", "{}", byteOrderMark, byteOrderMark + "{}", padding + "{" + padding + "}" + padding,
	} {
		request, err := DecodeQueryRequest(newTextInput(body))
		require.NoError(t, err)
		requireEqualMessages(t, &lagboundv1.QueryRequest{}, request)
	}
}

func TestDecodeSearchRequest(t *testing.T) {
	body := byteOrderMark +
		`{"embedding":[ 1 , -2.5e-1 ],"k":3,"ef":null,"exact":true,"consistency":"strong","allow_partial":true,
		"with_embedding":true,"filter":{"a":"x","b":{"in":[],"not_in":["y"],"gt":1,"gte":2,"lt":3,"lte":4}}}`
	request, err := DecodeSearchRequest(Input{Reader: iotest.OneByteReader(strings.NewReader(body))})
	require.NoError(t, err)
	requireEqualMessages(t, &lagboundv1.SearchRequest{
		Embedding: []float32{1, -0.25}, K: new(uint32(3)), Exact: true, AllowPartial: true, WithEmbedding: true,
		Consistency: lagboundv1.Consistency_CONSISTENCY_STRONG,
		Filter: map[string]*lagboundv1.Condition{"a": {Eq: newKeyword("x")}, "b": {
			In: &lagboundv1.ValueList{}, NotIn: &lagboundv1.ValueList{Values: []*lagboundv1.Value{newKeyword("y")}},
			Gt: newInt64(1), Gte: newInt64(2), Lt: newInt64(3), Lte: newInt64(4),
		}},
	}, request)
}

func TestInvalidFilter(t *testing.T) {
	for text, expected := range map[string]string{
		`{"a":{}}`:            "a is {}, expected at least one operator",
		`{"a":null}`:          "a is null",
		`{"a":{"lt":null}}`:   "a.lt is null",
		`{"a":{"like":"x"}}`:  "a.like is an unknown key",
		`{"a":{"in":[1,[]]}}`: "a.in[1] is an array",
		`{"a":{"in":[0` + strings.Repeat(",0", 1000) + `]}}`: "a.in has more than the limit of 1000 elements",
	} {
		_, err := DecodeFilter([]byte(text))
		requireInvalid(t, err, expected)
	}
}

func TestInvalidOperationFailsAlone(t *testing.T) {
	request, operationErrors, err := DecodeWriteRequest(newTextInput(`{"operations":[
		{"fields":{"price":[1.5],"b":{"c":[1]}},"extra":{"id":"z"},"op":"put","id":"a"},
		{"unknown":[{}],"id":"b"},
		[1,[2]],
		{"id":"c"},
		{"op":"upsert","id":"d"},
		{"op":"put","id":"e","id":"f"},
		{"payload":null,"id":"g","op":"patch"}]}`))
	require.NoError(t, err)
	requireEqualMessages(t, &lagboundv1.WriteRequest{Operations: []*lagboundv1.Operation{
		{Id: "a"}, {Id: "b"}, {}, {Id: "c"}, {Id: "d"}, {Id: "e"}, {Id: "g", Op: patchKind, ClearPayload: true},
	}}, request)
	require.Len(t, operationErrors, 6)
	for i, expected := range []string{
		".fields.price[0] is 1.5", ".unknown is an unknown", " is an array", ".op is missing", `.op is "upsert"`,
		".id is a duplicate",
	} {
		requireInvalid(t, operationErrors[i], fmt.Sprintf("operations[%d]%s", i, expected))
	}
}

func TestMalformedBatchFailsWhole(t *testing.T) {
	for body, expected := range map[string]string{
		`{"operations":[{"x":1,"y":tru}]}`:                      "invalid JSON",
		`{"operations":[{"op":"put","id":"a"}`:                  "unexpected EOF",
		`{"operations":[{}` + strings.Repeat(",{}", 1e6) + `]}`: "operations has more than the limit of 1000",
	} {
		_, _, err := DecodeWriteRequest(newTextInput(body))
		requireInvalid(t, err, expected)
	}
}

func TestChargeErrorEndsBatch(t *testing.T) {
	refusal := apierror.NewOverloaded(time.Second, "no memory")
	input, remainingBytes := NewInput(newBatchText(100)), int64(20_000)
	input.Charge = func(size int64) error {
		if remainingBytes -= size; remainingBytes < 0 {
			return refusal
		}
		return nil
	}
	_, _, err := DecodeWriteRequest(input)
	require.Same(t, refusal, err)
}

func TestResponses(t *testing.T) {
	conflict := apierror.New(apierror.VersionConflict, "m").ToProto()
	for expected, response := range map[string]proto.Message{
		`{"version":7,"found":false,"applied":false}`: &lagboundv1.DeleteResponse{Version: 7},
		`{"count":0,"missing_shards":[]}`:             &lagboundv1.CountResponse{},
		`{"records":[],"missing_shards":[2,3]}`:       &lagboundv1.QueryResponse{MissingShards: []uint64{2, 3}},
		`{"count":0,"missing_shards":[2],"missing_shards_unconfirmed":true}`: &lagboundv1.CountResponse{
			MissingShards: []uint64{2}, MissingShardsUnconfirmed: true,
		},
		`{"count":0}`:      &lagboundv1.CreatePurgeResponse{},
		`{"purge_id":"4"}`: &lagboundv1.CreatePurgeResponse{PurgeId: "4"},
		`{"state":"canceled","deleted_count":0,"filter":null,"created_at":""}`: &lagboundv1.GetPurgeResponse{
			State: lagboundv1.PurgeState_PURGE_STATE_CANCELED,
		},
		`{"records":[null]}`:                 &lagboundv1.ReadResponse{Records: []*lagboundv1.ReadResult{{}}},
		`{"id":"a","version":0,"fields":{}}`: &lagboundv1.GetResponse{Record: &lagboundv1.Record{Id: "a"}},
		`{"results":[{"version":1,"found":false,"applied":false},{"error":{"code":"VERSION_CONFLICT","message":"m"}}]}`: &lagboundv1.WriteResponse{
			Results: []*lagboundv1.OperationResult{{Version: 1}, {Error: conflict}},
		},
	} {
		require.Equal(t, expected, encodeUnstreamed(response))
	}
}

func TestWriteResponseMatchesUnstreamedEncoding(t *testing.T) {
	response := &lagboundv1.SearchResponse{}
	for i := range 500 {
		response.Records = append(response.Records, newListing(i))
	}
	var output bytes.Buffer
	require.NoError(t, WriteResponse(&output, response))
	require.Equal(t, encodeUnstreamed(response)+"\n", output.String())
}

func FuzzDecodeWriteRequest(f *testing.F) {
	f.Add(newBatchText(1))
	f.Add([]byte(`{"operations":[{"x":[{}],"id":"a"},3,{"op":"patch","fields":{"a":null},"embedding":[1,"2"],"payload":{}}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _, err := DecodeWriteRequest(NewInput(data))
		if err != nil {
			requireInvalid(t, err, "")
		} else if text := bytes.Trim(bytes.TrimPrefix(data, []byte(byteOrderMark)), whitespace); len(text) > 0 {
			require.True(t, json.Valid(text))
		}
	})
}

func newListing(index int) *lagboundv1.Record {
	random := rand.New(rand.NewPCG(1, uint64(index)))
	listing := &lagboundv1.Record{Id: fmt.Sprint("m", index), Payload: `{"title":"Trail runners, size 42"}`,
		Fields: map[string]*lagboundv1.Value{
			"seller": newKeyword("s77"), "category": newKeyword("shoes"), "price": newInt64(4200), "expires_at": newInt64(1800000000),
		}}
	for range 64 {
		listing.Embedding = append(listing.Embedding, float32(random.NormFloat64()/8))
	}
	return listing
}

func newBatchText(count int) []byte {
	text := []byte(`{"operations":[`)
	for i := range count {
		text = AppendRecord(appendSeparator(text, i), newListing(i))
	}
	return append(bytes.ReplaceAll(text, []byte(`"version":0`), []byte(`"op":"put"`)), "]}"...)
}

func BenchmarkDecodeWriteRequest(b *testing.B) {
	const recordCount = 128
	text := newBatchText(recordCount)
	b.ReportAllocs()
	for b.Loop() {
		_, _, err := DecodeWriteRequest(NewInput(text))
		require.NoError(b, err)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*recordCount), "ns/record")
}

func BenchmarkAppendRecord(b *testing.B) {
	listing := newListing(1)
	var buffer []byte
	for b.Loop() {
		buffer = AppendRecord(buffer[:0], listing)
	}
}

// encodeUnstreamed returns the text of response from an encoder that never flushes.
func encodeUnstreamed(response proto.Message) string {
	var unstreamed encoder
	unstreamed.encodeResponse(response)
	return string(unstreamed.buffer)
}

func TestUnpairedSurrogateFailsOnlyItsOperation(t *testing.T) {
	for _, member := range []string{
		`"fields":{"brand":"New \ud83d"}`, `"fields":{"sizes":["\udc00","41"]}`, `"fields":{"\ud83d":1}`,
		`"\ud83d":[1]`, `"unknown":1,"\ud83d":[1]`,
	} {
		body := `{"operations":[{"op":"put",` + member + `,"id":"a"},{"op":"put","id":"\ud83d"},{"op":"put","id":"b"}]}`
		request, operationErrors, err := DecodeWriteRequest(NewInput([]byte(body)))
		require.NoError(t, err, member)
		expected := []*lagboundv1.Operation{{Id: "a"}, {}, {Op: putKind, Id: "b"}}
		requireEqualMessages(t, &lagboundv1.WriteRequest{Operations: expected}, request)
		require.Len(t, operationErrors, 2, member)
		require.ErrorContains(t, operationErrors[0], "operations[0]", member)
		require.ErrorContains(t, operationErrors[1], "operations[1].id", member)
	}
}
