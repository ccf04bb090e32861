package placement

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/test/testtier"
)

var threeZones = []string{"a", "b", "c"}

func TestInitialPlacementIsBalancedAndFinal(t *testing.T) {
	for _, replicaCount := range []int{1, 2, 3, 5} {
		for _, nodeCount := range []int{5, 6, 7, 8, 20, 60, 61, 200} {
			s := newSimulation(t, 1, nil, nodeCount, replicaCount).initialize(nodeCount, 1000)
			s.requireCopysets()
			require.InDelta(t, 1, s.getImbalance(), 1e-6, "nodeCount=%d replicaCount=%d", nodeCount, replicaCount)
			require.LessOrEqual(t, s.countCoveringNodes(), nodeCount/replicaCount+nodeCount%replicaCount)
			require.False(t, s.step(), "nodeCount=%d replicaCount=%d", nodeCount, replicaCount)
		}
	}
}

func TestSixtyNodesFormTwentyCopysetsAcrossZones(t *testing.T) {
	s := newSimulation(t, 1, threeZones, 60, 3).initialize(60, 15_000_000)
	s.requireCopysets()
	require.Equal(t, 20, s.countCoveringNodes())
	leaders := map[NodeID]bool{}
	for _, shard := range s.Shards {
		leaders[shard.PreferredLeader] = true
	}
	require.Len(t, leaders, 60)
	require.False(t, s.step())
	require.Empty(t, s.GetWarnings())
}

func TestChosenShardCountIsKeptUntilTheClusterGrows(t *testing.T) {
	s := newSimulation(t, 1, nil, 6, 3).initialize(1, 1000)
	require.Zero(t, s.converge())
	require.Len(t, s.Shards, 1)
}

func TestClusterGrowsFromThreeNodes(t *testing.T) {
	for _, nodeCount := range []int{4, 5, 6, 20, 60} {
		s := newSimulation(t, 1, nil, 3, 3).initialize(3, 900_000)
		s.addNodes(nodeCount-3, nil)
		s.logSummary("growth", s.converge())
		s.requireCopysets()
		require.Less(t, s.getImbalance(), 1.26)
		require.LessOrEqual(t, s.countCoveringNodes(), nodeCount/3+nodeCount%3)
	}
}

func TestClusterGrowsOneNodeAtATime(t *testing.T) {
	s := newSimulation(t, 1, threeZones, 3, 3).initialize(3, 600_000)
	moveCount := 0
	for len(s.Nodes) < 60 {
		s.addNodes(1, threeZones)
		moveCount += s.converge()
		s.requireCopysets()
	}
	s.logSummary("gradual growth", moveCount)
	require.Equal(t, 20, s.countCoveringNodes())
	require.Less(t, s.getImbalance(), 1.26)
}

func TestBalancingEndsIfRecordsLowerTheCapacity(t *testing.T) {
	for _, layout := range []struct{ nodeCount, shardCount int }{{4, 1}, {6, 3}, {6, 7}} {
		s := newSimulation(t, 1, nil, layout.nodeCount, 3).initialize(layout.shardCount, 150_000)
		for range 200 {
			p := newPlanner(&s.Cluster)
			for _, node := range p.eligible {
				node.Capacity = uint64(testCapacity * (1 - p.usage[node.ID].fraction/2))
			}
			s.step()
		}
		require.Zero(t, s.moveCount, "%+v", layout)
	}
}

func TestBalancingWaitsForStableMembership(t *testing.T) {
	s := newSimulation(t, 1, nil, 3, 3).initialize(3, 1000)
	s.addNodes(3, nil)
	s.Stable = false
	require.Zero(t, s.converge())
	require.Len(t, s.Shards, 3)
}

