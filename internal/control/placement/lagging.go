package placement

import "slices"

// At most one node in maxLaggingDivisor may be too slow or out of service when another is replaced. That is less than
// one in each copyset of three. More show a load that the cluster cannot take, which moves would only raise.
const maxLaggingDivisor = 4

// isAbsent reports whether the node's replicas are re-created once it is not eligible.
func (n *Node) isAbsent() bool { return !n.isLive() || n.IsTooSlow }

// markTooSlowNode sets IsTooSlow for one node that CannotCatchUp, if no replica moves and other nodes can take all of its own.
// See journal/lagging-replicas.md.
func (c *Cluster) markTooSlowNode() {
	if !slices.ContainsFunc(c.Nodes, func(node Node) bool { return node.CannotCatchUp && !node.IsTooSlow }) {
		return
	}
	p, isImpaired := newPlanner(c), map[NodeID]bool{}
	for i := range c.Shards {
		shard := &c.Shards[i]
		if !shard.hasReachedTarget() || shard.Splitting ||
			slices.ContainsFunc(shard.Target, func(id NodeID) bool { return !p.isEligible(id) }) {
			return
		}
		for _, id := range shard.listNonServing() {
			isImpaired[id] = true
		}
	}
	impairedCount := len(isImpaired) + countMatches(c.Nodes, func(node Node) bool { return node.IsTooSlow })
	if impairedCount > max(len(c.Nodes)/maxLaggingDivisor, 1) {
		return
	}
	for i := range c.Nodes {
		if node := &c.Nodes[i]; node.CannotCatchUp && isImpaired[node.ID] && c.canReplaceSlowNode(node.ID, isImpaired) {
			node.IsTooSlow = true
			return
		}
	}
}

// canReplaceSlowNode tries the repair of source on a copy of c.
func (c *Cluster) canReplaceSlowNode(source NodeID, isImpaired map[NodeID]bool) bool {
	trial := *c
	trial.Nodes, trial.Shards = slices.Clone(c.Nodes), slices.Clone(c.Shards)
	newPlanner(&trial).nodesByID[source].IsTooSlow = true
	p := trial.updateRoles()
	if len(p.eligible) < c.ReplicaCount {
		return false
	}
	p.formCopysets()
	p.assignShards()
	for i := range trial.Shards {
		shard := &trial.Shards[i]
		if !slices.Contains(shard.Target, source) {
			continue
		}
		destination := p.findReplacement(shard, source)
		if 2*len(excludeNode(shard.Serving, source)) < c.ReplicaCount || destination == nil ||
			isImpaired[destination.ID] || p.wouldOverload(destination, shard, source) ||
			p.usage[destination.ID].servingFraction > 0 && p.lacksProcessors(destination, shard) {
			return false
		}
		p.moveReplica(shard, source, destination)
	}
	return true
}

// readmitSlowNodes clears IsTooSlow if a repair or a drain is blocked, because a replica that lags is better than none.
func (p *planner) readmitSlowNodes(blocked []*Shard) {
	index := slices.IndexFunc(blocked, func(shard *Shard) bool {
		source := p.nodesByID[p.findLostNode(shard)]
		return source == nil || !source.IsTooSlow
	})
	if index < 0 {
		return
	}
	for i := range p.Nodes {
		// A former spare would otherwise be idle, and the lost node may have no copyset left to pass on.
		if node := &p.Nodes[i]; node.IsTooSlow && node.IsSpare && node.Copyset == 0 && p.isInLayout(node) {
			node.Copyset = blocked[index].Copyset
		}
	}
	p.clearTooSlow()
}

// readmitSlowNodesForZones clears IsTooSlow before a drain would give a zone a majority, or wait for a zone.
func (c *Cluster) readmitSlowNodesForZones() {
	if !slices.ContainsFunc(c.Nodes, func(node Node) bool { return node.IsTooSlow }) {
		return
	}
	trial := *c
	trial.Nodes = slices.Clone(c.Nodes)
	p := trial.updateRoles()
	for i := range c.Shards {
		shard := &c.Shards[i]
		for _, source := range listMatches(shard.Target, p.isDecommissioning) {
			destination := p.findReplacement(shard, source)
			if destination == nil || p.countInZone(excludeNode(shard.Target, source), destination.Zone) >= p.minorityLimit {
				c.clearTooSlow()
				return
			}
		}
	}
}

func (c *Cluster) clearTooSlow() {
	for i := range c.Nodes {
		c.Nodes[i].IsTooSlow = false
	}
}
