package placement

import "slices"

const (
	// maxRepairUtilization is the share of its processors that a node may be expected to use after an automatic repair.
	maxRepairUtilization = repairFillLimit
	// A repair never waits for processors if its destination gets at most minorOverload times the load
	// of the shard's other nodes. A busy cluster would otherwise never regain its redundancy.
	minorOverload = 1.25
)

// wouldOverload reports whether an automatic repair would leave destination too few processors for its writes and
// reads, which grow with its share of the keys. In a small cluster, a repair can double that share.
func (p *planner) wouldOverload(destination *Node, shard *Shard, source NodeID) bool {
	load := p.getLoad(destination, shard.Fraction)
	if p.isRequestedMove(source) || slices.ContainsFunc(shard.Voters, func(id NodeID) bool {
		return p.nodesByID[id].isLive() && load <= minorOverload*p.getLoad(p.nodesByID[id], 0)
	}) {
		return false
	}
	return p.lacksProcessors(destination, shard)
}

// lacksProcessors is wouldOverload without its exemptions.
func (p *planner) lacksProcessors(destination *Node, shard *Shard) bool {
	nodeUsage := p.usage[destination.ID]
	return destination.Utilization*(nodeUsage.fraction+shard.Fraction) > maxRepairUtilization*nodeUsage.servingFraction
}
