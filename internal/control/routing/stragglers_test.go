package routing

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

func TestStragglerIsHedgedWithoutBecomingASuspect(t *testing.T) {
	const callDuration = 4 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		router := newTestRouter(t, newRingState(12))
		gather := Gather[bool]{
			Router: router, CallTimeout: time.Second,
			Call: func(ctx context.Context, client peerpb.DataClient, _ []record.Range) (bool, []*peerpb.Refusal, error) {
				if client == router.local {
					<-ctx.Done()
				}
				concurrent.Sleep(ctx, callDuration)
				return true, nil, ctx.Err()
			},
		}
		start := time.Now()
		parts, failures := gather.Run(t.Context(), router.Assign([]record.Range{record.FullRange}))
		require.Empty(t, failures)
		require.Equal(t, (stragglerFactor+1)*callDuration, time.Since(start))
		var served []record.Range
		for _, part := range parts {
			served = append(served, part.Ranges...)
		}
		require.ElementsMatch(t, record.FullRange.Divide(12), served)
		require.False(t, router.isSuspect(1))
	})
}

func TestCallThatAwaitsAnIndexIsHedgedEarlyWithinTheBudget(t *testing.T) {
	for _, test := range []struct{ awaitsIndex, hasBudget, isEarly bool }{{true, true, true}, {true, false, false}, {false, true, false}} {
		synctest.Test(t, func(t *testing.T) {
			router := newTestRouter(t, newRingState(3))
			if !test.hasBudget {
				router.earlyHedges.debt.Store(2 * maxHedgeCount * callsPerHedge)
			}
			gather := Gather[bool]{
				Router: router, AwaitsIndex: test.awaitsIndex, CallTimeout: time.Second,
				Call: func(ctx context.Context, client peerpb.DataClient, _ []record.Range) (bool, []*peerpb.Refusal, error) {
					// The local node holds this call, and answers others.
					for client == router.local && concurrent.Sleep(ctx, time.Millisecond) {
						router.getHealth(1).lastBarrier.setToNow()
					}
					return true, nil, ctx.Err()
				},
			}
			start := time.Now()
			_, failures := gather.Run(t.Context(), router.Assign([]record.Range{record.FullRange}))
			require.Empty(t, failures)
			require.Equal(t, test.isEarly, time.Since(start) == hedgeDelay, "%+v", test)
		})
	}
}
