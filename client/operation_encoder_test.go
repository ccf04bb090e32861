package client

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

func TestOperationEncoderAgreesWithTheLibrary(t *testing.T) {
	unknownField := protowire.AppendVarint(protowire.AppendTag(nil, 1000, protowire.VarintType), 1)
	unknownOperation, unknownValue := &lagboundv1.Operation{Id: "a"}, Keyword("a")
	unknownOperation.ProtoReflect().SetUnknown(unknownField)
	unknownValue.ProtoReflect().SetUnknown(unknownField)
	operations := []*lagboundv1.Operation{
		nil, {}, unknownOperation, {Op: -1}, {Op: 1, Id: "a", IfVersion: new(uint64(0)), SourceVersion: new(uint64(math.MaxUint64))},
		{Embedding: []float32{1, -2}}, {Embedding: []float32{1, 0.1}}, {Embedding: make([]float32, 768)},
		{Embedding: lagboundv1.NewUnreadEmbedding()},
		{Fields: Fields{
			"": Keyword(""), "zero": Int64(0), "negative": Int64(-1), "nil": nil, "empty": {}, "unknown": unknownValue,
			"bool": {Kind: &lagboundv1.Value_Bool{}}, "nil kind": {Kind: (*lagboundv1.Value_Int64)(nil)},
		}},
		{ClearEmbedding: true}, {ClearPayload: true}, {Upsert: true}, {ReplaceFields: true}, {Increment: map[string]int64{"a": 1}},
		{Embeddings: map[string]*lagboundv1.Embedding{"a": {Values: []float32{1}}}, Embedding: []float32{1}},
		{Float16Embeddings: map[string][]byte{"a": {0, 0}}},
	}
	// Each nested length crosses the sizes of a varint.
	for _, boundary := range []int{1 << 7, 1 << 14} {
		for length := boundary - 20; length <= boundary; length++ {
			text := strings.Repeat("x", length)
			operations = append(operations,
				&lagboundv1.Operation{Payload: text}, &lagboundv1.Operation{Fields: Fields{"a": Keyword(text)}})
		}
	}
	require.Equal(t, 14, unknownOperation.ProtoReflect().Descriptor().Fields().Len(), "isPlain must exclude a new member")
	for i, operation := range operations {
		require.Equal(t, proto.Size(operation), measureOperation(operation), i)
		for isPacked, equivalent := range map[bool]*lagboundv1.Operation{false: operation, true: packEmbeddings(operation)} {
			expected, err := proto.Marshal(&lagboundv1.WriteRequest{Operations: []*lagboundv1.Operation{equivalent}})
			require.NoError(t, err)
			actual, err := appendOperation(nil, operation, isPacked)
			require.NoError(t, err)
			require.Len(t, actual, len(expected), i)
			var decoded [2]lagboundv1.WriteRequest
			require.NoError(t, proto.Unmarshal(expected, &decoded[0]))
			require.NoError(t, proto.Unmarshal(actual, &decoded[1]))
			require.True(t, proto.Equal(&decoded[0], &decoded[1]), i)
		}
	}
}
