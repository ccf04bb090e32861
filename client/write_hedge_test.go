package client

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

func TestWriteIsNotHedgedWhereAllWritesAreSlow(t *testing.T) {
	t.Parallel()
	store := newFakeStore()
	slow, other := &fakeNode{store: store}, (&fakeNode{store: store}).start(t)
	slow.onWrite = func(_ context.Context, _ int64, request *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error) {
		time.Sleep(hedgeDelay + 4*readProbeDelay)
		return store.applyWrite(request, nil), nil
	}
	client := newTestClient(t, Config{}, slow.start(t).address, other.address)
	target := client.pool.configured[0]
	// A busy machine must neither make the node silent nor the write late.
	target.minProbeDuration.Store(int64(time.Minute))
	target.writeDurations.recordWrite(time.Minute, readClock())
	remote := (&writeCall{client: client}).newRPC(t.Context(), target)
	remote.request = &lagboundv1.WriteRequest{IdempotencyKey: "key", Operations: []*lagboundv1.Operation{newPut("a", "")}}
	remote.operations = []*operationState{{}}
	require.Nil(t, remote.sendAttempt(t.Context()).failure)
	require.Zero(t, other.callCount.Load())

	target.writeDurations.recordWrite(0, math.MaxInt64/2)
	require.Nil(t, remote.send(t.Context(), target).failure)
	require.Greater(t, target.writeDurations.getSlowest(0), hedgeDelay, "the write is recorded")
}

func TestSilentEndpointIsHedgedAfterSlowWrites(t *testing.T) {
	t.Parallel()
	store := newFakeStore()
	proxy := startProxy(t, (&fakeNode{store: store}).start(t).address)
	client := newTestClient(t, Config{DisableRouting: true}, proxy.address, (&fakeNode{store: store}).start(t).address)
	client.pool.configured[0].writeDurations.recordWrite(time.Hour, readClock())
	proxy.isPaused.Store(true)
	remote := (&writeCall{client: client}).newRPC(t.Context(), client.pool.configured[0])
	remote.request = &lagboundv1.WriteRequest{IdempotencyKey: "key", Operations: []*lagboundv1.Operation{newPut("a", "")}}
	remote.operations = []*operationState{{}}
	require.Nil(t, remote.sendAttempt(t.Context()).failure)
}

func TestSlowestWriteExpires(t *testing.T) {
	var durations writeDurations
	durations.recordWrite(time.Second, 0)
	durations.recordWrite(time.Millisecond, int64(time.Second))
	require.Equal(t, time.Second, durations.getSlowest(int64(time.Second)))
	require.Zero(t, durations.getSlowest(int64(slowWriteFactor*time.Second)), "it also expires without a later success")
	durations.recordWrite(time.Millisecond, int64(slowWriteFactor*time.Second))
	require.Equal(t, time.Millisecond, durations.getSlowest(int64(slowWriteFactor*time.Second)))
}
