package placement

import "slices"

// minExchangeGain is the share of the highest load that an exchange must remove, which bounds their number.
const minExchangeGain = 0.001

// ExchangeEmptyShards is the last step of PlaceInitially for a cluster that exists, and whose shards have reached their
// Targets. Shard.RecordCount is the expected count. It may replace all nodes of a Target at once.
func (c *Cluster) ExchangeEmptyShards() {
	p := newPlanner(c)
	isIncomplete := func(shard Shard) bool {
		return len(shard.Target) != c.ReplicaCount ||
			slices.ContainsFunc(shard.Target, func(id NodeID) bool { return !p.isEligible(id) })
	}
	if !slices.ContainsFunc(c.Shards, isIncomplete) {
		p.exchangeTargets()
		p.balanceLeaders()
	}
}

// exchangeTargets swaps the nodes of shards with equal fractions, while that lowers the record count of the fullest node.
// A cluster that has refused creates has fewer records in the shards of its busiest nodes, and its backup
// fits only where those shards are on the busiest nodes again. No node's share of the key space changes.
func (p *planner) exchangeTargets() {
	recordCounts := map[NodeID]float64{}
	for i := range p.Shards {
		for _, id := range p.Shards[i].Target {
			recordCounts[id] += float64(p.Shards[i].RecordCount)
		}
	}
	getLoad := func(id NodeID, extraCount float64) float64 {
		return (recordCounts[id] + extraCount) / float64(p.nodesByID[id].Weight)
	}
	for {
		fullest := slices.MaxFunc(p.eligible, func(a, b *Node) int { return compareLoads(getLoad(a.ID, 0), getLoad(b.ID, 0)) }).ID
		bestLoad := (1 - minExchangeGain) * getLoad(fullest, 0)
		var bestLarger, bestSmaller *Shard
		for i := range p.Shards {
			larger := &p.Shards[i]
			if !slices.Contains(larger.Target, fullest) {
				continue
			}
			for j := range p.Shards {
				smaller := &p.Shards[j]
				if slices.Contains(smaller.Target, fullest) || compareLoads(larger.Fraction, smaller.Fraction) != 0 {
					continue
				}
				difference := float64(larger.RecordCount) - float64(smaller.RecordCount)
				load := getLoad(fullest, -difference)
				for _, id := range smaller.Target {
					if load < bestLoad && !slices.Contains(larger.Target, id) {
						load = max(load, getLoad(id, difference))
					}
				}
				if load < bestLoad {
					bestLoad, bestLarger, bestSmaller = load, larger, smaller
				}
			}
		}
		if bestLarger == nil {
			return
		}
		difference := float64(bestLarger.RecordCount) - float64(bestSmaller.RecordCount)
		for i := range p.ReplicaCount {
			recordCounts[bestLarger.Target[i]] -= difference
			recordCounts[bestSmaller.Target[i]] += difference
		}
		bestLarger.Target, bestSmaller.Target = bestSmaller.Target, bestLarger.Target
		bestLarger.Copyset, bestSmaller.Copyset = bestSmaller.Copyset, bestLarger.Copyset
	}
}
