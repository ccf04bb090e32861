package concurrent

import (
	"errors"
	"fmt"
	"runtime/debug"
	"sync/atomic"
)

// ErrPanic is in every error that CatchPanic makes from a panic.
var ErrPanic = errors.New("panic")

// CatchPanic calls function, and returns its panic as an error with the value and the stack.
func CatchPanic(function func() error) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("%w: %v\n%s", ErrPanic, value, debug.Stack())
		}
	}()
	return function()
}

// RunParallelForwardingPanic is like RunParallel. If a call panics, it waits for the
// others, and then panics on the calling goroutine with that call's value and stack.
func RunParallelForwardingPanic(count int, task func(index int)) {
	var failure atomic.Value
	RunParallel(count, func(index int) {
		if err := CatchPanic(func() error { task(index); return nil }); err != nil {
			failure.Store(fmt.Sprintf("parallel task %d: %v", index, err))
		}
	})
	if message := failure.Load(); message != nil {
		panic(message)
	}
}
