package placement

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (s *simulation) setDowntimeOfZoneC(downtime time.Duration) {
	for i := range s.Nodes {
		if s.Nodes[i].Zone == "c" {
			s.Nodes[i].Downtime = downtime
		}
	}
}

func (s *simulation) joinWarnings() string { return strings.Join(s.GetWarnings(), "\n") }

func (s *simulation) getHighestFill() (highest float64) {
	p := newPlanner(&s.Cluster)
	for _, node := range listMatches(p.eligible, (*Node).isLive) {
		highest = max(highest, float64(p.usage[node.ID].recordCount)/float64(node.Capacity))
	}
	return highest
}

func TestLostZoneIsAwaited(t *testing.T) {
	for _, layout := range []struct{ nodeCount, replicaCount int }{{3, 3}, {4, 3}, {6, 3}, {60, 3}, {9, 5}} {
		s := newSimulation(t, 1, threeZones, layout.nodeCount, layout.replicaCount).initialize(layout.nodeCount, 1000)
		metadata := s.PlaceMetadata(nil)
		s.setDowntimeOfZoneC(time.Hour)
		require.Zero(t, s.converge(), "%+v", layout)
		require.Equal(t, metadata, s.PlaceMetadata(metadata))
		require.Contains(t, s.joinWarnings(), "repairs wait for zone c")
		s.setDowntimeOfZoneC(0)
		require.Zero(t, s.converge(), "%+v", layout)
		require.Empty(t, s.GetWarnings())
	}
}

func TestZoneThatReturnsGraduallyCausesNoMove(t *testing.T) {
	s := newSimulation(t, 1, threeZones, 18, 3).initialize(18, 1000)
	s.setDowntimeOfZoneC(time.Hour)
	for i := range s.Nodes {
		if !s.Nodes[i].isLive() {
			s.step()
			s.Nodes[i].Downtime = 0
		}
	}
	require.Zero(t, s.moveCount)
}

func TestFiveReplicasOnSixNodesAreRepaired(t *testing.T) {
	s := newSimulation(t, 1, threeZones, 6, 5).initialize(6, 1000)
	s.Nodes[0].Downtime = time.Hour
	s.converge()
	require.Empty(t, s.listShardsOn(1))
	require.NotContains(t, s.joinWarnings(), "zone")
}

func TestLostZoneOfFourIsRepaired(t *testing.T) {
	s := newSimulation(t, 1, []string{"a", "b", "c", "d"}, 12, 3).initialize(12, 1000)
	s.setDowntimeOfZoneC(time.Hour)
	require.Positive(t, s.converge())
	require.NotContains(t, s.joinWarnings(), "under-replicated")
	require.NotContains(t, s.joinWarnings(), "zone")
}

func TestDecommissionGivesUpALostZone(t *testing.T) {
	s := newSimulation(t, 1, threeZones, 6, 3).initialize(6, 1000)
	s.setDowntimeOfZoneC(time.Hour)
	for i := range s.Nodes {
		if node := &s.Nodes[i]; !node.isLive() {
			require.NoError(t, s.CheckDecommission(node.ID))
			node.Decommissioning, node.KeepsZones = true, s.CanKeepZones(node.ID)
			s.converge()
			require.Empty(t, s.listShardsOn(node.ID))
		}
	}
	require.Regexp(t, "the loss of zone [ab] would stop shards", s.joinWarnings())
}

func TestDecommissionWaitsForAZoneThatFailsMeanwhile(t *testing.T) {
	for _, isLeavingNodeDown := range []bool{false, true} {
		for stepCount := range 4 {
			s := newSimulation(t, 1, threeZones, 6, 3).initialize(12, 200_000)
			leaving, other := s.findNode(2), s.findNode(5)
			require.Equal(t, []string{"c", "c"}, []string{leaving.Zone, other.Zone})
			metadata := []NodeID{1, 2, 3}
			leaving.Decommissioning, leaving.KeepsZones = true, s.CanKeepZones(leaving.ID)
			for range stepCount {
				s.step()
			}
			if other.Downtime = time.Hour; isLeavingNodeDown {
				leaving.Downtime = time.Hour
			}
			s.converge()
			require.NotContains(t, s.joinWarnings(), "the loss of zone")
			require.Len(t, s.Shards, 12)
			require.Equal(t, metadata, s.PlanMetadata(metadata, metadata))

			other.Downtime = 0
			s.converge()
			require.Empty(t, s.listShardsOn(leaving.ID))
			require.NotContains(t, s.joinWarnings(), "the loss of zone")
			require.NotContains(t, s.PlanMetadata(metadata, metadata), leaving.ID)
		}
	}
}

