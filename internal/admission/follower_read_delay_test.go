package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// These tests keep the loads and limits that release 0.6.0 met while the reads of one follower wait.

func newSimulationWithContendedFollower(rate float64) *simulation {
	s := newSimulation(100_000, 100_000, 100_000)
	s.replicas[2].contendedRate = rate
	return s
}

func TestBurstWithinTheDrainRateIsAdmittedWholeDespiteAFollowersReadDelay(t *testing.T) {
	for _, contendedRate := range []float64{40_000, 1_000} {
		s := newSimulationWithContendedFollower(contendedRate)
		s.offer(30_000, time.Minute, false)
		require.InDelta(t, 90_000, s.offer(90_000, time.Minute, false), 1, "contendedRate %v", contendedRate)
		require.Zero(t, s.foregroundRefusalCount)
	}
}

func TestRefusalsEndAfterABurstAlthoughAFollowersReadsStillWait(t *testing.T) {
	for _, contendedRate := range []float64{60_000, 1_000} {
		s := newSimulationWithContendedFollower(contendedRate)
		s.offer(300_000, 20*time.Second, false)
		s.offer(80_000, 2*time.Second, false)
		s.foregroundRefusalCount = 0
		require.GreaterOrEqual(t, s.offer(80_000, 10*time.Second, false), 80_000.0, "contendedRate %v", contendedRate)
		require.Zero(t, s.foregroundRefusalCount)
	}
}

func TestFollowersReadDelayAtMostDoublesTheRefusalsOfASlightOverload(t *testing.T) {
	s := newSimulationWithContendedFollower(1_000)
	s.offer(40_000, time.Minute, false)
	s.offer(300_000, 2*time.Second, false)
	s.offer(110_000, 5*time.Second, false)
	require.Greater(t, s.offer(110_000, time.Minute, false), 88_000.0)
}
