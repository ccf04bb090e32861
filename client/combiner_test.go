package client

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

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
func newCombiningClient(t *testing.T, config Config, node *fakeNode) *Client {
	node.store.routes = []*lagboundv1.Route{{GrpcAddress: node.start(t).address}}
	config.Timeout = MaxWriteTimeout
	client := newTestClient(t, config, node.address)
	require.Eventually(t, func() bool { return len(client.router.getTable(routeTTL)) > 0 }, time.Minute, time.Millisecond)
	client.pool.binding.acceptsWriteParts.Store(true)
	client.combiner.MaxInterval = 30 * time.Second
	partition := leaderPartition{
		groups: []*idGroup{{operations: []*operationState{{operation: newPut("a", "")}}}}, firstHashes: []uint64{0},
	}
	var queue *writeQueue
	for range combining.ConcurrentCallCount + 1 {
		queue = client.combiner.Join(partition.getQueueKey(client.pool.configured[0]))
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
