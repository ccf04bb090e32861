package placement

import (
	"cmp"
	"slices"
)

// usage is what the shards demand of one node.
type usage struct {
	// fraction sums the shards whose Target has the node.
	fraction float64
	// servingFraction sums those of them whose replica serves.
	servingFraction float64
	// recordCount also includes the replicas that are still leaving.
	recordCount uint64
	moveCount   int
	// The node is in the Target of transferCount shards whose voter it is not yet.
	// They will take transferBytes of its disk.
	transferCount int
	transferBytes uint64
}

// addTransfer counts a replica of shard that the node has yet to receive.
func (u *usage) addTransfer(shard *Shard) {
	u.transferCount++
	u.transferBytes += shard.getDiskBytes()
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
	// minorityLimit is the most replicas of a shard that a repair puts in one zone. It is ReplicaCount
	// if the declared zones cannot keep a majority out of each.
	minorityLimit int
	isZoneAwaited map[string]bool
	// mayNeedSuccessor keeps new nodes idle, while a node has been down for less than minOutageDuration.
	mayNeedSuccessor bool
	copysets         map[int]*copyset
	// isVacant marks the labels of the copysets that wait for a lost node's successor.
	// They are not in copysets.
	isVacant map[int]bool
	// hasMoved marks the shards whose Target this decision has changed.
	hasMoved map[*Shard]bool
}

func newPlanner(cluster *Cluster) *planner {
	p := &planner{
		Cluster: cluster, nodesByID: map[NodeID]*Node{}, usage: map[NodeID]*usage{}, hasMoved: map[*Shard]bool{}, zoneLimit: 1,
	}
	p.mayNeedSuccessor = slices.ContainsFunc(cluster.Nodes, func(node Node) bool {
		return node.Copyset != 0 && !node.Decommissioning && !node.isLive() &&
			node.Downtime < min(minOutageDuration, p.ReplaceAfter)
	})
	p.findDownZones()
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
	isMoving := p.isMoving(shard) && p.canProgress(shard)
	for _, id := range listHolders(shard) {
		nodeUsage := p.usage[id]
		if nodeUsage == nil {
			continue
		}
		nodeUsage.recordCount += shard.RecordCount
		if slices.Contains(shard.Target, id) {
			nodeUsage.fraction += shard.Fraction
			if slices.Contains(shard.Serving, id) {
				nodeUsage.servingFraction += shard.Fraction
			}
			if !slices.Contains(shard.Voters, id) && p.hasQuorum(shard) {
				nodeUsage.addTransfer(shard)
			}
		}
		if isMoving {
			nodeUsage.moveCount++
		}
	}
}

// isMoving reports whether shard has yet to reach its Target, or has a replica that stays and is expected to serve.
func (p *planner) isMoving(shard *Shard) bool {
	return !shard.hasReachedTarget() || slices.ContainsFunc(shard.listNonServing(), func(id NodeID) bool {
		return p.nodesByID[id].isLive() && !p.nodesByID[id].Decommissioning && !slices.Contains(shard.Blocked, id)
	})
}

// canProgress reports whether shard can reach its Target with the live nodes.
// Other shards do not count as moves, so that they cannot block repairs.
func (p *planner) canProgress(shard *Shard) bool {
	return p.hasQuorum(shard) && !slices.ContainsFunc(shard.Target, func(id NodeID) bool {
		return !p.nodesByID[id].isLive() && !slices.Contains(shard.Voters, id)
	})
}

func listHolders(shard *Shard) []NodeID {
	holders := slices.Concat(shard.Target, shard.Voters, shard.Learners)
	slices.Sort(holders)
	return slices.Compact(holders)
}

func (p *planner) isEligible(id NodeID) bool {
	node := p.nodesByID[id]
	return node != nil && !node.IsTooSlow && p.isInLayout(node) &&
		(node.isLive() || node.Downtime < p.ReplaceAfter || p.isAwaited(node))
}

func (p *planner) isDecommissioning(id NodeID) bool {
	node := p.nodesByID[id]
	return node != nil && node.Decommissioning
}

// countLiveVoters counts shard's voters on live nodes, other than the fenced ones and excluded.
func (p *planner) countLiveVoters(shard *Shard, excluded ...NodeID) int {
	return countMatches(shard.Voters, func(id NodeID) bool {
		return p.nodesByID[id].isLive() && !slices.Contains(shard.Fenced, id) && !slices.Contains(excluded, id)
	})
}

func (p *planner) hasQuorum(shard *Shard) bool {
	return 2*p.countLiveVoters(shard) > len(shard.Voters)
}

func (p *planner) countInZone(ids []NodeID, zone string) int {
	return countMatches(ids, func(id NodeID) bool { return p.nodesByID[id] != nil && p.nodesByID[id].Zone == zone })
}

// getLoad returns node's share of the key space per unit of Weight, after
// adding extraFraction.
func (p *planner) getLoad(node *Node, extraFraction float64) float64 {
	return (p.usage[node.ID].fraction + extraFraction) / float64(node.Weight)
}

// getFreeRecordCount returns how many more records a move may bring to node.
func (p *planner) getFreeRecordCount(node *Node, fillLimit float64) float64 {
	return fillLimit*float64(node.Capacity) - float64(p.usage[node.ID].recordCount)
}

// getRoom returns how many records of shard's mean size a move may bring to node,
// given its memory and its disk.
func (p *planner) getRoom(node *Node, shard *Shard, fillLimit float64) float64 {
	room := p.getFreeRecordCount(node, fillLimit)
	if !node.HasDiskReport || shard.LiveBytes == 0 {
		return room
	}
	spareBytes := float64(node.SpareDiskBytes) - float64(p.usage[node.ID].transferBytes)
	return min(room, fillLimit*spareBytes/float64(shard.getDiskBytes())*float64(shard.RecordCount))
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

func countMatches[T any](elements []T, matches func(T) bool) (matchCount int) {
	for _, element := range elements {
		if matches(element) {
			matchCount++
		}
	}
	return matchCount
}

func listMatches[T any](elements []T, matches func(T) bool) (matched []T) {
	for _, element := range elements {
		if matches(element) {
			matched = append(matched, element)
		}
	}
	return matched
}

func excludeNode(ids []NodeID, excluded NodeID) []NodeID {
	return listMatches(ids, func(id NodeID) bool { return id != excluded })
}
