package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOverloadIsAdmittedEvenly(t *testing.T) {
	const rate = 100_000
	s := newSimulation(rate, rate, rate)
	s.offer(10*rate, 5*time.Second, false)
	countsByStep := map[time.Time]int{}
	startCount := len(s.admittedAt)
	require.Greater(t, s.offer(10*rate, 10*time.Second, false), 0.98*rate)
	for _, admittedAt := range s.admittedAt[startCount:] {
		countsByStep[admittedAt]++
		require.Less(t, float64(countsByStep[admittedAt]*testWeight), 1.5*rate*testStep.Seconds())
	}
}

func TestWritesAfterAStallAreNotPacedBelowHalfOfTheWindow(t *testing.T) {
	s := newSimulation(100_000, 100_000, 100_000)
	s.offer(70_000, time.Second, false)
	// Half a second of writes arrives in one step.
	require.Zero(t, s.sendStep(50*70_000, false))
}

func TestBulkDeletesAreDelayedOnlyBesideOtherRequests(t *testing.T) {
	const weight = 2500
	now := time.Unix(1000, 0)
	gate := Gate{Policy: NewPolicy([]Report{{Serving: true, Window: 1 << 30, DrainRate: 100_000}}, 1)}
	scheduleDeletes := func(lastRead time.Time) (delays []int64) {
		for range 8 {
			delays = append(delays, gate.ScheduleBulkDelete(now, lastRead, weight).Milliseconds())
			reason, _ := gate.Admit(now, Request{Weight: weight, IsDeleteOnly: true})
			require.Equal(t, Admitted, reason)
		}
		now = now.Add(foregroundIdleInterval)
		return delays
	}
	paced, unpaced := []int64{0, 100, 200, 300, 400, 500, 500, 500}, make([]int64, 8)
	require.Equal(t, unpaced, scheduleDeletes(time.Time{}))
	require.Equal(t, paced, scheduleDeletes(now))
	gate.Admit(now, Request{Weight: ComputeWeight(true, false, 0), IsDeleteOnly: true})
	require.Equal(t, paced, scheduleDeletes(time.Time{}))
	require.Equal(t, unpaced, scheduleDeletes(time.Time{}))
}
