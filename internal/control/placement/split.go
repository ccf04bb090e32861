package placement

import (
	"cmp"
	"slices"

	"github.com/lagbound/lagbound/internal/base/failpoint"
)

const (
	// maxPendingSplits bounds the splits in progress in the cluster.
	maxPendingSplits = 8
	// A shard splits above this share of the smallest node's capacity, so that
	// a node that is two thirds full can re-create any replica.
	shardSizeLimit = 1.0 / 3
	// A shard that fits on no node splits down to this share.
	blockedShardSizeLimit = 1.0 / 32
	// A grown cluster splits shards, up to maxShardsPerNode, while a copyset
	// carries more than imbalanceLimit times the mean load.
	imbalanceLimit   = 1.1
	maxShardsPerNode = 2
)

func (p *planner) countPendingSplits() int {
	return countMatches(p.Shards, func(shard Shard) bool { return shard.Splitting })
}

func (p *planner) startSplit(shard *Shard) {
	if pendingCount := p.countPendingSplits(); pendingCount < maxPendingSplits && len(p.Shards)+pendingCount < MaxShardCount {
		shard.Splitting = true
	}
}

// splitOversizedShards splits the shards that would be hard to re-create, and
// the blocked ones whose parts would fit. Neither helps while every node holds
// every shard.
func (p *planner) splitOversizedShards(blocked []*Shard) {
	smallestCapacity := float64(slices.MinFunc(p.eligible, func(a, b *Node) int {
		return cmp.Compare(a.Capacity, b.Capacity)
	}).Capacity)
	for _, shard := range blocked {
		source, fillLimit := p.findLostNode(shard), drainFillLimit
		if source != 0 {
			fillLimit = p.getFillLimit(shard, source)
		}
		isExcluded := func(id NodeID) bool {
			return shard.hasReplica(id) || source != 0 && !p.fitsZones(p.nodesByID[id], shard, source)
		}
		if float64(shard.RecordCount) > blockedShardSizeLimit*smallestCapacity &&
			p.sumRoom(shard, fillLimit, isExcluded) >= float64(shard.RecordCount) {
			p.startSplit(shard)
		}
	}
	if len(p.eligible) == p.ReplicaCount {
		return
	}
	maxRecordCount := failpoint.Vary(int64(shardSizeLimit*smallestCapacity), 200)
	for i := range p.Shards {
		if shard := &p.Shards[i]; int64(shard.RecordCount) > maxRecordCount && shard.isSettled() {
			p.startSplit(shard)
		}
	}
}

// sumRoom returns the room for records like shard's on the nodes that are not excluded,
// less what the smallest shards could leave unused.
func (p *planner) sumRoom(shard *Shard, fillLimit float64, isExcluded func(NodeID) bool) (freeRecordCount float64) {
	for _, node := range p.eligible {
		if node.isLive() && !node.Full && !isExcluded(node.ID) {
			freeRecordCount += max(0, p.getRoom(node, shard, fillLimit-blockedShardSizeLimit))
		}
	}
	return freeRecordCount
}

// splitForGrowth splits the largest shards of a cluster that has outgrown its
// shard count, and reports whether any split is pending. Splits precede moves,
// because they copy no data and make the moves smaller.
func (p *planner) splitForGrowth() bool {
	if len(p.eligible) > p.InitialNodeCount {
		for _, shard := range p.findGrowthSplits() {
			if shard.isSettled() {
				p.startSplit(shard)
			}
		}
	}
	return slices.ContainsFunc(p.Shards, func(shard Shard) bool { return shard.Splitting && p.hasQuorum(&shard) })
}

func (p *planner) findGrowthSplits() []*Shard {
	if p.countPendingSplits() > 0 {
		return nil
	}
	var shards []*Shard
	var totalCapacity float64
	sets := p.listCopysets()
	for _, set := range sets {
		shards = append(shards, set.shards...)
		totalCapacity += set.capacity
	}
	splitCount := len(p.eligible) - len(p.Shards)
	if splitCount <= 0 {
		busiest := slices.MaxFunc(sets, func(a, b *copyset) int { return compareLoads(a.getLoad(0), b.getLoad(0)) })
		if len(shards) >= maxShardsPerNode*len(p.eligible) || busiest.getLoad(0) <= imbalanceLimit/totalCapacity {
			return nil
		}
		shards, splitCount = slices.Clone(busiest.shards), 1
	}
	slices.SortStableFunc(shards, func(a, b *Shard) int { return compareLoads(b.Fraction, a.Fraction) })
	largest := listMatches(shards, func(shard *Shard) bool { return shard.Fraction > 0.6*shards[0].Fraction })
	return largest[:min(splitCount, len(largest))]
}
