package placement

// markVacancies finds the copysets that lack a node which is down but still a member, and
// gives each a new node if one fits. The others keep their nodes and shards until that node
// returns, is succeeded or is removed: dissolving them would move every replica of their
// shards, and adding a node would move them again. It returns all other eligible nodes.
func (p *planner) markVacancies() (others []*Node) {
	p.isVacant = map[int]bool{}
	for i := range p.Nodes {
		if lost := &p.Nodes[i]; lost.Copyset != 0 && !lost.isLive() && !p.isEligible(lost.ID) {
			p.isVacant[lost.Copyset] = p.fillVacancy(lost.Copyset)
		}
	}
	others = listMatches(p.eligible, func(node *Node) bool { return !p.isVacant[node.Copyset] })
	if countUsableNodes(others, p.zoneLimit) < p.ReplicaCount {
		clear(p.isVacant)
		return p.eligible
	}
	return others
}

// fillVacancy adds spare nodes to the copyset with the given label. It reports
// whether that copyset then has a majority of ReplicaCount nodes, but not all.
func (p *planner) fillVacancy(label int) (isVacant bool) {
	set := &copyset{nodes: listMatches(p.eligible, func(node *Node) bool { return node.Copyset == label })}
	for _, node := range p.eligible {
		if node.isLive() && p.canAdd(set, node) && p.isSpare(node) {
			node.Copyset, set.nodes = label, append(set.nodes, node)
		}
	}
	return len(set.nodes) < p.ReplicaCount && 2*len(set.nodes) > p.ReplicaCount
}

// isSpare reports whether node has no replica, and no copyset needs it.
func (p *planner) isSpare(node *Node) bool {
	if node.Copyset == 0 {
		return true
	}
	peers := listMatches(p.eligible, func(other *Node) bool { return other != node && other.Copyset == node.Copyset })
	return p.usage[node.ID].fraction == 0 && countUsableNodes(peers, p.zoneLimit) >= p.ReplicaCount
}
