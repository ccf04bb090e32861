package concurrent

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueueDoublesItsWorkersWhileTasksAreBlocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := NewQueue(NewPool(t.Context()), 2, time.Millisecond)
		for range 2 {
			var startedCount atomic.Int64
			unblocked := make(chan struct{})
			for range 20 {
				queue.Go(func() {
					startedCount.Add(1)
					<-unblocked
				})
			}
			for _, expected := range []int64{2, 4, 8} {
				synctest.Wait()
				require.Equal(t, expected, startedCount.Load())
				time.Sleep(time.Millisecond)
			}
			close(unblocked)
			synctest.Wait()
			require.EqualValues(t, 20, startedCount.Load())
			require.Zero(t, queue.workerCount)
		}
	})
}
