package memory

import (
	"sync"
	"sync/atomic"
)

// inputStepBytes of input pass between two checks of the runtime's memory.
const inputStepBytes = 256 << 10

// inputThrottle is active while the governor finds RSS near the limit.
type inputThrottle struct {
	isActive atomic.Bool
	// mutex is held during a collection, so that all connections wait for it.
	mutex          sync.Mutex
	uncheckedBytes int
}

// ThrottleInput is backpressure on size bytes of input that a library buffers before any
// request can be admitted or refused. Refused requests leave garbage too, and hundreds of
// connections can allocate it faster than the collector frees it.
func (b *Budget) ThrottleInput(size int) {
	throttle := &b.input
	if !throttle.isActive.Load() {
		return
	}
	throttle.mutex.Lock()
	defer throttle.mutex.Unlock()
	throttle.uncheckedBytes += size
	if throttle.uncheckedBytes >= inputStepBytes {
		throttle.uncheckedBytes = 0
		CollectExcessGarbage()
	}
}
