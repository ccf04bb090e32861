package client

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/combining"
)

// applyParts is applyWrite for a request that may have parts.
func (s *fakeStore) applyParts(
	request *lagboundv1.WriteRequest, refuse func(*lagboundv1.Operation) *apierror.Error,
) *lagboundv1.WriteResponse {
	if len(request.Parts) == 0 {
		return s.applyWrite(request, refuse)
	}
	response, operations := &lagboundv1.WriteResponse{}, request.Operations
	for _, part := range request.Parts {
		alone := &lagboundv1.WriteRequest{IdempotencyKey: part.IdempotencyKey, Operations: operations[:part.OperationCount]}
		response.Results = append(response.Results, s.applyWrite(alone, refuse).Results...)
		operations = operations[part.OperationCount:]
	}
	return response
}

// newCombiningClient returns a client whose puts wait until they fill a call, as if many slow writes were in progress.
func newCombiningClient(t *testing.T, config Config, node *fakeNode, otherAddresses ...string) *Client {
	node.store.routes = []*lagboundv1.Route{{GrpcAddress: node.start(t).address}}
	config.Timeout = MaxWriteTimeout
	client := newTestClient(t, config, append([]string{node.address}, otherAddresses...)...)
	require.Eventually(t, func() bool { return len(client.router.getTable(routeTTL)) > 0 }, time.Minute, time.Millisecond)
	client.pool.binding.acceptsWriteParts.Store(true)
	client.combiner.MaxInterval = 30 * time.Second
	partition := leaderPartition{commands: []shardCommand{{operationCount: 1, hasPutOrPatch: true}}}
	ctx, cancel := context.WithTimeout(t.Context(), config.Timeout)
	defer cancel()
	key := partition.getQueueKey(ctx, client.pool.configured[0])
	var queue *writeQueue
	for range combining.ConcurrentCallCount + 1 {
		queue = client.combiner.Join(key)
	}
	client.combiner.Leave([]*writeQueue{queue}, time.Hour)
	require.False(t, queue.MustWait(t.Context(), combining.Size{}))
	return client
}

// partCount writes of listPuts fill a call.
const partCount = combining.CallSizeFactor + 1

// listPuts returns puts of id with the payloads "0", "1" and so on.
func listPuts(id int) (puts []*lagboundv1.Operation) {
	for i := range combining.MaxPartOperationCount - 1 {
		puts = append(puts, newPut(strconv.Itoa(id), strconv.Itoa(i)))
	}
	return puts
}

// writeTogether makes partCount concurrent writes, and returns the runs of equal codes of each.
func writeTogether(t *testing.T, client *Client) (codes [partCount][]Code) {
	var writes sync.WaitGroup
	for id := range partCount {
		writes.Go(func() { codes[id] = slices.Compact(getCodes(writeOperations(t, client, listPuts(id)...))) })
	}
	writes.Wait()
	return codes
}

func TestConcurrentWritesShareACallAndKeepTheirResults(t *testing.T) {
	node := &fakeNode{store: newFakeStore()}
	node.onWrite = func(_ context.Context, _ int64, request *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error) {
		for _, part := range request.Parts {
			assert.InDelta(t, MaxWriteTimeout.Milliseconds(), part.TimeoutMs, float64(time.Minute.Milliseconds()))
		}
		return node.store.applyParts(request, func(operation *lagboundv1.Operation) *apierror.Error {
			if operation.Id == "1" && operation.Payload == "1" {
				return apierror.New(apierror.VersionConflict, "injected")
			}
			return nil
		}), nil
	}
	codes := writeTogether(t, newCombiningClient(t, Config{}, node))
	require.Equal(t, [partCount][]Code{{0}, {0, VersionConflict}, {0}, {0}, {0}}, codes)
	require.EqualValues(t, 1, node.callCount.Load())
}

func TestPartsOfACallWithALostResponseApplyOnce(t *testing.T) {
	for _, disablesRetries := range []bool{false, true} {
		node := &fakeNode{store: newFakeStore()}
		node.onWrite = func(_ context.Context, attempt int64, request *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error) {
			if response := node.store.applyParts(request, nil); attempt > 1 {
				return response, nil
			}
			return nil, apierror.New(apierror.OutcomeUnknown, "injected")
		}
		expected := map[bool][]Code{false: {0}, true: {OutcomeUnknown}}[disablesRetries]
		for i, codes := range writeTogether(t, newCombiningClient(t, Config{DisableRetries: disablesRetries}, node)) {
			require.Equal(t, expected, codes)
			require.Len(t, node.store.getPayloads(strconv.Itoa(i)), len(listPuts(i)))
		}
	}
}

