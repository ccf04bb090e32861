package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newLargeSimulation has 20,000,000 records on each node.
func newLargeSimulation(t *testing.T, zones []string, nodeCount int) *simulation {
	s := newSimulation(t, 1, zones, nodeCount, 3)
	for i := range s.Nodes {
		s.Nodes[i].Weight, s.Nodes[i].Capacity = 36_000_000, 36_000_000
	}
	return s.initialize(nodeCount, float64(nodeCount)*20_000_000/3)
}

func (s *simulation) listShardsOn(id NodeID) []Shard {
	return listMatches(s.Shards, func(shard Shard) bool { return slices.Contains(shard.Voters, id) })
}

// countSharingPairs returns the number of pairs of nodes whose loss leaves a shard without a majority.
func (s *simulation) countSharingPairs() int {
	pairs := map[[2]NodeID]bool{}
	for _, shard := range s.Shards {
		for _, id := range shard.Voters {
			pairs[[2]NodeID(slices.Sorted(slices.Values(excludeNode(shard.Voters, id))))] = true
		}
	}
	return len(pairs)
}

func TestLargeLostNodeIsSpreadOverManyNodesAndMovedOnce(t *testing.T) {
	for _, zones := range [][]string{nil, threeZones} {
		s := newLargeSimulation(t, zones, 60)
		lost := s.Nodes[7]
		s.Nodes[7].Downtime = time.Hour
		require.Equal(t, 12, s.converge())
		s.logSummary("loss", s.moveCount)
		require.InDelta(t, 3.0/60, s.movedFraction, 1e-9)
		require.Empty(t, s.listShardsOn(lost.ID))
		require.Less(t, s.getImbalance(), 1.07)
		require.Equal(t, 20, s.countCoveringNodes())
		require.Equal(t, 57+1+2*12, s.countSharingPairs())

		s.addNodes(1, nil)
		successor := &s.Nodes[60]
		successor.Zone, successor.Weight, successor.Capacity = lost.Zone, lost.Weight, lost.Capacity
		require.Equal(t, 12, s.converge())
		require.Len(t, s.listShardsOn(successor.ID), 12)
		s.requireCopysets()
		require.Equal(t, 60, s.countSharingPairs())
	}
}

func TestRepairWaitsForNoIndex(t *testing.T) {
	s := newSimulation(t, 1, nil, 3, 3).initialize(6, 1000)
	s.Nodes[0].Downtime = time.Hour
	s.addNodes(1, nil)
	for range 3 {
		s.Plan()
		for i := range s.Shards {
			s.Shards[i].Voters = s.Shards[i].Target
		}
	}
	require.Len(t, s.listShardsOn(s.Nodes[3].ID), 6)
}

func TestRepairSplitsOnlyForMoreDestinations(t *testing.T) {
	s := newLargeSimulation(t, nil, 6)
	s.Nodes[0].Downtime = time.Hour
	require.Equal(t, 3, s.converge())
	require.Len(t, s.Shards, 6)

	s = newLargeSimulation(t, nil, 60)
	s.Nodes[0].Downtime = time.Hour
	s.addNodes(1, nil)
	s.Nodes[60].Weight, s.Nodes[60].Capacity = s.Nodes[0].Weight, s.Nodes[0].Capacity
	require.Equal(t, 3, s.converge())
	require.Len(t, s.listShardsOn(s.Nodes[60].ID), 3)
}

func TestNodeThatJoinsBeforeReplaceAfterBecomesTheSuccessor(t *testing.T) {
	s := newSimulation(t, 1, nil, 12, 3).initialize(12, 1000)
	s.Nodes[7].Downtime = time.Second
	s.addNodes(1, nil)
	require.Equal(t, 3, s.converge())
	require.Len(t, s.listShardsOn(s.Nodes[12].ID), 3)
	s.requireCopysets()
}

func TestRemovalOfALostNodeDissolvesItsCopyset(t *testing.T) {
	s := newSimulation(t, 1, nil, 12, 3).initialize(12, 1000)
	s.Nodes[0].Downtime, s.Nodes[0].Decommissioning = time.Second, true
	require.Equal(t, 3, s.converge())
	s.Nodes = s.Nodes[1:]
	require.Positive(t, s.converge())
	s.requireCopysets()
}

func TestMovesRespectDiskSpace(t *testing.T) {
	s := newSimulation(t, 1, nil, 6, 3).initialize(6, 6000)
	for i := range s.Shards {
		s.Shards[i].LiveBytes = 1 << 30
	}
	for i := range s.Nodes {
		s.Nodes[i].HasDiskReport, s.Nodes[i].SpareDiskBytes = true, 1<<29
	}
	lost := &s.Nodes[0]
	require.ErrorContains(t, s.CheckDecommission(lost.ID), "needs room for")
	lost.Downtime = time.Hour
	require.Zero(t, s.converge())

	destination := &s.Nodes[slices.IndexFunc(s.Nodes, func(node Node) bool { return node.Copyset != lost.Copyset })]
	destination.SpareDiskBytes = 3 << 30
	s.Plan()
	require.Equal(t, 1, newPlanner(&s.Cluster).usage[destination.ID].transferCount, "a pending transfer takes space")
}

func TestDecommissionDoesNotWaitForAReplicaOnAFullNode(t *testing.T) {
	for name, leaving := range map[string]NodeID{"the full node leaves": 3, "another node leaves": 2} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, 1, nil, 3, 3).initialize(6, 1000)
			s.addNodes(2, nil)
			s.findNode(3).Full, s.findNode(leaving).Decommissioning = true, true
			for range 20 {
				for i := range s.Shards {
					shard := &s.Shards[i]
					shard.Voters, shard.Serving = excludeNode(shard.Target, 3), excludeNode(shard.Target, 3)
					shard.Learners = listMatches(shard.Target, func(id NodeID) bool { return id == 3 })
				}
				s.Plan()
			}
			require.False(t, slices.ContainsFunc(s.Shards, func(shard Shard) bool { return shard.hasReplica(leaving) }))
		})
	}
}

