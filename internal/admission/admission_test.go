package admission

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/capacity"
	"github.com/lagbound/lagbound/test/testtier"
)

const (
	testLagBound = 5 * time.Second
	testStep     = 10 * time.Millisecond
	testWeight   = 100
)

var testStart = time.Unix(1000, 0)

// simulatedReplica drains a fixed weight per second.
type simulatedReplica struct {
	rate, reportedRate    float64
	indexed               float64
	isDown, isSlowMachine bool
	report                Report
	maxLag                time.Duration
	applyDelay            time.Duration
	// contendedRate, unless 0, is the logged rate at which reads wait targetReadDelay.
	contendedRate float64
}

type simulation struct {
	now, exchangedAt time.Time
	controller       Controller
	queue            Queue[struct{}]
	replicas         []*simulatedReplica
	// admittedAt[i] is when weight i*testWeight is logged.
	admittedAt []time.Time
	// foregroundRate is offered beside the rate that offer is given.
	foregroundRate         float64
	foregroundRefusalCount int
	lastRefusedArrival     time.Time
	// maxForegroundWait is that of the admitted writes.
	maxForegroundWait time.Duration
}

func newSimulation(rates ...float64) *simulation {
	s := &simulation{now: testStart, exchangedAt: testStart}
	for _, rate := range rates {
		s.replicas = append(s.replicas, &simulatedReplica{rate: rate, reportedRate: rate})
	}
	return s
}

func (s *simulation) getLag(replica *simulatedReplica) time.Duration {
	if next := int(replica.indexed) / testWeight; next < len(s.admittedAt) {
		return s.now.Sub(s.admittedAt[next])
	}
	return 0
}

func (s *simulation) exchangeReports() {
	var reports []Report
	for node, replica := range s.replicas {
		lag := s.getLag(replica)
		if replica.report.Age += s.now.Sub(s.exchangedAt); !replica.isDown {
			replica.maxLag = max(replica.maxLag, lag)
			replica.report = Report{
				Node: uint64(node), DiskWindow: math.MaxUint64, IsSlowMachine: replica.isSlowMachine,
				Serving: lag < testLagBound, IndexedWeight: uint64(replica.indexed), DrainRate: replica.reportedRate,
				Window: ComputeWindow(Load{LagBound: testLagBound, Lag: lag, DrainRate: replica.reportedRate}),
			}
		}
		replica.report.ApplyDelay, replica.report.SchedulerDelay = replica.applyDelay, s.getReadDelay(replica.contendedRate)
		reports = append(reports, replica.report)
	}
	s.controller.Update(s.now, s.getLeaderState(), reports, len(reports))
	s.exchangedAt = s.now
	s.queue.DecideAll(s.now, s.decide)
}

func (s *simulation) getLeaderState() LeaderState {
	return LeaderState{AppliedWeight: uint64(len(s.admittedAt) * testWeight)}
}

// newController returns a controller that has the reports of a shard with three voters.
func newController(reports ...Report) *Controller {
	controller := &Controller{}
	controller.Update(testStart, LeaderState{}, reports, 3)
	return controller
}

func (s *simulation) decide(_ struct{}, request Request) Decision {
	decision := s.controller.Decide(s.now, s.getLeaderState(), request)
	if decision.Action == Admit {
		s.admittedAt = append(s.admittedAt, s.now)
	}
	if !request.Elastic {
		s.maxForegroundWait = max(s.maxForegroundWait, request.Waited)
		if decision.Action == Refuse {
			s.foregroundRefusalCount++
			s.lastRefusedArrival = s.now.Add(-request.Waited)
		}
	}
	return decision
}

func (s *simulation) sendStep(rate float64, elastic bool) {
	for range int(rate * testStep.Seconds() / testWeight) {
		s.queue.Submit(s.now, struct{}{}, Request{Cost: Cost{Weight: testWeight}, Elastic: elastic}, s.decide)
	}
}

// offer returns the weight per second that was admitted.
func (s *simulation) offer(rate float64, duration time.Duration, elastic bool) float64 {
	startCount := len(s.admittedAt)
	for step := range int(duration / testStep) {
		if step%10 == 0 || !s.queue.IsEmpty() {
			s.exchangeReports()
		}
		s.sendStep(s.foregroundRate, false)
		s.sendStep(rate, elastic)
		s.now = s.now.Add(testStep)
		for _, replica := range s.replicas {
			if !replica.isDown {
				replica.indexed = min(replica.indexed+replica.rate*testStep.Seconds(), float64(len(s.admittedAt)*testWeight))
			}
		}
	}
	return float64((len(s.admittedAt)-startCount)*testWeight) / duration.Seconds()
}

