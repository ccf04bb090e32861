package store

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
)

// A chunk that repeats a sequence drops the whole run that holds it. Recovery merges runs at
// other chunks than the commits did, so it can keep the start of a run whose segment was deleted.
func TestRecoveryKeepsNoRunInADeletedSegment(t *testing.T) {
	const repeatedSequence, checkpointSequence = 100, mergeIntervalCount + 50
	config := newTestConfig(t, vfs.NewMem())
	config.SegmentBytes = 1 << 20
	opened, err := Open(config)
	require.NoError(t, err)
	state := NewShardState(1, record.FullRange)
	commitChanges := func(first, last uint64) {
		for sequence := first; sequence <= last; sequence++ {
			var changes ChangeWriter
			changes.Append(&Change{Sequence: sequence, Version: sequence})
			state.Sequence = sequence
			batch := opened.NewBatch()
			batch.AppendChanges(state.ID, &changes)
			batch.SetState(state)
			require.NoError(t, batch.Commit())
		}
	}

	// The checkpoint omits the truncated chunks, so recovery reaches the merge 10 chunks later.
	commitChanges(1, checkpointSequence)
	require.NoError(t, opened.DeleteGarbage(func(*ShardState) uint64 { return 10 }))
	for range minReplaySegmentCount {
		fillMainSegment(t, opened)
	}
	require.Eventually(t, func() bool { return opened.maintenance.checkpointBytes.Load() > 0 }, waitTimeout, time.Millisecond)
	commitChanges(checkpointSequence+1, 2*mergeIntervalCount+1)
	commitChanges(repeatedSequence, repeatedSequence)
	require.Eventually(t, func() bool { return opened.log.ListSegments()[0].Number > 1 }, waitTimeout, time.Millisecond)
	require.NoError(t, errors.Join(opened.Flush(), opened.Close()))

	opened, err = Open(config)
	require.NoError(t, err)
	defer opened.Close()
	require.NoError(t, opened.WithView(func(view *View) error {
		checkChanges(t, view, state)
		_, err := view.ScanChanges(state, repeatedSequence/2, func(*Change) bool { return true })
		require.ErrorIs(t, err, ErrChangesMissing)
		return nil
	}))
	snapshot, err := opened.OpenSnapshot(state.ID)
	require.NoError(t, err)
	require.NoError(t, errors.Join(snapshot.Encode(io.Discard, LogOrder), snapshot.Close()))
}
