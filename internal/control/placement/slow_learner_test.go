package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUpgradedVoterLeadsWhileALearnerIsSlow(t *testing.T) {
	for _, isSlow := range []bool{false, true} {
		s := newSimulation(t, 1, nil, 3, 3).initialize(6, 1000)
		s.addNodes(1, nil)
		upgraded, outdated, learner := s.Nodes[0].ID, s.Nodes[1].ID, s.Nodes[3].ID
		s.Nodes[1].IgnoresSlowLearners, s.Nodes[2].Decommissioning, s.Nodes[3].IsSlow = true, true, isSlow
		for i := range s.Shards {
			s.Shards[i].Target, s.Shards[i].Learners = []NodeID{upgraded, outdated, learner}, []NodeID{learner}
		}
		s.Plan()
		var leaders []NodeID
		for _, shard := range s.Shards {
			leaders = append(leaders, shard.PreferredLeader)
		}
		if isSlow {
			require.Equal(t, slices.Repeat([]NodeID{upgraded}, len(s.Shards)), leaders)
		} else {
			require.Contains(t, leaders, outdated)
		}
	}
}
