package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/control/routing"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// plannerSimulation updates a planner once a second, with the load that its turn of two seconds ago has caused.
type plannerSimulation struct {
	turnPlanner
	now    time.Time
	recent [2]time.Duration
}

// runFor returns the turn of each second in milliseconds.
func (s *plannerSimulation) runFor(seconds int, getLoad func(turn time.Duration) clusterLoad) (turnsMs []int64) {
	for range seconds {
		s.now = s.now.Add(time.Second)
		s.update(s.now, getLoad(s.recent[0]))
		s.recent = [2]time.Duration{s.recent[1], s.duration}
		turnsMs = append(turnsMs, s.duration.Milliseconds())
	}
	return turnsMs
}

func TestTurnsFollowTheLoad(t *testing.T) {
	simulation := plannerSimulation{now: time.Now()}
	for _, test := range []struct {
		name     string
		load     clusterLoad
		expected []int64
	}{
		{"spare processors", clusterLoad{0.8, 2 * time.Millisecond, 1500, 0}, []int64{0, 0, 0}},
		{"few queries", clusterLoad{1, time.Second, 400, 0}, []int64{0, 0, 0}},
		{"many queries", clusterLoad{0.8, 5 * time.Millisecond, 20_000, 0}, []int64{3, 3, 3}},
		{"saturated processors", clusterLoad{0.9, 0, 5000, 0}, []int64{6, 12, 12}},
		{"busy processors", clusterLoad{0.75, 0, 5000, 0}, []int64{12, 12, 12}},
		{"large nodes", clusterLoad{0.9, 0, 5000, 4}, []int64{12, 6, 6, 6, 6, 6, 6, 6, 6, 6, 6, 6, 6}},
		{"small nodes", clusterLoad{0.9, 0, 5000, 1}, []int64{12}},
		{"relief", clusterLoad{0.5, 0, 5000, 0}, []int64{12, 6, 6, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3}},
		{"queues in the network", clusterLoad{0.3, 7 * time.Millisecond, 5000, 0}, []int64{6, 6, 6}},
		{"lone caller", clusterLoad{1, 0, 100, 0}, []int64{6, 0, 0}},
		{"short turns would be nearly empty", clusterLoad{1, 0, 600, 0}, []int64{12, 12}},
	} {
		turnsMs := simulation.runFor(len(test.expected), func(time.Duration) clusterLoad { return test.load })
		require.Equal(t, test.expected, turnsMs, test.name)
	}
}

func TestTurnThatRemovesItsCauseSeldomShrinks(t *testing.T) {
	simulation, queryRate := plannerSimulation{now: time.Now()}, 20_000.0
	getLoad := func(turn time.Duration) clusterLoad {
		if turn <= minTurnDuration && queryRate > 10_000 {
			return clusterLoad{0.5, 50 * time.Millisecond, queryRate, 0}
		}
		return clusterLoad{0.3, 0, queryRate, 0}
	}
	simulation.runFor(300, getLoad)
	secondsByTurn := map[int64]int{}
	for _, turnMs := range simulation.runFor(3600, getLoad) {
		secondsByTurn[turnMs]++
	}
	require.Greater(t, secondsByTurn[6], 3550, secondsByTurn)
	queryRate = 5000
	require.EqualValues(t, 3, simulation.runFor(3, getLoad)[2])
}

func TestMissingReportsEndNoBatches(t *testing.T) {
	f := newFixture(t, 15)
	f.turnPlanner.adoptDuration(time.Now().Add(-time.Hour), maxTurnDuration)
	f.planTurns(f.router.GetTable(), nodeReports{1: {}})
	require.Equal(t, maxTurnDuration, f.turnPlanner.getDuration())
}

func TestClusterLoadIsThatOfTheBusiestShard(t *testing.T) {
	reports := nodeReports{}
	for i, load := range []*peerpb.NodeLoad{
		{ProcessorUse: 1, QueueDelayUs: 90_000, QueryRate: 100}, {ProcessorUse: 0.5, QueueDelayUs: 1000, QueryRate: 200},
		{ProcessorUse: 0.25}, {ProcessorUse: 0.25, QueueDelayUs: 1000}, {ProcessorUse: 0.875}, nil,
	} {
		reports[transport.NodeID(i+1)] = &peerpb.NodeReport{Load: load}
	}
	shards := []routing.Shard{{Voters: []transport.NodeID{1, 2, 3}}, {Voters: []transport.NodeID{4, 5, 7}}, {}}
	require.Equal(t, clusterLoad{0.5, time.Millisecond, 360, 0}, computeClusterLoad(shards[:1], reports))
	require.InDelta(t, 0.875, computeClusterLoad(shards, reports).processorUse, 0, "one of its voters is down")
	require.Zero(t, computeClusterLoad(shards, nil))
}
