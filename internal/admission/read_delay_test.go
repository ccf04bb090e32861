package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/test/testtier"
)

// getReadDelay returns that of a replica whose reads wait targetReadDelay at contendedRate, or 0 if that is 0.
func (s *simulation) getReadDelay(contendedRate float64) time.Duration {
	if contendedRate == 0 {
		return 0
	}
	first, _ := slices.BinarySearchFunc(s.admittedAt, s.now.Add(-delayHorizon), time.Time.Compare)
	end, _ := slices.BinarySearchFunc(s.admittedAt, s.now, time.Time.Compare)
	load := float64((end-first)*testWeight) / delayHorizon.Seconds() / contendedRate
	return time.Duration(float64(targetReadDelay) * load * load)
}

// newContendedSimulation has two followers whose reads wait targetReadDelay at rate.
func newContendedSimulation(rate float64) *simulation {
	s := newSimulation(100_000, 100_000, 100_000)
	s.replicas[1].contendedRate, s.replicas[2].contendedRate = rate, rate
	return s
}

func TestBurstIsLimitedByTheReadDelayOfAMajority(t *testing.T) {
	testtier.RequireIntegration(t)
	for _, burstRate := range []float64{100_000, 180_000, 600_000} {
		s := newContendedSimulation(80_000)
		require.InDelta(t, 60_000, s.offer(60_000, 5*time.Second, false), 1)
		s.offer(burstRate, 10*time.Second, false)
		require.InEpsilon(t, 80_000, s.offer(burstRate, 20*time.Second, false), 0.03, "burstRate %v", burstRate)
		burstEnd := s.now
		s.offer(60_000, 5*time.Second, false)
		require.Less(t, s.lastRefusedArrival, burstEnd, "burstRate %v", burstRate)
		require.True(t, s.queue.IsEmpty())
		require.Zero(t, s.controller.readDelay.rate)
	}
}

func TestReadDelayIsNearItsTargetWithinTwoSecondsOfABurst(t *testing.T) {
	s := newContendedSimulation(55_000)
	s.offer(30_000, 20*time.Second, false)
	s.offer(300_000, 2*time.Second, false)
	for range 100 {
		s.offer(300_000, 100*time.Millisecond, false)
		require.Less(t, s.getReadDelay(55_000), targetReadDelay*3/2)
	}
}

func TestBurstThatLeavesReadsTheirProcessorsIsAdmittedWhole(t *testing.T) {
	s := newContendedSimulation(95_000)
	s.offer(30_000, 5*time.Second, false)
	require.InDelta(t, 90_000, s.offer(90_000, time.Minute, false), 1)
	require.LessOrEqual(t, s.maxForegroundWait, testStep)
}

// H469.
func TestReadDelayOfAMinorityLimitsNoWrite(t *testing.T) {
	s := newSimulation(100_000, 100_000, 100_000)
	s.replicas[2].contendedRate = 1_000
	s.offer(30_000, 5*time.Second, false)
	require.InDelta(t, 90_000, s.offer(90_000, 30*time.Second, false), 1)
	require.LessOrEqual(t, s.maxForegroundWait, testStep)
	require.Greater(t, s.offer(300_000, 30*time.Second, false), 98_000.0)

	s.replicas[1].isDown = true
	s.offer(80_000, 2*ReportLifetime, false)
	require.InDelta(t, 80_000, s.offer(80_000, 10*time.Second, false), 1)
}

func TestOverloadOfReadsRefusesNoSteadyWrite(t *testing.T) {
	s := newSimulation(100_000, 100_000, 100_000)
	s.offer(90_000, 3*time.Second, false)
	for _, replica := range s.replicas {
		replica.contendedRate = 1_000
	}
	require.InDelta(t, 90_000, s.offer(90_000, time.Minute, false), 100)
	require.Zero(t, s.foregroundRefusalCount)
	require.Less(t, s.maxForegroundWait, maxWait/10)
}

func TestRefusalsEndAfterABurstAlthoughReadsStillWait(t *testing.T) {
	for _, contendedRate := range []float64{60_000, 1_000} {
		s := newSimulation(100_000, 100_000, 100_000)
		s.offer(80_000, 20*time.Second, false)
		s.replicas[1].contendedRate, s.replicas[2].contendedRate = contendedRate, contendedRate
		s.offer(300_000, 20*time.Second, false)
		s.offer(80_000, 2*time.Second, false)
		s.foregroundRefusalCount = 0
		require.GreaterOrEqual(t, s.offer(80_000, 10*time.Second, false), 80_000.0, "contendedRate %v", contendedRate)
		require.Zero(t, s.foregroundRefusalCount)
	}
}

func TestStallsCauseNoRefusalsWithinTheDrainRate(t *testing.T) {
	s := newSimulation(100_000, 100_000, 100_000)
	s.offer(30_000, time.Minute, false)
	for range 30 {
		s.offer(90_000, 800*time.Millisecond, false)
		s.replicas[1].contendedRate, s.replicas[2].contendedRate = 1_000, 1_000
		s.offer(90_000, 200*time.Millisecond, false)
		s.replicas[1].contendedRate, s.replicas[2].contendedRate = 0, 0
		s.offer(90_000, time.Second, false)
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
	require.InEpsilon(t, 70_000, s.offer(300_000, 20*time.Second, true), 0.1)
	require.Zero(t, s.foregroundRefusalCount)
	require.LessOrEqual(t, s.maxForegroundWait, 2*testStep)
}

func TestBurstGetsAtLeastThePrecedingRateIfReadsWaitForAnotherCause(t *testing.T) {
	s := newSimulation(100_000, 100_000, 100_000)
	require.InDelta(t, 70_000, s.offer(70_000, time.Minute, false), 1)
	s.replicas[1].contendedRate, s.replicas[2].contendedRate = 1_000, 1_000
	s.offer(210_000, 20*time.Second, false)
	rate := s.offer(210_000, 20*time.Second, false)
	require.GreaterOrEqual(t, rate, 70_000.0)
	require.Less(t, rate, 80_000.0)
}

func TestLimitEndsSoonAfterTheReads(t *testing.T) {
	s := newContendedSimulation(1_000)
	s.offer(300_000, 20*time.Second, false)
	s.replicas[1].contendedRate, s.replicas[2].contendedRate = 0, 0
	s.offer(300_000, 3*time.Second, false)
	require.Greater(t, s.offer(300_000, 10*time.Second, false), 98_000.0)
}
