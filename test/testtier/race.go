package testtier

import (
	"runtime/debug"
	"slices"
	"testing"
)

// IsRaceBuild reports whether this binary has the race detector.
func IsRaceBuild() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// SkipUnderRaceDetector is for a costly test that calls the code from one goroutine,
// and whose concurrent paths other tests cover.
func SkipUnderRaceDetector(t testing.TB) {
	t.Helper()
	if IsRaceBuild() {
		t.Skip("has no concurrency of its own")
	}
}
