package concurrent

import (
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
