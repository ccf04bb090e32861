package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
)

func TestWritesThatArrivedTooSlowlyAreRetriedOneAtATime(t *testing.T) {
	const writeCount = 4
	var attemptCount, activeRetryCount, overlapCount atomic.Int64
	allArrived := make(chan struct{})
	onWrite := func(ctx context.Context, _ int64, _ *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error) {
		if count := attemptCount.Add(1); count <= writeCount {
			if count == writeCount {
				close(allArrived)
			}
			<-allArrived
			return nil, apierror.New(Unavailable, "too slow").WithReason(lagboundv1.ErrorReason_ERROR_REASON_TRANSFER_TIMEOUT)
		}
		overlapCount.Add(activeRetryCount.Add(1) - 1)
		defer activeRetryCount.Add(-1)
		concurrent.Sleep(ctx, maxBackoff)
		return &lagboundv1.WriteResponse{Results: []*lagboundv1.OperationResult{{}}}, nil
	}
	client := newTestClient(t, Config{}, (&fakeNode{store: newFakeStore(), onWrite: onWrite}).start(t).address)
	var writes errgroup.Group
	for index := range writeCount {
		writes.Go(func() error {
			_, err := client.Put(t.Context(), &lagboundv1.PutRequest{Id: fmt.Sprint(index)})
			return err
		})
	}
	require.NoError(t, writes.Wait())
	require.Zero(t, overlapCount.Load())
}
