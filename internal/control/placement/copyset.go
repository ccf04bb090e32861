package placement

import (
	"cmp"
	"maps"
	"slices"
)

// copyset is a set of nodes that share shards with no other node.
type copyset struct {
	label int
	nodes []*Node
	// capacity is what it can hold fully replicated, in units of Node.Weight.
	capacity float64
	shards   []*Shard
	fraction float64
}

func (c *copyset) countInZone(zone string) int {
	return countMatches(c.nodes, func(node *Node) bool { return node.Zone == zone })
}

func countByZone(nodes []*Node) map[string]int {
	counts := map[string]int{}
	for _, node := range nodes {
		counts[node.Zone]++
	}
	return counts
}

// countUsableNodes counts nodes, but at most zoneLimit in each zone.
func countUsableNodes(nodes []*Node, zoneLimit int) (usableCount int) {
	for _, nodeCount := range countByZone(nodes) {
		usableCount += min(nodeCount, zoneLimit)
	}
	return usableCount
}

// formCopysets partitions the eligible nodes into as many copysets as can each
// place a shard within zoneLimit. It keeps a partition that already does so.
func (p *planner) formCopysets() {
	nodes := p.markVacancies()
	expectedCount := len(nodes) / p.ReplicaCount
	for countUsableNodes(nodes, expectedCount*p.zoneLimit) < expectedCount*p.ReplicaCount {
		expectedCount--
	}
	p.copysets = map[int]*copyset{}
	var unassigned []*Node
	for i := range p.Nodes {
		switch node := &p.Nodes[i]; {
		case p.isVacant[node.Copyset]:
		case !p.isEligible(node.ID):
			node.Copyset = 0
		case node.Copyset == 0:
			unassigned = append(unassigned, node)
		default:
			if p.copysets[node.Copyset] == nil {
				p.copysets[node.Copyset] = &copyset{label: node.Copyset}
			}
			p.copysets[node.Copyset].nodes = append(p.copysets[node.Copyset].nodes, node)
		}
	}
	isIncomplete := func(set *copyset) bool { return countUsableNodes(set.nodes, p.zoneLimit) < p.ReplicaCount }
	if len(p.copysets) != expectedCount || slices.ContainsFunc(p.listCopysets(), isIncomplete) {
		unassigned = p.fillCopysets(append(unassigned, p.trimCopysets(expectedCount)...))
	}
	p.attachLeftoverNodes(unassigned)
	for _, set := range p.copysets {
		set.capacity = p.computeCapacity(set)
		for _, node := range set.nodes {
			node.Copyset = set.label
		}
	}
}

func (p *planner) listCopysets() []*copyset {
	return slices.SortedFunc(maps.Values(p.copysets), func(a, b *copyset) int { return cmp.Compare(a.label, b.label) })
}

// trimCopysets leaves expectedCount copysets, each with at most ReplicaCount
// nodes within zoneLimit, and returns the nodes that it removed. The nodes with
// the most data stay.
func (p *planner) trimCopysets(expectedCount int) (removed []*Node) {
	sets := p.listCopysets()
	for _, set := range sets {
		nodes := set.nodes
		slices.SortStableFunc(nodes, func(a, b *Node) int { return compareLoads(p.usage[b.ID].fraction, p.usage[a.ID].fraction) })
		set.nodes = nil
		for _, node := range nodes {
			if p.canAdd(set, node) {
				set.nodes = append(set.nodes, node)
			} else {
				removed = append(removed, node)
			}
		}
	}
	slices.SortStableFunc(sets, func(a, b *copyset) int { return cmp.Compare(len(b.nodes), len(a.nodes)) })
	for _, set := range sets[min(expectedCount, len(sets)):] {
		removed = append(removed, set.nodes...)
		delete(p.copysets, set.label)
	}
	for label := 1; len(p.copysets) < expectedCount; label++ {
		if p.copysets[label] == nil && !p.isVacant[label] {
			p.copysets[label] = &copyset{label: label}
		}
	}
	return removed
}

func (p *planner) canAdd(set *copyset, node *Node) bool {
	return len(set.nodes) < p.ReplicaCount && set.countInZone(node.Zone) < p.zoneLimit
}

// fillCopysets brings every copyset to ReplicaCount nodes, and returns the rest
// of pool. Nodes of similar Weight go together, because a copyset holds only
// as much as its smallest node.
func (p *planner) fillCopysets(pool []*Node) []*Node {
	sets := p.listCopysets()
	for _, set := range sets {
		for len(set.nodes) < p.ReplicaCount {
			zoneSizes := countByZone(pool)
			slices.SortStableFunc(pool, func(a, b *Node) int {
				return cmp.Or(cmp.Compare(zoneSizes[b.Zone], zoneSizes[a.Zone]), cmp.Compare(b.Weight, a.Weight))
			})
			index := slices.IndexFunc(pool, func(node *Node) bool { return p.canAdd(set, node) })
			if index >= 0 {
				set.nodes = append(set.nodes, pool[index])
			} else {
				index = p.fillByExchange(set, sets, pool)
			}
			pool = slices.Delete(pool, index, index+1)
		}
	}
	return pool
}

// fillByExchange handles a copyset that no node of pool fits. It puts one of
// them in another copyset, and returns its index. If that copyset was complete,
// it gives set a node in exchange. The choice of the copyset count guarantees
// that some copyset is below zoneLimit in the zone of some node of pool.
func (p *planner) fillByExchange(set *copyset, sets []*copyset, pool []*Node) int {
	for index, node := range pool {
		for _, other := range sets {
			if other.countInZone(node.Zone) >= p.zoneLimit {
				continue
			}
			if len(other.nodes) == p.ReplicaCount {
				donorIndex := slices.IndexFunc(other.nodes, func(donor *Node) bool { return p.canAdd(set, donor) })
				set.nodes = append(set.nodes, other.nodes[donorIndex])
				other.nodes = slices.Delete(other.nodes, donorIndex, donorIndex+1)
			}
			other.nodes = append(other.nodes, node)
			return index
		}
	}
	panic("placement: the copyset count exceeds what the zones allow")
}

// attachLeftoverNodes spreads nodes over the complete copysets.
func (p *planner) attachLeftoverNodes(nodes []*Node) {
	sets := p.listCopysets()
	for _, node := range nodes {
		set := slices.MinFunc(sets, func(a, b *copyset) int {
			return cmp.Or(
				cmp.Compare(a.countInZone(node.Zone), b.countInZone(node.Zone)),
				compareBools(a.label != node.Copyset, b.label != node.Copyset),
				cmp.Compare(len(a.nodes), len(b.nodes)))
		})
		set.nodes = append(set.nodes, node)
	}
}

// computeCapacity finds by bisection the largest weight that set can hold, given
// that a node holds each record once and a zone at most zoneLimit times.
func (p *planner) computeCapacity(set *copyset) float64 {
	var low, high float64
	for _, node := range set.nodes {
		high += float64(node.Weight)
	}
	zones := slices.Sorted(maps.Keys(countByZone(set.nodes)))
	for range 48 {
		middle, replicaCapacity := (low+high)/2, 0.0
		for _, zone := range zones {
			var zoneCapacity float64
			for _, node := range set.nodes {
				if node.Zone == zone {
					zoneCapacity += min(float64(node.Weight), middle)
				}
			}
			replicaCapacity += min(zoneCapacity, float64(p.zoneLimit)*middle)
		}
		if compareLoads(replicaCapacity, float64(p.ReplicaCount)*middle) >= 0 {
			low = middle
		} else {
			high = middle
		}
	}
	return float64(uint64(low + 0.5))
}
