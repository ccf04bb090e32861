package client

import (
	"context"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
)

// startGatedNode returns a node that holds writes until gate is closed, and
// refuses the payload "conflict".
func startGatedNode(t *testing.T, store *fakeStore, gate chan struct{}) *fakeNode {
	return (&fakeNode{store: store, onWrite: func(_ context.Context, _ int64, request *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error) {
		<-gate
		return store.applyWrite(request, func(operation *lagboundv1.Operation) *apierror.Error {
			if operation.Payload == "conflict" {
				return apierror.New(apierror.VersionConflict, "version is 7")
			}
			return nil
		}), nil
	}}).start(t)
}

func TestBatcherGroupsOperationsInPerIDOrder(t *testing.T) {
	store, gate := newFakeStore(), make(chan struct{})
	node := startGatedNode(t, store, gate)
	batcher, err := newTestClient(t, Config{}, node.address).NewBatcher(BatcherConfig{})
	require.NoError(t, err)
	var failureCount atomic.Int64
	for _, payload := range []string{"1", "conflict", "2", "3"} {
		for id := range 1500 {
			require.NoError(t, batcher.Submit(t.Context(), newPut(strconv.Itoa(id), payload), func(result *lagboundv1.OperationResult) {
				if result.Error != nil {
					failureCount.Add(1)
				}
			}))
		}
	}
	close(gate)
	require.NoError(t, batcher.Flush(t.Context()))
	require.EqualValues(t, 1500, failureCount.Load())
	for id := range 1500 {
		require.Equal(t, []string{"1", "2", "3"}, store.getPayloads(strconv.Itoa(id)))
	}
	require.Less(t, node.callCount.Load(), int64(100))

	_, err = batcher.Write(t.Context(), newPut("0", "conflict"))
	require.Equal(t, VersionConflict, GetCode(err))
}

func TestBatcherBlocksAtMemoryLimit(t *testing.T) {
	store, gate := newFakeStore(), make(chan struct{})
	batcher, err := newTestClient(t, Config{}, startGatedNode(t, store, gate).address).NewBatcher(BatcherConfig{MaxPendingBytes: 1})
	require.NoError(t, err)
	require.NoError(t, batcher.Submit(t.Context(), newPut("a", "1"), func(*lagboundv1.OperationResult) {}))
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err = batcher.Write(ctx, newPut("b", "1"))
	require.Equal(t, Unavailable, GetCode(err))
	close(gate)
	require.NoError(t, batcher.Flush(t.Context()))
	require.Len(t, store.getPayloads("a"), 1)
	require.Empty(t, store.getPayloads("b"))
}
