package store

import (
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
)

func TestCommitDoesNotCopyTheStatesOfAllShards(t *testing.T) {
	const shardCount, maxBytesPerCommit = 1024, 24 << 10
	opened := openTestStore(t, vfs.NewMem())
	defer opened.Close()
	ranges := record.FullRange.Divide(shardCount)
	commitToEachShard := func(appliedIndex uint64) {
		for i, keyRange := range ranges {
			batch, state := opened.NewBatch(), NewShardState(uint64(i+1), keyRange)
			state.AppliedIndex = appliedIndex
			batch.SetState(state)
			require.NoError(t, batch.Commit())
		}
	}
	commitToEachShard(1)
	view := opened.NewView()
	defer view.Close()

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	commitToEachShard(2)
	runtime.ReadMemStats(&after)
	require.Less(t, (after.TotalAlloc-before.TotalAlloc)/shardCount, uint64(maxBytesPerCommit))

	states, err := view.ListStates()
	require.NoError(t, err)
	require.Len(t, states, shardCount)
	for i, state := range states {
		require.EqualValues(t, i+1, state.ID)
		require.EqualValues(t, 1, state.AppliedIndex, "the view precedes the second commits")
	}
}
