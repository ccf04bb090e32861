package client

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
)

func TestBudgetEndsExcessCallsAndNoBulkWork(t *testing.T) {
	t.Parallel()
	var hasRecovered atomic.Bool
	getRefusal := func() error {
		if hasRecovered.Load() {
			return nil
		}
		return apierror.New(Overloaded, "injected failure")
	}
	node := (&fakeNode{store: newFakeStore(), onWrite: func(
		context.Context, int64, *lagboundv1.WriteRequest,
	) (*lagboundv1.WriteResponse, error) {
		return &lagboundv1.WriteResponse{Results: []*lagboundv1.OperationResult{{Version: 1}}}, getRefusal()
	}}).start(t)
	client := newTestClient(t, Config{RetryBudget: 1, Timeout: MaxWriteTimeout}, node.address)
	ctx, cancel := context.WithTimeout(t.Context(), MaxWriteTimeout/2)
	defer cancel()
	makeCall := func(policy callPolicy) error {
		_, err := call(ctx, client, policy, func(
			lagboundv1.LagboundClient, context.Context, *lagboundv1.GetRequest, ...grpc.CallOption,
		) (*lagboundv1.GetResponse, error) {
			return nil, getRefusal()
		}, nil)
		return err
	}
	writeRecord := func(isElastic bool) error {
		response, _ := client.Write(ctx, &lagboundv1.WriteRequest{
			Operations: []*lagboundv1.Operation{newPut("a", "1")}, Elastic: isElastic,
		})
		return GetFirstError(response)
	}
	batcher, err := client.NewBatcher(BatcherConfig{})
	require.NoError(t, err)
	var bulkCalls errgroup.Group
	bulkCalls.Go(func() error { return makeCall(repeatablePolicy) })
	bulkCalls.Go(func() error { return writeRecord(true) })
	bulkCalls.Go(func() error {
		_, err := batcher.Write(ctx, newPut("b", "1"))
		return err
	})

	// The bulk calls have been refused for over 1 s during the second pair, so the budget would end them.
	results := make(chan error, 4)
	for _, excessCount := range []int{1, 2} {
		go func() { results <- makeCall(readPolicy) }()
		go func() { results <- writeRecord(false) }()
		for range excessCount {
			require.Equal(t, Overloaded, GetCode(<-results))
		}
	}
	hasRecovered.Store(true)
	if err := <-results; err != nil { // The last call may have failed before the recovery.
		require.Equal(t, Overloaded, GetCode(err))
	}
	require.NoError(t, bulkCalls.Wait())
	require.NoError(t, ctx.Err())
}
