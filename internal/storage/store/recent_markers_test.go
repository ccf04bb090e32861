package store

import (
	"runtime"
	"runtime/debug"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each commit calls addMarkers, and each of a node's appliers has a goroutine of its own.
func TestAddMarkersKeepsFiltersOffTheStack(t *testing.T) {
	const goroutineCount, filterBytes = 512, 8 * markerFilterWordCount
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // A collection would shrink the stacks.
	measureStackBytes := func() int64 {
		var statistics runtime.MemStats
		runtime.ReadMemStats(&statistics)
		return int64(statistics.StackInuse)
	}
	markers, initialBytes := new(recentMarkers), measureStackBytes()
	var calls sync.WaitGroup
	calls.Add(goroutineCount)
	for range goroutineCount {
		go func() {
			markers.addMarkers(nil)
			calls.Done()
			<-t.Context().Done()
		}()
	}
	calls.Wait()
	require.Less(t, (measureStackBytes()-initialBytes)/goroutineCount, int64(filterBytes))
}
