package concurrent

import (
	"context"
	"sync"
	"sync/atomic"
)

// maxIdleWorkers is how many goroutines a Pool keeps.
const maxIdleWorkers = 256

// Pool runs tasks on idle goroutines, whose stacks have already grown, or else on
// new ones. It never delays a task, and is safe for concurrent use.
type Pool struct {
	ctx         context.Context
	tasks       chan func()
	workerCount atomic.Int64
	running     sync.WaitGroup
}

// NewPool returns a pool that keeps goroutines until ctx ends.
func NewPool(ctx context.Context) *Pool { return &Pool{ctx: ctx, tasks: make(chan func())} }

// Go starts task, even after the pool's context has ended.
func (p *Pool) Go(task func()) {
	select {
	case p.tasks <- task:
	default:
		p.running.Go(func() {
			task()
			p.serveTasks()
		})
	}
}

func (p *Pool) serveTasks() {
	defer p.workerCount.Add(-1)
	if p.workerCount.Add(1) > maxIdleWorkers {
		return
	}
	for {
		select {
		case task := <-p.tasks:
			task()
		case <-p.ctx.Done():
			return
		}
	}
}

// RunParallel is the function RunParallel on the pool's goroutines.
func (p *Pool) RunParallel(count int, task func(index int)) { runParallel(p.Go, count, task) }

// Wait returns once the pool's context has ended and all tasks have returned. It
// must not overlap Go.
func (p *Pool) Wait() { p.running.Wait() }
