package placement

import (
	"cmp"
	"slices"
)

// PlanMetadata returns the next target of the metadata group. While one of its voters is decommissioning,
// the target loses the nodes that went down before they could vote, if ReplicaCount nodes remain in it.
// It returns target while the next would include a node that MayBeHung: the group could come to need that node's vote.
// It also does while the next would depend on one zone only because nodes are down.
func (c *Cluster) PlanMetadata(target, voters []NodeID) []NodeID {
	p, next := newPlanner(c), c.PlaceMetadata(target)
	if c.Stable && slices.ContainsFunc(voters, p.isDecommissioning) {
		canVote := func(id NodeID) bool { return p.nodesByID[id].isLive() || slices.Contains(voters, id) }
		if reachable := c.PlaceMetadata(listMatches(target, canVote)); len(reachable) >= c.ReplicaCount {
			next = reachable
		}
	}
	if slices.ContainsFunc(c.Nodes, func(node Node) bool { return node.MayBeHung && slices.Contains(next, node.ID) }) {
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
