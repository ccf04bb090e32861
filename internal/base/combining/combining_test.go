package combining

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type (
	testCombiner = Combiner[string, int, []int]
	testQueue    = Queue[string, int, []int]
)

var smallSize = Size{OperationCount: 1}

// runClosedLoop returns the number of writes and of calls that writerCount writers make in 10 s, if each call takes latency.
func runClosedLoop(t *testing.T, writerCount int, latency time.Duration) (writeCount, callCount int64) {
	var writes, calls atomic.Int64
	combiner := &testCombiner{Send: func(_ context.Context, _ string, parts []int) []int {
		calls.Add(1)
		time.Sleep(latency)
		return parts
	}}
	var writers sync.WaitGroup
	end := time.Now().Add(10 * time.Second)
	for writer := range writerCount {
		writers.Go(func() {
			time.Sleep(latency * time.Duration(writer) / time.Duration(writerCount))
			for start := time.Now(); start.Before(end); start = time.Now() {
				queue := combiner.Join("leader")
				if !queue.MustWait(t.Context(), smallSize) {
					combiner.Send(t.Context(), "leader", nil)
				} else if parts, _, _ := queue.Submit(t.Context(), writer, smallSize); !slices.Contains(parts, writer) {
					t.Errorf("writer %d has the result of %v", writer, parts)
				}
				combiner.Leave([]*testQueue{queue, nil}, time.Since(start))
				writes.Add(1)
			}
		})
	}
	writers.Wait()
	require.Empty(t, combiner.queues)
	return writes.Load(), calls.Load()
}

func TestFewWritersNeverWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writeCount, callCount := runClosedLoop(t, ConcurrentCallCount, 100*time.Millisecond)
		require.EqualValues(t, 100*ConcurrentCallCount, writeCount)
		require.Equal(t, writeCount, callCount)
	})
}

func TestManyWritersShareCallsForAnEighthOfTheLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writerCount = 80
		writeCount, callCount := runClosedLoop(t, writerCount, 100*time.Millisecond)
		require.GreaterOrEqual(t, writeCount, int64(100*writerCount*7/8))
		require.LessOrEqual(t, callCount, int64(100*ConcurrentCallCount+2*writerCount))
	})
}

// newBusyQueue returns a queue whose next call is due after DefaultMaxInterval.
func newBusyQueue(t *testing.T, send func(context.Context, string, []int) []int) (queue *testQueue) {
	combiner := &testCombiner{Send: send}
	for range ConcurrentCallCount + 2 {
		queue = combiner.Join("leader")
	}
	combiner.Leave([]*testQueue{queue}, time.Hour)
	require.False(t, queue.MustWait(t.Context(), smallSize))
	require.True(t, queue.MustWait(t.Context(), smallSize))
	return queue
}

func TestRequestsThatDoNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newBusyQueue(t, nil)
		require.False(t, queue.MustWait(t.Context(), Size{OperationCount: MaxPartOperationCount}))
		require.False(t, queue.MustWait(t.Context(), Size{ByteCount: maxPartBytes}))
		ctx, cancel := context.WithTimeout(t.Context(), 2*DefaultMaxInterval)
		defer cancel()
		require.False(t, queue.MustWait(ctx, smallSize), "its deadline is near")
		time.Sleep(DefaultMaxInterval)
		require.False(t, queue.MustWait(t.Context(), smallSize), "a call is due")
		queue.Pause()
		require.False(t, queue.MustWait(t.Context(), smallSize))
	})
}

func TestCanceledPartEndsAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sentParts []int
		var canceledAt time.Time
		queue, start := newBusyQueue(t, func(ctx context.Context, _ string, parts []int) []int {
			sentParts = parts
			<-ctx.Done()
			canceledAt = time.Now()
			return nil
		}), time.Now()
		var writers sync.WaitGroup
		var isSent [3]bool
		for part, timeout := range []time.Duration{DefaultMaxInterval / 2, time.Second, time.Minute} {
			writers.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				var err error
				if _, isSent[part], err = queue.Submit(ctx, part, smallSize); err == nil || time.Since(start) != timeout {
					t.Errorf("part %d ended after %s with %v", part, time.Since(start), err)
				}
			})
		}
		writers.Wait()
		synctest.Wait()
		require.ElementsMatch(t, []int{1, 2}, sentParts)
		require.Equal(t, [3]bool{false, true, true}, isSent)
		require.Equal(t, time.Minute, canceledAt.Sub(start))
	})
}
