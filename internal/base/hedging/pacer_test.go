package hedging

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHedgedShareFollowsTheAllowedOneAtAnyLatency(t *testing.T) {
	const callCount = 50_000
	for _, share := range []float64{0.02, 0.3} {
		for _, mean := range []time.Duration{3 * time.Millisecond, time.Second} {
			var pacer Pacer
			random, hedgeCount := rand.New(rand.NewPCG(1, 2)), 0
			for range callCount {
				duration := time.Duration(random.ExpFloat64() * float64(mean))
				if pacer.RecordCalls(1, share); duration > pacer.GetDelay(pacer.GetTypicalDuration()) {
					pacer.RecordHedge()
					hedgeCount++
				}
				pacer.RecordDuration(duration)
			}
			require.InEpsilon(t, share, float64(hedgeCount)/callCount, 0.2, "mean %s", mean)
		}
	}
}

func TestDelayReturnsToItsMinimumAfterABurstOfHedges(t *testing.T) {
	var pacer Pacer
	minimum := pacer.GetDelay(time.Second)
	for range 100_000 {
		pacer.RecordHedge()
	}
	require.Equal(t, minimum<<maxDoublingCount, pacer.GetDelay(time.Second))
	pacer.RecordCalls(10*maxDoublingCount*hedgesPerDoubling, 0.1)
	require.Equal(t, minimum, pacer.GetDelay(time.Second))
}
