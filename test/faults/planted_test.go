package faults

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/test/checker"
	"github.com/lagbound/lagbound/test/testtier"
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
			{
				"internal/shard/dataservice/read.go", "shard.PassBarriers(ctx, owners, request)",
				"make([]shard.BarrierResult, len(owners))",
			},
		}},
		{checker.P1, "retry-applied-twice", findFault(t, "kill-minority"), []patch{
			{"internal/shard/statemachine/history.go", "if result.hasSucceeded() {", "if false {"},
		}},
		{checker.P1, "patch-creates-a-record", findFault(t, "kill-minority"), []patch{
			{"internal/shard/statemachine/operation.go", "!operation.Upsert && !target.exists:", "false:"},
		}},
		{checker.P1, "purge-keeps-a-match", findFault(t, "kill-minority"), []patch{
			{"internal/shard/statemachine/purge.go", "!target.exists || !filter", "!target.exists || key[1]%8 == 0 || !filter"},
		}},
		{checker.P2, "bounded-query-ignores-lag", pauseAllBuilders, []patch{
			{
				"internal/shard/freshness.go", "minSequence uint64) (uint64, error) {\n",
				"minSequence uint64) (uint64, error) {\nif !strong { return minSequence, nil }\n",
			},
		}},
		{checker.P3, "count-from-stale-index", pauseAllBuilders, []patch{
			{
				"internal/shard/dataservice/query.go", "s.scanIndex(ctx, request.GetScope(), true,",
				"s.scanIndex(ctx, request.GetScope(), false,",
			},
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
		{checker.P3, "cursor-forgets-its-groups", findFault(t, "kill-minority"), []patch{
			{
				"internal/coordinator/request/search_cursor.go", "cursor.groupCounts[record.Group(decoder.ReadUint64())]++",
				"decoder.ReadUint64()",
			},
		}},
		{checker.P3, "like-id-returns-its-record", findFault(t, "kill-minority"), []patch{
			{"internal/coordinator/search.go", "!r.IsExample(key)", "(!r.IsExample(key) || key[0]%4 == 0)"},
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
			{
				"internal/index/builder/replay.go", "target.addLogged(change,",
				"if change.Deleted && change.Version%16 == 0 { return true }\ntarget.addLogged(change,",
			},
		}},
	}
}

// listPlantedFeatureBugs returns the bugs that need the feature workload, or shards on different nodes.
func listPlantedFeatureBugs(t *testing.T) []plantedBug {
	return []plantedBug{
		{checker.P2, "partial-result-lists-no-shard", killTwoFault, []patch{
			{"internal/coordinator/missing_shards.go", "return slices.Compact(missingShards), nil", "return nil, nil"},
		}},
		{checker.P2, "partial-result-lists-other-shards", killTwoFault, []patch{
			{"internal/coordinator/missing_shards.go", "append(missingShards, shard.ID)", "append(missingShards, shard.ID%4+1)"},
		}},
		{checker.P2, "facet-is-needlessly-incomplete", findFault(t, "kill-minority"), []patch{
			{"internal/coordinator/facet_tally.go", "isProven() bool {", "isProven() bool {\nif t.Limit > 0 { return false }"},
		}},
		{checker.P2, "facet-lacks-the-count-of-a-node", findFault(t, "kill-minority"), []patch{
			{"internal/coordinator/facets.go", "min(3*tally.Limit+32, extraCount/len(tallies))", "0 * extraCount"},
			{"internal/coordinator/facet_tally.go", "return uint64(reply.Counts[limit-1])", "return 0"},
		}},
		{checker.ChangeFeed, "skips-a-change", findFault(t, "kill-minority"), []patch{
			{"internal/shard/dataservice/changelog.go", "if len(copiedKey) == 0 || change",
				"if change.Deleted && change.Version%16 == 0 { return true }\nif len(copiedKey) == 0 || change"},
		}},
		{checker.Backup, "reads-later-writes", findFault(t, "kill-minority"), []patch{
			{"internal/shard/dataservice/backup.go", "var errLeaseEnded", "var liveStore *store.Store\nvar errLeaseEnded"},
			{"internal/shard/dataservice/backup.go", "id := rand.Uint64()", "id := rand.Uint64()\nliveStore = b.service.config.Store"},
			{"internal/shard/dataservice/backup_page.go", "snapshot.WithView(", "liveStore.WithView("},
		}},
	}
}

// listPlantedTextBugs returns the bugs that need text in the workload.
func listPlantedTextBugs(t *testing.T) []plantedBug {
	return []plantedBug{
		{checker.P5, "index-keeps-an-old-text", findFault(t, "kill-minority"), []patch{
			{"internal/index/textindex/textcomponent/update.go", "c.index.HasDocument(write.Row, document) {",
				"(write.Row%16 == 0 || c.index.HasDocument(write.Row, document)) {"},
		}},
		{checker.P3, "text-hit-is-not-validated", pauseAllBuilders, []patch{
			{"internal/coordinator/text_ranking.go", "return current, score > 0", "return current, true"},
		}},
		{checker.P2, "text-search-prunes-a-result", findFault(t, "kill-minority"), []patch{
			{"internal/index/textindex/search.go", "current.bound < s.collector.GetMinScore() {",
				"current.bound < 1.2*s.collector.GetMinScore() {"},
		}},
	}
}

// TestPlantedBugsApply runs without -tags long, so that an edit of patched source fails at once.
func TestPlantedBugsApply(t *testing.T) {
	t.Parallel()
	for _, bug := range slices.Concat(listPlantedBugs(t), listPlantedFeatureBugs(t), listPlantedTextBugs(t)) {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			require.NoError(t, newBuild(bug.patches).CompilePatches(t.TempDir()))
		})
	}
}

// TestPlantedBugs shows that the harness detects a violation of each promise. The
// bugs exist only in overlays of the source.
func TestPlantedBugs(t *testing.T) {
	testtier.RequireLong(t)
	t.Parallel()
	for _, bug := range listPlantedBugs(t) {
		bug.runSubtest(t, clusterConfig{nodeCount: 3}, (*testCluster).runSchedule)
	}
	for _, bug := range listPlantedTextBugs(t) {
		bug.runSubtest(t, clusterConfig{nodeCount: 3, usesText: true}, (*testCluster).runSchedule)
	}
	for _, bug := range listPlantedFeatureBugs(t) {
		bug.runSubtest(t, clusterConfig{nodeCount: 4}, func(c *testCluster, faults []fault) {
			f := &featureWorkload{testCluster: c}
			f.startFeatures()
			f.injectFaults(faults)
			f.convergeFeatures()
		})
	}
}

func (b plantedBug) runSubtest(t *testing.T, config clusterConfig, runSchedule func(*testCluster, []fault)) {
	name := string(b.promise) + "-" + b.name
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		config.seed, config.lagBound = 3000, 2*time.Second
		config.binary, config.expectedViolation = buildPatched(t, name, b.patches), b.promise
		runSchedule(startCluster(t, config), []fault{b.fault, b.fault})
	})
}
