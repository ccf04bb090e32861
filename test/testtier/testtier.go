// Package testtier assigns tests to tiers, which build tags select. Each tier includes the ones before it.
//
//	go test ./...                    the default tier
//	go test -tags integration ./...  what CI runs
//	go test -tags long ./...         what runs before a release
package testtier

import "testing"

const (
	defaultTier = iota
	integrationTier
	longTier
)

const (
	// IsIntegration reports whether the integration tier runs.
	IsIntegration = selectedTier > defaultTier
	// IsLong reports whether the long tier runs.
	IsLong = selectedTier == longTier
)

// RequireIntegration skips the test in the default tier. It is for tests that take seconds of CPU time.
func RequireIntegration(t testing.TB) {
	t.Helper()
	if selectedTier < integrationTier {
		t.Skip("needs -tags integration")
	}
}

// RequireLong skips the test outside the long tier.
func RequireLong(t testing.TB) {
	t.Helper()
	if !IsLong {
		t.Skip("needs -tags long")
	}
}
