package routing

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

func TestLimitedStepsNeedFewGoroutinesAndPassAFailingShard(t *testing.T) {
	const shardCount, stepCount = 1024, 4
	state := newRingState(shardCount)
	for i := range state.Shards {
		state.Shards[i].Target, state.Shards[i].PreferredLeader = nodeList{1}, 1
	}
	router := NewRouter(func() *metadata.State { return state }, firstNode{}, peerpb.UnimplementedDataServer{})
	defer router.Close()
	initialCount := runtime.NumGoroutine()
	var mutex sync.Mutex
	var doneCount atomic.Int64
	callCounts, maxGoroutineCount := map[record.Range]int{}, 0
	// The first shard fails until all others are done. Each of those takes a failure, a partial step and a last one.
	step := func(_ context.Context, _ peerpb.DataClient, keyRange record.Range) (bool, *peerpb.Refusal, error) {
		mutex.Lock()
		defer mutex.Unlock()
		maxGoroutineCount = max(maxGoroutineCount, runtime.NumGoroutine())
		callCounts[keyRange]++
		if callCounts[keyRange] == 1 || keyRange.First == 0 && doneCount.Load() < shardCount-1 {
			return false, &peerpb.Refusal{Error: apierror.NewOverloaded(time.Millisecond, "busy").ToProto()}, nil
		}
		if callCounts[keyRange] >= 3 {
			doneCount.Add(1)
		}
		return callCounts[keyRange] >= 3, nil, nil
	}
	limit, shouldRetry := StepLimit{semaphore.NewWeighted(stepCount), 1, nil}, func(*apierror.Error) bool { return true }
	require.NoError(t, router.StepShardsWithin(t.Context(), limit, record.FullRange, step, shouldRetry))
	require.EqualValues(t, shardCount, doneCount.Load())
	require.Less(t, maxGoroutineCount-initialCount, shardCount/8)

	ctx, cancel := context.WithCancel(t.Context())
	cancelStep := func(context.Context, peerpb.DataClient, record.Range) (bool, *peerpb.Refusal, error) {
		cancel()
		return true, nil, nil
	}
	require.Error(t, router.StepShardsWithin(ctx, limit, record.FullRange, cancelStep, shouldRetry))
	require.True(t, limit.Semaphore.TryAcquire(stepCount))
}

func TestStepsOfAnUnresponsiveLeaderTakeOneTurn(t *testing.T) {
	state := newRingState(2)
	for i := range state.Shards {
		state.Shards[i].Target, state.Shards[i].PreferredLeader = nodeList{1}, 1
	}
	router := NewRouter(func() *metadata.State { return state }, firstNode{}, peerpb.UnimplementedDataServer{})
	defer router.Close()
	require.False(t, router.fetchReport(t.Context(), 1))
	// The first step blocks until the other shard's step has failed without a call.
	var callCount atomic.Int64
	proceed := make(chan struct{})
	unblock := sync.OnceFunc(func() { close(proceed) })
	step := func(context.Context, peerpb.DataClient, record.Range) (bool, *peerpb.Refusal, error) {
		if callCount.Add(1) > 1 {
			unblock()
		}
		<-proceed
		return true, nil, nil
	}
	var failureCount atomic.Int64
	shouldRetry := func(*apierror.Error) bool {
		failureCount.Add(1)
		unblock()
		return true
	}
	require.NoError(t,
		router.StepShardsWithin(t.Context(), StepLimit{semaphore.NewWeighted(2), 1, nil}, record.FullRange, step, shouldRetry))
	require.Positive(t, failureCount.Load())
	require.EqualValues(t, 2, callCount.Load())
}
