package concurrent

import (
	"context"
	"sync"
)

// Group owns the background goroutines of one component. It is safe for
// concurrent use, and a task may start others.
type Group struct {
	// mutex orders each Start before or after the cancellation in Stop.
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

// Start runs task with a context that Stop cancels. After Stop it does nothing.
func (g *Group) Start(task func(context.Context)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.ctx.Err() == nil {
		g.running.Go(func() { task(g.ctx) })
	}
}

// Stop cancels the tasks' context, and waits until all of them have returned.
func (g *Group) Stop() {
	g.mutex.Lock()
	g.cancel()
	g.mutex.Unlock()
	g.running.Wait()
}
