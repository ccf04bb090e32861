package shard

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
)

func TestTaskQueueRunsEveryTaskWithBoundedWorkers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const taskCount = 100
		var queue taskQueue
		var workers sync.WaitGroup
		for range 2 { // The second round follows the exit of all workers.
			var startedCount atomic.Int32
			release := make(chan struct{})
			for range taskCount {
				queue.addTask(&workers, func() {
					startedCount.Add(1)
					<-release
				})
			}
			synctest.Wait()
			assert.EqualValues(t, maxQueueWorkers, startedCount.Load())
			close(release)
			workers.Wait()
			assert.EqualValues(t, taskCount, startedCount.Load())
		}
	})
}
