package transport

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

func TestQueuedCallsShareWorkersUntilTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := &callQueue{workers: concurrent.NewPool(t.Context()), maxWorkerCount: 2}
		var startedCount atomic.Int32
		for _, duration := range []time.Duration{callQueueTimeout / 8, time.Hour, time.Hour} {
			startedCount.Store(0)
			for range 10 {
				queue.addCall(func() {
					startedCount.Add(1)
					time.Sleep(duration)
				})
			}
			synctest.Wait()
			require.EqualValues(t, 2, startedCount.Load())
			time.Sleep(min(4*duration, callQueueTimeout))
			synctest.Wait()
			require.EqualValues(t, 10, startedCount.Load())
			time.Sleep(2 * duration)
			queue.mutex.Lock()
			require.Zero(t, queue.workerCount)
			queue.mutex.Unlock()
		}
	})
}
