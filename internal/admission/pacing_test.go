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
	controller.Decide(now, LeaderState{}, Request{Cost: Cost{Weight: ComputeWeight(true, false, 0)}, HasDelete: true, IsDeleteOnly: true})
	require.Equal(t, paced, sendDeletes(time.Time{}))
	require.Equal(t, unpaced, sendDeletes(time.Time{}))

	bulkDelete.Waited = maxWait
	require.Equal(t, unpaced, sendDeletes(now))
}

func TestPacedWritesAreDelayedByTheirWeightUntilMaxPaceDelay(t *testing.T) {
	controller := newController(Report{Serving: true, Window: 100_000, DrainRate: 100_000})
	// The remaining weight of 30,000 over paceHorizon allows one request every 25 ms, less paceBurst once.
	leader, request := LeaderState{AppliedWeight: 70_000}, Request{Cost: Cost{Weight: 2500}}
	for _, expectedMilliseconds := range []int64{0, 15, 40, 65, 90} {
		decision := controller.Decide(testStart, leader, request)
		require.Equal(t, Admit, decision.Action)
		require.Equal(t, expectedMilliseconds, decision.Delay.Milliseconds())
	}
	require.Equal(t, newRefusal(IndexLag, minRetryDelay), controller.Decide(testStart, leader, request))
}
