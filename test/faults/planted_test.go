package faults

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/test/checker"
)

func findFault(t *testing.T, name string) fault {
	index := slices.IndexFunc(faultCatalog, func(candidate fault) bool { return candidate.name == name })
	require.GreaterOrEqual(t, index, 0, "index of fault %q", name)
	return faultCatalog[index]
}

var pauseAllBuilders = fault{"pause-all-builders", (*testCluster).pauseAllBuilders}

// plantedBug violates promise when fault is injected.
type plantedBug struct {
	promise checker.Promise
	name    string
	fault   fault
	patches []patch
}

func listPlantedBugs(t *testing.T) []plantedBug {
	return []plantedBug{
		{checker.P1, "read-without-barrier", findFault(t, "partition-symmetric"), []patch{
			{"internal/shard/dataservice/read.go", "shard.PassBarriers(ctx, owners, request)", "make([]shard.BarrierResult, len(owners))"},
		}},
		{checker.P1, "retry-applied-twice", findFault(t, "kill-minority"), []patch{
			{"internal/shard/statemachine/idempotency.go", "h.saved[identity]; exists {", "h.saved[identity]; exists && false {"},
		}},
		{checker.P2, "bounded-query-ignores-lag", pauseAllBuilders, []patch{
			{"internal/shard/freshness.go", "minSequence uint64) (uint64, error) {\n", "minSequence uint64) (uint64, error) {\nif !strong { return minSequence, nil }\n"},
		}},
		{checker.P3, "count-from-stale-index", pauseAllBuilders, []patch{
			{"internal/shard/dataservice/query.go", "s.scanIndex(ctx, request.GetScope(), true,", "s.scanIndex(ctx, request.GetScope(), false,"},
		}},
		{checker.P3, "facets-from-stale-index", pauseAllBuilders, []patch{
			{"internal/shard/dataservice/facets.go", "request.GetScope(), true,", "request.GetScope(), false,"},
		}},
		{checker.P2, "stale-candidate-hides-its-group", pauseAllBuilders, []patch{
			{"internal/coordinator/groups.go", "min(spareLimit<<plan.spareShift, peerpb.MaxCandidateCount)", "0 * spareLimit"},
			{"internal/coordinator/groups.go", "return end < current.next &&", "return false &&"},
		}},
		{checker.P3, "cursor-forgets-a-record", findFault(t, "kill-minority"), []patch{
			{"internal/coordinator/request/search_cursor.go", "return isReturned ||", "return isReturned && key[0] > 4 ||"},
		}},
		// A node that hears from no peer soon refuses searches, which would hide this bug.
		{checker.P3, "stale-replica-validates-candidates", findFault(t, "partition-partial"), []patch{
			{"internal/shard/dataservice/read.go", "shard.PassBarriers(ctx, owners, request)",
				"make([]shard.BarrierResult, len(owners)); if len(r.query) == 0 { barriers = shard.PassBarriers(ctx, owners, request) }"},
		}},
		{checker.P3, "index-keeps-removed-elements", findFault(t, "kill-minority"), []patch{
			{"internal/index/fieldindex/list.go", "return matchedCount == len(ids)", "return true"},
		}},
		{checker.P3, "alternatives-count-a-record-twice", findFault(t, "kill-minority"), []patch{
			{"internal/index/fieldindex/disjunction.go", "d.alternatives[:i], false", "d.alternatives[:0], false"},
		}},
		{checker.P4, "builder-ignores-memory-budget", findFault(t, "kill-minority"), []patch{
			{"internal/index/builder/replay.go", "type replayStep struct {", "var batchCount int\n\ntype replayStep struct {"},
			{"internal/index/builder/replay.go", `failpoint.Reach("builder/after-apply")`,
				"if batchCount++; batchCount == 100 { buffer := make([]byte, 200<<20); for i := range buffer { buffer[i] = 1 } }"},
		}},
		{checker.P5, "builder-skips-deletes", findFault(t, "kill-minority"), []patch{
			{"internal/index/builder/replay.go", "target.addLogged(change,", "if change.Deleted && change.Version%16 == 0 { return true }\ntarget.addLogged(change,"},
		}},
	}
}

// TestPlantedBugsApply runs without -long, so that an edit of patched source fails at once.
func TestPlantedBugsApply(t *testing.T) {
	for _, bug := range listPlantedBugs(t) {
		_, err := newBuild(bug.patches).ApplyPatches()
		require.NoError(t, err, bug.name)
	}
}

// TestPlantedBugs shows that the harness detects a violation of each promise. The
// bugs exist only in overlays of the source.
func TestPlantedBugs(t *testing.T) {
	requireLong(t)
	t.Parallel()
	for _, bug := range listPlantedBugs(t) {
		name := string(bug.promise) + "-" + bug.name
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := clusterConfig{seed: 3000, lagBound: 2 * time.Second, binary: buildPatched(t, name, bug.patches), expectedViolation: bug.promise}
			startCluster(t, config).runSchedule([]fault{bug.fault, bug.fault})
		})
	}
}
