package concurrent

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

func TestWaitForTickAlignsToTheWallClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		for i, offset := range []time.Duration{300 * time.Millisecond, 0, 900 * time.Millisecond} {
			time.Sleep(offset)
			require.True(t, WaitForTick(t.Context(), time.Second))
			require.Equal(t, time.Duration(i+1)*time.Second, time.Since(start))
		}
	})
}

func TestSleepEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		start := time.Now()
		require.True(t, Sleep(ctx, -time.Second))
		require.True(t, Sleep(ctx, time.Second))
		require.Equal(t, time.Second, time.Since(start))
		require.False(t, Sleep(ctx, time.Hour))
		require.False(t, Sleep(ctx, 0))
		require.Equal(t, time.Minute, time.Since(start))
	})
}

func TestRunParallelRunsAllTasksAtOnce(t *testing.T) {
	for count := range 4 {
		callCounts := make([]int, count)
		var started sync.WaitGroup
		started.Add(count)
		RunParallel(count, func(i int) {
			started.Done()
			started.Wait()
			callCounts[i]++
		})
		require.Equal(t, slices.Repeat([]int{1}, count), callCounts)
	}
}

func TestAcquireWithinWaitsUntilTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		available := semaphore.NewWeighted(2)
		require.True(t, AcquireWithin(t.Context(), available, 2, 0))
		time.AfterFunc(time.Minute, func() { available.Release(2) })
		require.False(t, AcquireWithin(t.Context(), available, 1, time.Second))
		require.True(t, AcquireWithin(t.Context(), available, 2, time.Hour))
	})
}

func TestGroupStopWaitsForTasksAndRefusesNewOnes(t *testing.T) {
	group := NewGroup()
	hasReturned, hasStartedLate := false, false
	group.Start(func(ctx context.Context) {
		<-ctx.Done()
		group.Start(func(context.Context) { hasStartedLate = true })
		hasReturned = true
	})
	group.Stop()
	require.True(t, hasReturned)
	require.False(t, hasStartedLate)
}
