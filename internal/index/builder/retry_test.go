package builder_test

import (
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/builder"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
	"github.com/lagbound/lagbound/internal/storage/store"
	"github.com/lagbound/lagbound/test/testtier"
)

// Each attempt on a nearly full disk takes the space that the cleaner needs.
func TestFailedCheckpointIsRetriedAfterTheInterval(t *testing.T) {
	const interval = 300 * time.Millisecond
	node := startNode(t, vfs.NewMem())
	defer node.close()
	node.apply(machinetest.GenerateLog(t, 3, 100, 500))
	node.waitUntilIndexed()
	attemptTimes := make(chan time.Time, 2)
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpCreate || !strings.HasPrefix(operation.Path, checkpointPath) {
			return nil
		}
		select {
		case attemptTimes <- time.Now():
		default:
		}
		return errorfs.ErrInjected
	}))
	// A slow rebuild makes the checkpoint urgent.
	defer failpoint.SetHook(func(name string) {
		if name == "builder/after-reconcile" {
			time.Sleep(interval)
		}
	})()
	failing := builder.New(builder.Config{
		FS: fs, CheckpointPath: checkpointPath, Store: node.store, Logger: slog.New(slog.DiscardHandler),
		CheckpointInterval: interval,
		Index:              index.Config{Schema: machinetest.Schema, Budget: memory.NewBudget("index", 64<<20), Workers: 1},
	})
	failing.Attach(node.state)
	failing.Start()
	defer failing.Close()
	require.Eventually(t, func() bool { return len(attemptTimes) == 2 }, waitTimeout, time.Millisecond)
	first, second := <-attemptTimes, <-attemptTimes
	require.GreaterOrEqual(t, second.Sub(first), interval)
}

// restartBuilder replaces the node's builder. It sets the fields of config that every test has alike.
func (n *testNode) restartBuilder(config builder.Config) {
	n.builder.Close()
	config.CheckpointPath, config.Store, config.Logger = checkpointPath, n.store, newErrorLogger(n.t)
	config.Index = index.Config{Schema: machinetest.Schema, Budget: memory.NewBudget("index", 64<<20), Workers: 1}
	n.builder = builder.New(config)
	n.feeds[0] = n.builder.Attach(n.state)
	n.builder.Start()
	n.waitUntilIndexed()
}

func (n *testNode) hasChangesAfter(sequence uint64) bool {
	return !errors.Is(n.store.WithView(func(view *store.View) error {
		_, err := view.ScanChanges(n.state, sequence, func(*store.Change) bool { return false })
		return err
	}), store.ErrChangesMissing)
}

func TestFailingCheckpointsDoNotRetainTheChangeLog(t *testing.T) {
	fs, entries := vfs.NewMem(), machinetest.GenerateLog(t, 3, 200, 500)
	node := startNode(t, fs)
	defer node.close()
	node.apply(entries[:100])
	node.waitUntilIndexed()
	require.NoError(t, node.builder.SaveCheckpoint(t.Context()))
	savedSequence := node.state.Sequence

	var failureCount atomic.Int64
	node.restartBuilder(builder.Config{
		CheckpointInterval: 50 * time.Millisecond,
		FS: errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind != errorfs.OpCreate {
				return nil
			}
			failureCount.Add(1)
			return errorfs.ErrInjected
		})),
	})
	node.apply(entries[100:])
	require.Eventually(t, func() bool { return !node.hasChangesAfter(savedSequence) }, waitTimeout, time.Millisecond)
	require.Positive(t, failureCount.Load())

	node.restartBuilder(builder.Config{FS: fs, CheckpointInterval: time.Hour})
	node.requireConsistent()
}

// B976
func TestCheckpointWithoutSpaceReleasesTheChangeLogAtOnce(t *testing.T) {
	fs, entries := vfs.NewMem(), machinetest.GenerateLog(t, 3, 200, 500)
	node := startNode(t, fs)
	defer node.close()
	node.apply(entries[:100])
	node.waitUntilIndexed()
	require.NoError(t, node.builder.SaveCheckpoint(t.Context()))
	savedSequence := node.state.Sequence

	isIndexed, isDone := make(chan struct{}), make(chan struct{})
	defer close(isDone)
	var hasFailed atomic.Bool
	node.restartBuilder(builder.Config{
		CheckpointInterval: 50 * time.Millisecond,
		FS: errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind != errorfs.OpCreate {
				return nil
			}
			// The first attempt fails once the index has the later changes, and the second outlasts the test.
			release := isIndexed
			if hasFailed.Swap(true) {
				release = isDone
			}
			select {
			case <-release:
			case <-isDone:
			}
			return syscall.ENOSPC
		})),
	})
	node.apply(entries[100:])
	node.waitUntilIndexed()
	close(isIndexed)
	require.Eventually(t, func() bool { return !node.hasChangesAfter(savedSequence) }, waitTimeout, time.Millisecond)
}

func TestFullIndexDoesNotRetainTheChangeLog(t *testing.T) {
	testtier.RequireIntegration(t)
	fs, puts := vfs.NewMem(), newKeywordPuts(20_000)
	node := startNode(t, fs)
	node.applyInBatches(puts)
	node.waitUntilIndexed()
	require.NoError(t, node.builder.SaveCheckpoint(t.Context()))
	node.close()

	node = startNodeWithBudget(t, fs, builder.Retention{}, 4<<20)
	defer node.close()
	require.Eventually(t, func() bool { return node.feeds[0].GetProgress().IndexFull }, waitTimeout, time.Millisecond)
	sequence := node.state.Sequence
	node.applyInBatches(puts[:1000])
	require.Eventually(t, func() bool {
		return node.builder.SaveCheckpoint(t.Context()) == nil && !node.hasChangesAfter(sequence)
	}, waitTimeout, 100*time.Millisecond)
}
