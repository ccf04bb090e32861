package routing

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/hedging"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// newFakeCalls returns a value for Gather.NewCall whose calls run serve, and fail only if they are canceled.
func newFakeCalls(serve func(context.Context, peerpb.DataClient)) func([]record.Range) Call[bool] {
	method := CountMethod
	method.invoke = func(
		client peerpb.DataClient, ctx context.Context, _ *peerpb.CountRequest, _ ...grpc.CallOption,
	) (*peerpb.CountResponse, error) {
		serve(ctx, client)
		return &peerpb.CountResponse{}, ctx.Err()
	}
	return func([]record.Range) Call[bool] {
		return NewCall(method, nil, func(*peerpb.CountResponse) (bool, error) { return true, nil })
	}
}

func TestStragglerIsHedgedWithoutBecomingASuspect(t *testing.T) {
	const callDuration = 4 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		router := newTestRouter(t, newRingState(12))
		gather := Gather[bool]{
			Router: router, CallTimeout: time.Second,
			NewCall: newFakeCalls(func(ctx context.Context, client peerpb.DataClient) {
				if client == router.local {
					<-ctx.Done()
				}
				concurrent.Sleep(ctx, callDuration)
			}),
		}
		start := time.Now()
		parts, failures := gather.Run(t.Context(), router.Assign([]record.Range{record.FullRange}))
		require.Empty(t, failures)
		require.Equal(t, time.Duration((hedging.MinDelayFactor+1)*float64(callDuration)), time.Since(start))
		var served []record.Range
		for _, part := range parts {
			served = append(served, part.Ranges...)
		}
		require.ElementsMatch(t, record.FullRange.Divide(12), served)
		require.False(t, router.isSuspect(1))
	})
}

func TestCallThatAwaitsAnIndexIsHedgedEarlyWithinTheBudget(t *testing.T) {
	for _, test := range []struct{ awaitsIndex, hasBudget, isEarly bool }{
		{true, true, true}, {true, false, false}, {false, true, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			router := newTestRouter(t, newRingState(3))
			for i := 0; i < 1000 && !test.hasBudget; i++ {
				router.getPacer(CountMethod.name).RecordHedge()
			}
			gather := Gather[bool]{
				Router: router, AwaitsIndex: test.awaitsIndex, CallTimeout: 2 * maxHedgeDelay,
				NewCall: newFakeCalls(func(ctx context.Context, client peerpb.DataClient) {
					// The local node holds this call, and answers others.
					for client == router.local && concurrent.Sleep(ctx, time.Millisecond) {
						router.getHealth(1).lastBarrier.setToNow()
					}
				}),
			}
			start := time.Now()
			_, failures := gather.Run(t.Context(), router.Assign([]record.Range{record.FullRange}))
			require.Empty(t, failures)
			require.Equal(t, test.isEarly, time.Since(start) == hedgeDelay, "%+v", test)
			require.False(t, router.isSuspect(1), "a node that answers other calls is only busy")
		})
	}
}