func TestBurstKeepsGoodputAndLag(t *testing.T) {
	testtier.RequireIntegration(t)
	for _, factor := range []float64{3, 10} {
		s := newSimulation(100_000, 100_000, 97_000)
		require.InDelta(t, 70_000, s.offer(70_000, 10*time.Second, false), 1)
		require.Greater(t, s.offer(factor*100_000, 2*time.Minute, false), 90_000.0)
		s.offer(70_000, 2*time.Second, false)
		require.InDelta(t, 70_000, s.offer(70_000, 10*time.Second, false), 1)
		for _, replica := range s.replicas {
			require.Less(t, replica.maxLag, testLagBound)
		}
	}
}

func TestSlowerReplicaStaysWithinTheBound(t *testing.T) {
	s := newSimulation(100_000, 100_000, 60_000)
	s.replicas[2].reportedRate = 80_000
	require.Greater(t, s.offer(300_000, 2*time.Minute, false), 58_000.0)
	require.Less(t, s.replicas[2].maxLag, testLagBound*3/5)
}

func TestLagStaysBoundedWhenTheRateIsOverestimated(t *testing.T) {
	s := newSimulation(100_000, 100_000, 100_000)
	for _, replica := range s.replicas {
		replica.reportedRate *= 2.5
	}
	require.Greater(t, s.offer(1_000_000, time.Minute, false), 90_000.0)
	require.Less(t, s.replicas[0].maxLag, testLagBound)
}

func TestSlowOrDeadMinorityDoesNotBlockWrites(t *testing.T) {
	s := newSimulation(100_000, 100_000, 1_000)
	require.InDelta(t, 40_000, s.offer(40_000, time.Minute, false), 1)
	s.replicas[2].isDown = true
	s.offer(90_000, ReportLifetime, false)
	require.InDelta(t, 90_000, s.offer(90_000, time.Minute, false), 1)
}

// pause stops the third replica for duration, while rate is offered.
func (s *simulation) pause(rate float64, duration time.Duration) {
	s.offer(rate, 5*time.Second, false)
	s.replicas[2].isDown = true
	s.offer(rate, duration, false)
	s.replicas[2].isDown = false
}

func TestReplicaThatIsFasterThanTheWritesCatchesUpWithoutDelayingAny(t *testing.T) {
	testtier.RequireIntegration(t)
	for _, rate := range []float64{40_000, 70_000, 90_000} {
		for _, duration := range []time.Duration{8 * time.Second, 20 * time.Second, time.Minute} {
			s := newSimulation(100_000, 100_000, 100_000)
			s.pause(rate, duration)
			// It indexes nothing while it fetches its log.
			const transferTime = 3 * time.Second
			s.replicas[2].rate = 0
			s.offer(rate, transferTime, false)
			s.replicas[2].rate = 100_000
			s.offer(rate, time.Duration(float64(duration+transferTime)*rate/(100_000-rate)), false)
			require.Less(t, s.getLag(s.replicas[2]), time.Second, "rate %v, pause %s", rate, duration)
			require.Zero(t, s.foregroundRefusalCount, "rate %v, pause %s", rate, duration)
			require.LessOrEqual(t, s.maxForegroundWait, testStep, "rate %v, pause %s", rate, duration)
		}
	}
}

func TestPausedReplicaCatchesUpInAnOverload(t *testing.T) {
	testtier.RequireIntegration(t)
	for _, duration := range []time.Duration{3 * time.Second, 8 * time.Second, 20 * time.Second, time.Minute} {
		s := newSimulation(100_000, 100_000, 100_000)
		s.pause(300_000, duration)
		require.Greater(t, s.offer(300_000, computeCatchUpTime(duration), false), 0.98*catchUpShare*100_000)
		s.replicas[2].maxLag = 0
		require.Greater(t, s.offer(300_000, time.Minute, false), 95_000.0)
		require.Less(t, s.replicas[2].maxLag, testLagBound, "pause %s", duration)
	}
}

// computeCatchUpTime returns the time in which a replica clears backlog at its own rate, beside an overload.
func computeCatchUpTime(backlog time.Duration) time.Duration {
	return (maxStagnantCount+1)*progressInterval + time.Duration(float64(backlog)/(1-catchUpShare))
}

