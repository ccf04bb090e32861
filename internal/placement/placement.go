// Package placement decides which nodes hold each shard, which of them leads
// it, and when it splits. It performs no I/O and reads no clock.
//
// A node has one graph for all its replicas, so a search costs one graph per
// node in the smallest set of nodes that covers all shards. To keep that set
// small, the nodes are partitioned into copysets of ReplicaCount nodes (plus
// leftover nodes), and each shard converges to the nodes of one copyset.
//
// Keys are hashed, so a shard's share of the key space measures its load without
// noise. Balancing uses that share; record counts only decide what fits.
package placement

import (
	"cmp"
	"slices"
	"time"
)

const (
	// MaxShardCount bounds the shards of a cluster.
	MaxShardCount = 1024
	// maxMovesPerNode bounds the unfinished moves among a node's shards.
	maxMovesPerNode = 2
	// A move may fill its destination to this share of its record capacity.
	balanceFillLimit = 0.92
	repairFillLimit  = 0.98
	// A balancing move must leave its destination below this share of the
	// source's load. Every such move lowers the sorted list of loads, so
	// balancing terminates.
	hysteresis = 0.97
)

// NodeID identifies a node. It is never 0.
type NodeID uint64

// Node is one member of the cluster.
type Node struct {
	ID   NodeID
	Name string
	Zone string
	// Capacity is the number of records that the node can index. It is positive.
	Capacity uint64
	// Downtime is how long the node has been unreachable, or 0 if it is live.
	Downtime time.Duration
	// Full nodes receive no replica, whatever their record count.
	Full            bool
	Decommissioning bool
	// Copyset is assigned by Plan. 0 means none.
	Copyset int
}

func (n *Node) isLive() bool { return n != nil && n.Downtime == 0 }

// Shard is one data shard. Its lists may name nodes that are no longer members.
type Shard struct {
	ID uint64
	// Fraction is the shard's share of the key space.
	Fraction    float64
	RecordCount uint64
	// Voters and Learners are the observed configuration. Serving lists the
	// nodes whose replica answers index queries.
	Voters, Learners, Serving []NodeID

	// The remaining fields are Plan's previous decisions, and its output.
	Target          []NodeID
	PreferredLeader NodeID
	Copyset         int
	// Splitting stays set until the caller replaces the shard with its halves.
	Splitting bool
}

// hasReplica reports whether node holds the shard or is about to.
func (s *Shard) hasReplica(node NodeID) bool {
	return slices.Contains(s.Target, node) || slices.Contains(s.Voters, node) || slices.Contains(s.Learners, node)
}

// isSettled reports whether the configuration equals the target, and every
// replica serves, except perhaps the one on exempt.
func (s *Shard) isSettled(exempt NodeID) bool {
	return len(s.Learners) == 0 && len(s.Voters) == len(s.Target) && !slices.ContainsFunc(s.Target, func(node NodeID) bool {
		return !slices.Contains(s.Voters, node) || (node != exempt && !slices.Contains(s.Serving, node))
	})
}

// Cluster is the input of every decision. Plan updates it in place.
type Cluster struct {
	Nodes        []Node
	Shards       []Shard
	ReplicaCount int
	// InitialNodeCount is the size of the cluster when its shard count was
	// chosen. Only a cluster that has outgrown it splits shards for balance.
	InitialNodeCount int
	// ReplaceAfter is the Downtime at which a node's replicas are re-created.
	ReplaceAfter time.Duration
	// Stable says that no node has joined, failed or returned recently.
	// Balancing waits for it; repairs and draining do not.
	Stable bool
}

// Plan takes the next steps toward a fully replicated and balanced cluster. It
// replaces at most one node in each shard's Target. The caller carries out the
// steps, and calls Plan again with what it then observes.
func (c *Cluster) Plan() {
	p := newPlanner(c)
	hasEnoughNodes := len(p.eligible) >= c.ReplicaCount
	if hasEnoughNodes {
		p.formCopysets()
		p.assignShards()
	}
	blocked := p.repairShards()
	if hasEnoughNodes {
		p.splitOversizedShards(blocked)
		if c.Stable && !slices.ContainsFunc(p.eligible, func(node *Node) bool { return !node.isLive() }) && !p.splitForGrowth() {
			p.balanceReplicas()
		}
	}
	p.balanceLeaders()
}

// PlaceInitially gives a Target to every shard of a new cluster, which must have
// at least ReplicaCount nodes, all live.
func (c *Cluster) PlaceInitially() {
	p := newPlanner(c)
	p.formCopysets()
	p.assignShards()
	for i := range c.Shards {
		shard := &c.Shards[i]
		for range c.ReplicaCount {
			candidates := filter(p.copysets[shard.Copyset].nodes, func(node *Node) bool {
				return !slices.Contains(shard.Target, node.ID) && p.countInZone(shard.Target, node.Zone) < p.zoneLimit
			})
			node := slices.MinFunc(candidates, func(a, b *Node) int { return compareLoads(p.getLoad(a, shard.Fraction), p.getLoad(b, shard.Fraction)) })
			shard.Target = append(shard.Target, node.ID)
			p.usage[node.ID].fraction += shard.Fraction
		}
	}
	p.balanceLeaders()
}