func TestMetadataGroupDoesNotGrowIntoOneZoneWhileANodeIsDown(t *testing.T) {
	s := newSimulation(t, 1, threeZones, 5, 3).initialize(5, 1000)
	metadata := []NodeID{1, 2, 3}
	s.findNode(5).Downtime = time.Second
	require.Equal(t, metadata, s.PlanMetadata(metadata, metadata))
	s.findNode(5).Downtime = 0
	require.Len(t, s.PlanMetadata(metadata, metadata), 5)
}

// H1001
func TestMetadataGroupReturnsToThreeVotersWhileItsFifthNodeIsDown(t *testing.T) {
	s := newSimulation(t, 1, threeZones, 5, 3).initialize(5, 1000)
	three, four, five := []NodeID{1, 2, 3}, []NodeID{1, 2, 3, 4}, []NodeID{1, 2, 3, 4, 5}
	s.findNode(5).Downtime = time.Second
	require.Equal(t, three, s.PlanMetadata(five, three))
	require.Equal(t, five, s.PlanMetadata(five, five), "a voter stays")

	target := s.PlanMetadata(five, four)
	require.Len(t, target, 3)
	require.Subset(t, target, []NodeID{2, 3})
	require.Equal(t, target, s.PlanMetadata(target, four))
	require.Equal(t, target, s.PlanMetadata(target, target))

	s.findNode(1).Downtime = time.Second
	require.Equal(t, []NodeID{2, 3, 4}, s.PlanMetadata(five, four))
	s.findNode(1).Downtime, s.findNode(5).Downtime = 0, 0
	require.Equal(t, five, s.PlanMetadata(three, three))
}

// H1000
func TestOnlyRepairsPassThroughAVitalZoneWithoutJointChanges(t *testing.T) {
	metadata := []NodeID{1, 2, 3}
	for _, zones := range [][]string{nil, threeZones} {
		s := newSimulation(t, 1, zones, 3, 3).initialize(12, 1000)
		s.LacksJointChanges = true
		s.addNodes(3, zones)
		s.converge()
		require.Equal(t, zones != nil, len(s.listShardsOn(4)) == 0)
		require.Equal(t, zones != nil, len(s.PlanMetadata(metadata, metadata)) == 3)
		require.Equal(t, zones != nil, strings.Contains(s.joinWarnings(), "once the upgrade is finalized: n4, n5, n6"))

		s.findNode(2).Downtime = time.Hour
		s.converge()
		require.Empty(t, s.listShardsOn(2))
		require.NotContains(t, s.PlanMetadata(metadata, metadata), NodeID(2))

		s.LacksJointChanges = false
		s.converge()
		require.NotEmpty(t, s.listShardsOn(4))
	}
}

func TestRepairStopsAtTheSafeFill(t *testing.T) {
	for _, zones := range [][]string{nil, threeZones} {
		s := newSimulation(t, 1, zones, 6, 3).initialize(6, 2*0.7*testCapacity)
		s.Nodes[0].Downtime = time.Hour
		s.converge()
		require.LessOrEqual(t, s.getHighestFill(), repairFillLimit)
		require.NotEmpty(t, s.listShardsOn(1))
		require.Regexp(t, "repairs wait for room.*: n1", s.joinWarnings())
		require.NotContains(t, s.joinWarnings(), "the loss of zone")
	}
}

func TestSuccessorBecomesAsFullAsItsPeers(t *testing.T) {
	s := newSimulation(t, 1, threeZones, 6, 3).initialize(6, 2*0.9*testCapacity)
	s.Nodes[0].Downtime = time.Hour
	s.addNodes(1, []string{s.Nodes[0].Zone})
	s.converge()
	s.requireCopysets()
}

