package client

import (
	"context"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

func TestExactEmbeddingsArePackedOnceTheClusterAcceptsThat(t *testing.T) {
	received := make(chan *lagboundv1.Operation, 1)
	node := &fakeNode{store: newFakeStore()}
	node.onWrite = func(
		ctx context.Context, attempt int64, request *lagboundv1.WriteRequest,
	) (*lagboundv1.WriteResponse, error) {
		received <- request.Operations[0]
		var trailer metadata.MD
		if attempt > 1 {
			trailer = metadata.Pairs(lagboundv1.PackedEmbeddingsHeader, "true")
		}
		return node.store.applyWrite(request, nil), grpc.SetTrailer(ctx, trailer)
	}
	client := newTestClient(t, Config{DisableRetries: true}, node.start(t).address)

	operation := newPut("m1", "payload")
	operation.Embedding, operation.IfVersion = []float32{1, float32(math.Copysign(0, -1))}, new(uint64(0))
	operation.Embeddings = map[string]*lagboundv1.Embedding{
		"exact": {Values: []float32{-2}}, "removed": {}, "unread": {Values: lagboundv1.NewUnreadEmbedding()},
		"inexact": {Values: []float32{1, 0.1}}, "large": {Values: []float32{65536}}, "small": {Values: []float32{0x1p-30}},
	}
	original, packed := proto.CloneOf(operation), proto.CloneOf(operation)
	packed.Embedding, packed.Float16Embeddings = nil, map[string][]byte{"default": {0, 0x3c, 0, 0x80}, "exact": {0, 0xc0}}
	delete(packed.Embeddings, "exact")
	for _, expected := range []*lagboundv1.Operation{original, original, packed} {
		require.NoError(t, GetFirstError(writeOperations(t, client, operation)))
		actual := <-received
		require.True(t, proto.Equal(expected, actual), "%v, expected %v", actual, expected)
		require.True(t, proto.Equal(original, operation))
	}
}
