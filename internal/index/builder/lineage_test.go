package builder_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
	"github.com/lagbound/lagbound/internal/storage/store"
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

func TestCheckpointOfADivergedReplicaDoesNotOutliveItsRecords(t *testing.T) {
	leader := startNode(t, vfs.NewMem())
	defer leader.close()
	leader.apply(machinetest.GenerateLog(t, 1, 60, 2500))
	snapshot, err := leader.store.OpenSnapshot(leader.state.ID)
	require.NoError(t, err)
	var stream bytes.Buffer
	require.NoError(t, errors.Join(snapshot.Encode(&stream), snapshot.Close()))

	for _, savesAgain := range []bool{false, true} {
		fs := vfs.NewMem()
		node := startNode(t, fs)
		node.apply(machinetest.GenerateLog(t, 2, 30, 2500))
		node.waitUntilIndexed()
		require.NoError(t, errors.Join(node.builder.SaveCheckpoint(t.Context()), node.store.SetDiverged(node.state.ID, true)))
		require.NoError(t, node.feeds[0].DiscardCheckpointIfDiverged())
		if savesAgain {
			require.NoError(t, node.builder.SaveCheckpoint(t.Context()))
		}
		staged, err := node.store.StageSnapshot(bytes.NewReader(stream.Bytes()), func(*store.ShardState, uint64) error {
			return nil
		})
		require.NoError(t, err)
		require.NoError(t, staged.Install())
		node.close()

		node = startNode(t, fs)
		node.requireConsistent()
		node.close()
	}
}
