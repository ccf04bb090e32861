package concurrent

import (
	"math"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSchedulerDelayCoversOnlyTheLastInterval(t *testing.T) {
	var delay SchedulerDelay
	for _, reading := range []struct {
		counts   []uint64
		expected time.Duration
	}{
		{[]uint64{0, 900, 100}, time.Second},
		{[]uint64{0, 1895, 105}, time.Millisecond},
		{[]uint64{0, 1895, 105}, 0},
		{[]uint64{10, 1895, 105}, 0},
	} {
		delay.addReading(&metrics.Float64Histogram{
			Counts: reading.counts, Buckets: []float64{math.Inf(-1), 0.001, 1, math.Inf(1)},
		})
		require.Equal(t, reading.expected, delay.p99, "counts %v", reading.counts)
	}
}

func TestSchedulerDelayHasTheMeanOfTheLastInterval(t *testing.T) {
	var delay SchedulerDelay
	for _, counts := range [][]uint64{{0, 0, 100}, {2, 1, 101}} {
		delay.addReading(&metrics.Float64Histogram{Counts: counts, Buckets: []float64{math.Inf(-1), 1, 3, math.Inf(1)}})
	}
	require.Equal(t, time.Second, delay.mean)
}