func TestLostNodeIsReplacedAfterReplaceAfter(t *testing.T) {
	for _, zones := range [][]string{nil, threeZones} {
		s := newSimulation(t, 1, zones, 60, 3).initialize(60, 15_000_000)
		s.Nodes[7].Downtime = time.Second
		for s.Nodes[7].Downtime < testReplaceAfter {
			s.step()
		}
		require.Zero(t, s.moveCount)
		require.Contains(t, strings.Join(s.GetWarnings(), "\n"), "under-replicated shards")
		s.logSummary("loss", s.converge())
		require.InDelta(t, 3.0/60, s.movedFraction, 1e-9, "each lost replica moves once, and no other")
		require.Equal(t, 20, s.countCoveringNodes())
		for _, shard := range s.Shards {
			require.NotContains(t, shard.Voters, s.Nodes[7].ID)
			require.True(t, shard.isSettled())
		}
		s.Nodes[7].Downtime = 0
		s.logSummary("return", s.converge())
		s.requireCopysets()
		require.Equal(t, 20, s.countCoveringNodes())
		require.Empty(t, s.GetWarnings())
	}
}

func TestNoRepairThatCannotHelp(t *testing.T) {
	s := newSimulation(t, 1, nil, 3, 3).initialize(3, 900_000)
	s.Nodes[0].Downtime = time.Hour
	require.Zero(t, s.converge(), "no node is spare")
	require.Len(t, s.Shards, 3)

	s.Nodes[1].Downtime = time.Hour
	s.addNodes(2, nil)
	require.Zero(t, s.converge(), "no shard has a majority")
	require.Contains(t, s.GetWarnings(), "shards without a live majority: 1, 2, 3")
}

func TestFullNodeReceivesNoReplica(t *testing.T) {
	s := newSimulation(t, 1, nil, 3, 3).initialize(3, 1000)
	s.addNodes(1, nil)
	s.Nodes[3].Full, s.Nodes[0].Downtime = true, time.Hour
	require.Zero(t, s.converge())
}

func TestOversizedShardsSplit(t *testing.T) {
	s := newSimulation(t, 1, nil, 6, 3).initialize(2, 1_400_000)
	s.converge()
	require.Len(t, s.Shards, 8)
	s.requireCopysets()
}

func TestShardThatFitsNowhereSplitsAndIsRepaired(t *testing.T) {
	s := newSimulation(t, 1, nil, 30, 3).initialize(30, 9_300_000)
	require.Contains(t, strings.Join(s.GetWarnings(), "\n"), "no room to re-create")
	s.setRecordCount(9_000_000)
	require.Empty(t, s.GetWarnings())
	s.setRecordCount(7_900_000)
	s.Nodes[0].Downtime = time.Hour
	s.logSummary("loss at 79% full", s.converge())
	for _, shard := range s.Shards {
		require.NotContains(t, shard.Voters, s.Nodes[0].ID)
	}
}

func TestLoadFollowsCapacity(t *testing.T) {
	s := newSimulation(t, 1, nil, 6, 3)
	for i := 0; i < 6; i += 2 {
		s.Nodes[i].Weight, s.Nodes[i].Capacity = 2*testCapacity, 2*testCapacity
	}
	s.initialize(6, 1_500_000).converge()
	require.InDelta(t, 1, s.getImbalance(), 1e-6)
}

func TestNodesAddedInOneZoneKeepShardsInAllZones(t *testing.T) {
	s := newSimulation(t, 1, threeZones, 3, 3).initialize(3, 1000)
	s.addNodes(3, []string{"a"})
	require.Positive(t, s.converge())
	s.requireCopysets()
	require.Equal(t, 1, newPlanner(&s.Cluster).zoneLimit)
}

func TestDecommission(t *testing.T) {
	s := newSimulation(t, 1, nil, 4, 3).initialize(4, 1_200_000)
	require.ErrorContains(t, s.CheckDecommission(1), "needs room for 300000 records")
	s.setRecordCount(900_000)
	require.NoError(t, s.CheckDecommission(1))
	require.False(t, s.step(), "the check must not change the cluster")
	s.Nodes[0].Decommissioning = true
	require.ErrorContains(t, s.CheckDecommission(2), "would leave 2 live nodes, fewer than the 3 replicas")
	require.Equal(t, 3, s.converge())
	s.requireCopysets()
}

