package builder_test

import (
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/faultinject"
	"github.com/lagbound/lagbound/internal/base/safefile/crashtest"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
	"github.com/lagbound/lagbound/test/testtier"
)

// countReconciledSlices starts a node, checks its index, and returns the slices that it read from the base store.
func countReconciledSlices(t *testing.T, fs vfs.FS) int64 {
	var sliceCount atomic.Int64
	defer failpoint.SetHook(func(name string) {
		if name == "builder/after-reconcile" {
			sliceCount.Add(1)
		}
	})()
	node := startNode(t, fs)
	defer node.close()
	node.requireConsistent()
	return sliceCount.Load()
}

// Power is lost before each operation on the checkpoint's files, some of which also fail.
func TestPowerLossNeverCostsARebuild(t *testing.T) {
	testtier.RequireIntegration(t)
	var (
		isArmed     atomic.Bool
		crashes     []*vfs.MemFS
		removeCount int
	)
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	node := startNode(t, faultinject.InterceptFS(crashtest.FS{MemFS: disk}, func(operation errorfs.Op) error {
		if !isArmed.Load() || !strings.HasPrefix(operation.Path, checkpointPath) {
			return nil
		}
		crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: len(crashes) % 2 * 50, RNG: random}))
		if operation.Kind == errorfs.OpRemoveAll && strings.HasSuffix(operation.Path, ".items") {
			removeCount++
		}
		if len(crashes)%37 == 0 {
			return errorfs.ErrInjected
		}
		return nil
	}))
	for generation := range 6 {
		node.putGeneration(generation)
		node.waitUntilIndexed()
		if err := node.builder.SaveCheckpoint(t.Context()); err != nil {
			require.ErrorIs(t, err, errorfs.ErrInjected)
		}
		isArmed.Store(true)
	}
	node.close()
	require.Positive(t, removeCount)
	for i, crashed := range crashes {
		require.Zero(t, countReconciledSlices(t, crashed), "operation %d", i)
	}
}

func TestInterruptedRebuildResumes(t *testing.T) {
	testtier.RequireIntegration(t)
	fs, entries := vfs.NewCrashableMem(), machinetest.GenerateLog(t, 9, 6000, 60_000)
	node := startNode(t, fs)
	node.apply(entries[:5800])
	require.NoError(t, node.store.Flush())
	node.close()
	totalCount := countReconciledSlices(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	require.Greater(t, totalCount, int64(3))

	// After the first slice, keys on both sides of the cursor change, and a checkpoint starts.
	started, saved := make(chan struct{}), make(chan error, 1)
	var sliceCount atomic.Int64
	removeHook := failpoint.SetHook(func(name string) {
		if name != "builder/after-reconcile" {
			return
		}
		if sliceCount.Add(1) == 1 {
			<-started
			node.apply(entries[5800:])
			go func() { saved <- node.builder.SaveCheckpoint(t.Context()) }()
		}
		// This ends the builder's turn.
		time.Sleep(350 * time.Millisecond)
	})
	node = startNode(t, fs)
	close(started)
	require.NoError(t, <-saved)
	node.close()
	removeHook()
	remainingCount := countReconciledSlices(t, fs)
	require.Positive(t, remainingCount)
	require.Less(t, remainingCount, totalCount)
}