// stopServing makes the replicas on the node with the given id stop serving for good.
func (s *simulation) stopServing(id NodeID) {
	s.nonServingNode = id
	for i := range s.Shards {
		s.Shards[i].Serving = excludeNode(s.Shards[i].Serving, id)
	}
}

func TestOnlyMovesToANodeThatMayBeHungWait(t *testing.T) {
	s := newSimulation(t, 1, nil, 3, 3).initialize(6, 1000)
	s.addNodes(3, nil)
	s.findNode(1).MayBeHung, s.findNode(6).MayBeHung = true, true
	s.converge()
	require.NotEmpty(t, slices.Concat(s.listShardsOn(4), s.listShardsOn(5)))
	require.Empty(t, s.listShardsOn(6))
}

func TestDecommissionDoesNotWaitForADownNode(t *testing.T) {
	s := newSimulation(t, 1, nil, 5, 3).initialize(10, 1000)
	s.ReplaceAfter, s.findNode(2).Downtime = time.Hour, time.Minute
	s.stopServing(2)
	replicaCount := len(s.listShardsOn(2))
	require.NoError(t, s.CheckDecommission(1))
	s.findNode(1).Decommissioning = true
	s.converge()
	require.Empty(t, s.listShardsOn(1))
	require.Len(t, s.listShardsOn(2), replicaCount)
	require.Equal(t, []NodeID{3, 4, 5}, s.PlaceMetadata([]NodeID{1, 2, 3, 4, 5}))
}

func TestDecommissionReplacesADestinationThatGoesDown(t *testing.T) {
	s := newSimulation(t, 1, nil, 3, 3).initialize(1, 1000)
	s.addNodes(2, nil)
	s.ReplaceAfter, s.findNode(1).Decommissioning = time.Hour, true
	s.Plan()
	s.findNode(s.Shards[0].Target[2]).Downtime = time.Minute
	s.converge()
	require.Empty(t, s.listShardsOn(1))
}

func TestNodeWhoseReplicasDoNotServeIsDecommissioned(t *testing.T) {
	s := newSimulation(t, 1, nil, 5, 3).initialize(10, 1000)
	s.stopServing(1)
	s.findNode(1).Decommissioning, s.findNode(2).Decommissioning = true, true
	s.converge()
	s.requireCopysets()
}

func TestBlockedReplicasDoNotStopGrowth(t *testing.T) {
	for _, isBlocked := range []bool{true, false} {
		s := newSimulation(t, 1, nil, 3, 3).initialize(6, 1000)
		s.stopServing(2)
		for i := range s.Shards {
			if isBlocked {
				s.Shards[i].Blocked = []NodeID{2}
			}
		}
		s.addNodes(3, nil)
		s.converge()
		for id := NodeID(4); id <= 6; id++ {
			require.Equal(t, isBlocked, len(s.listShardsOn(id)) == 3, "a move waits only for a replica that is indexing")
		}
	}
}

func TestRepairsStartAtOnceAtEveryDestination(t *testing.T) {
	s := newSimulation(t, 1, nil, 4, 3).initialize(4, 1000)
	s.findNode(1).Downtime = time.Hour
	s.Plan()
	require.False(t, newPlanner(&s.Cluster).isInAnyTarget(1))
}

func TestRepeatedRepairsBoundTheShardCount(t *testing.T) {
	s := newLargeSimulation(t, threeZones, 15)
	for range 30 {
		lost := s.Nodes[0]
		s.Nodes[0].Downtime = time.Hour
		s.converge()
		s.addNodes(1, []string{lost.Zone})
		successor := &s.Nodes[len(s.Nodes)-1]
		successor.Weight, successor.Capacity = lost.Weight, lost.Capacity
		s.converge()
		s.Nodes = s.Nodes[1:]
		s.requireCopysets()
	}
	require.LessOrEqual(t, float64(len(s.Shards)), 2*s.recordCount/maxRepairRecordCount)
}

func TestDecommissionOfAStoppedNodeReplacesADestinationThatGoesDown(t *testing.T) {
	s := newSimulation(t, 1, nil, 3, 3).initialize(1, 1000)
	s.addNodes(2, nil)
	s.ReplaceAfter, s.findNode(1).Decommissioning, s.findNode(1).Downtime = time.Hour, true, time.Minute
	s.Plan()
	s.findNode(s.Shards[0].Target[2]).Downtime = time.Minute
	s.converge()
	require.Empty(t, s.listShardsOn(1))
}

func TestDecommissionDoesNotWaitForAMetadataDestinationThatGoesDown(t *testing.T) {
	s := newSimulation(t, 1, nil, 6, 3).initialize(1, 0)
	s.ReplaceAfter, s.findNode(6).Downtime = time.Hour, time.Minute
	target, voters := []NodeID{2, 3, 4, 5, 6}, []NodeID{1, 2, 3, 4, 5}
	require.Equal(t, target, s.PlanMetadata(target, voters))
	s.findNode(1).Decommissioning = true
	require.Equal(t, []NodeID{2, 3, 4, 5}, s.PlanMetadata(target, voters))

	s = newSimulation(t, 1, nil, 4, 3).initialize(1, 0)
	s.ReplaceAfter, s.findNode(4).Downtime, s.findNode(1).Decommissioning = time.Hour, time.Minute, true
	target = []NodeID{2, 3, 4}
	require.Equal(t, target, s.PlanMetadata(target, []NodeID{1, 2, 3}), "the target keeps ReplicaCount nodes")
}
