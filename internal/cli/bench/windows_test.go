package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newSteadyLog has a write and a search of 10 ms in every 100 ms, and a change at 20 s.
func newSteadyLog(duration time.Duration) *windowLog {
	log := &windowLog{transitions: []transition{{"kill", span{20 * time.Second, 23 * time.Second}}}}
	for offset := time.Duration(0); offset < duration; offset += 100 * time.Millisecond {
		for _, requestType := range []string{writeRequest, searchRequest} {
			log.requests = append(log.requests, requestSample{requestType, offset, 10 * time.Millisecond, Counts{Succeeded: 1}})
		}
	}
	return log
}

func TestWindowsCoverTheRun(t *testing.T) {
	burst := Burst{Factor: 3, Start: 48 * time.Second, Length: 4 * time.Second}
	var bounds [][2]float64
	for _, window := range newSteadyLog(time.Minute).computeWindows(10*time.Second, time.Minute, burst) {
		bounds = append(bounds, [2]float64{window.StartSecond, window.EndSecond})
		require.EqualValues(t, 10*(window.EndSecond-window.StartSecond), window.Writes.Succeeded)
	}
	require.Equal(t,
		[][2]float64{{0, 10}, {10, 20}, {20, 23}, {23, 33}, {33, 43}, {38, 48}, {48, 52}, {52, 57}, {57, 60}}, bounds)
}

func TestWindowsNameTheirMissedTargets(t *testing.T) {
	log := newSteadyLog(63 * time.Second)
	for range 5 {
		log.requests = append(log.requests,
			requestSample{searchRequest, 20*time.Second - time.Millisecond, time.Second, Counts{Succeeded: 1}},
			requestSample{writeRequest, 21 * time.Second, time.Second, Counts{Failed: 1}},
			requestSample{writeRequest, 24 * time.Second, 21 * time.Millisecond, Counts{Succeeded: 1}},
			requestSample{searchRequest, 24 * time.Second, 19 * time.Millisecond, Counts{Succeeded: 1}},
			requestSample{readRequest, 34 * time.Second, 0, Counts{Refused: 1}})
	}
	log.health = []healthSample{{44 * time.Second, 2500, 1}, {54 * time.Second, 2499, 0}}
	windows := log.computeWindows(10*time.Second, 63*time.Second, Burst{})
	evaluateWindows(windows, 5000)
	var missed [][]string
	for _, window := range windows {
		missed = append(missed, window.MissedTargets)
	}
	require.Equal(t, [][]string{nil, nil, nil, {"write-p99"}, {"unserved"}, {"lag", "ready"}, nil}, missed)
	require.Equal(t, Condition{"every window meets its targets", false, "1 of 4"}, newWindowCondition(windows))
}