func TestNodesAddedDuringAnOutageGetReplicasAtOnce(t *testing.T) {
	for _, zones := range [][]string{{"c"}, {"d"}, {"a", "b"}, threeZones} {
		s := newSimulation(t, 1, threeZones, 6, 3).initialize(12, 1000)
		s.ReplaceAfter = time.Hour
		s.setDowntimeOfZoneC(time.Minute)
		s.addNodes(2*len(zones), zones)
		s.converge()
		for _, added := range s.Nodes[6:] {
			require.NotEmpty(t, s.listShardsOn(added.ID), "node %s of zones %v", added.Name, zones)
		}
		require.NotContains(t, s.joinWarnings(), "the loss of zone")
		require.Equal(t, len(zones) == 2, strings.Contains(s.joinWarnings(), "under-replicated"), "zones %v", zones)
	}
}

func TestSpareWithASlightlyLowerCapacityTakesAllReplicas(t *testing.T) {
	s := newSimulation(t, 1, threeZones, 6, 3).initialize(6, 2*0.9*testCapacity)
	s.addNodes(1, []string{s.Nodes[0].Zone})
	spare := &s.Nodes[6]
	spare.IsSpare, spare.Weight, spare.Capacity = true, s.Nodes[0].Weight, s.Nodes[0].Capacity*99/100
	s.Nodes[0].Downtime = time.Hour
	require.Equal(t, 3, s.converge())
	require.Len(t, s.listShardsOn(spare.ID), 3)
}

// addSpare returns a spare with the given share of the first node's memory.
func (s *simulation) addSpare(zones []string, share float64) *Node {
	s.addNodes(1, zones)
	spare := &s.Nodes[len(s.Nodes)-1]
	spare.IsSpare, spare.Weight, spare.Capacity = true, uint64(share*testCapacity), uint64(share*testCapacity)
	return spare
}

func TestSpareOfTheSameSizeTakesOverInAFullCluster(t *testing.T) {
	s := newSimulation(t, 1, nil, 3, 3).initialize(3, testCapacity)
	spare := s.addSpare(nil, 1)
	require.NotContains(t, s.joinWarnings(), "no room")
	s.Nodes[0].Downtime = time.Hour

	estimated := s.clone()
	estimated.Nodes[3].Capacity = testCapacity * 99 / 100
	for range 2 {
		estimated.Plan()
		for i := range estimated.Shards {
			shard := &estimated.Shards[i]
			shard.Voters = slices.Clone(shard.Target)
		}
	}
	for _, shard := range estimated.Shards {
		require.Contains(t, shard.Target, spare.ID, "with a lower estimate of its capacity")
	}
	s.converge()
	require.Len(t, s.listShardsOn(spare.ID), 3)
}

func TestSmallerSpareIsNotOverfilled(t *testing.T) {
	s := newSimulation(t, 1, nil, 3, 3).initialize(3, testCapacity)
	s.addSpare(nil, 0.9)
	require.Contains(t, s.joinWarnings(), "no room")
	s.Nodes[0].Downtime = time.Hour
	s.converge()
	require.NotEmpty(t, s.listShardsOn(1))
}

func TestDecommissionUsesASpareOnlyIfItNeedsOne(t *testing.T) {
	for name, test := range map[string]struct {
		zones       []string
		nodeCount   int
		recordCount float64
		needsSpare  bool
	}{
		"too few nodes":           {nil, 3, 1000, true},
		"too little room":         {nil, 6, 1.8 * testCapacity, true},
		"the last node of a zone": {threeZones, 4, 1000, true},
		"enough other nodes":      {nil, 4, 1000, false},
		"another node in a zone":  {threeZones, 6, 1000, false},
	} {
		s := newSimulation(t, 1, test.zones, test.nodeCount, 3).initialize(test.nodeCount, test.recordCount)
		s.converge()
		spare, leaving := s.addSpare([]string{s.findNode(2).Zone}, 1), s.findNode(2)
		require.Empty(t, s.GetWarnings(), name)
		require.NoError(t, s.CheckDecommission(leaving.ID), name)
		leaving.Decommissioning = true
		s.converge()
		require.Empty(t, s.listShardsOn(leaving.ID), name)
		require.Equal(t, test.needsSpare, len(s.listShardsOn(spare.ID)) > 0, name)
		require.NotContains(t, s.joinWarnings(), "the loss of zone", name)
	}
}

