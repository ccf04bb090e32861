package client

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/ports/porttest"
	"github.com/lagbound/lagbound/test/testtier"
)

func TestCreatePurgeOutlastsAShortPauseOfItsEndpoint(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	// The server answers no health check.
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		ctx := stream.Context()
		if name, _ := grpc.Method(ctx); name == lagboundv1.Lagbound_GetRoutes_FullMethodName {
			return stream.SendMsg(&lagboundv1.GetRoutesResponse{})
		} else if name != lagboundv1.Lagbound_CreatePurge_FullMethodName {
			<-ctx.Done()
			return ctx.Err()
		}
		concurrent.Sleep(ctx, 2*initialSilenceTimeout)
		return stream.SendMsg(&lagboundv1.CreatePurgeResponse{PurgeId: "7"})
	}))
	listener := porttest.Listen(t)
	go server.Serve(listener) //nolint:errcheck // A failure fails the client's call.
	t.Cleanup(server.Stop)
	response, err := newTestClient(t, Config{}, listener.Addr().String()).CreatePurge(t.Context(),
		&lagboundv1.CreatePurgeRequest{})
	require.NoError(t, err)
	require.Equal(t, "7", response.PurgeId)
}

func TestCreatePurgeLeavesEndpointsThatNeverConnect(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	// These listeners accept nothing, like paused nodes. gRPC alone would wait probeTimeout for each.
	first, second, node := porttest.Listen(t), porttest.Listen(t), (&fakeNode{}).start(t)
	client := newTestClient(t, Config{DisableRetries: true}, first.Addr().String())
	_, err := client.CreatePurge(t.Context(), &lagboundv1.CreatePurgeRequest{})
	require.Equal(t, Unavailable, GetCode(err))
	require.ErrorContains(t, err, errEndpointSilent.Error())

	client = newTestClient(t, Config{}, first.Addr().String(), second.Addr().String(), node.address)
	client.pool.binding.hasIdempotentJobs.Store(true)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		for node.callCount.Load() < 2 && concurrent.Sleep(ctx, minBackoff) {
			continue
		}
		cancel()
	}()
	_, err = client.CreatePurge(ctx, &lagboundv1.CreatePurgeRequest{})
	require.Equal(t, OutcomeUnknown, GetCode(err))
	require.GreaterOrEqual(t, node.callCount.Load(), int64(2), "the node's unknown outcome is retried")
}

func TestCallReachesTheEndpointBetweenTwoSilentOnes(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	first, second, node := porttest.Listen(t), porttest.Listen(t), (&fakeNode{store: newFakeStore()}).start(t)
	endpoints := []string{first.Addr().String(), node.address, second.Addr().String()}
	writer, reader := newTestClient(t, Config{}, endpoints...), newTestClient(t, Config{}, endpoints...)
	require.NoError(t, GetFirstError(writeOperations(t, writer, newPut("a", "1"))))
	reader.pool.rotation.Store(1)
	_, err := reader.Get(t.Context(), &lagboundv1.GetRequest{Id: "a"})
	require.NoError(t, err)
}
