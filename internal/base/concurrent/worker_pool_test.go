package concurrent

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestConcurrentLoopsVisitEachIndexOnce(t *testing.T) {
	pool := NewWorkerPool(5)
	RunParallel(3, func(caller int) {
		for length := range 300 {
			loop := Loop{Length: length, ItemLength: length % 7, MaxWorkers: length % 8, IsUrgent: caller > 0}
			visitCounts, isBusy := make([]int, length), make([]atomic.Bool, pool.GetWorkerCount())
			count := pool.Run(loop, func(workerIndex, start, end int) {
				assert.False(t, isBusy[workerIndex].Swap(true), "calls of worker %d overlap", workerIndex)
				assert.True(t, loop.IsUrgent || workerIndex < max(1, loop.MaxWorkers))
				defer isBusy[workerIndex].Store(false)
				for i := start; i < end; i++ {
					visitCounts[i]++
				}
			})
			assert.Equal(t, length, count)
			for i, visitCount := range visitCounts {
				assert.Equal(t, 1, visitCount, "index %d of %d", i, length)
			}
		}
	})
}

func TestStoppedLoopCoversAPrefix(t *testing.T) {
	pool := NewWorkerPool(4)
	for limit := range int64(200) {
		var itemCount atomic.Int64
		isVisited := make([]bool, 1000)
		loop := Loop{
			Length: len(isVisited), ItemLength: 3,
			MaxWorkers: 4, ShouldStop: func() bool { return itemCount.Add(1) > limit },
		}
		count := pool.Run(loop, func(_, start, end int) {
			for i := start; i < end; i++ {
				isVisited[i] = true
			}
		})
		require.Greater(t, count, 3*int(limit))
		require.LessOrEqual(t, count, 3*int(limit+4))
		for i := range isVisited {
			require.Equal(t, i < count, isVisited[i], "index %d with a count of %d", i, count)
		}
	}
}

func TestUrgentLoopNeedsNoFreeWorker(t *testing.T) {
	pool, release := NewWorkerPool(3), make(chan struct{})
	var started, done sync.WaitGroup
	started.Add(3)
	done.Go(func() {
		pool.Run(Loop{Length: 3, MaxWorkers: 3}, func(_, _, _ int) {
			started.Done()
			<-release
		})
	})
	started.Wait()
	count := pool.Run(Loop{Length: 10, MaxWorkers: 3, IsUrgent: true}, func(workerIndex, _, _ int) {
		assert.Zero(t, workerIndex)
	})
	assert.Equal(t, 10, count)
	close(release)
	done.Wait()
}

func TestLoopForwardsAWorkersPanic(t *testing.T) {
	pool, hasStarted := NewWorkerPool(2), make(chan struct{})
	err := CatchPanic(func() error {
		pool.Run(Loop{Length: 100, MaxWorkers: 2}, func(workerIndex, _, _ int) {
			if workerIndex == 1 {
				close(hasStarted)
				panic("planted failure")
			}
			<-hasStarted
		})
		return nil
	})
	require.ErrorContains(t, err, "planted failure")
	require.Equal(t, 5, pool.Run(Loop{Length: 5, MaxWorkers: 2}, func(_, _, _ int) {}))
}
