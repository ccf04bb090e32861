package builder_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
)

// The checkpoint's watermark is below the store's sequence, so only its stamp reveals the mismatch.
func TestCheckpointOfAnotherHistoryIsRebuilt(t *testing.T) {
	otherFS, fs := vfs.NewMem(), vfs.NewMem()
	other := startNode(t, otherFS)
	other.apply(machinetest.GenerateLog(t, 1, 100, 2500))
	other.waitUntilIndexed()
	require.NoError(t, other.builder.SaveCheckpoint(t.Context()))
	other.close()

	node := startNode(t, fs)
	node.apply(machinetest.GenerateLog(t, 2, 150, 2500))
	require.Greater(t, node.state.Sequence, other.state.Sequence)
	require.NoError(t, node.store.Flush())
	node.close()

	require.NoError(t, vfs.CopyAcrossFS(otherFS, checkpointPath, fs, checkpointPath))
	node = startNode(t, fs)
	defer node.close()
	node.requireConsistent()
}
