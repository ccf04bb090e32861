package placement

import (
	"cmp"
	"slices"
)

func (c *copyset) getLoad(extraFraction float64) float64 {
	return (c.fraction + extraFraction) / c.capacity
}

func (c *copyset) addShard(shard *Shard) {
	shard.Copyset = c.label
	c.shards = append(c.shards, shard)
	c.fraction += shard.Fraction
}

func (c *copyset) removeShard(shard *Shard) {
	c.shards = listMatches(c.shards, func(other *Shard) bool { return other != shard })
	c.fraction -= shard.Fraction
}

// countReplicas returns how many of shard's target replicas are in c already.
func (c *copyset) countReplicas(shard *Shard) int {
	return countMatches(c.nodes, func(node *Node) bool { return slices.Contains(shard.Target, node.ID) })
}

// assignShards gives every shard a copyset, and balances the copysets. It only
// changes labels: the replicas follow one at a time.
func (p *planner) assignShards() {
	sets := p.listCopysets()
	var unassigned []*Shard
	for i := range p.Shards {
		shard := &p.Shards[i]
		// A shard that has not left the nodes of some copyset starts from there,
		// so that an assignment made obsolete by later changes costs no move.
		if len(shard.Target) > 0 && p.isEligible(shard.Target[0]) {
			set := p.copysets[p.nodesByID[shard.Target[0]].Copyset]
			if set != nil && set.countReplicas(shard) == len(shard.Target) {
				shard.Copyset = set.label
			}
		}
		if set := p.copysets[shard.Copyset]; set != nil {
			set.addShard(shard)
		} else if !p.isVacant[shard.Copyset] {
			unassigned = append(unassigned, shard)
		}
	}
	slices.SortStableFunc(unassigned, func(a, b *Shard) int { return compareLoads(b.Fraction, a.Fraction) })
	for _, shard := range unassigned {
		findLeastLoadedCopyset(sets, shard).addShard(shard)
	}
	for reassignShard(sets) {
		// Each call lowers the sorted list of loads.
	}
}

func findLeastLoadedCopyset(sets []*copyset, shard *Shard) *copyset {
	return slices.MinFunc(sets, func(a, b *copyset) int {
		if order := compareLoads(a.getLoad(shard.Fraction), b.getLoad(shard.Fraction)); order != 0 {
			return order
		}
		return cmp.Compare(b.countReplicas(shard), a.countReplicas(shard))
	})
}

// reassignShard takes one shard from the most loaded copyset that can lose one,
// and reports whether there was such a copyset.
func reassignShard(sets []*copyset) bool {
	sources := slices.Clone(sets)
	slices.SortStableFunc(sources, func(a, b *copyset) int { return compareLoads(b.getLoad(0), a.getLoad(0)) })
	for _, source := range sources {
		shards := slices.Clone(source.shards)
		slices.SortStableFunc(shards, func(a, b *Shard) int {
			return cmp.Or(cmp.Compare(source.countReplicas(a), source.countReplicas(b)), compareLoads(b.Fraction, a.Fraction))
		})
		for _, shard := range shards {
			destination := findLeastLoadedCopyset(sets, shard)
			if destination.getLoad(shard.Fraction) < hysteresis*source.getLoad(0) {
				source.removeShard(shard)
				destination.addShard(shard)
				return true
			}
		}
	}
	return false
}
