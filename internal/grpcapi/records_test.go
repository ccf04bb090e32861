package grpcapi

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

func TestResponseEncoderKnowsEveryField(t *testing.T) {
	for message, expectedCount := range map[proto.Message]int{
		&lagboundv1.Record{}: 6, &lagboundv1.Value{}: 2, &lagboundv1.SearchResponse{}: 2, &lagboundv1.QueryResponse{}: 3,
	} {
		require.Equal(t, expectedCount, message.ProtoReflect().Descriptor().Fields().Len(), "records.go must encode every field of %T", message)
	}
}

func newKeyword(value string) *lagboundv1.Value {
	return &lagboundv1.Value{Kind: &lagboundv1.Value_Keyword{Keyword: value}}
}

func newInt64(value int64) *lagboundv1.Value {
	return &lagboundv1.Value{Kind: &lagboundv1.Value_Int64{Int64: value}}
}

func TestResponseEncoderRoundTrips(t *testing.T) {
	values := rapid.OneOf(rapid.Map(rapid.String(), newKeyword), rapid.Map(rapid.Int64(), newInt64))
	records := rapid.SliceOf(rapid.Custom(func(t *rapid.T) *lagboundv1.Record {
		return &lagboundv1.Record{
			Id: rapid.String().Draw(t, "id"), Version: rapid.Uint64().Draw(t, "version"), Payload: rapid.String().Draw(t, "payload"),
			Fields: rapid.MapOf(rapid.String(), values).Draw(t, "fields"), Embedding: rapid.SliceOf(rapid.Float32()).Draw(t, "embedding"),
			Distance: rapid.Ptr(rapid.Float32(), true).Draw(t, "distance"),
		}
	}))
	rapid.Check(t, func(t *rapid.T) {
		for _, expected := range []proto.Message{
			&lagboundv1.SearchResponse{Records: records.Draw(t, "search"), MissingShards: []uint64{3}},
			&lagboundv1.QueryResponse{Records: records.Draw(t, "query"), NextCursor: "cursor", MissingShards: []uint64{4}},
		} {
			encoder := newResponseEncoder(expected)
			data, err := encoder.appendTo(nil)
			require.NoError(t, err)
			require.Len(t, data, encoder.size)
			actual := expected.ProtoReflect().New().Interface()
			require.NoError(t, proto.Unmarshal(data, actual))
			require.True(t, proto.Equal(expected, actual))
		}
	})
}

func BenchmarkEncodeSearchResponse(b *testing.B) {
	response, buffer := &lagboundv1.SearchResponse{}, make([]byte, 0, 4096)
	for i := range 10 {
		response.Records = append(response.Records, &lagboundv1.Record{Id: fmt.Sprint("listing-", i), Version: 1000, Distance: new(float32(i)), Fields: map[string]*lagboundv1.Value{
			"seller": newKeyword("seller-1"), "category": newKeyword("category-1"), "price": newInt64(1999), "expires_at": newInt64(1 << 31),
		}})
	}
	b.Run("library", func(b *testing.B) {
		for b.Loop() {
			_, err := proto.MarshalOptions{}.MarshalAppend(buffer, response)
			require.NoError(b, err)
		}
	})
	b.Run("encoder", func(b *testing.B) {
		for b.Loop() {
			encoder := newResponseEncoder(response)
			_, err := encoder.appendTo(buffer)
			require.NoError(b, err)
		}
	})
}
