//go:build race

package cluster

import (
	"runtime"
	"testing"
)

// TestMain sets GOMAXPROCS to 1. In Go 1.26, all timers of a synctest bubble share one context of the race detector,
// which crashes if two threads fire them at once. The detector needs no parallelism to find unsynchronized accesses.
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(1)
	m.Run()
}