func TestPartsOfARefusedCallAreSentAlone(t *testing.T) {
	node := &fakeNode{store: newFakeStore()}
	node.onWrite = func(_ context.Context, _ int64, request *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error) {
		if len(request.Parts) > 0 {
			return nil, apierror.New(apierror.InvalidArgument, "a WriteRequest has field number 4")
		}
		return node.store.applyWrite(request, nil), nil
	}
	codes := writeTogether(t, newCombiningClient(t, Config{DisableRetries: true}, node))
	require.Equal(t, [partCount][]Code{{0}, {0}, {0}, {0}, {0}}, codes)
	require.EqualValues(t, 1+partCount, node.callCount.Load())
}

func TestPartThatIsCanceledWhileItWaitsIsNotSent(t *testing.T) {
	node := &fakeNode{store: newFakeStore()}
	node.onWrite = func(_ context.Context, _ int64, request *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error) {
		return node.store.applyParts(request, nil), nil
	}
	client := newCombiningClient(t, Config{}, node)
	ctx, cancel := context.WithCancel(t.Context())
	defer time.AfterFunc(10*time.Millisecond, cancel).Stop()
	_, err := client.Put(ctx, &lagboundv1.PutRequest{Id: "canceled"})
	require.Equal(t, Unavailable, GetCode(err))
	require.Zero(t, node.callCount.Load())
}

// A hedge of the whole call would send a part after its caller has stopped waiting, and has perhaps written again.
func TestEachPartIsHedgedAlone(t *testing.T) {
	t.Parallel()
	store := newFakeStore()
	leader, other := &fakeNode{store: store}, &fakeNode{store: store}
	leader.onWrite = func(ctx context.Context, _ int64, _ *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	other.onWrite = func(_ context.Context, _ int64, request *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error) {
		assert.Empty(t, request.Parts)
		return store.applyParts(request, nil), nil
	}
	codes := writeTogether(t, newCombiningClient(t, Config{}, leader, other.start(t).address))
	require.Equal(t, [partCount][]Code{{0}, {0}, {0}, {0}, {0}}, codes)
}

// W1124
func TestWritesWithDifferentTimeoutsHaveTheirOwnQueues(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		getKey := func(timeout time.Duration) queueKey {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			return (&leaderPartition{}).getQueueKey(ctx, nil)
		}
		for timeout := 10 * time.Millisecond; timeout < MaxWriteTimeout; timeout *= 3 {
			key := getKey(timeout)
			time.Sleep(time.Second)
			require.Equal(t, key, getKey(timeout))
			require.NotEqual(t, key, getKey(timeout+timeout/10), timeout)
		}
	})
}

// R924
func TestPacedDeletesHaveTheirOwnQueue(t *testing.T) {
	client := newTestClient(t, Config{}, (&fakeNode{store: newFakeStore()}).start(t).address)
	leader := client.pool.configured[0]
	// Each command is a shard's number of deletes and of puts.
	getKey := func(commands ...[2]int) queueKey {
		var partition leaderPartition
		for shard, counts := range commands {
			operations := []*lagboundv1.Operation{{Op: lagboundv1.OperationKind_OPERATION_KIND_DELETE}, newPut("", "")}
			for i, operation := range operations {
				for range counts[i] {
					partition.addToCommand(uint64(shard), &idGroup{operations: []*operationState{{operation: operation}}})
				}
			}
		}
		return partition.getQueueKey(t.Context(), leader)
	}
	require.Equal(t, getKey([2]int{1, 0}), getKey([2]int{7, 0}))
	require.NotEqual(t, getKey([2]int{7, 0}), getKey([2]int{8, 0}))
	require.NotEqual(t, getKey([2]int{1, 0}), getKey([2]int{0, 1}))
	require.Equal(t, getKey([2]int{0, 1}), getKey([2]int{8, 1}))
	require.Equal(t, getKey([2]int{1, 0}, [2]int{1, 0}), getKey([2]int{7, 0}, [2]int{7, 0}))
	require.NotEqual(t, getKey([2]int{0, 1}, [2]int{0, 1}), getKey([2]int{8, 0}, [2]int{0, 1}))
}
