package dataservice

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDemandIntervalFollowsTheDurationOfABatch(t *testing.T) {
	var (
		pace demandPace
		now  time.Duration
	)
	countRounds := func(batchTime time.Duration) (roundCount int) {
		for end := now + 10*time.Second; now < end; now += pace.getInterval() {
			pace.recordRound(uint64(now / batchTime))
			roundCount++
		}
		return roundCount
	}
	require.InDelta(t, 200, countRounds(time.Second), 50)
	require.InDelta(t, 330, countRounds(120*time.Millisecond), 70)
	require.InDelta(t, 1000, countRounds(15*time.Millisecond), 100)
}
