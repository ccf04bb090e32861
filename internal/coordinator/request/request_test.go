package request

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

type (
	operationMessage = lagboundv1.Operation
	fieldMap         = map[string]*lagboundv1.Value
	filterMap        = map[string]*lagboundv1.Condition
)

const (
	put   = lagboundv1.OperationKind_OPERATION_KIND_PUT
	patch = lagboundv1.OperationKind_OPERATION_KIND_PATCH
)

var schema = &record.Schema{Dimensions: 2, Metric: vector.Cosine, Fields: []record.Field{
	{ID: 0, Name: "price", Type: record.Int64}, {ID: 1, Name: "seller", Type: record.Keyword},
}}

func newInt64(value int64) *lagboundv1.Value {
	return &lagboundv1.Value{Kind: &lagboundv1.Value_Int64{Int64: value}}
}

func newKeyword(value string) *lagboundv1.Value {
	return &lagboundv1.Value{Kind: &lagboundv1.Value_Keyword{Keyword: value}}
}

func newList(values ...*lagboundv1.Value) *lagboundv1.ValueList {
	return &lagboundv1.ValueList{Values: values}
}

func nestArrays(depth int) string { return strings.Repeat("[", depth) + strings.Repeat("]", depth) }

func encodeOperation(message *operationMessage) (record.Operation, error) {
	encoded, err := new(OperationEncoder).Append(nil, schema, record.NewKey(message.Id), message)
	decoder := wire.NewDecoder(encoded)
	return record.ReadOperation(&decoder), err
}

func getError[T any](_ T, err error) error { return err }

