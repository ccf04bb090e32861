package scenario

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// profile narrows the draws of a run, so that it often reaches states which are rare among all seeds.
type profile struct {
	// adjustSettings follows drawSettings.
	adjustSettings func(*settings)
	// operation, unless nil, replaces operationCatalog.
	operation func(*cluster)
}

func getProfiles() map[string]profile {
	runOnce := func(s *settings) { s.nodeCount, s.replicaCount, s.faultPhaseDuration = 3, 3, time.Second }
	truncateSoon := func(s *settings) { runOnce(s); s.shardCount, s.rateDivisor, s.hasMinimalThresholds = 1, 20, true }
	return map[string]profile{
		"mixed-copies":  {func(s *settings) { s.faultInterval, s.triggerShare = time.Minute, 0 }, (*cluster).restoreMixedCopy},
		"splits":        {adjustSettings: func(s *settings) { s.nodeCount, s.replicaCount, s.focus = 3, 3, "split" }},
		"skipped-split": {runOnce, (*cluster).skipSplitOfFollower},
		"membership-stops": {
			func(s *settings) { runOnce(s); s.hasSmallThresholds = false }, (*cluster).stopDuringMembershipChanges,
		},
		"power-loss":         {func(s *settings) { runOnce(s); s.nodeCount = chooseOne(3, 3, 5) }, (*cluster).cutPowerOfAll},
		"stalled-new-leader": {runOnce, (*cluster).stallNewLeaderBeforeSnapshot},
		"rollbacks": {adjustSettings: func(s *settings) {
			truncateSoon(s)
			s.endsWithRollback, s.electsDuringInstalls = true, true
		}},
		"overtaken-snapshot": {truncateSoon, (*cluster).overtakeSnapshotWithEntries},
		"zone-outages": {
			func(s *settings) { runOnce(s); s.usesZones, s.replaceAfter = true, 2*time.Second }, (*cluster).failZonesDuringMoves,
		},
	}
}

// ListProfiles returns the names that Run accepts, besides the empty one.
func ListProfiles() []string { return slices.Sorted(maps.Keys(addMeasuredProfiles(getProfiles()))) }

func findProfile(name string) (profile, error) {
	found, exists := addMeasuredProfiles(getProfiles())[name]
	if !exists && name != "" {
		return profile{}, fmt.Errorf("the profile is %q, expected one of %q", name, ListProfiles())
	}
	return found, nil
}

func (p profile) drawSettings() settings {
	s := drawSettings()
	if p.adjustSettings != nil {
		s.recordDivisor, s.rateDivisor, s.hasSmallThresholds = 12, max(s.rateDivisor, 20), true
		s.hasMinimalThresholds = isChosen(0.7)
		s.losesMajority, s.endsWithRollback, s.outdatesDisks, s.focus = false, false, false, ""
		p.adjustSettings(&s)
	}
	return s
}

func (p profile) drawOperations() []func(*cluster) {
	if p.operation == nil {
		return drawSubset(operationCatalog)
	}
	return []func(*cluster){p.operation}
}
