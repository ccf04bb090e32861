package concurrent

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// WorkerPool runs the parallel loops of several goroutines on one set of workers, so that the stages of a pipeline
// neither compete for processors nor leave them idle. The caller of a loop is its worker 0. The other workers are
// goroutines that exist while there is work, and that yield to requests between items.
//
// A loop waits only for items that have started, and never for a worker that is yielding or not yet scheduled.
// See journal/builder-pipeline.md.
type WorkerPool struct {
	// loops holds the running loops, urgent ones first. It is replaced rather than modified.
	loops atomic.Pointer[[]*runningLoop]
	dueAt atomic.Pointer[time.Time]
	// mutex serializes the replacements of loops, and guards isRunning.
	mutex   sync.Mutex
	workers []poolWorker
}

type poolWorker struct {
	yielder   Yielder
	isRunning bool
}

// Loop describes a parallel loop over the indexes below Length.
type Loop struct {
	Length int
	// ItemLength is the number of consecutive indexes that a worker takes at a time. The default is 1.
	ItemLength int
	// MaxWorkers limits the workers to those whose share outweighs the cost of waking them. The caller always works.
	MaxWorkers int
	// An urgent loop precedes the others, also on running workers beyond MaxWorkers. Its caller never yields,
	// so it may hold a lock that requests need.
	// Only one loop at a time may be not urgent.
	IsUrgent bool
	// ShouldStop, if not nil, is called after each item. Once it reports true, no further item starts.
	ShouldStop func() bool
}

type runningLoop struct {
	Loop
	work func(workerIndex, start, end int)
	// next is the first index that no worker has taken.
	next atomic.Int64
	// unfinished counts the indexes that are neither complete nor skipped.
	unfinished   sync.WaitGroup
	skippedCount atomic.Int64
	failure      atomic.Pointer[error]
}

// NewWorkerPool returns a pool of at least one worker. It needs no closing.
func NewWorkerPool(workerCount int) *WorkerPool {
	p := &WorkerPool{workers: make([]poolWorker, max(1, workerCount))}
	p.loops.Store(new([]*runningLoop))
	p.dueAt.Store(new(time.Time))
	return p
}

// SetDueTime makes the pool's work leave most of the processors' time to requests until dueAt, and half after that.
func (p *WorkerPool) SetDueTime(dueAt time.Time) { p.dueAt.Store(&dueAt) }

// YieldIfDue is yielder.YieldIfDue for work that is due with that of the pool.
func (p *WorkerPool) YieldIfDue(yielder *Yielder) { yielder.YieldUntil(*p.dueAt.Load()) }

// GetWorkerCount returns a number above every workerIndex.
func (p *WorkerPool) GetWorkerCount() int { return len(p.workers) }

// Run calls work for the items of loop, which start in ascending order, and returns the number of indexes that they
// covered. end is exclusive. Calls with the same workerIndex do not overlap. If a call panics, Run waits for the
// others, and then panics with that call's value and stack.
func (p *WorkerPool) Run(loop Loop, work func(workerIndex, start, end int)) int {
	l := &runningLoop{Loop: loop, work: work}
	l.ItemLength = max(1, l.ItemLength)
	l.MaxWorkers = min(l.MaxWorkers, len(p.workers), (l.Length+l.ItemLength-1)/l.ItemLength)
	l.unfinished.Add(l.Length)
	if l.MaxWorkers > 1 {
		p.addLoop(l)
		defer p.removeLoop(l)
	}
	for l.runItem(0) {
		if !l.IsUrgent && l.hasItem() {
			p.YieldIfDue(&p.workers[0].yielder)
		}
	}
	l.unfinished.Wait()
	if err := l.failure.Load(); err != nil {
		panic(fmt.Sprintf("parallel loop: %v", *err))
	}
	return l.Length - int(l.skippedCount.Load())
}

func (p *WorkerPool) addLoop(l *runningLoop) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	loops := slices.Clone(*p.loops.Load())
	if l.IsUrgent {
		loops = slices.Insert(loops, 0, l)
	} else {
		loops = append(loops, l)
	}
	p.loops.Store(&loops)
	for i := 1; i < l.MaxWorkers; i++ {
		if !p.workers[i].isRunning {
			p.workers[i].isRunning = true
			go p.runWorker(i)
		}
	}
}

func (p *WorkerPool) removeLoop(l *runningLoop) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	loops := slices.DeleteFunc(slices.Clone(*p.loops.Load()), func(other *runningLoop) bool { return other == l })
	p.loops.Store(&loops)
}

func (p *WorkerPool) runWorker(workerIndex int) {
	for {
		l := p.findLoop(workerIndex)
		if l == nil && p.stopIfIdle(workerIndex) {
			return
		}
		if l != nil && l.runItem(workerIndex) {
			p.YieldIfDue(&p.workers[workerIndex].yielder)
		}
	}
}

// findLoop returns the first loop that has an item for a worker, or nil.
func (p *WorkerPool) findLoop(workerIndex int) *runningLoop {
	for _, l := range *p.loops.Load() {
		if (l.IsUrgent || workerIndex < l.MaxWorkers) && l.hasItem() {
			return l
		}
	}
	return nil
}

func (p *WorkerPool) stopIfIdle(workerIndex int) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.workers[workerIndex].isRunning = p.findLoop(workerIndex) != nil
	return !p.workers[workerIndex].isRunning
}

func (l *runningLoop) hasItem() bool { return int(l.next.Load()) < l.Length }

// runItem reports false if no item was left.
func (l *runningLoop) runItem(workerIndex int) bool {
	start := int(l.next.Add(int64(l.ItemLength))) - l.ItemLength
	if start >= l.Length {
		return false
	}
	end := min(start+l.ItemLength, l.Length)
	err := CatchPanic(func() error {
		l.work(workerIndex, start, end)
		if l.ShouldStop != nil && l.ShouldStop() {
			l.skipRemaining()
		}
		return nil
	})
	if err != nil {
		l.fail(err)
	}
	l.unfinished.Add(start - end)
	return true
}

func (l *runningLoop) fail(err error) {
	l.failure.Store(&err)
	l.skipRemaining()
}

func (l *runningLoop) skipRemaining() {
	count := max(0, l.Length-int(l.next.Swap(int64(l.Length))))
	l.skippedCount.Add(int64(count))
	l.unfinished.Add(-count)
}
