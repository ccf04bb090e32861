package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
)

func truncateExcessChanges(t testing.TB, destination *Store, maxBytes uint64) {
	excess, err := destination.ListExcessChanges(maxBytes)
	require.NoError(t, err)
	require.NoError(t, destination.DeleteGarbage(func(state *ShardState) uint64 {
		return min(excess[state.ID], getTruncationPoint(state))
	}))
}

func measureChangeSegments(source *Store) (byteCount uint64) {
	for _, segment := range source.listChangeSegments() {
		byteCount += segment.Size
	}
	return byteCount
}

func TestRetainedSegmentsAreBoundedAcrossRestarts(t *testing.T) {
	const maxBytes, stepCount = 20 * testSegmentBytes, 300
	fs, ranges := vfs.NewMem(), record.FullRange.Divide(2)
	histories := []*shardHistory{newShardHistory(1, 1, ranges[0]), newShardHistory(1, 2, ranges[1])}
	for round := range uint64(6) {
		opened := openTestStore(t, fs)
		for index := round * stepCount; index < (round+1)*stepCount; index++ {
			for _, history := range histories {
				history.commitSteps(t, opened, index, index+1)
			}
		}
		require.NoError(t, errors.Join(opened.Flush(), opened.Close()))
		opened = openTestStore(t, fs)
		truncateExcessChanges(t, opened, maxBytes)
		// The cleaner may still append to the last segment.
		require.InDelta(t, maxBytes, measureChangeSegments(opened), 3*testSegmentBytes)
		waitUntilLogIsBelow(t, opened, maxBytes+12*testSegmentBytes)
		for _, history := range histories {
			require.Equal(t, (round+1)*stepCount, history.checkStore(t, opened))
		}
		require.NoError(t, opened.Close())
	}
}
