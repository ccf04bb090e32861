package builder_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/safefile/crashtest"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/builder"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
	"github.com/lagbound/lagbound/internal/storage/store"
	"github.com/lagbound/lagbound/test/testtier"
)

func TestCrashAtEveryFailpoint(t *testing.T) {
	testtier.RequireIntegration(t)
	entries := machinetest.GenerateLog(t, 1, 600, 2500)
	fs := vfs.NewCrashableMem()
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(1, 2))
	crashes, hitCounts := map[string]*vfs.MemFS{}, map[string]int{}
	removeHook := failpoint.SetHook(func(name string) {
		mutex.Lock()
		defer mutex.Unlock()
		// Hits 1, 2, 4, 8 and so on cover the whole run.
		if hitCounts[name]++; hitCounts[name]&(hitCounts[name]-1) == 0 {
			crashes[fmt.Sprint(name, "#", hitCounts[name])] = fs.CrashClone(vfs.CrashCloneCfg{
				UnsyncedDataPercent: random.IntN(101), RNG: random,
			})
		}
	})
	node := startNode(t, crashtest.FS{MemFS: fs})
	for start := 0; start < len(entries); start += 150 {
		node.waitUntilIndexed()
		var checkpoint sync.WaitGroup
		var checkpointErr error
		node.apply(entries[start : start+50])
		checkpoint.Go(func() { checkpointErr = node.builder.SaveCheckpoint(t.Context()) })
		node.apply(entries[start+50 : start+150])
		checkpoint.Wait()
		require.NoError(t, checkpointErr)
	}
	node.requireConsistent()
	expected := machinetest.ComputeChecksum(t, node.store, 1)
	node.close()
	removeHook()

	for _, name := range []string{
		"apply/before-commit", "apply/after-commit", "builder/before-apply", "builder/after-apply", "builder/after-repair",
		"builder/after-reconcile", "checkpoint/after-slice", "checkpoint/before-sync",
		"checkpoint/before-flush", "checkpoint/before-rename", "checkpoint/after-rename", "checkpoint/before-truncate",
	} {
		require.Positive(t, hitCounts[name], name)
	}
	for name, crashed := range crashes {
		t.Run(name, func(t *testing.T) {
			restarted := startNode(t, crashed)
			defer restarted.close()
			restarted.requireConsistent()
			restarted.apply(entries)
			restarted.requireConsistent()
			require.Equal(t, expected, machinetest.ComputeChecksum(t, restarted.store, 1))
		})
	}
}

func TestRestartFromACheckpointDoesNotReconcile(t *testing.T) {
	entries := machinetest.GenerateLog(t, 2, 100, 300)
	fs := vfs.NewMem()
	node := startNode(t, fs)
	node.apply(entries[:60])
	node.waitUntilIndexed()
	require.NoError(t, node.builder.SaveCheckpoint(t.Context()))
	node.apply(entries[60:])
	require.NoError(t, node.store.Flush())
	node.close()

	var reconcileCount atomic.Int64
	defer failpoint.SetHook(func(name string) {
		if name == "builder/after-reconcile" {
			reconcileCount.Add(1)
		}
	})()
	node = startNode(t, fs)
	defer node.close()
	node.requireConsistent()
	require.Zero(t, reconcileCount.Load())
}

func TestUnusableCheckpointIsRebuilt(t *testing.T) {
	for name, damage := range map[string]func(*testing.T, vfs.FS){
		"missing": func(t *testing.T, fs vfs.FS) { require.NoError(t, fs.Remove(checkpointPath)) },
		"corrupt": func(t *testing.T, fs vfs.FS) {
			file, err := fs.OpenReadWrite(checkpointPath, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("damage"), 500)
			require.NoError(t, err)
			require.NoError(t, file.Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			node := startNode(t, fs)
			node.apply(machinetest.GenerateLog(t, 3, 300, 3000))
			node.waitUntilIndexed()
			require.NoError(t, node.builder.SaveCheckpoint(t.Context()))
			node.close()
			damage(t, fs)
			node = startNode(t, fs)
			defer node.close()
			node.requireConsistent()
			require.Greater(t, node.state.RecordCount, uint64(1024))
		})
	}
}

func TestCheckpointOlderThanAnInstalledSnapshot(t *testing.T) {
	entries := machinetest.GenerateLog(t, 4, 200, 300)
	leader := startNode(t, vfs.NewMem())
	defer leader.close()
	leader.apply(entries[:150])
	snapshot, err := leader.store.OpenSnapshot(1)
	require.NoError(t, err)
	var stream bytes.Buffer
	require.NoError(t, snapshot.Encode(&stream))
	require.NoError(t, snapshot.Close())

	fs := vfs.NewMem()
	follower := startNode(t, fs)
	follower.apply(entries[:50])
	follower.waitUntilIndexed()
	require.NoError(t, follower.builder.SaveCheckpoint(t.Context()))
	staged, err := follower.store.StageSnapshot(&stream, func(*store.ShardState, uint64) error { return nil })
	require.NoError(t, err)
	require.NoError(t, staged.Install())
	follower.close()

	follower = startNode(t, fs)
	defer follower.close()
	follower.apply(entries)
	follower.requireConsistent()
}

