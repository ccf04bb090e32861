package placement

import (
	"cmp"
	"slices"
)

// PlanMetadata returns the next target of the metadata group. While one of its voters is decommissioning,
// the target loses the nodes that went down before they could vote, if ReplicaCount nodes remain in it.
// It returns target while the next would include a node that MayBeHung: the group could come to need that node's vote.
// It also does while the next would depend on one zone only because nodes are down, or would during a change that no node needs.
// A growth that a down node would stop at such voters is undone.
func (c *Cluster) PlanMetadata(target, voters []NodeID) []NodeID {
	p, next := newPlanner(c), c.PlaceMetadata(target)
	canVote := func(id NodeID) bool { return p.nodesByID[id].isLive() || slices.Contains(voters, id) }
	isKept := func(id NodeID) bool { return slices.Contains(target, id) && slices.Contains(next, id) }
	if reachable := listMatches(target, canVote); len(reachable) < len(target) && countMatches(voters, isKept) == len(voters) {
		if smaller := p.dropVoterOfVitalZone(reachable, voters); smaller != nil {
			return smaller
		}
	}
	if c.Stable && slices.ContainsFunc(voters, p.isDecommissioning) {
		if reachable := c.PlaceMetadata(listMatches(target, canVote)); len(reachable) >= c.ReplicaCount {
			next = reachable
		}
	}
	if slices.ContainsFunc(c.Nodes, func(node Node) bool { return node.MayBeHung && slices.Contains(next, node.ID) }) {
		return target
	}
	mustAwait := func(id NodeID) bool { return !slices.Contains(target, id) && p.mustAwaitJointChanges(target, id) }
	if len(target) >= c.ReplicaCount && countMatches(target, p.isEligible) == len(target) && slices.ContainsFunc(next, mustAwait) {
		return target
	}
	givesUpZone := func(id NodeID) bool { return p.isDecommissioning(id) && !p.nodesByID[id].KeepsZones }
	if p.findVitalZone(next) != "" && p.findVitalZone(target) == "" && !slices.ContainsFunc(voters, givesUpZone) {
		returned := *c
		returned.Nodes = slices.Clone(c.Nodes)
		for i, node := range returned.Nodes {
			if p.isEligible(node.ID) {
				returned.Nodes[i].Downtime = 0
			}
		}
		if p.findVitalZone(returned.PlaceMetadata(target)) == "" {
			return target
		}
	}
	return next
}

// dropVoterOfVitalZone returns nodes without one, preferably one that is not in voters or is down. It returns
// nil unless nodes depend on one zone, and the rest does not and has at least 3 and ReplicaCount elements.
func (p *planner) dropVoterOfVitalZone(nodes, voters []NodeID) []NodeID {
	if len(nodes) <= max(3, p.ReplicaCount) || p.findVitalZone(nodes) == "" {
		return nil
	}
	candidates := listMatches(nodes, func(id NodeID) bool { return p.findVitalZone(excludeNode(nodes, id)) == "" })
	if len(candidates) == 0 {
		return nil
	}
	return excludeNode(nodes, slices.MinFunc(candidates, func(a, b NodeID) int {
		return cmp.Or(compareBools(slices.Contains(voters, a), slices.Contains(voters, b)),
			compareBools(p.nodesByID[a].isLive(), p.nodesByID[b].isLive()))
	}))
}

// PlaceMetadata returns the voters of the metadata group: 1 below three nodes,
// 3 below five, and otherwise 5, but at least ReplicaCount, in as many zones as possible.
// It has 3 instead of 5 if only those outlast the loss of any zone.
// It keeps the current voters where it can.
func (c *Cluster) PlaceMetadata(current []NodeID) []NodeID {
	p := newPlanner(c)
	var candidates []*Node
	for i := range c.Nodes {
		if node := &c.Nodes[i]; p.isInLayout(node) || !node.isLive() && !node.Decommissioning {
			candidates = append(candidates, node)
		}
	}
	voterCount := min(5, len(candidates)-1+len(candidates)%2)
	if len(p.eligible) < 5 || countUsableNodes(p.eligible, 2) < 5 && countUsableNodes(p.eligible, 1) >= 3 {
		voterCount = min(3, voterCount)
	}
	voterCount = max(voterCount, c.ReplicaCount)
	candidates = listMatches(candidates, func(node *Node) bool { return node.isLive() || slices.Contains(current, node.ID) })
	if len(candidates) == 0 {
		return current
	}
	var voters []NodeID
	for range min(voterCount, len(candidates)) {
		best := slices.MinFunc(candidates, func(a, b *Node) int {
			return cmp.Or(
				compareBools(!p.isEligible(a.ID), !p.isEligible(b.ID)),
				cmp.Compare(p.countInZone(voters, a.Zone), p.countInZone(voters, b.Zone)),
				compareBools(!slices.Contains(current, a.ID), !slices.Contains(current, b.ID)),
				compareBools(!a.isLive(), !b.isLive()))
		})
		voters = append(voters, best.ID)
		candidates = listMatches(candidates, func(node *Node) bool { return node != best })
	}
	slices.Sort(voters)
	return voters
}
