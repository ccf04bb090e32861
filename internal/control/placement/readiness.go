package placement

import "slices"

// addReadiness records whether the node with the given id, which holds shard or is about to, fails /readyz for it.
func (p *planner) addReadiness(shard *Shard, id NodeID) {
	isVoter := slices.Contains(shard.Voters, id)
	if isVoter && slices.Contains(shard.Serving, id) {
		return
	}
	node, nodeUsage := p.nodesByID[id], p.usage[id]
	nodeUsage.isUnready = true
	if shard.IsLeaderless || !p.hasQuorum(shard) || !isVoter && node.lacksRoomFor(shard) ||
		slices.Contains(slices.Concat(shard.Blocked, shard.Fenced, shard.Diverged), id) {
		nodeUsage.isStalled = true
	}
}

// mustStayReady reports whether destination is the only ready node, and another is expected to become ready.
// A node is not ready while it indexes a new replica, so a move to destination would leave a load balancer no target.
func (p *planner) mustStayReady(destination *Node) bool {
	if p.usage[destination.ID].isUnready {
		return false
	}
	expectsReadyNode := false
	for i := range p.Nodes {
		node := &p.Nodes[i]
		if node.ID == destination.ID || !node.isLive() {
			continue
		}
		if !p.usage[node.ID].isUnready {
			return false
		}
		expectsReadyNode = expectsReadyNode || !p.usage[node.ID].isStalled && !node.Decommissioning
	}
	return expectsReadyNode
}
