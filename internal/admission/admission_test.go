package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	testLagBound = 5 * time.Second
	testStep     = 10 * time.Millisecond
	testWeight   = 100
)

// simulatedReplica drains a fixed weight per second.
type simulatedReplica struct {
	rate, reportedRate float64
	indexed            float64
	isDown             bool
	report             Report
	maxLag             time.Duration
}

type simulation struct {
	now      time.Time
	gate     Gate
	replicas []*simulatedReplica
	// admittedAt[i] is when weight i*testWeight was admitted.
	admittedAt []time.Time
	// foregroundRate is offered beside the rate that offer is given.
	foregroundRate         float64
	foregroundRefusalCount int
}

func newSimulation(rates ...float64) *simulation {
	s := &simulation{now: time.Unix(1000, 0)}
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
	for _, replica := range s.replicas {
		lag := s.getLag(replica)
		if replica.report.Age += 10 * testStep; !replica.isDown {
			replica.maxLag = max(replica.maxLag, lag)
			replica.report = Report{
				Serving: lag < testLagBound, IndexedWeight: uint64(replica.indexed), DrainRate: replica.reportedRate,
				Window: ComputeWindow(Load{LagBound: testLagBound, Lag: lag, DrainRate: replica.reportedRate}),
			}
		}
		reports = append(reports, replica.report)
	}
	s.gate.Policy = NewPolicy(reports, len(reports))
}

func (s *simulation) sendStep(rate float64, elastic bool) (refusalCount int) {
	for range int(rate * testStep.Seconds() / testWeight) {
		request := Request{AdmittedWeight: uint64(len(s.admittedAt) * testWeight), Weight: testWeight, Elastic: elastic}
		if reason, _ := s.gate.Admit(s.now, request); reason == Admitted {
			s.admittedAt = append(s.admittedAt, s.now)
		} else {
			refusalCount++
		}
	}
	return refusalCount
}

// offer returns the weight per second that was admitted.
func (s *simulation) offer(rate float64, duration time.Duration, elastic bool) float64 {
	startCount := len(s.admittedAt)
	for step := range int(duration / testStep) {
		if step%10 == 0 {
			s.exchangeReports()
		}
		s.foregroundRefusalCount += s.sendStep(s.foregroundRate, false)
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

func TestRecoveringReplicaCatchesUpUnderOverload(t *testing.T) {
	s := newSimulation(100_000, 100_000, 100_000)
	s.replicas[2].isDown = true
	s.offer(300_000, 20*time.Second, false)
	s.replicas[2].isDown = false
	s.offer(300_000, 90*time.Second, false)
	require.Less(t, s.getLag(s.replicas[2]), testLagBound)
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
	gate := Gate{Policy: NewPolicy([]Report{{Window: 1000}, {Serving: true, Window: 1000, Age: ReportLifetime}}, 3)}
	reason, delay := gate.Admit(time.Now(), Request{Weight: 1})
	require.Equal(t, NoServingReplica, reason)
	require.Positive(t, delay)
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
	gate := Gate{Policy: NewPolicy([]Report{
		{Serving: true, IndexedWeight: 100, Window: 1 << 20, KeywordWindow: 1000},
		{Serving: true, IndexedWeight: 100, Window: 1 << 20, KeywordWindow: 5000},
	}, 3)}
	for request, expected := range map[Request]Reason{
		{AdmittedWeight: 600, Weight: 500}: Admitted, {AdmittedWeight: 601, Weight: 500}: IndexLag, {AdmittedWeight: 601, Weight: 1001}: Admitted,
	} {
		reason, _ := gate.Admit(time.Now(), request)
		require.Equal(t, expected, reason, "%+v", request)
	}
	require.True(t, gate.Policy.AllowsKeywords(Request{Weight: 1000}))
	require.False(t, gate.Policy.AllowsKeywords(Request{Weight: 1001}))
}

func TestWriteBeyondTheKeywordWindowIsJudgedByItsKeywords(t *testing.T) {
	const keywordBytes = 1000 * indexBytesPerWeight
	policy := NewPolicy([]Report{
		{Serving: true, IndexedWeight: 100, Window: 1 << 20, KeywordWindow: 5000, KeywordBytes: 5 * keywordBytes},
		{Serving: true, IndexedWeight: 100, Window: 1 << 20, KeywordWindow: 1000, KeywordBytes: keywordBytes},
	}, 3)
	for name, test := range map[string]struct {
		backlogWeight, keywordBytes uint64
		expectedReason              Reason
		allowsKeywords              bool
	}{
		"keywords fit":                    {0, keywordBytes, Admitted, true},
		"keywords fit beside the backlog": {500, keywordBytes / 2, Admitted, true},
		"keywords fit after the backlog":  {501, keywordBytes / 2, IndexLag, true},
		"keywords do not fit":             {501, keywordBytes + 1, Admitted, false},
	} {
		gate, request := Gate{Policy: policy}, Request{AdmittedWeight: 100 + test.backlogWeight, Weight: 10_000, KeywordBytes: test.keywordBytes}
		reason, _ := gate.Admit(time.Now(), request)
		require.Equal(t, test.expectedReason, reason, name)
		require.Equal(t, test.allowsKeywords, policy.AllowsKeywords(request), name)
		require.Equal(t, test.expectedReason == IndexLag, policy.ShouldWaitForKeywordMemory(request), name)
	}
	require.True(t, policy.ShouldWaitForKeywordMemory(Request{AdmittedWeight: 1100, Weight: 126}))
	require.False(t, policy.ShouldWaitForKeywordMemory(Request{AdmittedWeight: 1100, Weight: 125}), "a small write is refused at once")
}
