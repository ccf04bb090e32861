package features_test

import (
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

// TestNodeWithAStaleSchemaAcceptsAnEmbeddingThatWasAddedAgain covers R221.
func TestNodeWithAStaleSchemaAcceptsAnEmbeddingThatWasAddedAgain(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3}, 2)
	c.requireSuccess("embedding add image --dimensions 2")
	stub, paused := c.newStub(), c.GetNodes()[0]
	search := &lagboundv1.SearchRequest{Using: "image", Embedding: []float32{1, 2}}
	_, err := stub.Search(t.Context(), search)
	require.NoError(t, err)
	config := c.GetClientConfig()
	config.Endpoints = c.GetEndpoints()[1:]
	admin, err := client.New(config)
	require.NoError(t, err)
	defer admin.Close()

	require.NoError(t, paused.Signal(syscall.SIGSTOP))
	c.waitUntil("the embedding is dropped", func() bool {
		_, err := admin.DropEmbedding(t.Context(), &lagboundv1.DropEmbeddingRequest{Name: "image"})
		return err == nil
	})
	c.waitUntil("the embedding is added again", func() bool {
		_, err := admin.AddEmbedding(t.Context(), &lagboundv1.AddEmbeddingRequest{Name: "image", Dimensions: 2})
		return err == nil
	})
	var calls sync.WaitGroup
	for i := range 20 {
		put := &lagboundv1.Operation{
			Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: fmt.Sprint("m", i),
			Embeddings: map[string]*lagboundv1.Embedding{"image": {Values: search.Embedding}},
		}
		request := &lagboundv1.WriteRequest{Operations: []*lagboundv1.Operation{put, put}, IdempotencyKey: put.Id}
		calls.Go(func() {
			response, _ := stub.Write(t.Context(), request)
			for _, result := range response.GetResults() {
				assert.NotEqual(t, client.InvalidArgument, result.Error.GetCode(), result.Error.GetMessage())
			}
		})
		calls.Go(func() {
			_, err := stub.Search(t.Context(), search)
			assert.NotEqual(t, client.InvalidArgument, getStubErrorCode(err), err)
		})
	}
	time.Sleep(300 * time.Millisecond) // The requests reach the paused node's socket.
	assert.NoError(t, paused.Signal(syscall.SIGCONT))
	calls.Wait()
}
