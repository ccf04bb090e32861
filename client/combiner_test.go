package client

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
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
		response.Results, operations = append(response.Results, s.applyWrite(alone, refuse).Results...), operations[part.OperationCount:]
	}
	return response
}

// busyQueue is the queue of a leader's only shard, in the state that many slow writes leave.
type busyQueue struct {
	t      *testing.T
	client *Client
	*writeQueue
}

// newBusyQueue returns a queue whose next call is due in 20 s, so that the test decides when it is sent.
func newBusyQueue(t *testing.T, config Config, node *fakeNode) busyQueue {
	node.store.routes = []*lagboundv1.Route{{GrpcAddress: node.start(t).address}}
	config.Timeout = MaxWriteTimeout
	client := newTestClient(t, config, node.address)
	require.Eventually(t, func() bool { return len(client.router.getTable(routeTTL)) > 0 }, time.Minute, time.Millisecond)
	client.pool.binding.acceptsWriteParts.Store(true)
	partition := leaderPartition{
		groups: []*idGroup{{operations: []*operationState{{operation: newPut("a", "")}}}}, firstHashes: []uint64{0},
	}
	queue := client.combiner.joinQueue(partition.getQueueKey(client.pool.configured[0]))
	queue.writeCount, queue.lastSentAt = concurrentCallCount, readClock()+int64(20*time.Second)
	return busyQueue{t, client, queue}
}

func (q busyQueue) waitForParts(count int) (call *combinedCall) {
	require.Eventually(q.t, func() bool {
		q.client.combiner.mutex.Lock()
		defer q.client.combiner.mutex.Unlock()
		call = q.pending
		return call != nil && len(call.parts) == count
	}, time.Minute, time.Millisecond)
	return call
}

// writeTogether makes count writes in one call. Write i has two puts of id i.
func (q busyQueue) writeTogether(count int) [][]Code {
	codes := make([][]Code, count)
	var writes sync.WaitGroup
	for i := range count {
		id := strconv.Itoa(i)
		writes.Go(func() { codes[i] = getCodes(writeOperations(q.t, q.client, newPut(id, "first"), newPut(id, "second"))) })
	}
	q.waitForParts(count).timer.Reset(0)
	writes.Wait()
	return codes
}

func TestConcurrentWritesShareACallAndKeepTheirResults(t *testing.T) {
	node := &fakeNode{store: newFakeStore()}
	node.onWrite = func(_ context.Context, _ int64, request *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error) {
		return node.store.applyParts(request, func(operation *lagboundv1.Operation) *apierror.Error {
			if operation.Id == "1" && operation.Payload == "second" {
				return apierror.New(apierror.VersionConflict, "injected")
			}
			return nil
		}), nil
	}
	codes := newBusyQueue(t, Config{}, node).writeTogether(3)
	require.Equal(t, [][]Code{{0, 0}, {0, VersionConflict}, {0, 0}}, codes)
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
		expected := map[bool][]Code{false: {0, 0}, true: {OutcomeUnknown, OutcomeUnknown}}[disablesRetries]
		for i, codes := range newBusyQueue(t, Config{DisableRetries: disablesRetries}, node).writeTogether(3) {
			require.Equal(t, expected, codes)
			require.Equal(t, []string{"first", "second"}, node.store.getPayloads(strconv.Itoa(i)))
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
	queue := newBusyQueue(t, Config{DisableRetries: true}, node)
	require.Equal(t, [][]Code{{0, 0}, {0, 0}}, queue.writeTogether(2))
	require.EqualValues(t, 3, node.callCount.Load())
	require.Greater(t, queue.pausedUntil, readClock())
}

func TestCanceledPartEndsAlone(t *testing.T) {
	for _, isSent := range []bool{false, true} {
		node, release := &fakeNode{store: newFakeStore()}, make(chan struct{})
		var hasArrived atomic.Bool
		node.onWrite = func(_ context.Context, _ int64, request *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error) {
			hasArrived.Store(true)
			<-release
			return node.store.applyParts(request, nil), nil
		}
		queue := newBusyQueue(t, Config{}, node)
		ctx, cancel := context.WithCancel(t.Context())
		canceled, other := make(chan error), make(chan error)
		go func() {
			_, err := queue.client.Put(ctx, &lagboundv1.PutRequest{Id: "canceled"})
			canceled <- err
		}()
		go func() { other <- GetFirstError(writeOperations(t, queue.client, newPut("other", "payload"))) }()
		call := queue.waitForParts(2)
		if isSent {
			call.timer.Reset(0)
			require.Eventually(t, hasArrived.Load, time.Minute, time.Millisecond)
		}
		cancel()
		require.Equal(t, map[bool]Code{false: Unavailable, true: OutcomeUnknown}[isSent], GetCode(<-canceled))
		if !isSent {
			call.timer.Reset(0)
		}
		close(release)
		require.NoError(t, <-other)
		require.Equal(t, isSent, node.store.getPayloads("canceled") != nil)
	}
}

func TestRequestWaitsOnlyInABusyQueue(t *testing.T) {
	later := time.Now().Add(time.Hour)
	for name, test := range map[string]struct {
		writeCount int
		latency    time.Duration
		deadline   time.Time
		mustWait   bool
	}{
		"many slow writes": {concurrentCallCount + 1, time.Hour, later, true},
		"few writes":       {concurrentCallCount, time.Hour, later, false},
		"near deadline":    {concurrentCallCount + 1, time.Hour, time.Now(), false},
	} {
		queue := &writeQueue{writeCount: test.writeCount, latency: test.latency, lastSentAt: readClock() + int64(time.Minute)}
		require.Equal(t, test.mustWait, new(combiner).mustWait(queue, test.deadline), name)
	}
	queue := &writeQueue{writeCount: 1000, latency: time.Hour, lastSentAt: readClock() - int64(maxCallInterval)}
	require.False(t, new(combiner).mustWait(queue, later), "the previous call is old")
}
