package simulation

import "testing"

func TestSlowMachineIsNoWorseThanAStoppedOne(t *testing.T) {
	runProfiles(t,
		"slow-short-stalls", "slow-quota", "slow-stalls", "slow-long-stalls", "slow-pauses",
		"slow-disk", "slow-syncs", "slow-link", "slow-narrow-link", "slow-disk-and-link")
}

func TestUnavailableShardDelaysNoOther(t *testing.T) { runProfiles(t, "unavailable-shard") }

// R1050
func TestHandoverGivesNoWriteAnUnknownOutcome(t *testing.T) { runProfiles(t, "handovers") }