func TestCatchUpThatMakesItsMachineSeemSlowStillLimitsWrites(t *testing.T) {
	s := newSimulation(100_000, 100_000, 100_000)
	s.pause(300_000, 20*time.Second)
	s.replicas[2].isSlowMachine = true
	s.offer(300_000, computeCatchUpTime(20*time.Second), false)
	require.Less(t, s.getLag(s.replicas[2]), testLagBound)
}

func TestMachineThatIsSlowAfterAPauseLimitsNothing(t *testing.T) {
	for _, rate := range []float64{10_000, 27_000, 45_000} {
		s := newSimulation(100_000, 100_000, 100_000)
		s.pause(80_000, 4*time.Second)
		s.replicas[2].rate, s.replicas[2].isSlowMachine = rate, true
		require.InDelta(t, 80_000, s.offer(80_000, 30*time.Second, false), 1)
		require.LessOrEqual(t, s.maxForegroundWait, testStep)
	}
}

func TestSlowMachineLimitsNoOverloadAfterAPause(t *testing.T) {
	s := newSimulation(100_000, 100_000, 100_000)
	s.pause(150_000, 4*time.Second)
	s.replicas[2].rate, s.replicas[2].isSlowMachine = 27_000, true
	require.Greater(t, s.offer(150_000, 30*time.Second, false), 95_000.0)
}

func TestMinorityDelaysNoWriteThatTheMajorityCanTake(t *testing.T) {
	for _, rate := range []float64{10_000, 40_000, 70_000} {
		s := newSimulation(100_000, 100_000, rate)
		require.InDelta(t, 90_000, s.offer(90_000, 30*time.Second, false), 1)
		require.LessOrEqual(t, s.maxForegroundWait, testStep)
	}
}

func TestMinorityStopsLimitingWritesAfterAnOverload(t *testing.T) {
	s := newSimulation(100_000, 100_000, 40_000)
	s.pause(300_000, 4*time.Second)
	s.offer(300_000, 25*time.Second, false)
	require.Less(t, s.offer(300_000, 5*time.Second, false), 55_000.0)
	s.offer(80_000, 5*time.Second, false)
	s.maxForegroundWait = 0
	require.InDelta(t, 80_000, s.offer(80_000, 20*time.Second, false), 1)
	require.LessOrEqual(t, s.maxForegroundWait, testStep)
}

func TestReplicaCatchesUpInAnOverloadThatClientsShed(t *testing.T) {
	testtier.RequireIntegration(t)
	s := newSimulation(100_000, 100_000, 100_000)
	s.pause(150_000, 5*time.Second)
	s.replicas[2].rate = 70_000
	for rate, end := 100_000.0, s.now.Add(5*time.Minute); s.getLag(s.replicas[2]) >= testLagBound/2; {
		require.True(t, s.now.Before(end))
		rate = s.offer(passFactor*rate, 200*time.Millisecond, false)
	}
}

func TestWritersThatSlowDownKeepASlowerReplicaInService(t *testing.T) {
	s := newSimulation(100_000, 100_000, 70_000)
	const writerCount = 10_000 / testWeight
	for range 30 * time.Second / testStep {
		idleCount := writerCount - len(s.queue.entries[foregroundClass])
		s.offer(min(float64(idleCount*testWeight)/testStep.Seconds(), 300_000), testStep, false)
	}
	require.Zero(t, s.foregroundRefusalCount)
	require.Less(t, s.replicas[2].maxLag, testLagBound)
}

func TestCatchUpAfterAnIndexBuildRefusesNothing(t *testing.T) {
	s := newSimulation(100_000, 100_000, 100_000)
	s.replicas[2].rate = 0
	s.offer(40_000, time.Minute, false)
	s.replicas[2].rate = 100_000
	require.InDelta(t, 40_000, s.offer(40_000, time.Minute, false), 1)
	require.Less(t, s.getLag(s.replicas[2]), testLagBound)
}

// An overload yields to a slow replica once, for what it has missed. The replica's report overestimates its rate.
func TestSlowReplicaLimitsAnOverloadOnlyUntilItHasCaughtUp(t *testing.T) {
	testtier.RequireIntegration(t)
	for _, rate := range []float64{25_000, 10_000} {
		s := newSimulation(100_000, 100_000, 100_000)
		s.pause(300_000, 6*time.Second)
		s.replicas[2].rate = rate
		s.offer(300_000, computeCatchUpTime(0), false)
		getBacklog := func() float64 { return float64(s.getLeaderState().AppliedWeight) - s.replicas[2].indexed }
		backlog := time.Duration(getBacklog() / rate * float64(time.Second))
		require.Greater(t, getBacklog(), 200_000.0)
		for end := s.now.Add(computeCatchUpTime(backlog)); getBacklog() >= 200_000; {
			require.True(t, s.now.Before(end))
			require.Greater(t, s.offer(300_000, time.Second, false), 0.8*rate)
		}
		s.offer(300_000, computeCatchUpTime(200_000*time.Second/time.Duration(rate)), false)
		require.Greater(t, s.offer(300_000, time.Minute, false), 95_000.0)
	}
}

