package simulation

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/test/driver"
	"github.com/lagbound/lagbound/test/overlay"
)

var testsReverts = flag.Bool("reverts", false, "run TestRevertedFixes")

// revert brings back a fault that was fixed.
type revert struct {
	name    string
	patches []overlay.Patch
}

// revertProfiles names the profile for each revert that all seeds find too rarely.
var revertProfiles = map[string]string{
	"mixed-files":                        "mixed-copies",
	"leaderless-child":                   "skipped-split",
	"abandoned-split-with-stale-members": "splits",
	"stop-in-membership-entry":           "membership-stops",
	"resume-for-running-node":            "power-loss",
	"sender-term":                        "stalled-new-leader",
	"install-after-fence":                "rollbacks",
	"uncommitted-snapshot":               "overtaken-snapshot",
	"single-membership-changes":          "zone-outages",
}

func replaceText(path, original, replacement string) []overlay.Patch {
	return []overlay.Patch{{Path: "internal/" + path, Original: original, Replacement: replacement}}
}

// returnEarly makes the function whose declaration ends in signature return results at once.
func returnEarly(path, signature, results string) []overlay.Patch {
	return replaceText(path, signature+" {", signature+" {\nreturn "+results+"\n")
}

func listReverts() []revert {
	const ready, install = "replication/replica/ready.go", "replication/host/snapshot_install.go"
	const applier = "replication/host/applier.go"
	return append(slices.Concat(listConfirmationHazards(), listSharingHazards()), []revert{
		{"mixed-files", slices.Concat(
			returnEarly("storage/store/lineage.go", "checkLineage(checkpointStamp lineage.Stamp) error", "nil"),
			returnEarly("storage/store/lineage.go", "CheckStamp(dependent string, stamp lineage.Stamp) error", "nil"))},
		{"read-at-own-bound", replaceText("replication/replica/quorum_read.go",
			"!r.applied.HasQuorum(hasReported)", "hasReported == nil")},
		{"read-at-lower-bound", replaceText("replication/replica/quorum_read.go",
			"return p.highestFollowerBound", "return p.lowestFollowerBound")},
		{"resume-for-running-node", returnEarly("replication/transport/presence.go", "IsAbsent() bool", "true")},
		{"read-skips-its-keys", replaceText("shard/unapplied.go", "*last = max(*last, index)", "_ = last")},
		{"single-membership-changes", replaceText("replication/membership/planner.go", "!p.AllowsJointChanges", "true")},
		{"leaderless-child", returnEarly("replication/replica/transfer.go", "createMissingVoters()", "")},
		{"split-lost-to-snapshot", returnEarly(install, "findUnappliedSplit(staged StagedSnapshot) (index uint64)", "0")},
		{"split-lost-to-removal", returnEarly("node/replicas.go", "Frozen(group membership.GroupID) bool", "false")},
		{"failed-sync", replaceText("replication/wal/replay.go", "path, frame, reader.frameOffset",
			"path, frame[:0], reader.frameOffset")},
		// A replica abandons only a split that excludes it, which no leader logs without the second patch.
		{"abandoned-split-with-stale-members", slices.Concat(
			replaceText("shard/replica.go", "OnAbandon: replica.narrowRange,", ""),
			returnEarly("shard/replica.go", "listChildMembers(command statemachine.Command) []membership.Member", "nil"))},
		{
			"leader-before-term",
			replaceText("replication/replica/inbound.go", "r.outbox.releaseAfterTerm(m)", "r.outbox.release(m)"),
		},
		{"stop-in-membership-entry", slices.Concat(
			replaceText(applier, " && g.host.ctx.Err() == nil {", " {"),
			replaceText(applier, "a.state, entries = applied.State, entries[count:]",
				"entries = entries[count:]\nif g.host.ctx.Err() == nil { a.state = applied.State }"))},
		{"read-ahead-to-commit", slices.Concat(
			replaceText("replication/replica/storage.go",
				"r.startRead(low, high, term, true)", "r.startRead(low, max(high, r.hardState.Commit+1), term, true)"),
			// The fix for the late read of a removed replica hides this fault too.
			replaceText("replication/host/group.go", "raft.ErrUnavailable)", "raft.ErrUnavailable) && g.isRemoved.Load()"))},
		{"apply-before-term", replaceText(ready, "r.outbox.releaseAfterTerm(m)", "r.outbox.release(m)")},
		{"uncommitted-snapshot", returnEarly(install, "storeCommit(index uint64) error", "nil")},
		{"commit-hint", returnEarly("replication/replica/commit_hint.go", "readCommitHint(m *raftpb.Message)", "")},
		{"sender-term", returnEarly(install, "senderTerm uint64) error", "nil")},
		{"install-after-fence", slices.Concat(
			replaceText(install, "if g.GetStatus().IsFenced {", "if false {"),
			// The comparison of histories fences the replica before the transfer, which hides this fault.
			replaceText("replication/host/snapshot_receive.go",
				"g.step(replica.CompareHistory{Node: sender, History: header.History})", ""))},
	}...)
}

// TestRevertsApply runs without -reverts, so that an edit of patched source fails at once.
func TestRevertsApply(t *testing.T) {
	for _, next := range listReverts() {
		t.Run(next.name, func(t *testing.T) {
			t.Parallel()
			require.NoError(t, overlay.Build{Root: repositoryRoot, Patches: next.patches}.CompilePatches(t.TempDir()))
		})
	}
}

func TestProfiles(t *testing.T) {
	runProfiles(t, slices.Compact(slices.Sorted(maps.Values(revertProfiles)))...)
}

// runProfiles runs a 48th of the seeds in each profile.
func runProfiles(t *testing.T, profiles ...string) {
	program := requireProgram(t, buildDefault)
	sample := driver.SeedRange{First: seeds.First, Last: seeds.First + (seeds.Last-seeds.First)/48}
	for _, profile := range profiles {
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

// TestRevertedFixes runs each revert until a seed fails, and logs how many seeds that took.
func TestRevertedFixes(t *testing.T) {
	if !*testsReverts {
		t.Skip("runs with -reverts")
	}
	for _, next := range listReverts() {
		t.Run(next.name, func(t *testing.T) {
			t.Parallel()
			program := requireProgram(t, func() (string, error) { return buildProgram(next.name, next.patches) })
			for seed := seeds.First; seed <= seeds.Last; seed++ {
				if _, err := runSeed(t.Context(), program, seed, "-profile", revertProfiles[next.name]); err != nil {
					t.Logf("found after %d seeds, by seed %d: %v", seed-seeds.First+1, seed, err)
					return
				}
			}
			t.Errorf("the seeds %s all pass", &seeds)
		})
	}
}
