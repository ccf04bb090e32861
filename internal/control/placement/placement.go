// Package placement decides which nodes hold each shard, which of them leads
// it, and when it splits. It performs no I/O and reads no clock.
//
// A node has one graph for all its replicas, so a search costs one graph per
// node in the smallest set of nodes that covers all shards. To keep that set
// small, the nodes are partitioned into copysets of ReplicaCount nodes (plus
// leftover nodes), and each shard converges to the nodes of one copyset.
//
// Keys are hashed, so a shard's share of the key space measures its load without
// noise. Balancing uses that share and Node.Weight, which no move changes. Record
// counts and sizes only decide what fits.
package placement

import (
	"slices"
	"time"
)

const (
	// MaxShardCount bounds the shards of a cluster.
	MaxShardCount = 1024
	// maxMovesPerNode bounds the unfinished moves among a node's shards. A repair
	// counts only the snapshots that its destination awaits.
	maxMovesPerNode = 2
	// A move may fill its destination to this share of its record capacity.
	balanceFillLimit = 0.92
	drainFillLimit   = 0.98
	// repairFillLimit leaves room for creates, and for the cells, which a small node gives up in its last tenth.
	repairFillLimit = 0.85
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
	// Weight determines the node's share of the replicas. It is positive, and does not depend on the records.
	Weight uint64
	// Capacity is the number of records of the cluster's mean size that the node can index. It is positive.
	Capacity uint64
	// Downtime is how long the node has been unreachable, or 0 if it is live.
	Downtime time.Duration
	// MayBeHung means that the live node has yet to store the newest state. It soon does so or counts
	// as down, and a balancing move to it and a new metadata target that includes it wait until then.
	MayBeHung bool
	// SpareDiskBytes is the free disk space above the node's reserve, if HasDiskReport.
	SpareDiskBytes uint64
	HasDiskReport  bool
	// Utilization is the share of its processors that the node has lately used.
	Utilization float64
	// Full nodes receive no replica, whatever their record count.
	Full            bool
	Decommissioning bool
	// KeepsZones makes the decommission wait for nodes that are down, rather than give a zone a majority.
	KeepsZones bool
	// IsSpare keeps a node without a Copyset idle until it succeeds a lost node.
	IsSpare bool
	// Copyset is assigned by Plan. 0 means none.
	Copyset int
	// IsAwaited is set by Plan while the node is down with its zone, and keeps its replicas beyond ReplaceAfter.
	// The caller passes it to the next Plan, which lowers Downtime when it ends.
	IsAwaited bool
	// CannotCatchUp means that the live node's index has been out of service for ReplaceAfter, and does not gain.
	CannotCatchUp bool
	// IsTooSlow is set and cleared by Plan. The node's replicas vote until they are re-created like those of a lost node.
	IsTooSlow bool
}

func (n *Node) isLive() bool { return n != nil && n.Downtime == 0 }

func (n *Node) lacksRoomFor(shard *Shard) bool {
	return n.Full || n.HasDiskReport && n.SpareDiskBytes < shard.LiveBytes
}

// Shard is one data shard. Its lists may name nodes that are no longer members.
type Shard struct {
	ID uint64
	// Fraction is the shard's share of the key space.
	Fraction    float64
	RecordCount uint64
	// LiveBytes is the size of one replica's records, or 0 if it is unknown.
	LiveBytes uint64
	// Voters and Learners are the observed configuration. Serving lists the
	// nodes whose replica answers index queries.
	Voters, Learners, Serving []NodeID
	// The replicas on the Fenced nodes do not vote. Those on the Diverged nodes vote, but have wrong records.
	Fenced, Diverged []NodeID
	// The replicas on the Blocked nodes will not serve however long a move waits:
	// they do not hear from the leader, or their records exceed the index memory.
	Blocked []NodeID
	// IsLeaderless means that no live node claims to lead the shard.
	IsLeaderless bool

	// The remaining fields are Plan's previous decisions, and its output.
	Target          []NodeID
	PreferredLeader NodeID
	Copyset         int
	// Splitting stays set until the caller replaces the shard with its halves.
	Splitting bool
}

// getDiskBytes returns the disk space that a replica takes in the long run, with
// garbage in its data log and with its index.
func (s *Shard) getDiskBytes() uint64 { return 2 * s.LiveBytes }

// hasReplica reports whether node holds the shard or is about to.
func (s *Shard) hasReplica(node NodeID) bool {
	return slices.Contains(s.Target, node) || slices.Contains(s.Voters, node) || slices.Contains(s.Learners, node)
}

// hasReachedTarget reports whether the configuration equals the target.
func (s *Shard) hasReachedTarget() bool {
	return len(s.Learners) == 0 && len(s.Voters) == len(s.Target) &&
		!slices.ContainsFunc(s.Target, func(node NodeID) bool { return !slices.Contains(s.Voters, node) })
}

// listNonServing returns the nodes of the target whose replica does not serve.
func (s *Shard) listNonServing() []NodeID {
	return listMatches(s.Target, func(node NodeID) bool { return !slices.Contains(s.Serving, node) })
}

// isSettled reports whether the configuration equals the target, and every replica serves.
func (s *Shard) isSettled() bool { return s.hasReachedTarget() && len(s.listNonServing()) == 0 }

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
	// LacksJointChanges means that a group promotes a new voter before it demotes the former one.
	LacksJointChanges bool
}

// Plan takes the next steps toward a fully replicated and balanced cluster. It
// replaces at most one node in each shard's Target. The caller carries out the
// steps, and calls Plan again with what it then observes.
func (c *Cluster) Plan() {
	c.readmitSlowNodesForZones()
	c.markTooSlowNode()
	p := c.updateRoles()
	hasEnoughNodes := len(p.eligible) >= c.ReplicaCount
	if hasEnoughNodes {
		p.formCopysets()
		p.assignShards()
	}
	blocked := slices.Concat(p.repairShards(), p.drainNodes())
	defer p.readmitSlowNodes(blocked)
	if hasEnoughNodes {
		p.splitOversizedShards(blocked)
		if c.Stable && !p.splitForGrowth() {
			p.returnLaggingReplicas()
			p.balanceReplicas()
		}
	}
	p.balanceLeaders()
}

// updateRoles decides which nodes are awaited or succeeded, and returns a planner for the result.
func (c *Cluster) updateRoles() *planner {
	p := newPlanner(c)
	if p.updateAwaitedNodes() {
		p = newPlanner(c)
	}
	if p.assignSuccessors() || p.activateSpare() {
		return c.updateRoles()
	}
	return p
}

// PlaceInitially gives a Target to every shard of a new cluster, which must have
// at least ReplicaCount nodes, all live. Shard.RecordCount is the expected count, or 0.
func (c *Cluster) PlaceInitially() {
	p := newPlanner(c)
	p.formCopysets()
	p.assignShards()
	for i := range c.Shards {
		shard := &c.Shards[i]
		for range c.ReplicaCount {
			candidates := listMatches(p.copysets[shard.Copyset].nodes, func(node *Node) bool {
				return !slices.Contains(shard.Target, node.ID) && p.countInZone(shard.Target, node.Zone) < p.zoneLimit
			})
			node := slices.MinFunc(candidates, func(a, b *Node) int {
				return compareLoads(p.getLoad(a, shard.Fraction), p.getLoad(b, shard.Fraction))
			})
			shard.Target = append(shard.Target, node.ID)
			p.usage[node.ID].fraction += shard.Fraction
		}
	}
	p.exchangeTargets()
	p.balanceLeaders()
}
