package client

import (
	"context"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
)

// startGatedNode returns a node that holds writes until gate is closed, and
// refuses the payload "conflict".
func startGatedNode(t *testing.T, store *fakeStore, gate chan struct{}) *fakeNode {
	return (&fakeNode{store: store, onWrite: func(
		_ context.Context, _ int64, request *lagboundv1.WriteRequest,
	) (*lagboundv1.WriteResponse, error) {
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
			require.NoError(t,
				batcher.Submit(t.Context(), newPut(strconv.Itoa(id), payload), func(result *lagboundv1.OperationResult) {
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
	batcher, err := newTestClient(t, Config{}, startGatedNode(t, store, gate).address).NewBatcher(
		BatcherConfig{MaxPendingBytes: 1})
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
	node := (&fakeNode{store: store, onWrite: func(
		ctx context.Context, _ int64, request *lagboundv1.WriteRequest,
	) (*lagboundv1.WriteResponse, error) {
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
		operation := newPut(strconv.Itoa(i), strings.Repeat("1", payloadBytes))
		require.NoError(t, batcher.Submit(t.Context(), operation, func(*lagboundv1.OperationResult) {}))
		<-received
	}
	require.Less(t, measureHeap()-baseline, int64(maxPendingBytes))
	close(gate)
	require.NoError(t, batcher.Flush(t.Context()))
}

// A node holds a request for an unavailable shard, and its memory, for seconds.
func TestBatcherLimitsTheRetriesOfAShard(t *testing.T) {
	const batchCount = 4
	store, gate := newFakeStore(), make(chan struct{})
	var retryCount atomic.Int64
	var refusedKeys sync.Map
	refused := make(chan struct{}, batchCount)
	node := (&fakeNode{store: store, onWrite: func(
		ctx context.Context, _ int64, request *lagboundv1.WriteRequest,
	) (*lagboundv1.WriteResponse, error) {
		if _, isRetry := refusedKeys.LoadOrStore(request.IdempotencyKey, true); !isRetry {
			refused <- struct{}{}
			return store.applyWrite(request, func(*lagboundv1.Operation) *apierror.Error {
				return apierror.New(apierror.Unavailable, "the shard has no leader")
			}), nil
		}
		retryCount.Add(1)
		select {
		case <-gate:
		case <-ctx.Done():
		}
		return store.applyWrite(request, nil), nil
	}}).start(t)
	batcher, err := newTestClient(t, Config{Timeout: MaxWriteTimeout}, node.address).NewBatcher(BatcherConfig{MaxConcurrency: 1})
	require.NoError(t, err)
	for i := range batchCount {
		require.NoError(t, batcher.Submit(t.Context(), newPut(strconv.Itoa(i), "1"), func(*lagboundv1.OperationResult) {}))
		<-refused
	}
	require.LessOrEqual(t, retryCount.Load(), int64(1))
	close(gate)
	require.NoError(t, batcher.Flush(t.Context()))
	for i := range batchCount {
		require.Equal(t, []string{"1"}, store.getPayloads(strconv.Itoa(i)))
	}
}

func TestBatcherSendsNothingNewToABlockedShard(t *testing.T) {
	t.Run("with routing", func(t *testing.T) { checkBlockedShard(t, false) })
	t.Run("DisableRouting", func(t *testing.T) { checkBlockedShard(t, true) })
}

func checkBlockedShard(t *testing.T, disableRouting bool) {
	store, gate, received := newFakeStore(), make(chan struct{}), make(chan struct{}, 10)
	idsByShard := map[uint64][]string{}
	for i := range 20 {
		shard := record.NewKey(strconv.Itoa(i)).Hash() >> 63
		idsByShard[shard] = append(idsByShard[shard], strconv.Itoa(i))
	}
	retriedID, queuedID, availableID := idsByShard[0][0], idsByShard[0][1], idsByShard[1][0]
	node := (&fakeNode{store: store, onWrite: func(
		ctx context.Context, _ int64, request *lagboundv1.WriteRequest,
	) (*lagboundv1.WriteResponse, error) {
		if request.Operations[0].Id == retriedID {
			received <- struct{}{}
			if len(received) == 1 {
				return store.applyWrite(request, func(*lagboundv1.Operation) *apierror.Error {
					return apierror.New(apierror.Unavailable, "the shard has no leader")
				}), nil
			}
			select {
			case <-gate:
			case <-ctx.Done():
			}
		}
		return store.applyWrite(request, nil), nil
	}}).start(t)
	store.routes = []*lagboundv1.Route{{GrpcAddress: node.address}, {FirstHash: 1 << 63, GrpcAddress: node.address}}
	client := newTestClient(t, Config{Timeout: MaxWriteTimeout, DisableRouting: disableRouting}, node.address)
	batcher, err := client.NewBatcher(BatcherConfig{MaxConcurrency: 1})
	require.NoError(t, err)
	_, err = batcher.Write(t.Context(), newPut(availableID, "0"))
	require.NoError(t, err)
	require.Eventually(t, func() bool { return client.router.table.Load() != nil }, time.Minute, time.Millisecond)
	require.Equal(t, disableRouting, (*client.router.table.Load())[0].leader == nil)
	require.NoError(t, batcher.Submit(t.Context(), newPut(retriedID, "1"), func(*lagboundv1.OperationResult) {}))
	require.Eventually(t, func() bool { return len(received) == 2 }, time.Minute, time.Millisecond)
	require.NoError(t, batcher.Submit(t.Context(), newPut(queuedID, "1"), func(*lagboundv1.OperationResult) {}))
	_, err = batcher.Write(t.Context(), newPut(availableID, "1"))
	require.NoError(t, err)
	require.Empty(t, store.getPayloads(queuedID))
	close(gate)
	require.NoError(t, batcher.Flush(t.Context()))
	require.Equal(t, []string{"1"}, store.getPayloads(queuedID))
}

// The node refuses the ids of one shard until the others have succeeded, including later operations on them.
func TestUnavailableShardDoesNotStopTheBatcher(t *testing.T) {
	store := newFakeStore()
	var isAvailable atomic.Bool
	node := (&fakeNode{store: store, onWrite: func(
		_ context.Context, _ int64, request *lagboundv1.WriteRequest,
	) (*lagboundv1.WriteResponse, error) {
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
