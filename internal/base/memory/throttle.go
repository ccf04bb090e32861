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
	// runtimeCapacity is the governor's latest result of computeRuntimeCapacity.
	runtimeCapacity atomic.Int64
	// mutex is held during a collection, so that all connections wait for it.
	mutex          sync.Mutex
	uncheckedBytes int
	// retainedBytes is the least that the runtime has held since the throttle's last collection.
	retainedBytes int64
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
		if current := readRuntime(); throttle.needsCollection(current.runtime) && current.hasExcess() {
			CollectExcessGarbage()
			throttle.retainedBytes = readRuntime().runtime
		}
	}
}

// needsCollection reports whether the runtime has grown since the last collection, or has used up its capacity.
// Otherwise live objects above the runtime's limit would make each step of input wait for a collection that frees nothing.
func (t *inputThrottle) needsCollection(runtimeBytes int64) bool {
	t.retainedBytes = min(t.retainedBytes, runtimeBytes)
	return runtimeBytes > min(t.retainedBytes+maxExcessBytes, t.runtimeCapacity.Load())
}
