package transport

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/health/grpc_health_v1"
)

// startConnectedNodes returns nodes 1 and 2, with an open connection from the first to the second.
func startConnectedNodes(t *testing.T) (a, b *testNode) {
	a, b = startNode(t, Config{NodeID: 1}), startNode(t, Config{NodeID: 2})
	a.SetAddress(2, b.config.AdvertiseAddress)
	require.NoError(t, callCheck(a.GetConnection(2)))
	return a, b
}

func (n *testNode) startCheck(ctx context.Context, t *testing.T, completion Completion) Call {
	call, isStarted := n.TryStartCall(ctx, 2, grpc_health_v1.Health_Check_FullMethodName,
		&grpc_health_v1.HealthCheckRequest{}, &grpc_health_v1.HealthCheckResponse{}, completion)
	require.True(t, isStarted)
	return call
}

func TestEachStartedCallCompletesOnce(t *testing.T) {
	for _, test := range []struct{ isPeerClosed, isBatched bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		isPeerClosed, ctx := test.isPeerClosed, t.Context()
		if test.isBatched {
			ctx, _ = NewBatch(time.Now(), 1).Join(ctx)
		}
		a, b := startConnectedNodes(t)
		calls := make([]Call, 5)
		queue := make(chan int, 2*len(calls))
		if isPeerClosed {
			b.handle.Store(new(func(ctx context.Context) error {
				<-ctx.Done()
				return ctx.Err()
			}))
		}
		for i := range calls {
			calls[i] = a.startCheck(ctx, t, Completion{queue, i})
		}
		_, isStarted := a.TryStartCall(t.Context(), 3, "", nil, nil, Completion{queue, len(calls)})
		require.False(t, isStarted, "node 3 has no address")
		if isPeerClosed {
			b.Close()
		}
		var tags []int
		for range calls {
			tag := <-queue
			tags = append(tags, tag)
			err := calls[tag].Wait(t.Context())
			require.Equal(t, isPeerClosed, err != nil, err)
		}
		a.Close()
		require.Empty(t, queue)
		require.ElementsMatch(t, []int{0, 1, 2, 3, 4}, tags)
	}
}
