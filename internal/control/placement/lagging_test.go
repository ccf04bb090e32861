package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// stopIndexing takes the replicas of the node at index out of service for good.
func (s *simulation) stopIndexing(index int) *Node {
	node := &s.Nodes[index]
	node.CannotCatchUp, s.nonServingNode = true, node.ID
	for i := range s.Shards {
		s.Shards[i].Serving = excludeNode(s.Shards[i].Serving, node.ID)
	}
	return node
}

func TestNodeThatCannotCatchUpIsReplacedLikeALostOne(t *testing.T) {
	for _, test := range []struct {
		zones     []string
		nodeCount int
		hasSpare  bool
	}{{nil, 4, false}, {nil, 3, true}, {threeZones, 6, false}, {threeZones, 12, true}, {threeZones, 60, false}} {
		newCluster := func() *simulation {
			s := newSimulation(t, 1, test.zones, test.nodeCount, 3).initialize(test.nodeCount, 1000)
			if test.hasSpare {
				s.addNodes(1, test.zones)
				s.Nodes[test.nodeCount].IsSpare = true
			}
			s.converge()
			return s
		}
		lost := newCluster()
		lost.Nodes[0].Downtime = time.Hour
		s := newCluster()
		slow := s.stopIndexing(0)
		for s.moveCount = 0; s.step(); {
			for _, shard := range s.Shards {
				require.GreaterOrEqual(t, len(shard.Voters), 3)
			}
		}
		require.Equal(t, lost.converge(), s.moveCount, "%+v", test)
		require.Empty(t, s.listShardsOn(slow.ID), "%+v", test)

		slow.CannotCatchUp, s.nonServingNode = false, 0
		require.Zero(t, s.converge(), "a node without replicas does not lag, and must not get them back for that")
		slow.IsTooSlow = false
		s.converge()
		require.NotEmpty(t, s.listShardsOn(slow.ID), "%+v", test)
		s.requireCopysets()
	}
}

func TestNodeThatCannotCatchUpStaysIfOthersCannotTakeItsReplicas(t *testing.T) {
	for name, prepare := range map[string]func(*simulation){
		"busy processors": func(s *simulation) {
			for i := range s.Nodes {
				s.Nodes[i].Utilization = 0.8
			}
		},
		"no room": func(s *simulation) { s.setRecordCount(0.8 * 4 * testCapacity) },
		"no other node in its zone": func(s *simulation) {
			for i := 1; i < len(s.Nodes); i++ {
				if s.Nodes[i].Zone == s.Nodes[0].Zone {
					s.Nodes[i].Full = true
				}
			}
		},
		"one node of each copyset lags": func(s *simulation) {
			for i := range s.Nodes {
				if s.Nodes[i].Zone == s.Nodes[0].Zone {
					s.stopIndexing(i)
				}
			}
		},
		"no majority serves": func(s *simulation) {
			for i := range s.Shards {
				if shard := &s.Shards[i]; slices.Contains(shard.Target, s.Nodes[0].ID) {
					shard.Serving = shard.Serving[:1]
				}
			}
		},
	} {
		s := newSimulation(t, 1, threeZones, 12, 3).initialize(12, 1000)
		s.stopIndexing(0)
		prepare(s)
		s.Plan()
		require.False(t, slices.ContainsFunc(s.Nodes, func(node Node) bool { return node.IsTooSlow }), name)
	}
	s := newSimulation(t, 1, nil, 3, 3).initialize(3, 1000)
	slow := s.stopIndexing(0)
	require.Zero(t, s.converge())
	require.False(t, slow.IsTooSlow)
}

func TestSlowNodesAreReplacedOneAtATimeAndAtMostAQuarter(t *testing.T) {
	s := newSimulation(t, 1, nil, 12, 3).initialize(12, 1000)
	countTooSlow := func() int { return countMatches(s.Nodes, func(node Node) bool { return node.IsTooSlow }) }
	s.stopIndexing(slices.IndexFunc(s.Nodes, func(node Node) bool { return node.Copyset != s.Nodes[0].Copyset }))
	s.stopIndexing(0)
	s.Plan()
	s.Plan()
	require.Equal(t, 1, countTooSlow())

	s = newSimulation(t, 1, nil, 12, 3).initialize(12, 1000)
	for i := range s.Nodes {
		node := s.stopIndexing(i)
		s.converge()
		node.CannotCatchUp, s.nonServingNode = false, 0
		s.converge()
	}
	require.Equal(t, 3, countTooSlow())
}

func TestSlowNodeTakesReplicasThatNoOtherCan(t *testing.T) {
	for _, isDecommission := range []bool{false, true} {
		s := newSimulation(t, 1, nil, 4, 3).initialize(4, 1000)
		slow := s.stopIndexing(0)
		s.converge()
		require.Empty(t, s.listShardsOn(slow.ID))
		slow.CannotCatchUp, s.nonServingNode = false, 0
		if isDecommission {
			require.NoError(t, s.CheckDecommission(s.Nodes[1].ID))
			s.Nodes[1].Decommissioning = true
		} else {
			s.Nodes[1].Downtime = time.Hour
		}
		s.converge()
		require.Len(t, s.listShardsOn(slow.ID), len(s.Shards))
	}
}

// H967
func TestSlowNodeTakesTheReplicasThatWouldGiveAZoneAMajority(t *testing.T) {
	for _, test := range []struct {
		nodeCount          int
		wasSpare, isNeeded bool
	}{{6, false, true}, {6, true, true}, {9, false, false}, {9, true, false}} {
		nodeCount, isNeeded := test.nodeCount, test.isNeeded
		s := newSimulation(t, 1, threeZones, nodeCount, 3).initialize(nodeCount, 1000)
		slow := s.stopIndexing(0)
		s.converge()
		slow.IsSpare = test.wasSpare // H1104
		slow.CannotCatchUp, s.nonServingNode = false, 0
		require.Empty(t, s.listShardsOn(slow.ID))
		s.Nodes[3].Decommissioning = true
		for s.step() {
			for _, shard := range s.Shards {
				require.Empty(t, newPlanner(&s.Cluster).findVitalZone(shard.Target), "%d nodes", nodeCount)
			}
		}
		require.Empty(t, s.listShardsOn(s.Nodes[3].ID))
		require.Equal(t, isNeeded, !slow.IsTooSlow, "%d nodes", nodeCount)
	}
}

// H1104: only a node that has passed its copyset on to a successor resembles an idle spare.
func TestFormerSpareThatIsTooSlowReplacesItsSuccessor(t *testing.T) {
	for _, isDecommission := range []bool{false, true} {
		s := newSimulation(t, 1, threeZones, 3, 3).initialize(3, 1000)
		s.addNodes(2, threeZones) // The first is in the zone of the slow node.
		s.Nodes[3].IsSpare = true
		s.converge()
		slow, successor := s.stopIndexing(0), &s.Nodes[3]
		s.converge()
		require.Zero(t, slow.Copyset)
		require.Empty(t, s.listShardsOn(slow.ID))
		slow.IsSpare, slow.CannotCatchUp, s.nonServingNode = true, false, 0
		if successor.Decommissioning = isDecommission; !isDecommission {
			successor.Downtime = time.Hour
		}
		s.converge()
		require.Len(t, s.listShardsOn(slow.ID), len(s.Shards), "isDecommission %t", isDecommission)
	}
}
