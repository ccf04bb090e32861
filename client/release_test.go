package client

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// transmit returns message as a node receives it.
func transmit(t *testing.T, message proto.Message) proto.Message {
	data, err := proto.Marshal(message)
	require.NoError(t, err)
	received := message.ProtoReflect().New().Interface()
	require.NoError(t, proto.Unmarshal(data, received))
	return received
}

func TestGuardFilterMarksOnlyRequestsWithNewParts(t *testing.T) {
	plain := &lagboundv1.SearchRequest{LikeId: "a", Filter: Filter{"price": Equal(1)}}
	require.Same(t, plain, guardFilter(plain))
	for _, request := range []*lagboundv1.SearchRequest{
		{Embedding: []float32{1}, K: new(uint32(0)), Filter: Filter{"price": Exists(false)}},
		{Filter: Filter{"sizes": All()}}, {Cursor: "c"}, {GroupBy: &lagboundv1.GroupBy{}},
	} {
		expected := &lagboundv1.SearchRequest{Filter: Filter{lagboundv1.ReleaseKey: {}}}
		proto.Merge(expected, request)
		require.True(t, proto.Equal(expected, transmit(t, guardFilter(request))), "%v", request)
		require.NotContains(t, request.Filter, lagboundv1.ReleaseKey)
	}
}

func TestGuardOperationCopiesEveryPartOfTheOperation(t *testing.T) {
	operation := &lagboundv1.Operation{
		Op: lagboundv1.OperationKind_OPERATION_KIND_PATCH, Id: "a", Fields: Fields{"sizes": KeywordList()},
		Embedding: []float32{1}, Payload: "1", IfVersion: new(uint64(1)),
		ClearEmbedding: true, ClearPayload: true, Upsert: true, ReplaceFields: true,
	}
	descriptors := operation.ProtoReflect().Descriptor().Fields()
	for i := range descriptors.Len() {
		require.True(t, operation.ProtoReflect().Has(descriptors.Get(i)), "the test must set %s", descriptors.Get(i).Name())
	}
	guarded := transmit(t, guardOperation(operation))
	require.Len(t, operation.Fields, 1)
	operation.Fields[lagboundv1.ReleaseKey] = Null()
	require.True(t, proto.Equal(operation, guarded))
}
