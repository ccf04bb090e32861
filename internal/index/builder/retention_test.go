package builder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/storage/store"
)

func TestRetentionEndsAfterItsDuration(t *testing.T) {
	const secondCount, changesPerSecond, expectedSeconds = 2000, 100, 600
	history := logHistory{retention: Retention{Duration: expectedSeconds * time.Second}}
	for second := range int64(secondCount) {
		state := &store.ShardState{Range: record.FullRange, Sequence: uint64(second * changesPerSecond)}
		history.advance(time.Unix(second, 0), []*store.ShardState{state})
		require.LessOrEqual(t, len(history.samples), 4*samplesPerRetention)
	}
	// The half of a later split has the history of the whole.
	half := &store.ShardState{Range: record.FullRange.Divide(2)[1]}
	retainedSeconds := secondCount - 1 - int(history.getExpiredSequence(half))/changesPerSecond
	require.GreaterOrEqual(t, retainedSeconds, expectedSeconds)
	require.LessOrEqual(t, retainedSeconds, expectedSeconds+expectedSeconds/32)
}

func TestChangesOutlastAnOutageOrAPause(t *testing.T) {
	const retentionSeconds, outageEnd = 600, 1000
	for _, isPaused := range []bool{false, true} {
		history, halves := logHistory{retention: Retention{Duration: retentionSeconds * time.Second}}, record.FullRange.Divide(2)
		states := []*store.ShardState{{Range: halves[0], Sequence: 7}, {Range: halves[1], Sequence: 9}}
		history.advance(time.Unix(0, 0), states)
		for second := int64(1); second < outageEnd && !isPaused; second++ {
			history.advance(time.Unix(second, 0), states, states[0])
		}
		require.Equal(t, !isPaused, history.getExpiredSequence(states[1]) == 9)
		second := int64(outageEnd)
		for ; !history.advance(time.Unix(second, 0), states); second++ {
			require.Zero(t, history.getExpiredSequence(states[0]))
			require.LessOrEqual(t, second, int64(outageEnd+retentionSeconds))
		}
		require.InDelta(t, outageEnd+retentionSeconds, second, maxSampleInterval.Seconds())
		require.EqualValues(t, 7, history.getExpiredSequence(states[0]))
	}
}
