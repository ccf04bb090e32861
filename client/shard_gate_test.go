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
	"github.com/lagbound/lagbound/internal/base/record"
)

func TestStalledShardLeavesTheConnectionToOtherShards(t *testing.T) {
	isStalledID := func(id string) bool { return record.NewKey(id).Hash() >= 1<<63 }
	ids := map[bool][]string{}
	for i := 0; len(ids[true]) < 2*record.MaxCallsPerConnection; i++ {
		ids[isStalledID(strconv.Itoa(i))] = append(ids[isStalledID(strconv.Itoa(i))], strconv.Itoa(i))
	}
	node, recovered := &fakeNode{store: newFakeStore()}, make(chan struct{})
	var heldCount atomic.Int64
	node.onWrite = func(ctx context.Context, _ int64, request *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error) {
		for _, operation := range request.Operations {
			if isStalledID(operation.Id) {
				heldCount.Add(1)
				select {
				case <-recovered:
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			}
		}
		return node.store.applyWrite(request, nil), nil
	}
	node.store.routes = []*lagboundv1.Route{{GrpcAddress: node.start(t).address}, {FirstHash: 1 << 63}}
	client := newTestClient(t, Config{}, node.address)
	require.Eventually(t, func() bool { return len(client.router.getTable(routeTTL)) > 0 }, time.Minute, time.Millisecond)

	var writes sync.WaitGroup
	var failureCount atomic.Int64
	startWrite := func(operations ...*lagboundv1.Operation) {
		writes.Go(func() {
			if GetFirstError(writeOperations(t, client, operations...)) != nil {
				failureCount.Add(1)
			}
		})
	}
	const maxHeldCount = maxUnansweredCount + stalledAttemptCount
	for i, id := range ids[true] {
		startWrite(newPut(id, "payload"))
		hasArrived := func() bool { return heldCount.Load() > int64(min(i, maxHeldCount-1)) }
		require.Eventually(t, hasArrived, time.Minute, 100*time.Microsecond)
	}
	require.NoError(t, GetFirstError(writeOperations(t, client, newPut(ids[false][0], "payload"))))
	require.EqualValues(t, maxHeldCount, heldCount.Load())

	close(recovered)
	writes.Wait()
	require.Zero(t, failureCount.Load())
	for _, id := range ids[true] {
		require.Equal(t, []string{"payload"}, node.store.getPayloads(id))
	}
}

func TestRequestIsDividedAtAStalledShard(t *testing.T) {
	stalled, first, second := newShardGate(), newShardGate(), newShardGate()
	groups := []*idGroup{{gate: first}, {gate: stalled}, {gate: second}, {gate: stalled}}
	require.Nil(t, separateStalledShards(groups))
	for range maxUnansweredCount {
		recordAttempt(groups[1:2])
	}
	expected := map[*shardGate][]*idGroup{nil: {groups[0], groups[2]}, stalled: {groups[1], groups[3]}}
	require.Equal(t, expected, separateStalledShards(groups))
	require.Nil(t, separateStalledShards(expected[stalled]))
}