func TestPlaceMetadata(t *testing.T) {
	for nodeCount, expected := range map[int]int{1: 1, 2: 1, 3: 3, 4: 3, 5: 5, 60: 5} {
		require.Len(t, newSimulation(t, 1, nil, nodeCount, 1).PlaceMetadata(nil), expected)
	}
	s := newSimulation(t, 1, []string{"a", "a", "a", "b", "c"}, 10, 3).initialize(1, 0)
	voters := s.PlaceMetadata(nil)
	for _, zone := range threeZones {
		require.LessOrEqual(t, newPlanner(&s.Cluster).countInZone(voters, zone), 2)
	}
	s.findNode(voters[0]).Downtime = time.Second
	require.Equal(t, voters, s.PlaceMetadata(voters))
	s.findNode(voters[0]).Downtime = testReplaceAfter
	repaired := s.PlaceMetadata(voters)
	require.Len(t, repaired, 5)
	require.NotContains(t, repaired, voters[0])
	require.Subset(t, repaired, voters[1:])

	s = newSimulation(t, 1, nil, 3, 3)
	s.Nodes[0].Downtime = time.Hour
	require.Equal(t, []NodeID{1, 2, 3}, s.PlaceMetadata([]NodeID{1, 2, 3}))
}

func TestMetadataHasAtLeastAsManyVotersAsAShard(t *testing.T) {
	for replicaCount := 1; replicaCount <= 7; replicaCount++ {
		for nodeCount := replicaCount; nodeCount <= 9; nodeCount++ {
			voters := newSimulation(t, 1, nil, nodeCount, replicaCount).PlaceMetadata([]NodeID{1})
			require.GreaterOrEqual(t, len(voters), replicaCount, "%d nodes", nodeCount)
		}
	}
}

// TestRandomHistoriesConverge interrupts moves and splits with membership
// changes, heals every node, and expects copysets again.
func TestRandomHistoriesConverge(t *testing.T) {
	testtier.RequireIntegration(t)
	for seed := range uint64(100) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			zones := [][]string{nil, threeZones, {"a", "b"}, {"a", "a", "a", "b", "c"}, {"a", "b", "c", "d", "a"}}[seed%5]
			replicaCount := []int{3, 3, 1, 2, 3, 5, 3}[seed%7]
			s := newSimulation(t, seed, zones, replicaCount+int(seed%11), replicaCount)
			s.initialize(1+s.random.IntN(20), 400_000)
			for range 15 {
				s.injectEvent(zones)
				for range s.random.IntN(25) {
					s.step()
				}
			}
			for i := range s.Nodes {
				s.Nodes[i].Downtime = 0
			}
			s.converge()
			s.requireCopysets()
		})
	}
}

func (s *simulation) injectEvent(zones []string) {
	switch node := &s.Nodes[s.random.IntN(len(s.Nodes))]; s.random.IntN(6) {
	case 0:
		s.addNodes(1+s.random.IntN(3), zones)
		added := &s.Nodes[len(s.Nodes)-1]
		added.Capacity += s.random.Uint64N(testCapacity)
		added.Weight = added.Capacity
	case 1:
		node.Downtime = time.Second
	case 2:
		node.Decommissioning = node.Decommissioning || s.CheckDecommission(node.ID) == nil
	case 3:
		if len(zones) > 0 {
			node.Zone = zones[s.random.IntN(len(zones))]
		}
	default:
		if index := slices.IndexFunc(s.Nodes, func(node Node) bool { return !node.isLive() }); index >= 0 {
			s.Nodes[index].Downtime = 0
		}
	}
}

func BenchmarkIdleCluster(b *testing.B) {
	s := newSimulation(nil, 1, threeZones, 200, 3).initialize(200, 40_000_000)
	b.Run("Plan", func(b *testing.B) {
		for b.Loop() {
			s.Plan()
		}
	})
	b.Run("GetWarnings", func(b *testing.B) {
		for b.Loop() {
			s.GetWarnings()
		}
	})
}

func TestDecommissionIsAcceptedDuringAMove(t *testing.T) {
	s := newSimulation(t, 1, nil, 3, 3).initialize(3, 1000)
	s.addNodes(1, nil)
	shard := &s.Shards[0]
	shard.Target = []NodeID{shard.Voters[0], shard.Voters[1], s.Nodes[3].ID}
	require.NoError(t, s.CheckDecommission(shard.Voters[0]))
}