// K48
func TestChangesAreFreedSoonWhileTheDiskUsesItsReserve(t *testing.T) {
	testtier.RequireIntegration(t)
	isShort := func() bool { return true }
	// Without the shortage, the next checkpoint would follow after six intervals.
	node := startNodeWithConfig(t, builder.Config{
		FS: vfs.NewMem(), Logger: newErrorLogger(t),
		Index:              index.Config{Schema: machinetest.Schema, Budget: memory.NewBudget("index", 64<<20), Workers: 2},
		Retention:          builder.Retention{Duration: time.Hour, IsDiskLow: isShort, IsUsingReserve: isShort},
		CheckpointInterval: waitTimeout / 4,
	})
	defer node.close()
	entries := machinetest.GenerateLog(t, 4, 50, 300)
	node.apply(entries[:len(entries)/2])
	node.waitUntilIndexed()
	require.NoError(t, node.builder.SaveCheckpoint(t.Context()))
	savedSequence := node.state.Sequence
	node.apply(entries[len(entries)/2:])
	require.Eventually(t, func() bool {
		return errors.Is(node.store.WithView(func(view *store.View) error {
			_, err := view.ScanChanges(node.state, savedSequence, func(*store.Change) bool { return false })
			return err
		}), store.ErrChangesMissing)
	}, waitTimeout, 10*time.Millisecond)
}

func TestRetentionEndsBySizeOrLowDiskAfterARestart(t *testing.T) {
	testtier.RequireIntegration(t)
	ample := builder.Retention{Duration: time.Hour, MaxBytes: 1 << 30}
	for name, retention := range map[string]builder.Retention{
		"size":      {Duration: time.Hour, MaxBytes: 1000},
		"disk size": {Duration: time.Hour, MaxBytes: ample.MaxBytes, GetDiskLimit: func() int64 { return 1000 }},
		"low disk":  {Duration: time.Hour, MaxBytes: ample.MaxBytes, IsDiskLow: func() bool { return true }},
	} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			node := startNodeWithRetention(t, fs, ample)
			scanFirstChange := func(view *store.View) error {
				_, err := view.ScanChanges(node.state, 0, func(*store.Change) bool { return false })
				return err
			}
			node.apply(machinetest.GenerateLog(t, 4, 50, 300))
			node.waitUntilIndexed()
			require.NoError(t, node.builder.SaveCheckpoint(t.Context()))
			require.NoError(t, node.store.WithView(scanFirstChange))
			node.close()

			node = startNodeWithRetention(t, fs, retention)
			defer node.close()
			require.Eventually(t, func() bool {
				return errors.Is(node.store.WithView(scanFirstChange), store.ErrChangesMissing)
			}, waitTimeout, 10*time.Millisecond)
			node.requireConsistent()
		})
	}
}

func TestPanicInABatchReplacesTheIndex(t *testing.T) {
	entries := machinetest.GenerateLog(t, 5, 200, 300)
	node := startNode(t, vfs.NewMem())
	defer node.close()
	node.apply(entries[:100])
	node.waitUntilIndexed()
	require.NoError(t, node.builder.SaveCheckpoint(t.Context()))
	epoch := node.feeds[0].GetProgress().Epoch
	var remainingPanics atomic.Int64
	remainingPanics.Store(2)
	defer failpoint.SetHook(func(name string) {
		if name == "builder/after-apply" && remainingPanics.Add(-1) >= 0 {
			panic("planted")
		}
	})()
	node.apply(entries[100:])
	node.requireConsistent()
	require.Greater(t, node.feeds[0].GetProgress().Epoch, epoch)
}

func TestSplitWithABacklog(t *testing.T) {
	checkSplitWithABacklog(t, startNode(t, vfs.NewMem()), machinetest.GenerateLog(t, 6, 300, 1000), 250)
}

func checkSplitWithABacklog(t *testing.T, node *testNode, entries []statemachine.Entry, splitIndex int) {
	defer node.close()
	node.waitUntilIndexed()
	resume := make(chan struct{})
	defer failpoint.SetHook(func(name string) {
		if name == "builder/before-apply" {
			<-resume
		}
	})()
	entries[splitIndex].Data = statemachine.EncodeEntry(machinetest.Unlimited, []statemachine.Command{
		&statemachine.Split{Range: record.FullRange, NewShardID: 2},
	})
	node.apply(entries)
	close(resume)
	require.Len(t, node.feeds, 2)
	node.requireConsistent()
}

func TestRemovedReplicaLeavesNoRowsOrTombstones(t *testing.T) {
	node := startNode(t, vfs.NewMem())
	defer node.close()
	node.apply(machinetest.GenerateLog(t, 7, 300, 3000))
	node.waitUntilIndexed()
	batch := node.store.NewBatch()
	batch.DeleteRecords(record.FullRange)
	require.NoError(t, batch.Commit())
	node.feeds[0].Detach()
	require.Eventually(t, func() bool {
		stats := node.builder.GetIndexStats()
		return stats.RowCount == 0 && stats.TombstoneCount == 0
	}, waitTimeout, 10*time.Millisecond)
}

func TestVerifyFindsPlantedDifferencesAmongWrites(t *testing.T) {
	entries := machinetest.GenerateLog(t, 8, 600, 3000)
	node := startNode(t, vfs.NewMem())
	defer node.close()
	planted := machinetest.NewWrite(t, "", machinetest.NewOperation(record.Put, "changed"),
		machinetest.NewOperation(record.Put, "removed"))
	entries[0].Data = statemachine.EncodeEntry(machinetest.Unlimited, []statemachine.Command{planted})
	node.apply(entries[:300])
	node.waitUntilIndexed()

	batch := node.store.NewBatch()
	batch.SetRecord(record.NewKey("added"), &record.Record{Version: 1})
	batch.SetRecord(record.NewKey("changed"), &record.Record{Version: 99})
	batch.SetRecord(record.NewKey("removed"), nil)
	require.NoError(t, batch.Commit())
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() { node.apply(entries[300:]) })
	for range 5 {
		require.Equal(t, builder.Findings{MissingCount: 1, StaleCount: 2}, node.verify())
	}
}
