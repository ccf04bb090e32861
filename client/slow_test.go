package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

func TestSlowEndpointIsAvoidedUntilAProbeFindsItRecovered(t *testing.T) {
	store := newFakeStore()
	slow := (&fakeNode{store: store, onVerify: func(ctx context.Context) error {
		return grpc.SetTrailer(ctx, metadata.Pairs(lagboundv1.SlowHeader, "disk"))
	}}).start(t)
	client := newTestClient(t, Config{}, slow.address, (&fakeNode{store: store}).start(t).address)
	countSlowCalls := func() int64 {
		_, err := client.Verify(t.Context(), &lagboundv1.VerifyRequest{})
		require.NoError(t, err)
		return slow.callCount.Load()
	}
	start := time.Now()
	require.Eventually(t, func() bool { return countSlowCalls() > 0 }, time.Minute, time.Millisecond)
	require.Same(t, client.pool.configured[0], client.pool.selectEndpoint(readCall, client.pool.configured[1]),
		"a retry may use it")
	// The response to a probe has no trailer.
	require.Eventually(t, func() bool { return countSlowCalls() > 1 }, time.Minute, 10*time.Millisecond)
	require.GreaterOrEqual(t, time.Since(start), quarantineDuration)
}