// The replica's report overestimates its rate. It refuses no write that the majority can take, and then loses no time.
func TestSlowReplicaCatchesUpAsSoonAsTheLoadAllows(t *testing.T) {
	testtier.RequireIntegration(t)
	for _, rate := range []float64{25_000, 12_500} {
		s := newSimulation(100_000, 100_000, 100_000)
		s.pause(90_000, 6*time.Second)
		s.replicas[2].rate = rate
		require.InDelta(t, 90_000, s.offer(90_000, 2*computeCatchUpTime(0), false), 1)

		const lowRate = 10_000
		backlog := float64(s.getLeaderState().AppliedWeight) - s.replicas[2].indexed
		s.offer(lowRate, time.Duration(backlog/(rate-lowRate)*float64(time.Second))+testStep, false)
		require.Less(t, s.getLag(s.replicas[2]), 2*testStep)
		require.Zero(t, s.foregroundRefusalCount)
		require.LessOrEqual(t, s.maxForegroundWait, testStep)
	}
}

func TestReplicaWithLessThanHalfTheRateLimitsNoLastingOverload(t *testing.T) {
	testtier.RequireIntegration(t)
	for _, rate := range []float64{10_000, 25_000, 40_000} {
		s := newSimulation(100_000, 100_000, rate)
		s.offer(300_000, 30*time.Second, false)
		require.Greater(t, s.offer(300_000, time.Minute, false), 95_000.0, "rate %v", rate)
	}
}

func TestRebuiltReplicaCatchesUpInAnOverload(t *testing.T) {
	testtier.RequireIntegration(t)
	s := newSimulation(100_000, 100_000, 100_000)
	s.replicas[2].rate = 0
	s.offer(300_000, 3*progressInterval, false)
	s.replicas[2].rate = 40_000
	s.offer(300_000, computeCatchUpTime(0), false)
	backlog := float64(s.getLeaderState().AppliedWeight) - s.replicas[2].indexed
	s.offer(300_000, computeCatchUpTime(0), false)
	require.Less(t, float64(s.getLeaderState().AppliedWeight)-s.replicas[2].indexed, backlog)
}

func TestStalledReplicaLimitsNothing(t *testing.T) {
	s := newSimulation(100_000, 100_000, 100_000)
	s.replicas[2].rate = 0
	s.offer(90_000, 2*testLagBound, false)
	require.InDelta(t, 90_000, s.offer(90_000, time.Minute, false), 1)
}

func TestOneServingReplicaAdmitsWrites(t *testing.T) {
	s := newSimulation(100_000, 100_000, 100_000)
	s.replicas[2].isDown = true
	s.offer(50_000, 30*time.Second, false)
	s.replicas[1].isDown, s.replicas[2].isDown = true, false
	require.InDelta(t, 50_000, s.offer(50_000, 5*time.Second, false), 1)
}

func TestElasticWorkLeavesRoom(t *testing.T) {
	s := newSimulation(100_000, 100_000, 100_000)
	s.foregroundRate = 30_000
	require.Greater(t, s.offer(1_000_000, 20*time.Second, true), 90_000.0)
	require.Less(t, s.replicas[0].maxLag, time.Second/2)
	require.Zero(t, s.foregroundRefusalCount)
}

func TestElasticWorkAloneLeavesRoomForTheFirstWrite(t *testing.T) {
	s := newSimulation(100_000, 100_000, 100_000)
	require.Greater(t, s.offer(1_000_000, 20*time.Second, true), 90_000.0)
	s.foregroundRate = 90_000
	s.offer(1_000_000, 5*time.Second, true)
	require.Zero(t, s.foregroundRefusalCount)
}

func TestNothingIsAdmittedWithoutAServingReplica(t *testing.T) {
	controller := newController(Report{Window: 1000}, Report{Serving: true, Window: 1000, Age: ReportLifetime})
	decision := controller.Decide(testStart, LeaderState{}, Request{Cost: Cost{Weight: 1}})
	require.Equal(t, NoServingReplica, decision.Reason)
	require.Positive(t, decision.Delay)
}

