package admission

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const testWorkWindow = 100

// sharingShard is a shard whose work window is testWorkWindow.
type sharingShard struct {
	controller Controller
	leader     LeaderState
}

func newSharingShards(count int) []sharingShard {
	shards, window := make([]sharingShard, count), &SharedWindow{}
	for i := range shards {
		shards[i].controller.SetSharedWindow(window)
		shards[i].reportIndexedWeight(0)
	}
	return shards
}

func (s *sharingShard) reportIndexedWeight(weight uint64) {
	s.controller.Update(testStart, s.leader, []Report{newWorkReport(weight, Work{GraphWork: testWorkWindow})}, 1)
}

// submitRequest applies request at once if it is admitted.
func (s *sharingShard) submitRequest(request Request) Action {
	action := s.controller.Decide(testStart, s.leader, request).Action
	if action == Admit {
		s.leader.AppliedWeight += request.Weight
	}
	return action
}

func newGraphRequest(work uint64) Request {
	return Request{Cost: Cost{Weight: 1, Work: Work{GraphWork: work}}}
}

func TestExcessOfAllShardsFitsTheSumOfTheirWindows(t *testing.T) {
	shards, large := newSharingShards(128), newGraphRequest(32*testWorkWindow)
	for i := range shards {
		expected := Wait
		if i < 4 {
			expected = Admit
		}
		require.Equal(t, expected, shards[i].submitRequest(large), "shard %d", i)
	}
	large.Waited = maxWait
	require.Equal(t, Refuse, shards[4].submitRequest(large))
	shards[0].reportIndexedWeight(1)
	require.Equal(t, Admit, shards[4].submitRequest(large))
	require.Equal(t, Admit, shards[5].submitRequest(newGraphRequest(testWorkWindow)), "it fits the shard's own window")
}

func TestSharedWindowOmitsShardsThatAdmitNothing(t *testing.T) {
	for name, leave := range map[string]func(*sharingShard){
		"removed":    func(s *sharingShard) { s.controller.SetSharedWindow(nil) },
		"no replica": func(s *sharingShard) { s.controller.Update(testStart, s.leader, nil, 1) },
		"follower": func(s *sharingShard) {
			s.leader.IsFollower = true
			s.reportIndexedWeight(0)
		},
	} {
		shards, large := newSharingShards(2), newGraphRequest(1000*testWorkWindow)
		require.Equal(t, Admit, shards[0].submitRequest(large), name)
		require.Equal(t, Wait, shards[1].submitRequest(large), name)
		leave(&shards[0])
		require.Equal(t, Admit, shards[1].submitRequest(large), name)
	}
}

func TestMinimumWindowsOfManyReplicasDrainWithinTheLagBound(t *testing.T) {
	const replicaCount = 1024
	window := ComputeWindow(Load{LagBound: testLagBound, DrainRate: initialRate / replicaCount, ReplicaCount: replicaCount})
	require.Less(t, convertToDuration(replicaCount*window, initialRate), testLagBound/2)
}
