package placement

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	testCapacity     = 1_000_000
	testReplaceAfter = 10 * time.Second
)

// simulation carries out Plan's decisions as Raft groups would, one second per
// step and with random delays, and checks invariants after each step.
type simulation struct {
	Cluster
	t           *testing.T
	random      *rand.Rand
	recordCount float64
	lastNodeID  NodeID
	moveCount   int
	// movedFraction sums the key space of all moved replicas.
	movedFraction float64
	// The replicas on nonServingNode never serve.
	nonServingNode NodeID
}

func newSimulation(t *testing.T, seed uint64, zones []string, nodeCount, replicaCount int) *simulation {
	s := &simulation{t: t, random: rand.New(rand.NewPCG(seed, 0))}
	s.Cluster = Cluster{ReplicaCount: replicaCount, InitialNodeCount: nodeCount, ReplaceAfter: testReplaceAfter, Stable: true}
	s.addNodes(nodeCount, zones)
	return s
}

// addNodes assigns zones in rotation.
func (s *simulation) addNodes(nodeCount int, zones []string) {
	for range nodeCount {
		s.lastNodeID++
		node := Node{ID: s.lastNodeID, Name: fmt.Sprintf("n%d", s.lastNodeID), Weight: testCapacity, Capacity: testCapacity}
		if len(zones) > 0 {
			node.Zone = zones[int(s.lastNodeID)%len(zones)]
		}
		s.Nodes = append(s.Nodes, node)
	}
}

func (s *simulation) initialize(shardCount int, recordCount float64) *simulation {
	for i := range shardCount {
		s.Shards = append(s.Shards, Shard{ID: uint64(i + 1), Fraction: 1 / float64(shardCount)})
	}
	s.PlaceInitially()
	for i := range s.Shards {
		shard := &s.Shards[i]
		shard.Voters, shard.Serving = slices.Clone(shard.Target), slices.Clone(shard.Target)
	}
	s.setRecordCount(recordCount)
	return s
}

func (s *simulation) setRecordCount(recordCount float64) {
	s.recordCount = recordCount
	for i := range s.Shards {
		s.Shards[i].RecordCount = uint64(recordCount * s.Shards[i].Fraction)
	}
}

func (s *simulation) findNode(id NodeID) *Node {
	return newPlanner(&s.Cluster).nodesByID[id]
}

func (c *Cluster) clone() *Cluster {
	clone := *c
	clone.Nodes, clone.Shards = slices.Clone(c.Nodes), slices.Clone(c.Shards)
	return &clone
}

// step reports whether anything happened or is still to happen.
func (s *simulation) step() (isActive bool) {
	before := s.clone()
	s.Plan()
	isActive = !reflect.DeepEqual(before, &s.Cluster)
	s.checkDecisions(before)
	p := newPlanner(&s.Cluster)
	for i := range s.Shards {
		if shard := &s.Shards[i]; p.hasQuorum(shard) {
			advanced := s.advanceShard(p, *shard)
			if reflect.DeepEqual(advanced, *shard) {
				continue
			}
			isActive = true
			if s.random.IntN(3) == 0 {
				continue
			}
			wasSplit := shard.Splitting && !advanced.Splitting
			*shard = advanced
			if wasSplit {
				advanced.ID, advanced.PreferredLeader = uint64(len(s.Shards)+1), 0
				s.Shards = append(s.Shards, advanced)
			}
		}
	}
	for i := range s.Nodes {
		if node := &s.Nodes[i]; !node.isLive() && node.Downtime < testReplaceAfter {
			node.Downtime += time.Second
			isActive = true
		}
	}
	return isActive
}

// advanceShard returns shard after its next event. It modifies no shared slice.
func (s *simulation) advanceShard(p *planner, shard Shard) Shard {
	isLive := func(id NodeID) bool { return p.nodesByID[id].isLive() }
	isTarget := func(id NodeID) bool { return slices.Contains(shard.Target, id) }
	missing := listMatches(shard.Target, func(id NodeID) bool { return isLive(id) && !slices.Contains(shard.Voters, id) })
	surplus := listMatches(shard.Voters, func(id NodeID) bool { return !isTarget(id) })
	switch {
	case shard.Splitting:
		shard.Splitting, shard.Fraction = false, shard.Fraction/2
		shard.RecordCount = uint64(s.recordCount * shard.Fraction)
	case len(shard.Learners) > 0 && !isTarget(shard.Learners[0]):
		shard.Learners = nil
	case len(shard.Learners) > 0 && isLive(shard.Learners[0]):
		shard.Voters, shard.Learners = slices.Concat(shard.Voters, shard.Learners), nil
	case len(shard.Learners) == 0 && len(missing) > 0:
		shard.Learners = missing[:1]
	case len(shard.Voters) > len(shard.Target) && len(surplus) > 0:
		shard.Voters, shard.Serving = excludeNode(shard.Voters, surplus[0]), excludeNode(shard.Serving, surplus[0])
	default:
		shard.Serving = listMatches(shard.Voters, func(id NodeID) bool { return isLive(id) && id != s.nonServingNode })
	}
	return shard
}