func TestApplyBacklogIsBounded(t *testing.T) {
	for pendingWeight, expected := range map[uint64]Reason{400: "", 401: ApplyBacklog} {
		controller := newController(Report{Serving: true, Window: 1 << 20})
		leader := LeaderState{Pending: Cost{Weight: pendingWeight}, ApplyRate: 1000}
		require.Equal(t, expected, controller.Decide(testStart, leader, Request{Cost: Cost{Weight: 1}}).Reason)
	}
}

func TestShedderPassesWhatLeadersAcceptAndRecovers(t *testing.T) {
	var shedder Shedder
	now := time.Unix(1000, 0)
	// offer sends requests for some seconds to leaders that accept 1,000 a second.
	offer := func(rate, seconds int) (passedRate, acceptedRate int) {
		allowance := 0.0
		for range rate * seconds {
			now, allowance = now.Add(time.Second/time.Duration(rate)), min(allowance+1000/float64(rate), 100)
			if !shedder.Admit(now) {
				continue
			}
			passedRate++
			share := min(float64(int(allowance)), 1)
			allowance, acceptedRate = allowance-share, acceptedRate+int(share)
			shedder.Record(now, share)
		}
		return passedRate / seconds, acceptedRate / seconds
	}
	passedRate, _ := offer(700, 5)
	require.Equal(t, 700, passedRate)
	passedRate, acceptedRate := offer(10_000, 10)
	require.Less(t, passedRate, 1700)
	require.Greater(t, acceptedRate, 990)
	offer(700, 1)
	passedRate, _ = offer(700, 5)
	require.Equal(t, 700, passedRate)
}

func TestWriteCannotOvershootTheKeywordWindow(t *testing.T) {
	for _, test := range []struct {
		admittedWeight uint64
		request        Request
		expected       Decision
	}{
		{600, Request{Cost: Cost{Weight: 500}}, Decision{}},
		{601, Request{Cost: Cost{Weight: 500}}, Decision{Action: Wait, Reason: IndexLag, Delay: maxWait}},
		{601, Request{Cost: Cost{Weight: 500}, Waited: maxWait}, newRefusal(IndexLag, queueRetryDelay)},
		{601, Request{Cost: Cost{Weight: 1001}}, Decision{Shortage: Shortage{KeywordsFull: true}}},
	} {
		controller := newController(
			Report{Serving: true, IndexedWeight: 100, Window: 1 << 20, Memory: capacity.ShardLimits{KeywordWindow: 1000}},
			Report{Serving: true, IndexedWeight: 100, Window: 1 << 20, Memory: capacity.ShardLimits{KeywordWindow: 5000}},
		)
		require.Equal(t, test.expected,
			controller.Decide(testStart, LeaderState{AppliedWeight: test.admittedWeight}, test.request), "%+v", test)
	}
}

func TestWriteBeyondTheKeywordWindowIsJudgedByItsKeywords(t *testing.T) {
	const keywordBytes = 1000 * capacity.BytesPerWeight
	reports := []Report{
		{Serving: true, IndexedWeight: 100, Window: 1 << 20, Memory: capacity.ShardLimits{
			KeywordWindow: 5000, KeywordBytes: 5 * keywordBytes,
		}},
		{Serving: true, IndexedWeight: 100, Window: 1 << 20, Memory: capacity.ShardLimits{
			KeywordWindow: 1000, KeywordBytes: keywordBytes,
		}},
	}
	for name, test := range map[string]struct {
		backlogWeight, keywordBytes uint64
		expectedAction              Action
		allowsKeywords              bool
	}{
		"keywords fit":                    {0, keywordBytes, Admit, true},
		"keywords fit beside the backlog": {500, keywordBytes / 2, Admit, true},
		"keywords fit after the backlog":  {501, keywordBytes / 2, Wait, true},
		"keywords do not fit":             {501, keywordBytes + 1, Admit, false},
	} {
		leader, request := LeaderState{AppliedWeight: 100 + test.backlogWeight}, Request{Cost: Cost{
			Weight: 10_000, MemoryBytes: test.keywordBytes,
		}}
		decision := newController(reports...).Decide(testStart, leader, request)
		require.Equal(t, test.expectedAction, decision.Action, name)
		require.Equal(t, test.allowsKeywords, !decision.Shortage.KeywordsFull, name)
	}
}
