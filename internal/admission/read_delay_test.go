package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayMeterWeighsWaitsByTheirTime(t *testing.T) {
	var meter DelayMeter
	now := testStart
	for range 1000 {
		now = now.Add(8 * time.Millisecond)
		meter.Record(now, 4*time.Millisecond)
	}
	require.InEpsilon(t, 2*time.Millisecond, meter.GetDelay(now), 0.05)
	meter.Record(now, time.Minute)
	require.Less(t, meter.GetDelay(now.Add(3*delayHorizon)), targetReadDelay)
}

// newContendedSimulation has a follower whose reads wait targetReadDelay at rate.
func newContendedSimulation(rate float64) *simulation {
	s := newSimulation(100_000, 100_000, 100_000)
	s.replicas[2].contendedRate = rate
	return s
}

func TestBurstIsLimitedByTheReadDelayOfAFollower(t *testing.T) {
	s := newContendedSimulation(80_000)
	require.InDelta(t, 60_000, s.offer(60_000, 5*time.Second, false), 1)
	s.offer(600_000, 10*time.Second, false)
	require.InEpsilon(t, 80_000, s.offer(600_000, 20*time.Second, false), 0.03)
	s.foregroundRefusalCount = 0
	s.offer(60_000, 5*time.Second, false)
	require.Zero(t, s.foregroundRefusalCount)
	require.True(t, s.queue.IsEmpty())
}

func TestBurstWithinTheDrainRateIsAdmittedWholeDespiteReadDelay(t *testing.T) {
	s := newContendedSimulation(40_000)
	s.offer(30_000, 5*time.Second, false)
	require.InDelta(t, 90_000, s.offer(90_000, time.Minute, false), 1)
}

func TestRefusalsEndAfterABurstAlthoughReadsStillWait(t *testing.T) {
	for _, contendedRate := range []float64{60_000, 1_000} {
		s := newContendedSimulation(contendedRate)
		s.offer(300_000, 20*time.Second, false)
		s.offer(80_000, 2*time.Second, false)
		require.InDelta(t, 80_000, s.offer(80_000, 10*time.Second, false), 1, "contendedRate %v", contendedRate)
	}
}

func TestReadDelayAtMostDoublesTheRefusalsOfASlightOverload(t *testing.T) {
	s := newContendedSimulation(1_000)
	s.offer(40_000, time.Minute, false)
	s.offer(300_000, 2*time.Second, false)
	s.offer(110_000, 5*time.Second, false)
	require.Greater(t, s.offer(110_000, time.Minute, false), 88_000.0)
}

func TestStallsCauseNoRefusalsWithinTheDrainRate(t *testing.T) {
	s := newContendedSimulation(1_000)
	s.offer(30_000, time.Minute, false)
	for range 60 {
		s.controller.RecordOverload(s.now)
		s.offer(90_000, 500*time.Millisecond, false)
	}
	require.Zero(t, s.foregroundRefusalCount)
	require.Greater(t, s.offer(90_000, 10*time.Second, false), 89_999.0)
}

func TestReadDelayDoesNotBlockWrites(t *testing.T) {
	require.Greater(t, newContendedSimulation(1_000).offer(300_000, time.Minute, false), 50_000.0)
}

func TestElasticWorkGetsOnlyTheRateThatOtherWritesLeave(t *testing.T) {
	s := newContendedSimulation(70_000)
	s.offer(300_000, 20*time.Second, false)
	s.offer(0, maxWait, false)
	s.foregroundRate, s.foregroundRefusalCount, s.maxForegroundWait = 40_000, 0, 0
	require.Greater(t, s.offer(300_000, 20*time.Second, true), 60_000.0)
	require.Zero(t, s.foregroundRefusalCount)
	require.LessOrEqual(t, s.maxForegroundWait, 2*testStep)
}

func TestBulkDeletesYieldToWaitingReadsOnAnyReplica(t *testing.T) {
	for name, test := range map[string]struct {
		follower Report
		expected time.Duration
	}{
		"half of the maximum": {Report{ApplyDelay: maxBulkDeleteReadDelay / 2}, 100 * time.Millisecond},
		"queued scans":        {Report{ScanDelay: maxBulkDeleteReadDelay}, maxWait},
		"slow machine":        {Report{ScanDelay: maxBulkDeleteReadDelay, IsSlowMachine: true}, 0},
		"outdated report":     {Report{ScanDelay: maxBulkDeleteReadDelay, Age: minorityReportLifetime}, 0},
	} {
		healthy := Report{Serving: true, Window: 1 << 30, DrainRate: 100_000}
		test.follower.Serving, test.follower.Window = true, healthy.Window-1
		controller := newController(healthy, healthy, test.follower)
		bulkDelete := Request{Cost: Cost{Weight: 2500}, HasDelete: true, IsDeleteOnly: true}
		require.Equal(t, Admit, controller.Decide(testStart, LeaderState{}, bulkDelete).Action, name)
		require.Equal(t, test.expected, controller.Decide(testStart, LeaderState{}, bulkDelete).Delay, name)
	}
}

func TestBurstGetsAtLeastThePrecedingRateIfReadsWaitForAnotherCause(t *testing.T) {
	s := newContendedSimulation(1_000)
	require.InDelta(t, 70_000, s.offer(70_000, time.Minute, false), 1)
	s.offer(210_000, 20*time.Second, false)
	rate := s.offer(210_000, 20*time.Second, false)
	require.GreaterOrEqual(t, rate, 70_000.0)
	require.Less(t, rate, 80_000.0)
}
