package concurrent

import (
	"context"
	"sync"
)

// maxIdleWorkers is how many goroutines a Pool keeps.
const maxIdleWorkers = 256

// Pool runs tasks on idle goroutines, whose stacks have already grown, or else on
// new ones. It never delays a task, and is safe for concurrent use.
type Pool struct {
	running sync.WaitGroup

	mutex sync.Mutex
	// idle is a stack, because the memory of the latest worker is the most likely to be in a CPU cache.
	idle     []chan func()
	isClosed bool
}

// NewPool returns a pool that keeps goroutines until ctx ends.
func NewPool(ctx context.Context) *Pool {
	p := &Pool{}
	context.AfterFunc(ctx, p.stopIdleWorkers)
	return p
}

func (p *Pool) stopIdleWorkers() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, tasks := range p.idle {
		close(tasks)
	}
	p.idle, p.isClosed = nil, true
}

// Go starts task, even after the pool's context has ended.
func (p *Pool) Go(task func()) {
	if tasks := p.popIdleWorker(); tasks != nil {
		tasks <- task
		return
	}
	p.running.Go(func() { p.runWorker(task) })
}

func (p *Pool) runWorker(task func()) {
	for tasks := make(chan func(), 1); task != nil; task = <-tasks {
		task()
		if !p.pushIdleWorker(tasks) {
			return
		}
	}
}

func (p *Pool) popIdleWorker() (tasks chan func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		tasks, p.idle = p.idle[last], p.idle[:last]
	}
	return tasks
}

func (p *Pool) pushIdleWorker(tasks chan func()) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || len(p.idle) == maxIdleWorkers {
		return false
	}
	p.idle = append(p.idle, tasks)
	return true
}

// Wait returns once the pool's context has ended and all tasks have returned. It
// must not overlap Go.
func (p *Pool) Wait() { p.running.Wait() }
