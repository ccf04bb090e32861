package builder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/record"
	"github.com/lagbound/lagbound/internal/store"
)

func TestRetentionEndsByTimeSizeOrLowDisk(t *testing.T) {
	const secondCount, changesPerSecond = 2000, 100
	for name, test := range map[string]struct {
		maxSeconds, expectedSeconds int64
		isDiskLow                   bool
	}{
		"time": {maxSeconds: 10_000, expectedSeconds: 600}, "size": {maxSeconds: 200, expectedSeconds: 200}, "low disk": {maxSeconds: 10_000, isDiskLow: true},
	} {
		t.Run(name, func(t *testing.T) {
			history := logHistory{retention: Retention{Duration: 600 * time.Second, MaxBytes: test.maxSeconds * changesPerSecond * changeHeaderBytes}}
			for second := range int64(secondCount) {
				state := &store.ShardState{Range: record.FullRange, Sequence: uint64(second * changesPerSecond)}
				history.advance(time.Unix(second, 0), []*store.ShardState{state}, test.isDiskLow)
				require.LessOrEqual(t, len(history.samples), 4*samplesPerRetention)
			}
			// The half of a later split has the history of the whole.
			half := &store.ShardState{Range: record.FullRange.Divide(2)[1]}
			retainedSeconds := secondCount - 1 - int64(history.getExpiredSequence(half))/changesPerSecond
			require.InDelta(t, test.expectedSeconds, retainedSeconds, float64(test.expectedSeconds)/32)
			if name == "time" {
				require.GreaterOrEqual(t, retainedSeconds, test.expectedSeconds)
			}
		})
	}
}
