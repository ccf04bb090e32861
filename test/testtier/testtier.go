// Package testtier assigns tests to tiers, which build tags select. Each tier includes the ones before it.
//
//	go test ./...                    the default tier
//	go test -tags integration ./...  what CI runs
//	go test -tags long ./...         what runs before a release
//
// A test of the integration tier also runs without the tag if -run selects it.
package testtier

import (
	"flag"
	"fmt"
	"os"
	"testing"
)

const (
	defaultTier = iota
	integrationTier
	longTier
)

// IsLong reports whether the long tier runs.
const IsLong = selectedTier == longTier

// RequireIntegration skips the test in the default tier. It is for tests that take seconds of CPU time.
func RequireIntegration(t testing.TB) {
	t.Helper()
	if !isIntegrationRequested() {
		t.Skip("needs -tags integration")
	}
}

// RequireIntegrationPackage ends the process in the default tier. TestMain calls it after defining its flags.
func RequireIntegrationPackage() {
	flag.Parse()
	if !isIntegrationRequested() {
		fmt.Println("skipped: this package needs -tags integration")
		os.Exit(0)
	}
}

func isIntegrationRequested() bool {
	return selectedTier >= integrationTier || flag.Lookup("test.run").Value.String() != ""
}

// RequireLong skips the test outside the long tier.
func RequireLong(t testing.TB) {
	t.Helper()
	if !IsLong {
		t.Skip("needs -tags long")
	}
}

// SkipOutsideCI is for a test that lacks a program or file which .ci/run provides. If CI is "true", the test fails.
func SkipOutsideCI(t testing.TB, reason string) {
	t.Helper()
	if os.Getenv("CI") == "true" {
		t.Fatal("CI must not skip this test:", reason)
	}
	t.Skip(reason)
}
