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
	require.Less(t, meter.GetDelay(now.Add(3*delayHorizon)), maxBulkDeleteReadDelay/4)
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

func TestWaitingReadsLimitNoOtherWrite(t *testing.T) {
	s := newSimulation(100_000, 100_000, 100_000)
	s.replicas[2].applyDelay = time.Second
	s.offer(300_000, 5*time.Second, false)
	require.Greater(t, s.offer(120_000, 10*time.Second, false), 98_000.0)
}
