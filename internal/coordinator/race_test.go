//go:build race

package coordinator

import (
	"runtime"
	"testing"
)

// TestMain avoids the crash of the race detector that control/cluster/race_test.go describes.
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(1)
	m.Run()
}
