package features_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func TestConditionalPutOfAnAbsentRecordIsAConflictInEveryForm(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1}, 1)
	newPut := func(id, payload string) *lagboundv1.Operation {
		return &lagboundv1.Operation{
			Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: id, IfVersion: new(uint64(5)), ClearEmbedding: true, Payload: payload,
		}
	}
	newPatch := func(id string) *lagboundv1.Operation {
		return &lagboundv1.Operation{Op: lagboundv1.OperationKind_OPERATION_KIND_PATCH, Id: id}
	}
	response, err := c.client.Write(t.Context(), &lagboundv1.WriteRequest{Operations: []*lagboundv1.Operation{
		newPut("a", "1"), newPut("b", lagboundv1.UnreadPayload), newPatch("b"), newPatch("c"), newPut("c", lagboundv1.UnreadPayload),
	}})
	require.NoError(t, err)
	var codes []client.Code
	for _, result := range response.Results {
		codes = append(codes, result.Error.GetCode())
	}
	require.Equal(t, []client.Code{
		client.VersionConflict, client.VersionConflict, client.VersionConflict, client.NotFound, client.NotFound,
	}, codes, "an operation that follows a failed one has its code")
}