func TestInvalidInputNamesParameterValueAndLimit(t *testing.T) {
	checkOperation := func(message *operationMessage) error { return getError(encodeOperation(message)) }
	checkFields := func(fields fieldMap) error {
		return checkOperation(&operationMessage{Op: put, Id: "a", Fields: fields})
	}
	checkEmbedding := func(values ...float32) error {
		return checkOperation(&operationMessage{Op: patch, Id: "a", Embedding: values})
	}
	checkPayload := func(text string) error { return checkOperation(&operationMessage{Op: put, Id: "a", Payload: text}) }
	checkQuery := func(message *lagboundv1.QueryRequest) error { return getError(ParseQuery(schema, 1, message)) }
	checkFilter := func(filter filterMap) error { return checkQuery(&lagboundv1.QueryRequest{Filter: filter}) }
	checkSearch := func(message *lagboundv1.SearchRequest) error { return getError(ParseSearch(schema, 1, message)) }
	long, unit := strings.Repeat("x", 257), []float32{1, 0}
	tooManyValues := newList(slices.Repeat([]*lagboundv1.Value{newInt64(1)}, 1001)...)
	largeOperations := slices.Repeat([]*operationMessage{{Payload: strings.Repeat("1", 1<<16)}}, 257)

	for expected, err := range map[string]error{
		"id is empty, expected 1 to 256 bytes":     checkOperation(&operationMessage{Op: put}),
		"id has 257 bytes, above the limit of 256": checkOperation(&operationMessage{Op: put, Id: long}),
		`id is "\xff", expected valid UTF-8`:       checkOperation(&operationMessage{Op: put, Id: "\xff"}),
		"op is missing or unknown (0)":             checkOperation(&operationMessage{Id: "a"}),
		"op is delete with fields, embedding or payload": checkOperation(
			&operationMessage{Op: 3, Id: "a", Payload: "1"}),
		"embedding and clear_embedding are both set": checkOperation(&operationMessage{
			Op: patch, Id: "a", Embedding: unit, ClearEmbedding: true,
		}),
		"payload and clear_payload are both set": checkOperation(&operationMessage{
			Op: patch, Id: "a", Payload: "1", ClearPayload: true,
		}),
		`undeclared field "brand", expected one of [price, seller]`:  checkFields(fieldMap{"price": newInt64(1), "brand": {}}),
		`fields.price is the string "12", expected an int64`:         checkFields(fieldMap{"price": newKeyword("12")}),
		"fields.seller is the integer 7, expected a keyword":         checkFields(fieldMap{"seller": newInt64(7)}),
		"fields.seller has 257 bytes, above the limit of 256":        checkFields(fieldMap{"seller": newKeyword(long)}),
		`fields.seller is "\xff", expected valid UTF-8`:              checkFields(fieldMap{"seller": newKeyword("\xff")}),
		"embedding has 3 dimensions, expected 2":                     checkEmbedding(1, 2, 3),
		"embedding[1] is NaN":                                        checkEmbedding(1, float32(math.NaN())),
		"embedding[0] is -Inf":                                       checkEmbedding(float32(math.Inf(-1)), 1),
		"embedding is a zero vector":                                 checkEmbedding(0, float32(math.Copysign(0, -1))),
		"payload has 65537 bytes, above the limit of 65536":          checkPayload(strings.Repeat("1", 65537)),
		"payload has nesting depth 65, above the limit of 64":        checkPayload(nestArrays(65)),
		`payload is "{} {}", expected one JSON value`:                checkPayload("{} {}"),
		`payload is "\"\xff\"", expected valid UTF-8`:                checkPayload("\"\xff\""),
		"operations has 1001 elements, above the limit of 1000":      getError(MeasureOperations(make([]*operationMessage, 1001))),
		"operations has 16842752 bytes, above the limit of 16777216": getError(MeasureOperations(largeOperations)),
		"idempotency_key has 257 bytes, above the limit of 256":      getError(ParseIdempotencyKey(long)),
		"ids has 1001 elements, above the limit of 1000":             getError(ParseIDs(make([]string, 1001))),
		"ids[1] is empty": getError(ParseIDs([]string{"a", ""})),
		`filter names the undeclared field "brand"`:                checkFilter(filterMap{"brand": {Eq: newInt64(1)}}),
		"filter.price has no operator":                             checkFilter(filterMap{"price": nil}),
		"filter.price is null, expected a value of type int64":     checkFilter(filterMap{"price": {Eq: &lagboundv1.Value{}}}),
		`filter.price.gte is the string "1"`:                       checkFilter(filterMap{"price": {Gte: newKeyword("1")}}),
		"filter.price.in has 1001 values, above the limit of 1000": checkFilter(filterMap{"price": {In: tooManyValues}}),
		"filter.price.not_in has 1001 values":                      checkFilter(filterMap{"price": {NotIn: tooManyValues}}),
		"filter.seller.in[1] has 257 bytes, above the limit of 256": checkFilter(filterMap{
			"seller": {In: newList(newKeyword(""), newKeyword(long))},
		}),
		"filter is empty": getError(ParsePurgeFilter(schema, nil)),
		"would purge every record": getError(ParsePurgeFilter(schema,
			filterMap{"seller": {NotIn: newList()}})),
		"limit is 0, expected 1 to 1000":               checkQuery(&lagboundv1.QueryRequest{Limit: new(uint32(0))}),
		"limit is 1001, expected 1 to 1000":            checkQuery(&lagboundv1.QueryRequest{Limit: new(uint32(1001))}),
		"consistency is 9":                             checkQuery(&lagboundv1.QueryRequest{Consistency: 9}),
		`order_by.field names the undeclared field ""`: checkQuery(&lagboundv1.QueryRequest{OrderBy: &lagboundv1.OrderBy{}}),
		`cursor "AA" is malformed`:                     checkQuery(&lagboundv1.QueryRequest{Cursor: "AA"}),
		"cursor has 262145 bytes, above the limit of 262144": checkQuery(
			&lagboundv1.QueryRequest{Cursor: strings.Repeat("A", 262145)}),
		"embedding and like_id are both empty":          checkSearch(&lagboundv1.SearchRequest{}),
		"embedding and like_id are both set":            checkSearch(&lagboundv1.SearchRequest{Embedding: unit, LikeId: "a"}),
		"like_id has 257 bytes, above the limit of 256": checkSearch(&lagboundv1.SearchRequest{LikeId: long}),
		"embedding has 1 dimensions, expected 2":        checkSearch(&lagboundv1.SearchRequest{Embedding: unit[:1]}),
		"k is 0, expected 1 to 1000":                    checkSearch(&lagboundv1.SearchRequest{Embedding: unit, K: new(uint32(0))}),
		"k is 1001, expected 1 to 1000": checkSearch(
			&lagboundv1.SearchRequest{Embedding: unit, K: new(uint32(1001))}),
		"ef is 32769, expected 1 to 32768": checkSearch(&lagboundv1.SearchRequest{Embedding: unit, Ef: new(uint32(32769))}),
	} {
		require.ErrorContains(t, err, expected)
		cause := apierror.From(err, apierror.Unavailable)
		require.Equal(t, apierror.InvalidArgument, cause.Code, expected)
		require.Equal(t, strings.Contains(expected, "bytes, above"), cause.TooLarge, expected)
	}
}

func TestValuesAtLimitsRoundTrip(t *testing.T) {
	long := strings.Repeat("é", 128)
	for _, payload := range []string{nestArrays(64), strings.Repeat("1", 65536), strconv.Quote(`"` + nestArrays(99))} {
		expected := &lagboundv1.Record{
			Id: long, Fields: fieldMap{"seller": newKeyword(long), "price": newInt64(math.MinInt64)},
			Embedding: []float32{math.SmallestNonzeroFloat32, -math.MaxFloat32}, Payload: payload,
		}
		operation, err := encodeOperation(&operationMessage{
			Op: put, Id: long, Fields: expected.Fields, Embedding: expected.Embedding, Payload: payload,
		})
		require.NoError(t, err)
		actual, err := NewRecordMessage(schema,
			record.Record{ID: operation.ID, Fields: operation.Fields, Payload: operation.Payload}, operation.Embedding)
		require.NoError(t, err)
		require.True(t, proto.Equal(expected, actual))
	}
}

