package concurrent

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPoolNeverDelaysATask(t *testing.T) {
	const taskCount = 2 * maxIdleWorkers
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	pool := NewPool(ctx)
	var finishedCount atomic.Int64
	// The rounds use new goroutines, idle ones, and a pool whose context has ended.
	for round := range 3 {
		if round == 2 {
			cancel()
		}
		var started sync.WaitGroup
		started.Add(taskCount)
		for range taskCount {
			pool.Go(func() {
				started.Done()
				started.Wait()
				finishedCount.Add(1)
			})
		}
		require.Eventually(t, func() bool {
			return finishedCount.Load() == int64(round+1)*taskCount
		}, time.Minute, time.Millisecond)
	}
	pool.Wait()
	require.EqualValues(t, 3*taskCount, finishedCount.Load())
	require.Empty(t, pool.idle)
}
