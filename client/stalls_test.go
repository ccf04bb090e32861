package client

import (
	"testing"
	"time"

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
	for range slowShareWeight {
		first.stalls.recordRead(true)
	}
	require.InDelta(t, 50, countRoutedReads(client, first), 49, "a few reads must show its recovery")
	for range slowShareWeight {
		second.stalls.recordRead(true)
	}
	require.InDelta(t, 500, countRoutedReads(client, first), 200, "no endpoint is better in an overload")
}

func TestReadsAvoidAnEndpointWithALateReadAlsoWithoutHedges(t *testing.T) {
	store := newFakeStore()
	proxy := startProxy(t, (&fakeNode{store: store}).start(t).address)
	client := newTestClient(t, Config{DisableRetries: true}, proxy.address, (&fakeNode{store: store}).start(t).address)
	proxy.isPaused.Store(true)
	go client.Get(t.Context(), &lagboundv1.GetRequest{Id: "a"}) //nolint:errcheck // It waits for the paused endpoint.
	paused := client.pool.configured[0]
	require.Eventually(t, func() bool { return paused.checkStallScore() == silentScore }, time.Minute, time.Millisecond)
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
