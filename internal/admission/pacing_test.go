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

func TestWindowThatOneReportFreesIsReleasedGradually(t *testing.T) {
	const drainRate, window, turnWeight = 100_000, 150_000, 30_000
	leader := LeaderState{AppliedWeight: window, ApplyRate: 1e9}
	controller := newController(Report{
		Serving: true, IndexedWeight: turnWeight, Window: window, DrainRate: drainRate, Memory: unlimitedMemory,
	})
	request, now := Request{Cost: Cost{Weight: testWeight}}, testStart
	admitUntil := func(end time.Time) uint64 {
		for !now.After(end) {
			decision := controller.Decide(now, leader, request)
			if now = now.Add(decision.Delay); decision.Action == Admit {
				leader.AppliedWeight += request.Weight
			}
		}
		return leader.AppliedWeight - window
	}
	require.Less(t, admitUntil(testStart), uint64(turnWeight/10))
	require.Greater(t, admitUntil(testStart.Add(time.Second)), uint64(turnWeight*9/10))
}

func TestBulkDeletesAreDelayedOnlyBesideOtherRequests(t *testing.T) {
	now := testStart
	controller := newController(Report{Serving: true, Window: 1 << 30, DrainRate: 100_000})
	bulkDelete := Request{Cost: Cost{Weight: 2500}, HasDelete: true, IsDeleteOnly: true}
	sendDeletes := func(lastRead time.Time) (delays []int64) {
		for range 4 {
			decision := controller.Decide(now, LeaderState{LastRead: lastRead}, bulkDelete)
			delays, now = append(delays, decision.Delay.Milliseconds()), now.Add(decision.Delay)
			if decision.Action == Wait {
				decision = controller.Decide(now, LeaderState{LastRead: lastRead}, bulkDelete)
			}
			require.Equal(t, Admit, decision.Action)
		}
		now = now.Add(IdleInterval)
		return delays
	}
	paced, unpaced := []int64{0, 50, 50, 50}, make([]int64, 4)
	require.Equal(t, unpaced, sendDeletes(time.Time{}))
	require.Equal(t, paced, sendDeletes(now))
	controller.Decide(now, LeaderState{}, Request{
		Cost: Cost{Weight: ComputeWeight(true, false, 0)}, HasDelete: true, IsDeleteOnly: true,
	})
	require.Equal(t, paced, sendDeletes(time.Time{}))
	require.Equal(t, unpaced, sendDeletes(time.Time{}))

	bulkDelete.Waited = maxWait
	require.Equal(t, unpaced, sendDeletes(now))
}
