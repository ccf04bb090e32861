package operations

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/test/clustertest"
)

// If idle shards retain the buffers of their last batches, the governor
// withholds the request memory that the next batch needs.
func TestSmallNodeAcceptsConsecutiveLargeBatches(t *testing.T) {
	t.Parallel()
	const dimensions = 768
	processes := clustertest.NewCluster(t, localcluster.Config{NodeCount: 3, MemoryLimit: 192 << 20})
	for _, node := range processes.GetNodes() {
		require.NoError(t, node.Start())
	}
	_, err := processes.Init(newContext(t), &lagboundv1.InitRequest{Schema: &lagboundv1.Schema{Dimensions: dimensions}})
	require.NoError(t, err)
	writer := clustertest.NewClient(t, client.Config{
		Endpoints: processes.GetEndpoints(), Timeout: 30 * time.Second, DisableRouting: true,
	})
	for batchIndex := range 4 {
		request := &lagboundv1.WriteRequest{}
		for i := range 1000 {
			embedding := make([]float32, dimensions)
			embedding[i%dimensions] = 1
			request.Operations = append(request.Operations, &lagboundv1.Operation{
				Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: fmt.Sprint(batchIndex, "-", i), Embedding: embedding,
			})
		}
		time.Sleep(time.Second) // The governor measures the idle node.
		response, err := writer.Write(t.Context(), request)
		require.NoError(t, err)
		for _, result := range response.Results {
			require.Nil(t, result.Error, "batch %d", batchIndex)
		}
	}
}
