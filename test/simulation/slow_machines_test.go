package simulation

import (
	"fmt"
	"testing"

	"github.com/lagbound/lagbound/test/driver"
)

// TestSlowMachineIsNoWorseThanAStoppedOne runs a 48th of the seeds for each kind of slowness.
func TestSlowMachineIsNoWorseThanAStoppedOne(t *testing.T) {
	program := requireProgram(t, buildDefault)
	sample := driver.SeedRange{First: seeds.First, Last: seeds.First + (seeds.Last-seeds.First)/48}
	for _, profile := range []string{
		"slow-short-stalls", "slow-quota", "slow-stalls", "slow-long-stalls", "slow-pauses",
		"slow-disk", "slow-syncs", "slow-link", "slow-narrow-link", "slow-disk-and-link",
	} {
		t.Run(profile, func(t *testing.T) {
			t.Parallel()
			sample.RunSubtests(t, func(t *testing.T, seed uint64) {
				if log, err := runSeed(t.Context(), program, seed, "-profile", profile); err != nil {
					t.Error(err)
					saveLog(t, fmt.Sprint(seed, "-", profile), log)
				}
			})
		})
	}
}
