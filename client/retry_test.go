package client

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
)

func TestAttemptsOfAnAdministrativeCallShareOneKey(t *testing.T) {
	connection, err := New(Config{Endpoints: []string{(&fakeNode{store: newFakeStore()}).start(t).address}})
	require.NoError(t, err)
	defer connection.Close()
	var keys []string
	failEveryOther := func(
		_ lagboundv1.LagboundClient, ctx context.Context,
		_ *lagboundv1.ClearExpiryRequest, _ ...grpc.CallOption,
	) (*lagboundv1.ClearExpiryResponse, error) {
		headers, _ := metadata.FromOutgoingContext(ctx)
		if keys = append(keys, headers.Get(lagboundv1.IdempotencyKeyHeader)...); len(keys)%2 == 1 {
			return nil, apierror.New(apierror.OutcomeUnknown, "injected")
		}
		return &lagboundv1.ClearExpiryResponse{}, nil
	}
	for range 2 {
		_, err := call(t.Context(), connection, callPolicy{kind: mutationCall}, failEveryOther, &lagboundv1.ClearExpiryRequest{})
		require.NoError(t, err)
	}
	require.Len(t, keys, 4)
	require.Equal(t, keys[0], keys[1])
	require.NotEqual(t, keys[1], keys[2])
}

// W1122.
func TestOnlyARequestForAJobKeepsTheKeyOfItsCaller(t *testing.T) {
	getKeys := func(ctx context.Context, request any) []string {
		headers, _ := metadata.FromOutgoingContext(addIdempotencyKey(ctx, request))
		return headers.Get(lagboundv1.IdempotencyKeyHeader)
	}
	ctx := metadata.AppendToOutgoingContext(t.Context(), lagboundv1.IdempotencyKeyHeader, "key")
	for _, request := range []any{&lagboundv1.CreatePurgeRequest{}, &lagboundv1.CreateUpdateRequest{}} {
		require.Equal(t, []string{"key"}, getKeys(ctx, request))
		require.NotEqual(t, getKeys(t.Context(), request), getKeys(t.Context(), request))
	}
	require.NotContains(t, getKeys(ctx, &lagboundv1.AddIndexRequest{}), "key")
}