func (s *simulation) checkDecisions(before *Cluster) {
	p := newPlanner(&s.Cluster)
	for i := range s.Shards {
		shard, previous := &s.Shards[i], &before.Shards[i]
		if slices.Equal(shard.Target, previous.Target) {
			continue
		}
		s.moveCount++
		s.movedFraction += shard.Fraction
		require.Len(s.t, slices.Compact(slices.Sorted(slices.Values(shard.Target))), s.ReplicaCount)
		require.True(s.t, p.hasQuorum(shard), "shard %d moves without a quorum", shard.ID)
		added := listMatches(shard.Target, func(id NodeID) bool { return !slices.Contains(previous.Target, id) })
		require.Len(s.t, added, 1)
		destination := p.nodesByID[added[0]]
		require.True(s.t, destination.isLive() && !destination.Decommissioning)
		if !previous.hasReplica(destination.ID) {
			require.LessOrEqual(s.t, p.usage[destination.ID].recordCount, destination.Capacity)
		}
		removed := listMatches(previous.Target, func(id NodeID) bool { return !slices.Contains(shard.Target, id) })[0]
		if !p.nodesByID[removed].isAbsent() {
			require.True(s.t, previous.hasReachedTarget(), "shard %d gives up a live replica during a move", shard.ID)
			for _, id := range excludeNode(previous.listNonServing(), removed) {
				isDrain, isServing := p.nodesByID[removed].Decommissioning, slices.Contains(previous.Serving, removed)
				isBlocked := slices.Contains(previous.Blocked, id)
				require.True(s.t, !p.nodesByID[id].isLive() || isBlocked && (isDrain || !isServing) ||
					p.nodesByID[id].Decommissioning && !isServing,
					"shard %d gives up a live replica while that on node %d does not serve", shard.ID, id)
			}
			require.LessOrEqual(s.t, p.usage[destination.ID].moveCount, maxMovesPerNode)
		}
		require.LessOrEqual(s.t, p.usage[destination.ID].transferCount, maxMovesPerNode)
	}
}

// converge steps until nothing changes, and returns the number of moves.
func (s *simulation) converge() (moveCount int) {
	s.moveCount = 0
	for stepCount := 0; s.step(); stepCount++ {
		require.Less(s.t, stepCount, 5000, "placement does not converge")
	}
	return s.moveCount
}

// getImbalance returns the highest load of a node over the mean.
func (s *simulation) getImbalance() float64 {
	p := newPlanner(&s.Cluster)
	var highestLoad, totalCapacity float64
	for _, node := range p.eligible {
		highestLoad = max(highestLoad, p.getLoad(node, 0))
		totalCapacity += float64(node.Capacity)
	}
	return highestLoad * totalCapacity / float64(s.ReplicaCount)
}

// countCoveringNodes returns the size of a greedy cover of all shards.
func (s *simulation) countCoveringNodes() (nodeCount int) {
	for uncovered := s.Shards; len(uncovered) > 0; nodeCount++ {
		shardCounts := map[NodeID]int{}
		var best NodeID
		for _, shard := range uncovered {
			for _, id := range shard.Target {
				if shardCounts[id]++; shardCounts[id] > shardCounts[best] {
					best = id
				}
			}
		}
		uncovered = listMatches(uncovered, func(shard Shard) bool { return !slices.Contains(shard.Target, best) })
	}
	return nodeCount
}

// requireCopysets checks that every shard is fully replicated in one copyset,
// and spread over zones.
func (s *simulation) requireCopysets() {
	p := newPlanner(&s.Cluster)
	for i := range s.Shards {
		shard := &s.Shards[i]
		require.True(s.t, shard.isSettled(), "shard %+v", shard)
		require.Contains(s.t, shard.Target, shard.PreferredLeader)
		for _, id := range shard.Target {
			require.True(s.t, p.isEligible(id), "shard %d is on node %d", shard.ID, id)
			require.Equal(s.t, shard.Copyset, p.nodesByID[id].Copyset, "shard %d, node %d", shard.ID, id)
			require.LessOrEqual(s.t, p.countInZone(shard.Target, p.nodesByID[id].Zone), p.zoneLimit)
		}
	}
}

func (s *simulation) logSummary(event string, moveCount int) {
	s.t.Logf("%s: nodes=%d shards=%d moves=%d imbalance=%.2f cover=%d",
		event, len(newPlanner(&s.Cluster).eligible), len(s.Shards), moveCount, s.getImbalance(), s.countCoveringNodes())
}
