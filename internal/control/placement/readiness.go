package placement

import (
	"slices"
	"time"
)

// maxReadinessWait bounds how long moves wait for one node, which may be stalled for a cause that no report shows.
const maxReadinessWait = 15 * time.Minute

// addReadiness records whether the node with the given id, which holds shard or is about to, fails /readyz for it.
func (p *planner) addReadiness(shard *Shard, id NodeID) {
	isVoter := slices.Contains(shard.Voters, id)
	if isVoter && slices.Contains(shard.Serving, id) {
		return
	}
	node, nodeUsage := p.nodesByID[id], p.usage[id]
	nodeUsage.isUnready = true
	// A voter with a full disk may refuse entries, so a change of the members cannot count on it.
	fullVoters := listMatches(shard.Voters, func(voter NodeID) bool {
		holder := p.nodesByID[voter]
		return holder.isLive() && holder.HasDiskReport && holder.SpareDiskBytes == 0
	})
	if shard.IsLeaderless || 2*p.countLiveVoters(shard, fullVoters...) <= len(shard.Voters) ||
		!isVoter && node.lacksRoomFor(shard) || node.UnreadyDuration >= maxReadinessWait ||
		slices.Contains(slices.Concat(shard.Blocked, shard.Fenced, shard.Diverged, fullVoters), id) {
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