func TestNullClearsInPatchAndIsOmittedInPut(t *testing.T) {
	message := &operationMessage{Op: patch, Id: "a", Fields: fieldMap{"seller": {}}, Payload: " null", ClearEmbedding: true}
	operation, err := encodeOperation(message)
	require.NoError(t, err)
	require.Equal(t, record.Fields(nil).Append(1, record.Value{}), operation.Fields)
	require.True(t, operation.ClearPayload && operation.ClearEmbedding)
	require.Empty(t, operation.Payload)

	message.Op = put
	operation, err = encodeOperation(message)
	require.NoError(t, err)
	plain, err := encodeOperation(&operationMessage{Op: put, Id: "a", ClearEmbedding: true})
	require.NoError(t, err)
	require.Equal(t, plain, operation)
}

func TestConditionIsConjunctionOfItsOperators(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		numbers := rapid.Int64Range(0, 3)
		value, expected := numbers.Draw(t, "value"), true
		drawOperand := func(holds func(int64) bool) *lagboundv1.Value {
			if rapid.IntRange(0, 2).Draw(t, "presence") > 0 {
				return nil
			}
			operand := numbers.Draw(t, "operand")
			expected = expected && holds(operand)
			return newInt64(operand)
		}
		drawList := func(mustContain bool) *lagboundv1.ValueList {
			operands, list := rapid.SliceOfN(numbers, 0, 6).Draw(t, "list"), newList()
			for _, operand := range operands {
				list.Values = append(list.Values, newInt64(operand))
			}
			expected = expected && slices.Contains(operands, value) == mustContain
			return list
		}
		message := &lagboundv1.Condition{
			Eq: drawOperand(func(operand int64) bool { return value == operand }), NotIn: drawList(false),
			Gt:  drawOperand(func(operand int64) bool { return value > operand }),
			Gte: drawOperand(func(operand int64) bool { return value >= operand }),
			Lt:  drawOperand(func(operand int64) bool { return value < operand }),
			Lte: drawOperand(func(operand int64) bool { return value <= operand }),
		}
		if rapid.Bool().Draw(t, "hasIn") {
			message.In = drawList(true)
		}
		condition, err := parseCondition(schema.Fields[0], message)
		require.NoError(t, err)
		require.Equal(t, expected, condition.Matches(record.NewInt64(value)))
	})
}

func TestCursorIsBoundToItsQuery(t *testing.T) {
	message := &lagboundv1.QueryRequest{
		Filter:  filterMap{"price": {In: newList(newInt64(2), newInt64(1))}, "seller": {Gt: newKeyword("a")}},
		OrderBy: &lagboundv1.OrderBy{Field: "seller"},
	}
	query, err := ParseQuery(schema, 1, message)
	require.NoError(t, err)
	cursor := Cursor{
		Position:   record.Position{Key: record.NewKey("a"), Value: record.NewKeyword("s1")},
		Watermarks: []*peerpb.Watermark{{Range: peerpb.NewRange(record.FullRange), Sequence: 300}},
	}
	message.Cursor, message.Limit = query.EncodeCursor(cursor), new(uint32(5))
	slices.Reverse(message.Filter["price"].In.Values)
	next, err := ParseQuery(schema, 1, message)
	require.NoError(t, err)
	require.Equal(t, cursor.Position, next.Cursor.Position)
	require.True(t, proto.Equal(cursor.Watermarks[0], next.Cursor.Watermarks[0]))

	require.ErrorContains(t, getError(ParseQuery(schema, 2, message)), "belongs to another")
	for _, change := range []func(*lagboundv1.QueryRequest){
		func(changed *lagboundv1.QueryRequest) { changed.OrderBy.Descending = true },
		func(changed *lagboundv1.QueryRequest) { changed.OrderBy = nil },
		func(changed *lagboundv1.QueryRequest) { delete(changed.Filter, "price") },
	} {
		changed := proto.CloneOf(message)
		change(changed)
		require.ErrorContains(t, getError(ParseQuery(schema, 1, changed)), "belongs to another")
	}
	for text := message.Cursor; len(text) > 1; {
		text = text[:len(text)-1]
		message.Cursor = text
		require.ErrorContains(t, getError(ParseQuery(schema, 1, message)), "malformed")
	}
}
