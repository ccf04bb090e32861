package builder_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/index/builder"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
	"github.com/lagbound/lagbound/test/testtier"
)

// startParallelNode has the workers and the memory for several readers.
func startParallelNode(t *testing.T, fs vfs.FS) *testNode {
	return startNodeWithWorkers(t, fs, builder.Retention{}, 400<<20, 12)
}

func TestParallelReconciliationRepairsEveryKindOfDifference(t *testing.T) {
	testtier.RequireIntegration(t)
	entries := machinetest.GenerateLog(t, 10, 9000, 60_000)
	node := startParallelNode(t, vfs.NewMem())
	defer node.close()
	node.apply(entries[:3000])
	node.waitUntilIndexed()

	// The builder learns of the remaining changes only as a snapshot.
	node.machine = machinetest.NewMachine(node.store, node.state, func(commit statemachine.Commit) { node.state = commit.State })
	node.apply(entries[3000:])
	node.feeds[0].Reset(node.state)
	node.requireConsistent()
	require.Greater(t, node.builder.GetIndexStats().RowCount, 20_000)
}

func TestFeedsAreReadInParallel(t *testing.T) {
	testtier.RequireIntegration(t)
	checkSplitWithABacklog(t, startParallelNode(t, vfs.NewMem()), machinetest.GenerateLog(t, 11, 3000, 20_000), 2900)
}
