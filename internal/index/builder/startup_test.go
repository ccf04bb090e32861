package builder_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/builder"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
	"github.com/lagbound/lagbound/test/testtier"
)

func TestPreloadedIndexIsUsedOrFreed(t *testing.T) {
	fs := vfs.NewMem()
	node := startNode(t, fs)
	defer node.close()
	node.apply(machinetest.GenerateLog(t, 3, 100, 500))
	node.waitUntilIndexed()
	require.NoError(t, node.builder.SaveCheckpoint(t.Context()))
	budget := memory.NewBudget("index", 64<<20)
	config := builder.Config{
		FS: fs, CheckpointPath: checkpointPath, Store: node.store, Logger: slog.New(slog.DiscardHandler), CatchUpWorkers: 4,
		Index: index.Config{Schema: machinetest.Schema, Budget: budget, Workers: 1},
	}
	builder.StartPreload(config).Close()
	require.Zero(t, budget.Used())

	// The builder's own attempt to read the file would log a warning.
	var log bytes.Buffer
	config.Preload = builder.StartPreload(config)
	config.CheckpointPath, config.Logger = "/store", slog.New(slog.NewTextHandler(&log,
		&slog.HandlerOptions{Level: slog.LevelWarn}))
	restarted := builder.New(config)
	feed := restarted.Attach(node.state)
	restarted.Start()
	require.Eventually(t, func() bool { return feed.GetProgress().Ready }, waitTimeout, time.Millisecond)
	require.Equal(t, node.builder.GetIndexStats().RowCount, restarted.GetIndexStats().RowCount)
	restarted.Close()
	require.Empty(t, log.String())
	config.Preload.Close()
	require.Zero(t, budget.Used())
}

func TestRestartReplaysABacklogOfSeveralLargeBatches(t *testing.T) {
	testtier.RequireIntegration(t)
	const budgetBytes, largestBatchChanges = 384 << 20, 16384
	fs := vfs.NewMem()
	node := startNode(t, fs)
	entries := machinetest.GenerateLog(t, 5, 6000, 5000)
	node.apply(entries[:100])
	node.waitUntilIndexed()
	require.NoError(t, node.builder.SaveCheckpoint(t.Context()))
	savedSequence := node.state.Sequence
	node.apply(entries[100:])
	require.NoError(t, node.store.Flush())
	node.close()

	node = startNodeWithBudget(t, fs, builder.Retention{}, budgetBytes)
	defer node.close()
	require.Greater(t, node.state.Sequence-savedSequence, uint64(2*largestBatchChanges))
	node.requireConsistent()
}

func TestReplicaThatNeverCatchesUpDoesNotDeferSweeps(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const recordCount = 2000
	node := startNode(t, vfs.NewMem())
	defer node.close()
	var puts []record.Operation
	for number := range recordCount {
		put := machinetest.NewOperation(record.Put, fmt.Sprint(number))
		put.Embedding = put.Embedding.AppendValues([]float32{100, float32(number % 50), float32(number / 50), 0, 0, 0, 0, 0})
		puts = append(puts, put)
	}
	node.applyInBatches(puts)
	node.restartBuilder(builder.Config{
		FS: vfs.NewMem(), CheckpointInterval: time.Hour, IsCaughtUp: func() bool { return false },
	})
	node.applyInBatches(newDeletes(0, recordCount/20))
	node.waitUntilIndexed()
	require.Eventually(t, func() bool { return node.builder.GetIndexStats().TombstoneCount == 0 }, waitTimeout, time.Millisecond)
}
