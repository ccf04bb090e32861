package dataservice

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/test/testtier"
)

func TestPurgeStepEndsOnceItsDeletesAreIndexed(t *testing.T) {
	f := startWritableFixture(t)
	_, failure := f.replica.Propose(newPutCommand(t), false).Wait(t.Context())
	require.Nil(t, failure)
	require.Eventually(t, func() bool {
		_, err := f.replica.WaitForIndex(t.Context(), true, 0)
		return err == nil
	}, waitTimeout, time.Millisecond)
	defer failpoint.SetHook(func(name string) {
		if name == "builder/before-apply" {
			time.Sleep(100 * time.Millisecond)
		}
	})()
	request := &peerpb.StepPurgeRequest{Range: peerpb.NewRange(record.FullRange), PurgeId: 1, Filter: record.Filter{}.Encode()}
	var response *peerpb.StepPurgeResponse
	for !response.GetDone() {
		var err error
		response, err = f.service.StepPurge(t.Context(), request)
		require.NoError(t, err)
		if refusal := response.GetRefusal(); refusal != nil {
			require.Equal(t, apierror.Overloaded, refusal.GetError().GetCode())
		}
	}
	require.Positive(t, response.GetDeletedCount())
	require.Equal(t, f.replica.GetState().Sequence, f.replica.GetIndexStatus().Watermark)
}

func TestPurgeStepIsRefusedBeforeListingWithoutLeadership(t *testing.T) {
	f := openFixture(t, time.Second, membership.NewInitialState([]transport.NodeID{localNode, localNode + 1}))
	response, err := f.service.StepPurge(t.Context(),
		&peerpb.StepPurgeRequest{Range: peerpb.NewRange(record.FullRange), PurgeId: 1, Filter: record.Filter{}.Encode()})
	require.NoError(t, err)
	require.Contains(t, response.GetRefusal().GetError().GetMessage(), "this node does not lead shard")
}

func TestPurgeFinishesWhileTheIndexLagsWithinALongBound(t *testing.T) {
	testtier.RequireIntegration(t)
	f := allowWrites(startFixtureWithLagBound(t, time.Hour))
	ctx, cancel := context.WithTimeout(t.Context(), 4*waitTimeout)
	defer failpoint.SetHook(func(name string) {
		if name == "builder/before-apply" {
			<-ctx.Done()
		}
	})()
	defer cancel()
	_, failure := f.replica.Propose(newPutCommand(t), false).Wait(ctx)
	require.Nil(t, failure)
	require.Eventually(t, func() bool { return f.replica.GetIndexStatus().Lag > maxPurgeIndexLag },
		waitTimeout, time.Millisecond)
	request := &peerpb.StepPurgeRequest{Range: peerpb.NewRange(record.FullRange), PurgeId: 1, Filter: record.Filter{}.Encode()}
	for isDone := false; !isDone; {
		response, err := f.service.StepPurge(ctx, request)
		require.NoError(t, err)
		require.NoError(t, ctx.Err())
		isDone = response.GetDone()
	}
	require.Zero(t, f.replica.GetState().RecordCount)
}
