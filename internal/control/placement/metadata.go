package placement

import (
	"cmp"
	"slices"
)

// PlanMetadata returns the next target of the metadata group. While one of its voters is decommissioning,
// the target loses the nodes that went down before they could vote, if ReplicaCount nodes remain in it.
func (c *Cluster) PlanMetadata(target, voters []NodeID) []NodeID {
	p := newPlanner(c)
	if c.Stable && slices.ContainsFunc(voters, p.isDecommissioning) {
		canVote := func(id NodeID) bool { return p.nodesByID[id].isLive() || slices.Contains(voters, id) }
		if next := c.PlaceMetadata(listMatches(target, canVote)); len(next) >= c.ReplicaCount {
			return next
		}
	}
	return c.PlaceMetadata(target)
}

// PlaceMetadata returns the voters of the metadata group: 1 below three nodes,
// 3 below five, and otherwise 5, but at least ReplicaCount, in as many zones as possible.
// It keeps the current voters where it can.
func (c *Cluster) PlaceMetadata(current []NodeID) []NodeID {
	p := newPlanner(c)
	var candidates []*Node
	for i := range c.Nodes {
		if node := &c.Nodes[i]; !node.Decommissioning {
			candidates = append(candidates, node)
		}
	}
	voterCount := min(5, len(candidates)-1+len(candidates)%2)
	if len(p.eligible) < 5 {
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
