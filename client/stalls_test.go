package client

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
)

// countRoutedReads returns how many of 1,000 key reads would go to target.
func countRoutedReads(client *Client, target *endpoint) (count int) {
	for range 1000 {
		if client.routeAttempt(callPolicy{pacer: &client.pacers.get}, nil) == target {
			count++
		}
	}
	return count
}

func TestReadsAvoidAnEndpointWhoseReadsAreOftenSlow(t *testing.T) {
	store := newFakeStore()
	client := newTestClient(t, Config{}, (&fakeNode{store: store}).start(t).address, (&fakeNode{store: store}).start(t).address)
	first, second := client.pool.configured[0], client.pool.configured[1]
	for range 4 * durationWeight {
		first.stalls.recordRead(3)
	}
	require.InDelta(t, 50, countRoutedReads(client, first), 49, "a few reads must show its recovery")
	for range 4 * durationWeight {
		second.stalls.recordRead(3)
	}
	require.InDelta(t, 500, countRoutedReads(client, first), 50, "no endpoint is better in an overload")
}

func TestReadsAvoidAnEndpointWithALateReadAlsoWithoutHedges(t *testing.T) {
	store := newFakeStore()
	proxy := startProxy(t, (&fakeNode{store: store}).start(t).address)
	client := newTestClient(t, Config{DisableRetries: true}, proxy.address, (&fakeNode{store: store}).start(t).address)
	client.router.isRefreshing.Store(true) // A refresh could take the first endpoint of the rotation before the Get.
	proxy.isPaused.Store(true)
	go client.Get(t.Context(), &lagboundv1.GetRequest{Id: "a"}) //nolint:errcheck // It waits for the paused endpoint.
	paused := client.pool.configured[0]
	require.Eventually(t, paused.checkSilence, time.Minute, time.Millisecond)
	require.Zero(t, countRoutedReads(client, paused))
}

func TestLateDelayFollowsTheTypicalDuration(t *testing.T) {
	client := newTestClient(t, Config{}, DefaultEndpoint)
	remote := rpc[any, any]{callPolicy: callPolicy{pacer: &client.pacers.search}}
	require.Equal(t, readProbeDelay, remote.getLateDelay())
	for range 100 {
		remote.pacer.RecordDuration(4 * time.Millisecond)
	}
	require.InEpsilon(t, 10*time.Millisecond, remote.getLateDelay(), 0.1)
}

// H460.
func TestRepeatedReadsLeaveSlotsToFirstAttempts(t *testing.T) {
	node := (&fakeNode{store: newFakeStore()}).start(t)
	client := newTestClient(t, Config{}, node.address)
	target := client.pool.configured[0]
	target.repeatedReadCount.Store(record.MaxCallsPerConnection / 2)
	first := rpc[*lagboundv1.GetRequest, *lagboundv1.GetResponse]{
		client: client, method: lagboundv1.LagboundClient.Get, request: &lagboundv1.GetRequest{Id: "a"},
	}
	retried, hedge := first, first
	retried.lastUnavailable, hedge.hedged = newError(Unavailable, "shard 1 has no leader"), target
	require.Same(t, retried.lastUnavailable, retried.send(t.Context(), target).failure)
	require.Equal(t, Unavailable, hedge.send(t.Context(), target).failure.Code)
	require.Zero(t, node.callCount.Load())
	require.Equal(t, NotFound, first.send(t.Context(), target).failure.Code)
}

// H460.
func TestReadsOfAStalledShardWaitInTheClient(t *testing.T) {
	store, release := newFakeStore(), make(chan struct{})
	node := (&fakeNode{store: store, onGet: func(ctx context.Context, id string) {
		if id == "stalled" {
			select {
			case <-release:
			case <-ctx.Done():
			}
		}
	}}).start(t)
	stalledHash, otherHash := record.NewKey("stalled").Hash(), record.NewKey("other").Hash()
	store.routes = []*lagboundv1.Route{
		{GrpcAddress: node.address}, {FirstHash: max(stalledHash, otherHash), GrpcAddress: node.address},
	}
	// At the release, the waiting reads may exceed the endpoint's limit. Beyond the budget, they would not be retried.
	client := newTestClient(t, Config{RetryBudget: 4 * record.MaxCallsPerConnection}, node.address)
	stalled := &lagboundv1.GetRequest{Id: "stalled"}
	require.Eventually(t, func() bool { return client.listReadGates(stalled) != nil }, time.Minute, time.Millisecond)
	var readers sync.WaitGroup
	defer readers.Wait()
	defer close(release)
	for i := range int64(2 * record.MaxCallsPerConnection) {
		readers.Go(func() {
			_, err := client.Get(t.Context(), stalled)
			assert.Equal(t, NotFound, GetCode(err))
		})
		hasArrived := func() bool { return node.callCount.Load() >= min(i+1, maxUnansweredCount+stalledAttemptCount) }
		require.Eventually(t, hasArrived, time.Minute, time.Millisecond)
	}
	_, err := client.Get(t.Context(), &lagboundv1.GetRequest{Id: "other"})
	require.Equal(t, NotFound, GetCode(err))
	require.EqualValues(t, maxUnansweredCount+stalledAttemptCount+1, node.callCount.Load())
}
