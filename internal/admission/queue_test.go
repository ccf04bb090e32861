package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// queuedShard has room for 8 requests with newQueuedRequest's work, and drains 40 in a second.
type queuedShard struct {
	controller        Controller
	queue             Queue[int]
	leader            LeaderState
	now               time.Time
	admitted, refused []int
}

func newQueuedRequest(isElastic bool) Request {
	return Request{Cost: Cost{Weight: 1, Work: Work{GraphWork: 16}}, Elastic: isElastic}
}

func (s *queuedShard) decide(number int, request Request) Decision {
	s.controller.pacer = pacer{} // The time of these tests does not advance between requests.
	decision := s.controller.Decide(s.now, s.leader, request)
	switch decision.Action {
	case Admit:
		s.admitted = append(s.admitted, number)
		s.leader.AppliedWeight += request.Weight
	case Refuse:
		s.refused = append(s.refused, number)
	case Wait:
	}
	return decision
}

func (s *queuedShard) submitRequests(first, end int, isElastic bool) {
	for number := first; number < end; number++ {
		s.queue.Submit(s.now, number, newQueuedRequest(isElastic), s.decide)
	}
}

// reportProgress returns the requests that the report has released.
func (s *queuedShard) reportProgress(indexedWeight uint64) []int {
	report := newWorkReport(indexedWeight, Work{GraphWork: 8 * 16})
	report.DrainRate, s.admitted = 40, nil
	s.controller.Update(s.now, s.leader, []Report{report}, 1)
	s.queue.DecideAll(s.now, s.decide)
	return s.admitted
}

func TestWritesWaitInOrderAndAreReleasedAsWorkFinishes(t *testing.T) {
	s := &queuedShard{controller: newFixedWindowController(), now: testStart}
	s.reportProgress(0)
	s.submitRequests(0, 30, false)
	require.Len(t, s.admitted, 8)
	require.Equal(t, []int{28, 29}, s.refused, "only what drains within maxWait may wait")
	require.Empty(t, s.reportProgress(0))
	require.Equal(t, []int{8, 9, 10}, s.reportProgress(3))
	require.Equal(t, []int{11}, s.reportProgress(4))

	s.now = s.now.Add(maxWait / 2)
	s.submitRequests(30, 31, false)
	s.now = s.now.Add(maxWait / 2)
	require.Equal(t, maxWait/2, s.queue.DecideAll(s.now, s.decide))
	require.Len(t, s.refused, 2+16)
	require.Equal(t, []int{30}, s.reportProgress(5))
	require.True(t, s.queue.IsEmpty())
}

func TestElasticWritesWaitForOthersButCannotStarve(t *testing.T) {
	s := &queuedShard{controller: newFixedWindowController(), now: testStart}
	s.reportProgress(0)
	s.submitRequests(100, 110, true)
	require.Equal(t, []int{100, 101, 102, 103, 104, 105, 106}, s.admitted, "they leave a part of the window")
	s.submitRequests(0, 12, false)
	require.Equal(t, []int{1, 2, 3, 4, 5, 6, 7, 8}, s.reportProgress(8))
	s.now = s.now.Add(elasticFloorInterval)
	require.Equal(t, []int{107, 9, 10, 11}, s.reportProgress(16))
}

func TestSmallWindowKeepsTheIndexBusy(t *testing.T) {
	const rate = 100_000
	s := newSimulation(rate, rate, rate)
	for _, replica := range s.replicas {
		// The window holds 45 ms of work, as if it were sized for writes that cost 33 times as much.
		replica.reportedRate = 0.03 * rate
	}
	require.Greater(t, s.offer(2*rate, 10*time.Second, false), 0.98*rate)
}
