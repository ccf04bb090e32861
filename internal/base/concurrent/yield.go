package concurrent

import (
	"errors"
	"os"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// yieldInterval is how long background work keeps a processor from requests.
	yieldInterval = 300 * time.Microsecond
	// maxYieldCredit bounds both the waiting that past work has earned and its debt.
	maxYieldCredit = 10 * time.Millisecond
	// Work that is not due waits relaxedWaitFactor times as long as it runs. Once requests need more than their share,
	// each slice queues more of them than the last, until all last maxYieldCredit. See journal/burst-latency.md.
	relaxedWaitFactor = 5
	// It still runs for as long as it has waited, up to minRelaxedSlice. With shorter slices, the requests that queue
	// meanwhile are too few to share their system calls.
	minRelaxedSlice = 1500 * time.Microsecond
)

// Yielder gives CPU-bound background work a lower priority than other goroutines,
// for at most half of its time. Its zero value is ready for use by one goroutine.
//
// The Go scheduler has no priorities. While every processor is busy, it preempts and
// polls the network only every 10 ms, and runtime.Gosched does not poll. A goroutine
// that waits in the poller, however, resumes only when a processor has nothing else to
// run, and that poll also delivers the pending requests. See journal/tail-latency.md.
type Yielder struct {
	resumedAt time.Time
	// credit is the time worked minus the time waited.
	credit time.Duration
}

// YieldHook replaces YieldIfDue in a simulation, which has no network poller.
// It must be set before any Yielder is used.
var YieldHook func()

// YieldIfDue lets all runnable goroutines run, if the caller has worked for long enough.
// The caller must hold no lock that a request needs.
func (y *Yielder) YieldIfDue() { y.YieldUntil(time.Time{}) }

// YieldUntil is YieldIfDue that leaves other goroutines more than half of the time, until dueAt.
func (y *Yielder) YieldUntil(dueAt time.Time) {
	if start, hasYielded := y.yield(); hasYielded {
		y.chargeWait(y.resumedAt.Sub(start), !start.Before(dueAt))
	}
}

// YieldAtLowestPriority is YieldUntil for work that is never due, such as a transfer, and has no minRelaxedSlice.
// Each yielder counts the slices of the others as its wait, so two that take half of the time lengthen each other's.
func (y *Yielder) YieldAtLowestPriority() {
	if start, hasYielded := y.yield(); hasYielded {
		y.credit = max(y.credit-y.resumedAt.Sub(start)/relaxedWaitFactor, -maxYieldCredit)
	}
}

// yield waits from start until resumedAt, if the caller has worked for yieldInterval.
func (y *Yielder) yield() (start time.Time, hasYielded bool) {
	if YieldHook != nil {
		YieldHook()
		return time.Time{}, false
	}
	worked := time.Since(y.resumedAt)
	if worked < yieldInterval {
		return time.Time{}, false
	}
	start = time.Now()
	// A longer gap between calls was probably idle time.
	y.credit = min(y.credit+min(worked, 4*yieldInterval), maxYieldCredit)
	if y.credit > 0 && !schedulerLoad.hasIdleProcessor(start) && waitInPoller() != nil {
		runtime.Gosched()
	}
	y.resumedAt = time.Now()
	return start, true
}

func (y *Yielder) chargeWait(waited time.Duration, isDue bool) {
	if !isDue {
		waited = max(waited/relaxedWaitFactor, min(waited, y.credit+minRelaxedSlice))
	}
	y.credit = max(y.credit-waited, -maxYieldCredit)
}

// loadSampler shares one reading of the scheduler's state among all yielders, because it takes the scheduler's lock.
type loadSampler struct {
	isIdle atomic.Bool

	mutex     sync.Mutex
	sampledAt time.Time
	samples   []metrics.Sample
}

var schedulerLoad = loadSampler{samples: []metrics.Sample{
	{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"},
	{Name: "/sched/gomaxprocs:threads"},
}}

// hasIdleProcessor reports whether requests need no yield, because a processor polls the network anyway.
func (s *loadSampler) hasIdleProcessor(now time.Time) bool {
	if s.mutex.TryLock() {
		defer s.mutex.Unlock()
		if now.Sub(s.sampledAt) >= yieldInterval {
			metrics.Read(s.samples)
			s.sampledAt = now
			s.isIdle.Store(s.samples[0].Value.Uint64()+s.samples[1].Value.Uint64() < s.samples[2].Value.Uint64())
		}
	}
	return s.isIdle.Load()
}

// pollerPipe is an empty pipe. Its files close when it is garbage collected.
type pollerPipe struct {
	reader syscall.RawConn
	writer *os.File
	// transfer is transferByte, bound once so that a wait does not allocate.
	transfer  func(descriptor uintptr) bool
	buffer    [1]byte
	isWritten bool
	err       error
}

// idlePipes is not a sync.Pool, whose evictions would each cost two new files.
var idlePipes = make(chan *pollerPipe, 64)

func acquirePollerPipe() (*pollerPipe, error) {
	select {
	case pipe := <-idlePipes:
		return pipe, nil
	default:
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	pipe := &pollerPipe{writer: writer}
	pipe.transfer = pipe.transferByte
	pipe.reader, err = reader.SyscallConn()
	return pipe, err
}

// transferByte writes a byte and reports false, which makes RawConn.Read wait in the
// poller. Its next call reads that byte.
func (p *pollerPipe) transferByte(descriptor uintptr) (isDone bool) {
	if p.isWritten = !p.isWritten; p.isWritten {
		_, p.err = p.writer.Write(p.buffer[:])
		return p.err != nil
	}
	_, p.err = syscall.Read(int(descriptor), p.buffer[:])
	return true
}

// waitInPoller returns once the network poller has run.
func waitInPoller() error {
	pipe, err := acquirePollerPipe()
	if err != nil {
		return err
	}
	err = pipe.reader.Read(pipe.transfer)
	if err = errors.Join(err, pipe.err); err != nil {
		return err
	}
	select {
	case idlePipes <- pipe:
	default:
	}
	return nil
}
