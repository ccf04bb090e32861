package callstart

import (
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/apierror"
)

// sendAttempt reports whether node accepts an attempt, and records the time of a refusal.
func sendAttempt(t *testing.T, readings *Readings, node *clock, startedAt time.Time) bool {
	err := node.checkHeader([]string{readings.FormatHeader(startedAt)})
	if err != nil {
		require.Equal(t, node.id, readings.RecordTime(apierror.From(err, apierror.OutcomeUnknown).NodeTime))
	}
	return err == nil
}

func TestCallIsAcceptedOnlyUntilMaxAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var readings Readings
		node, startedAt := newClock(), time.Now()
		require.NoError(t, node.checkHeader(nil))
		require.False(t, sendAttempt(t, &readings, node, startedAt))
		header := []string{readings.FormatHeader(startedAt)}
		require.Error(t, newClock().checkHeader(header), "another node, or a restarted one")
		time.Sleep(5 * time.Minute)
		require.NoError(t, node.checkHeader(header))
		restarted := newClock()
		require.False(t, sendAttempt(t, &readings, restarted, startedAt))
		require.True(t, sendAttempt(t, &readings, restarted, startedAt))

		time.Sleep(16 * time.Second)
		require.Error(t, node.checkHeader(header))
		for range 2 {
			require.False(t, sendAttempt(t, &readings, node, startedAt), "a new reading must not extend the call")
		}
		for _, milliseconds := range []int64{math.MinInt64, math.MaxInt64} {
			require.Error(t, node.checkHeader([]string{formatTime(node.id, milliseconds)}))
		}
	})
}

func TestOneRefusalCorrectsAnyClockDifference(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var readings Readings
		node := newClock()
		for _, step := range []time.Duration{0, 24 * time.Hour, -time.Hour} {
			node.elapsed += step
			require.False(t, sendAttempt(t, &readings, node, time.Now()))
			time.Sleep(time.Hour)
			require.True(t, sendAttempt(t, &readings, node, time.Now()))
		}
	})
}

func TestReadingsOfEndedProcessesAreRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var readings Readings
		for range 2 * maxReadingCount {
			readings.RecordTime(formatTime(newClock().id, (1000 * 24 * time.Hour).Milliseconds()))
		}
		require.Less(t, len(readings.FormatHeader(time.Now())), 3<<10)
		time.Sleep(readingTTL + time.Second)
		readings.RecordTime(formatTime(newClock().id, 0))
		require.Len(t, strings.Split(readings.FormatHeader(time.Now()), ","), 1)
	})
}
