package placement

import (
	"maps"
	"slices"
)

// isInLayout reports whether node should hold replicas if it is live. A node that
// is down without a copyset has a successor, or has never held a replica.
func (p *planner) isInLayout(node *Node) bool {
	if node.Decommissioning {
		return false
	}
	isIdle := (node.IsSpare || p.mayNeedSuccessor) && !node.IsTooSlow
	return node.Copyset != 0 || node.isLive() && (!isIdle || p.isInAnyTarget(node.ID))
}

func (p *planner) isInAnyTarget(id NodeID) bool {
	return slices.ContainsFunc(p.Shards, func(shard Shard) bool { return slices.Contains(shard.Target, id) })
}

// findDownZones sets minorityLimit and isZoneAwaited.
//
// A zone is down if most of its nodes are, or if a shard needs more of them than are live. Re-creating its
// replicas would then overload the rest of that zone, or give another zone a majority. So unless the other
// zones can hold every shard without that, its nodes keep their replicas until they return or have successors.
func (p *planner) findDownZones() {
	var layout []*Node
	for i := range p.Nodes {
		if p.isInLayout(&p.Nodes[i]) {
			layout = append(layout, &p.Nodes[i])
		}
	}
	if p.minorityLimit = p.ReplicaCount / 2; countUsableNodes(layout, p.minorityLimit) < p.ReplicaCount {
		p.minorityLimit = p.ReplicaCount
		return
	}
	live := listMatches(layout, (*Node).isLive)
	isDown, liveCounts, lacksNodes := map[string]bool{}, countByZone(live), countUsableNodes(live, p.minorityLimit) < p.ReplicaCount
	for zone, nodeCount := range countByZone(layout) {
		isDown[zone] = 2*liveCounts[zone] < nodeCount || lacksNodes && liveCounts[zone] < min(nodeCount, p.minorityLimit)
	}
	others := listMatches(layout, func(node *Node) bool { return node.isLive() && !isDown[node.Zone] })
	if countUsableNodes(others, p.minorityLimit) < p.ReplicaCount {
		p.isZoneAwaited = isDown
	}
}

// updateAwaitedNodes restarts the downtime of the nodes whose zone has begun to return, because they usually follow.
// A spare has nothing to load, so it returns first, and would otherwise succeed one of them.
func (p *planner) updateAwaitedNodes() (hasChanged bool) {
	hasReturnedSpare := map[string]bool{}
	for _, node := range p.Nodes {
		if node.IsSpare && node.IsAwaited && node.isLive() {
			hasReturnedSpare[node.Zone] = true
		}
	}
	for i := range p.Nodes {
		node := &p.Nodes[i]
		isAwaited := p.isAwaited(node) || node.IsSpare && !node.isLive() && p.isZoneAwaited[node.Zone]
		isZoneReturning := !isAwaited || hasReturnedSpare[node.Zone]
		if node.IsAwaited && isZoneReturning && node.Downtime > minOutageDuration {
			node.Downtime, hasChanged = minOutageDuration, true
		}
		node.IsAwaited = isAwaited
	}
	return hasChanged
}

func (p *planner) isAwaited(node *Node) bool {
	return !node.isLive() && p.isZoneAwaited[node.Zone] && p.isInLayout(node)
}

// CanKeepZones returns Node.KeepsZones for a decommission of id that starts now. It is
// false while all other nodes of some zone are down, because the operator may be giving that zone up.
func (c *Cluster) CanKeepZones(id NodeID) bool {
	p := newPlanner(c)
	hasLiveNode := map[string]bool{}
	for _, node := range p.Nodes {
		if node.ID != id && node.Zone != "" && p.isInLayout(&node) {
			hasLiveNode[node.Zone] = hasLiveNode[node.Zone] || node.isLive()
		}
	}
	return len(hasLiveNode) > 0 && !slices.Contains(slices.Collect(maps.Values(hasLiveNode)), false)
}

// findVitalZone returns a declared zone whose loss would leave nodes without a majority, or "".
func (p *planner) findVitalZone(nodes []NodeID) string {
	for _, id := range nodes {
		if node := p.nodesByID[id]; node != nil && node.Zone != "" && 2*p.countInZone(nodes, node.Zone) >= len(nodes) {
			return node.Zone
		}
	}
	return ""
}

// mustAwaitJointChanges reports whether voters outlast the loss of any zone, and would not directly after the promotion
// of added. Only a move that repairs or drains a node starts then.
func (p *planner) mustAwaitJointChanges(voters []NodeID, added NodeID) bool {
	return p.LacksJointChanges && p.findVitalZone(voters) == "" && p.findVitalZone(append(slices.Clone(voters), added)) != ""
}
