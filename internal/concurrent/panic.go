package concurrent

import (
	"fmt"
	"runtime/debug"
	"sync/atomic"
)

// RunParallelForwardingPanic is like RunParallel. If a call panics, it waits for the
// others, and then panics on the calling goroutine with that call's value and stack.
func RunParallelForwardingPanic(count int, task func(index int)) {
	var failure atomic.Value
	RunParallel(count, func(index int) {
		defer func() {
			if value := recover(); value != nil {
				failure.Store(fmt.Sprintf("parallel task %d: %v\n%s", index, value, debug.Stack()))
			}
		}()
		task(index)
	})
	if message := failure.Load(); message != nil {
		panic(message)
	}
}
