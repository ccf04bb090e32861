package concurrent

import (
	"sync"
	"time"
)

// Queue runs bursts of short tasks on few goroutines of a Pool, because waking a thread costs as much as
// such a task. While tasks wait, the goroutines double in every interval, so that slow or blocked tasks
// delay the others only briefly. It is safe for concurrent use.
type Queue struct {
	pool           *Pool
	minWorkerCount int
	interval       time.Duration

	mutex       sync.Mutex
	tasks       []func()
	workerCount int
	// timer is pending while tasks wait.
	timer *time.Timer
}

// NewQueue returns a queue that runs up to minWorkerCount tasks without delay.
func NewQueue(pool *Pool, minWorkerCount int, interval time.Duration) *Queue {
	q := &Queue{pool: pool, minWorkerCount: minWorkerCount, interval: interval}
	q.timer = time.AfterFunc(interval, q.doubleWorkers)
	return q
}

// Go starts or queues task.
func (q *Queue) Go(task func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.workerCount < q.minWorkerCount {
		q.startWorkerLocked(task)
		return
	}
	q.tasks = append(q.tasks, task)
	if len(q.tasks) == 1 {
		q.timer.Reset(q.interval)
	}
}

func (q *Queue) startWorkerLocked(first func()) {
	q.workerCount++
	q.pool.Go(func() {
		for task := first; task != nil; task = q.takeTaskOrExit() {
			task()
		}
	})
}

func (q *Queue) takeTaskOrExit() func() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.tasks) == 0 {
		q.workerCount--
		return nil
	}
	return q.popTaskLocked()
}

func (q *Queue) popTaskLocked() func() {
	task := q.tasks[0]
	q.tasks[0], q.tasks = nil, q.tasks[1:]
	if len(q.tasks) == 0 {
		q.timer.Stop()
	}
	return task
}

func (q *Queue) doubleWorkers() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for range min(q.workerCount, len(q.tasks)) {
		q.startWorkerLocked(q.popTaskLocked())
	}
	if len(q.tasks) > 0 {
		q.timer.Reset(q.interval)
	}
}
