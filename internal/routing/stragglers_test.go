package routing

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/concurrent"
	"github.com/lagbound/lagbound/internal/peerpb"
	"github.com/lagbound/lagbound/internal/record"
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
