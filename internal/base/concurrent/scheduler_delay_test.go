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
