package placement

import (
	"cmp"
	"slices"
	"time"
)

// minOutageDuration is the Downtime from which a node that joins succeeds a node. A shorter one may be a missed poll.
const minOutageDuration = 3 * time.Second

// assignSuccessors gives the copysets of the nodes that are down to idle nodes, and
// so ends their eligibility. A successor gets all replicas of its predecessor.
func (p *planner) assignSuccessors() (hasChanged bool) {
	for _, requiresSameZone := range []bool{true, false} {
		for i := range p.Nodes {
			down := &p.Nodes[i]
			if !down.isAbsent() || down.Copyset == 0 {
				continue
			}
			peers := p.listCopysetPeers(down)
			index := slices.IndexFunc(p.Nodes, func(node Node) bool {
				fitsZone := node.Zone == down.Zone || !requiresSameZone && countByZone(peers)[node.Zone] < p.zoneLimit
				return fitsZone && p.canSucceed(p.nodesByID[node.ID], down)
			})
			if index >= 0 {
				p.Nodes[index].Copyset, down.Copyset, hasChanged = down.Copyset, 0, true
			}
		}
	}
	return hasChanged
}

// activateSpare puts one spare in the layout, if the other nodes cannot take the replicas of a live node that is
// decommissioning: they are too few, lack room, or would give a zone a majority.
func (p *planner) activateSpare() (hasChanged bool) {
	spares := p.listIdleSpares()
	if len(spares) == 0 {
		return false
	}
	for _, shard := range p.Shards {
		index := slices.IndexFunc(shard.Target, func(id NodeID) bool { return p.isDecommissioning(id) && p.nodesByID[id].isLive() })
		if index < 0 || shard.Copyset == 0 {
			continue
		}
		minorityLimit, leavingZone := max(p.ReplicaCount/2, 1), p.nodesByID[shard.Target[index]].Zone
		addsZone := func(spare *Node) bool {
			usableCount := countUsableNodes(p.eligible, minorityLimit)
			return usableCount < p.ReplicaCount && countUsableNodes(append(slices.Clip(p.eligible), spare), minorityLimit) > usableCount
		}
		best := slices.MinFunc(spares, func(a, b *Node) int {
			return cmp.Or(compareBools(!addsZone(a), !addsZone(b)), compareBools(a.Zone != leavingZone, b.Zone != leavingZone))
		})
		required, available := p.findShortage(p.isDecommissioning)
		if hasChanged = len(p.eligible) < p.ReplicaCount || required > available || addsZone(best); hasChanged {
			best.Copyset = shard.Copyset
		}
		return hasChanged
	}
	return false
}

// listIdleSpares returns the spares that could take replicas now.
func (p *planner) listIdleSpares() (spares []*Node) {
	for i := range p.Nodes {
		if node := &p.Nodes[i]; node.IsSpare && !node.isAbsent() && !node.Decommissioning && !node.Full && !p.isInLayout(node) {
			spares = append(spares, node)
		}
	}
	return spares
}

// canSucceed lets a node that has just joined or returned succeed at once.
// A node that was idle before waits for ReplaceAfter.
func (p *planner) canSucceed(node, down *Node) bool {
	isLost := down.Downtime >= p.ReplaceAfter || down.Decommissioning || down.IsTooSlow
	switch {
	case node.isAbsent() || node.Decommissioning || node.Full || node.Copyset == down.Copyset:
		return false
	case node.Copyset == 0:
		return isLost || !node.IsSpare && down.Downtime >= minOutageDuration
	}
	return isLost && p.usage[node.ID].fraction == 0 && countUsableNodes(p.listCopysetPeers(node), p.zoneLimit) >= p.ReplicaCount
}

// listCopysetPeers returns the other eligible nodes of node's copyset.
func (p *planner) listCopysetPeers(node *Node) (peers []*Node) {
	for i := range p.Nodes {
		if other := &p.Nodes[i]; other != node && other.Copyset == node.Copyset && p.isEligible(other.ID) {
			peers = append(peers, other)
		}
	}
	return peers
}

// markVacancies finds the copysets that lack a node which is down but still a member, and have a
// majority of ReplicaCount nodes. They keep their nodes and shards until that node
// returns, is succeeded or is removed: dissolving them would move every replica of their
// shards, and adding a node would move them again. It returns all other eligible nodes.
func (p *planner) markVacancies() (others []*Node) {
	p.isVacant = map[int]bool{}
	for i := range p.Nodes {
		if lost := &p.Nodes[i]; lost.Copyset != 0 && lost.isAbsent() && !p.isEligible(lost.ID) {
			peerCount := len(p.listCopysetPeers(lost))
			p.isVacant[lost.Copyset] = peerCount < p.ReplicaCount && 2*peerCount > p.ReplicaCount
		}
	}
	others = listMatches(p.eligible, func(node *Node) bool { return !p.isVacant[node.Copyset] })
	if countUsableNodes(others, p.zoneLimit) < p.ReplicaCount {
		clear(p.isVacant)
		return p.eligible
	}
	return others
}
