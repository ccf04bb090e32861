package client

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/callstart"
	"github.com/lagbound/lagbound/internal/coordinator/inflight/edgetest"
	"github.com/lagbound/lagbound/internal/frontend/httpapi"
)

func TestNodeRefusesAnAttemptOfAnExpiredCall(t *testing.T) {
	headers := make(chan []string, 4)
	servers := edgetest.Start(t, httpapi.Config{Service: &edgetest.Service{
		OnWrite: func(ctx context.Context, _ *lagboundv1.WriteRequest) {
			headers <- metadata.ValueFromIncomingContext(ctx, lagboundv1.CallStartHeader)
		},
	}})
	client := newTestClient(t, Config{DisableRetries: true}, servers.GRPCAddress)
	require.NoError(t, GetFirstError(writeOperations(t, client, newPut("a", "1"))))
	require.Len(t, <-headers, 1)

	ctx := context.WithValue(t.Context(), callStartKey{}, time.Now().Add(-callstart.MaxAge-time.Second))
	_, err := lagboundv1.NewLagboundClient(client.pool.configured[0].connection).Write(ctx, &lagboundv1.WriteRequest{})
	require.ErrorContains(t, err, "the write may be outdated")
	require.Empty(t, headers)
}

func TestAdministrativeCallHasAStartThatTheNodeChecks(t *testing.T) {
	servers := edgetest.Start(t, httpapi.Config{Service: &edgetest.Service{}})
	endpoint := newTestClient(t, Config{}, servers.GRPCAddress).pool.configured[0]
	var headers []string
	recordHeader := func(ctx context.Context, _ string, _, _ any, _ *grpc.ClientConn, _ ...grpc.CallOption) error {
		outgoing, _ := metadata.FromOutgoingContext(ctx)
		headers = outgoing.Get(lagboundv1.CallStartHeader)
		return nil
	}
	require.NoError(t, endpoint.sendCallStart(addIdempotencyKey(t.Context(), nil), "", nil, nil, nil, recordHeader))
	require.Len(t, headers, 1)

	ctx := context.WithValue(t.Context(), callStartKey{}, time.Now().Add(-callstart.MaxAge-time.Second))
	_, err := lagboundv1.NewLagboundClient(endpoint.connection).DropIndex(ctx, &lagboundv1.DropIndexRequest{Field: "price"})
	require.ErrorContains(t, err, "may be outdated")
}

func TestEveryAttemptOfAWriteHasItsDateAndKey(t *testing.T) {
	const attemptCount = 3
	type attempt struct{ key, callStart string }
	attempts := make(chan attempt, attemptCount)
	node := (&fakeNode{store: newFakeStore(), onWrite: func(
		ctx context.Context, _ int64, request *lagboundv1.WriteRequest,
	) (*lagboundv1.WriteResponse, error) {
		callStart := strings.Join(metadata.ValueFromIncomingContext(ctx, lagboundv1.CallStartHeader), ",")
		if attempts <- (attempt{request.IdempotencyKey, callStart}); len(attempts) < attemptCount {
			return nil, apierror.New(apierror.OutcomeUnknown, "injected")
		}
		return &lagboundv1.WriteResponse{Results: []*lagboundv1.OperationResult{{Version: 1}}}, nil
	}}).start(t)
	require.NoError(t, GetFirstError(writeOperations(t, newTestClient(t, Config{}, node.address), newPut("a", "1"))))
	require.Len(t, attempts, attemptCount)
	first := <-attempts
	require.NotEmpty(t, first.key)
	require.NotEmpty(t, first.callStart)
	for range attemptCount - 1 {
		require.Equal(t, first, <-attempts)
	}
}

func TestWritesThroughARoundRobinBalancerReadEachClockOnce(t *testing.T) {
	const nodeCount = 5
	store := newFakeStore()
	var refusalCount atomic.Int64
	balancer := (&fakeNode{store: store, onWrite: func(
		ctx context.Context, attempt int64, request *lagboundv1.WriteRequest,
	) (*lagboundv1.WriteResponse, error) {
		prefix := fmt.Sprintf("CLOCK%d:", attempt%nodeCount)
		header := strings.Join(metadata.ValueFromIncomingContext(ctx, lagboundv1.CallStartHeader), ",")
		if !strings.Contains(header, prefix) {
			refusalCount.Add(1)
			return nil, &apierror.Error{Code: Unavailable, NodeTime: prefix + "0"}
		}
		return store.applyWrite(request, nil), nil
	}}).start(t)
	client := newTestClient(t, Config{DisableRetries: true}, balancer.address)
	for range 2 * nodeCount {
		require.NoError(t, GetFirstError(writeOperations(t, client, newPut("a", "1"))))
	}
	require.EqualValues(t, nodeCount, refusalCount.Load())
}
