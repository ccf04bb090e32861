package dataservice

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyFrequentCacheMissesStartPreloading(t *testing.T) {
	var tracker cacheMissTracker
	recordReads := func(readsPerMiss int) {
		for i := range 1000 {
			tracker.recordRead(i%readsPerMiss == 0)
		}
	}
	recordReads(3)
	require.True(t, tracker.areFrequent())
	recordReads(10)
	require.False(t, tracker.areFrequent())
}

func TestPreloadedReadReturnsTheSameRecords(t *testing.T) {
	f := startSplitFixture(t)
	f.service.cacheMisses.score.Store(maxMissScore)
	count, isAnswered := f.countReadRecords(t.Context())
	require.True(t, isAnswered)
	require.Equal(t, upperRecordCount, count)
}
