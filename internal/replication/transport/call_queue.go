package transport

import (
	"runtime"
	"sync"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

// callQueueTimeout is how long a call may wait behind others, which may be waiting for a disk or a builder.
const callQueueTimeout = 4 * time.Millisecond

// callQueue runs the batched calls of a stream in order, on few goroutines. With one each, they would wait for the
// same barrier or scan slot, and each would need two further wake-ups.
type callQueue struct {
	workers        *concurrent.Pool
	maxWorkerCount int

	mutex       sync.Mutex
	calls       []func()
	workerCount int
	// timer is active while there are calls.
	timer *time.Timer
}

func newCallQueue(workers *concurrent.Pool) *callQueue {
	return &callQueue{workers: workers, maxWorkerCount: max(1, runtime.GOMAXPROCS(0)*7/8)}
}

func (q *callQueue) addCall(call func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.workerCount < q.maxWorkerCount {
		q.startWorkerLocked(call)
		return
	}
	if q.calls = append(q.calls, call); q.timer == nil {
		q.timer = time.AfterFunc(callQueueTimeout, q.startAllCalls)
	} else if len(q.calls) == 1 {
		q.timer.Reset(callQueueTimeout)
	}
}

func (q *callQueue) startWorkerLocked(call func()) {
	q.workerCount++
	q.workers.Go(func() {
		for ; call != nil; call = q.takeCall() {
			call()
		}
	})
}

// takeCall returns nil if the worker must end.
func (q *callQueue) takeCall() (call func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.calls) == 0 {
		q.workerCount--
		return nil
	}
	call, q.calls[0], q.calls = q.calls[0], nil, q.calls[1:]
	if len(q.calls) == 0 {
		q.timer.Stop()
	}
	return call
}

// startAllCalls gives each queued call a worker.
func (q *callQueue) startAllCalls() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, call := range q.calls {
		q.startWorkerLocked(call)
	}
	q.calls = nil
}