func TestSpareTakesALostNodesWholePlace(t *testing.T) {
	s := newLargeSimulation(t, threeZones, 12)
	s.addNodes(3, threeZones)
	for i := 12; i < 15; i++ {
		s.Nodes[i].IsSpare, s.Nodes[i].Weight, s.Nodes[i].Capacity = true, s.Nodes[0].Weight, s.Nodes[0].Capacity
	}
	s.ReplaceAfter, s.Nodes[12].Downtime = time.Hour, time.Second
	require.Zero(t, s.converge())
	s.Nodes[12].Downtime, s.Nodes[4].Downtime = 0, time.Minute
	require.Zero(t, s.converge())
	s.Nodes[4].Downtime = time.Hour
	require.Equal(t, 3, s.converge())
	s.requireCopysets()
	require.Len(t, s.Shards, 12)
	spare := slices.IndexFunc(s.Nodes, func(node Node) bool { return node.IsSpare && node.Zone == s.Nodes[4].Zone })
	require.Len(t, s.listShardsOn(s.Nodes[spare].ID), 3)
}

func TestSpareThatReturnsWithItsZoneWaitsForTheOtherNodes(t *testing.T) {
	for _, isLastNodeLost := range []bool{false, true} {
		s := newLargeSimulation(t, threeZones, 12)
		s.addNodes(1, threeZones[:1])
		spare := &s.Nodes[12]
		spare.IsSpare, spare.Weight, spare.Capacity = true, s.Nodes[0].Weight, s.Nodes[0].Capacity
		s.ReplaceAfter = time.Minute
		var zoneNodes []*Node
		for i := range s.Nodes {
			if s.Nodes[i].Zone == spare.Zone {
				s.Nodes[i].Downtime, zoneNodes = time.Hour, append(zoneNodes, &s.Nodes[i])
			}
		}
		require.Zero(t, s.converge())

		spare.Downtime = 0
		for _, node := range zoneNodes[1:] {
			s.step()
			node.Downtime = 0
		}
		require.Zero(t, s.moveCount, "moves while the zone returns")

		expectedMoveCount := 0
		if zoneNodes[0].Downtime = 0; isLastNodeLost {
			zoneNodes[0].Downtime, expectedMoveCount = s.ReplaceAfter, 3
		}
		require.Equal(t, expectedMoveCount, s.converge())
		require.Len(t, s.listShardsOn(spare.ID), expectedMoveCount)
	}
}

func TestLayoutThatOneZoneStopsHasAWarning(t *testing.T) {
	for _, zones := range [][]string{{"a"}, {"a", "b"}} {
		require.Contains(t, newSimulation(t, 1, zones, 6, 3).initialize(6, 0).joinWarnings(), "the loss of zone a would stop")
	}
	require.Empty(t, newSimulation(t, 1, nil, 6, 3).initialize(6, 0).GetWarnings())

	s := newSimulation(t, 1, []string{"a", "a", "a", "b", "c"}, 5, 3).initialize(5, 0)
	require.Empty(t, s.GetWarnings())
	require.Empty(t, newPlanner(&s.Cluster).findVitalZone(s.PlaceMetadata(nil)))
}

func TestRepairUsesOnlySpareProcessors(t *testing.T) {
	for _, test := range []struct {
		nodeCount         int
		utilization       float64
		expectedMoveCount int
	}{{6, 0.4, 3}, {6, 0.6, 1}, {6, 0.7, 0}, {60, 0.95, 12}} {
		s := newLargeSimulation(t, threeZones, test.nodeCount)
		if test.nodeCount == 6 {
			s.setRecordCount(1000)
		}
		s.Nodes[0].Downtime = time.Hour
		for isActive := true; isActive; isActive = s.step() {
			p := newPlanner(&s.Cluster)
			for i := range s.Nodes {
				s.Nodes[i].Utilization = test.utilization * p.usage[s.Nodes[i].ID].servingFraction * float64(test.nodeCount) / 3
			}
		}
		require.Equal(t, test.expectedMoveCount, s.moveCount, "%+v", test)
		require.Equal(t, test.expectedMoveCount < 3, strings.Contains(s.joinWarnings(), "repairs wait for room"), "%+v", test)
	}
}

func TestReplicasReturnFromADestinationThatCannotKeepUp(t *testing.T) {
	s := newSimulation(t, 1, threeZones, 6, 3).initialize(6, 1000)
	s.Nodes[0].Downtime = time.Hour
	s.converge()
	s.stopServing(4)
	s.Nodes[0].Downtime = 0
	s.converge()
	require.NotEmpty(t, s.listShardsOn(1))
}
