package client

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

func TestGuardListsCopiesEveryPartOfTheOperation(t *testing.T) {
	operation := &lagboundv1.Operation{
		Op: lagboundv1.OperationKind_OPERATION_KIND_PATCH, Id: "a", Fields: Fields{"sizes": KeywordList()},
		Embedding: []float32{1}, Payload: "1", IfVersion: new(uint64(1)),
		ClearEmbedding: true, ClearPayload: true, Upsert: true, ReplaceFields: true,
	}
	descriptors := operation.ProtoReflect().Descriptor().Fields()
	for i := range descriptors.Len() {
		require.True(t, operation.ProtoReflect().Has(descriptors.Get(i)), "the test must set %s", descriptors.Get(i).Name())
	}
	guarded := guardLists(operation)
	require.Len(t, operation.Fields, 1)
	operation.Fields[lagboundv1.ReleaseKey] = Null()
	require.True(t, proto.Equal(operation, guarded))
}
