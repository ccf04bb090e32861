package shard

import "sync"

// maxQueueWorkers bounds the goroutines of a taskQueue, and so the buffers and descriptors of its tasks.
const maxQueueWorkers = 4

// taskQueue runs tasks in order of arrival. A waiting task has no goroutine.
type taskQueue struct {
	mutex       sync.Mutex
	waiting     []func()
	workerCount int
}

// addTask does not block. It starts any new worker in workers.
func (q *taskQueue) addTask(workers *sync.WaitGroup, task func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.waiting = append(q.waiting, task)
	if q.workerCount < maxQueueWorkers {
		q.workerCount++
		workers.Go(q.runWorker)
	}
}

func (q *taskQueue) runWorker() {
	for task := q.takeTask(); task != nil; task = q.takeTask() {
		task()
	}
}

// takeTask returns nil if the queue is empty, and the worker must then exit.
func (q *taskQueue) takeTask() func() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.waiting) == 0 {
		q.workerCount--
		return nil
	}
	task := q.waiting[0]
	q.waiting[0] = nil
	q.waiting = q.waiting[1:]
	return task
}
