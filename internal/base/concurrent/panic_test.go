package concurrent

import (
	"io"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPanicIsForwardedAfterAllTasksReturn(t *testing.T) {
	for failingIndex := range 3 {
		var returnedCount atomic.Int64
		require.Panics(t, func() {
			RunParallelForwardingPanic(3, func(index int) {
				if index == failingIndex {
					panic("planted failure")
				}
				returnedCount.Add(1)
			})
		})
		require.EqualValues(t, 2, returnedCount.Load())
	}
}

func TestCatchPanicReturnsTheValueAndTheStack(t *testing.T) {
	require.Equal(t, io.EOF, CatchPanic(func() error { return io.EOF }))
	err := CatchPanic(func() error { panic("planted failure") })
	require.ErrorIs(t, err, ErrPanic)
	require.ErrorContains(t, err, "planted failure")
	require.ErrorContains(t, err, "panic_test.go")
}
