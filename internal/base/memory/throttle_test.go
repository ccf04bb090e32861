package memory

import (
	"math"
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestThrottleRepeatsNoCollectionThatFreesNothing(t *testing.T) {
	const stepCount = 10
	budget := NewBudget("request", 64*mebibyte)
	budget.input.isActive.Store(true)
	countCollections := func() uint32 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for range stepCount {
			budget.ThrottleInput(inputStepBytes)
		}
		runtime.ReadMemStats(&after)
		return after.NumForcedGC - before.NumForcedGC
	}
	liveBuffer := make([]byte, 4*maxExcessBytes)
	defer runtime.KeepAlive(liveBuffer)
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(maxExcessBytes))
	budget.input.runtimeCapacity.Store(math.MaxInt64)
	require.EqualValues(t, 1, countCollections())

	addedBuffer := make([]byte, 4*maxExcessBytes)
	defer runtime.KeepAlive(addedBuffer)
	require.EqualValues(t, 1, countCollections(), "the runtime has grown")

	budget.input.runtimeCapacity.Store(maxExcessBytes)
	require.EqualValues(t, stepCount, countCollections(), "the process is within its margin of the limit")
}
