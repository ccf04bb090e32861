package client

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/test/testtier"
)

func TestRefusalOfHedgedWriteIsFinalOnlyIfEveryCopyFails(t *testing.T) {
	testtier.RequireIntegration(t)
	for name, test := range map[string]struct {
		// hedgeCode is 0 if the hedge succeeds.
		hedgeCode, expectedCode        Code
		isFirstStalled, isHedgeStalled bool
	}{
		"hedge is refused":    {hedgeCode: NotFound, expectedCode: NotFound},
		"hedge is overloaded": {hedgeCode: Overloaded, expectedCode: NotFound},
		"hedge is applied":    {expectedCode: OutcomeUnknown},
		"hedge is ambiguous":  {hedgeCode: OutcomeUnknown, expectedCode: OutcomeUnknown},
		"hedge stalls":        {isHedgeStalled: true, expectedCode: OutcomeUnknown},
		"first copy stalls":   {hedgeCode: NotFound, isFirstStalled: true, expectedCode: OutcomeUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var copyCount atomic.Int64
			store, hedgeStarted := newFakeStore(), make(chan struct{})
			onWrite := func(ctx context.Context, _ int64, _ *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error) {
				code, isStalled := NotFound, test.isFirstStalled
				if copyCount.Add(1) == 2 {
					code, isStalled = test.hedgeCode, test.isHedgeStalled
					concurrent.Sleep(ctx, hedgeDelay)
					close(hedgeStarted)
					concurrent.Sleep(ctx, hedgeInterval)
				}
				if <-hedgeStarted; isStalled {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				result := &lagboundv1.OperationResult{}
				if code != 0 {
					result.Error = apierror.New(code, "injected failure").ToProto()
				}
				return &lagboundv1.WriteResponse{Results: []*lagboundv1.OperationResult{result}}, nil
			}
			startNode := func() string { return (&fakeNode{store: store, onWrite: onWrite}).start(t).address }
			client := newTestClient(t, Config{}, startNode(), startNode())
			ctx, cancel := context.WithTimeout(t.Context(), MaxWriteTimeout/2)
			defer cancel()
			_, err := client.Patch(ctx, &lagboundv1.PatchRequest{Id: "absent"})
			require.Equal(t, test.expectedCode, GetCode(err), "%v", err)
			require.NoError(t, ctx.Err())
			require.EqualValues(t, 2, copyCount.Load())
		})
	}
}
