package client

import (
	"context"
	"fmt"
	"runtime"
	"strconv"
	"strings"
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

// The test is not parallel, because it measures the heap of the process.
func TestWaitingBatchesKeepNoEncodedRequests(t *testing.T) {
	const batchCount, payloadBytes, maxPendingBytes = 64, 40 << 10, 24 << 20
	store, received, gate := newFakeStore(), make(chan struct{}, batchCount), make(chan struct{})
	node := (&fakeNode{store: store, onWrite: func(ctx context.Context, _ int64, request *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error) {
		received <- struct{}{}
		select {
		case <-gate:
		case <-ctx.Done():
		}
		return store.applyWrite(request, nil), nil
	}}).start(t)
	config := BatcherConfig{MaxPendingBytes: maxPendingBytes, MaxConcurrency: batchCount}
	batcher, err := newTestClient(t, Config{Timeout: MaxWriteTimeout}, node.address).NewBatcher(config)
	require.NoError(t, err)
	measureHeap := func() int64 {
		runtime.GC()
		runtime.GC() // The second collection empties sync.Pool.
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	baseline := measureHeap()
	for i := range batchCount {
		operation := newPut(fmt.Sprint(i), strings.Repeat("1", payloadBytes))
		require.NoError(t, batcher.Submit(t.Context(), operation, func(*lagboundv1.OperationResult) {}))
		<-received
	}
	require.Less(t, measureHeap()-baseline, int64(maxPendingBytes))
	close(gate)
	require.NoError(t, batcher.Flush(t.Context()))
}

// The node refuses the ids of one shard until the others have succeeded, including later operations on them.
func TestUnavailableShardDoesNotStopTheBatcher(t *testing.T) {
	store := newFakeStore()
	var isAvailable atomic.Bool
	node := (&fakeNode{store: store, onWrite: func(_ context.Context, _ int64, request *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error) {
		return store.applyWrite(request, func(operation *lagboundv1.Operation) *apierror.Error {
			if strings.HasPrefix(operation.Id, "unavailable") && !isAvailable.Load() {
				return apierror.New(apierror.Unavailable, "the shard has no leader")
			}
			return nil
		}), nil
	}}).start(t)
	batcher, err := newTestClient(t, Config{Timeout: MaxWriteTimeout}, node.address).NewBatcher(BatcherConfig{MaxConcurrency: 1})
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	successCount := 0
	countSuccess := func(result *lagboundv1.OperationResult) {
		if result.Error == nil {
			successCount++
		}
	}
	for _, payload := range []string{"1", "2", "3"} {
		require.NoError(t, batcher.Submit(ctx, newPut("unavailable", payload), countSuccess))
		require.NoError(t, batcher.Submit(ctx, newPut("unavailable"+payload, payload), countSuccess))
		_, err := batcher.Write(ctx, newPut("available", payload))
		require.NoError(t, err)
	}
	isAvailable.Store(true)
	require.NoError(t, batcher.Flush(ctx))
	require.Equal(t, 6, successCount)
	require.Equal(t, []string{"1", "2", "3"}, store.getPayloads("unavailable"))
	require.Equal(t, []string{"1", "2", "3"}, store.getPayloads("available"))
}