// usage is what the shards demand of one node.
type usage struct {
	// fraction sums the shards whose Target has the node.
	fraction float64
	// recordCount also includes the replicas that are still leaving.
	recordCount uint64
	moveCount   int
}

// planner holds the indexes that one decision derives from a Cluster.
type planner struct {
	*Cluster
	nodesByID map[NodeID]*Node
	// eligible lists the nodes that should hold replicas.
	eligible []*Node
	usage    map[NodeID]*usage
	// zoneLimit is the fewest replicas of a shard that some zone must hold.
	zoneLimit int
	copysets  map[int]*copyset
	// hasMoved marks the shards whose Target this decision has changed.
	hasMoved map[*Shard]bool
}

func newPlanner(cluster *Cluster) *planner {
	p := &planner{Cluster: cluster, nodesByID: map[NodeID]*Node{}, usage: map[NodeID]*usage{}, hasMoved: map[*Shard]bool{}, zoneLimit: 1}
	for i := range cluster.Nodes {
		node := &cluster.Nodes[i]
		p.nodesByID[node.ID], p.usage[node.ID] = node, &usage{}
		if p.isEligible(node.ID) {
			p.eligible = append(p.eligible, node)
		}
	}
	for p.zoneLimit < p.ReplicaCount && countUsableNodes(p.eligible, p.zoneLimit) < p.ReplicaCount {
		p.zoneLimit++
	}
	for i := range cluster.Shards {
		p.addUsage(&cluster.Shards[i])
	}
	return p
}

func (p *planner) addUsage(shard *Shard) {
	isMoving := !shard.isSettled(0) && p.canProgress(shard)
	for _, id := range listHolders(shard) {
		nodeUsage := p.usage[id]
		if nodeUsage == nil {
			continue
		}
		nodeUsage.recordCount += shard.RecordCount
		if slices.Contains(shard.Target, id) {
			nodeUsage.fraction += shard.Fraction
		}
		if isMoving {
			nodeUsage.moveCount++
		}
	}
}

// canProgress reports whether shard can reach its Target with the live nodes.
// Other shards do not count as moves, so that they cannot block repairs.
func (p *planner) canProgress(shard *Shard) bool {
	return p.countLive(shard.Target) == len(shard.Target) && p.hasQuorum(shard)
}

func listHolders(shard *Shard) []NodeID {
	holders := slices.Concat(shard.Target, shard.Voters, shard.Learners)
	slices.Sort(holders)
	return slices.Compact(holders)
}

func (p *planner) isEligible(id NodeID) bool {
	node := p.nodesByID[id]
	return node != nil && !node.Decommissioning && (node.isLive() || node.Downtime < p.ReplaceAfter)
}

func (p *planner) countLive(ids []NodeID) int {
	return count(ids, func(id NodeID) bool { return p.nodesByID[id].isLive() })
}

func (p *planner) hasQuorum(shard *Shard) bool {
	return 2*p.countLive(shard.Voters) > len(shard.Voters)
}

func (p *planner) countInZone(ids []NodeID, zone string) int {
	return count(ids, func(id NodeID) bool { return p.nodesByID[id] != nil && p.nodesByID[id].Zone == zone })
}

// getLoad returns node's share of the key space per record of capacity, after
// adding extraFraction.
func (p *planner) getLoad(node *Node, extraFraction float64) float64 {
	return (p.usage[node.ID].fraction + extraFraction) / float64(node.Capacity)
}

// getFreeRecordCount returns how many more records a move may bring to node.
func (p *planner) getFreeRecordCount(node *Node, fillLimit float64) float64 {
	return fillLimit*float64(node.Capacity) - float64(p.usage[node.ID].recordCount)
}

// compareLoads treats loads that differ only by rounding as equal.
func compareLoads(a, b float64) int {
	if a <= b*(1+1e-9) && b <= a*(1+1e-9) {
		return 0
	}
	return cmp.Compare(a, b)
}

// compareBools orders false before true.
func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	default:
		return 1
	}
}

func count[T any](elements []T, matches func(T) bool) (matchCount int) {
	for _, element := range elements {
		if matches(element) {
			matchCount++
		}
	}
	return matchCount
}

func filter[T any](elements []T, matches func(T) bool) (matched []T) {
	for _, element := range elements {
		if matches(element) {
			matched = append(matched, element)
		}
	}
	return matched
}

func excludeNode(ids []NodeID, excluded NodeID) []NodeID {
	return filter(ids, func(id NodeID) bool { return id != excluded })
}
