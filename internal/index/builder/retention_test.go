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
