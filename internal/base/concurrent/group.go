package concurrent

import (
	"context"
	"sync"
)

// Group owns the background goroutines of one component. It is safe for
// concurrent use, and a task may start others.
type Group struct {
	// mutex orders each Start before or after Cancel.
	mutex   sync.Mutex
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
}

// NewGroup returns a group that must be stopped.
func NewGroup() *Group {
	ctx, cancel := context.WithCancel(context.Background())
	return &Group{ctx: ctx, cancel: cancel}
}

// Context returns the context of the tasks.
func (g *Group) Context() context.Context { return g.ctx }

// Start runs task with a context that Cancel ends. After that it does nothing, and
// reports false.
func (g *Group) Start(task func(context.Context)) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.ctx.Err() != nil {
		return false
	}
	g.running.Go(func() { task(g.ctx) })
	return true
}

// Run is Start on the calling goroutine.
func (g *Group) Run(task func(context.Context)) bool {
	if !g.BeginTask() {
		return false
	}
	defer g.EndTask()
	task(g.ctx)
	return true
}

// BeginTask makes Stop wait for a call of EndTask. After Cancel it does nothing, and reports false.
func (g *Group) BeginTask() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.ctx.Err() != nil {
		return false
	}
	g.running.Add(1)
	return true
}

// EndTask must follow each successful BeginTask once.
func (g *Group) EndTask() { g.running.Done() }

// Cancel ends the tasks' context, and reports whether it is the first call to do so.
// Unlike Stop, it may be called by a task.
func (g *Group) Cancel() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	defer g.cancel()
	return g.ctx.Err() == nil
}

// Stop calls Cancel, and waits until all tasks have returned.
func (g *Group) Stop() {
	g.Cancel()
	g.running.Wait()
}
