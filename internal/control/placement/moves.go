package placement

import "slices"

func (p *planner) canReceive(node *Node, shard *Shard, fillLimit float64) bool {
	if !node.isLive() || slices.Contains(shard.Target, node.ID) {
		return false
	}
	return shard.hasReplica(node.ID) || (!node.Full && float64(shard.RecordCount) <= p.getRoom(node, shard, fillLimit))
}

// canStartMove reports whether destination and the live nodes of shard, one of
// which sends the snapshot, are below maxMovesPerNode.
func (p *planner) canStartMove(shard *Shard, destination *Node) bool {
	return !p.hasMoved[shard] && !slices.ContainsFunc(append(listHolders(shard), destination.ID), func(id NodeID) bool {
		return p.nodesByID[id].isLive() && p.usage[id].moveCount >= maxMovesPerNode
	})
}

func (p *planner) moveReplica(shard *Shard, source NodeID, destination *Node) {
	if !shard.hasReplica(destination.ID) {
		p.usage[destination.ID].recordCount += shard.RecordCount
	}
	if !slices.Contains(shard.Voters, destination.ID) {
		p.usage[destination.ID].addTransfer(shard)
	}
	p.usage[destination.ID].fraction += shard.Fraction
	if sourceUsage := p.usage[source]; sourceUsage != nil {
		sourceUsage.fraction -= shard.Fraction
	}
	p.hasMoved[shard] = true
	shard.Target = append(excludeNode(shard.Target, source), destination.ID)
	for _, id := range listHolders(shard) {
		if holderUsage := p.usage[id]; holderUsage != nil {
			holderUsage.moveCount++
		}
	}
}

// balanceReplicas moves one replica of each shard that can improve and is not moving.
// Waiting until the previous replica serves keeps a majority of indexes available.
func (p *planner) balanceReplicas() {
	// Shards that have begun to change copysets finish before others begin.
	for _, phase := range []struct{ isScattered, isAway bool }{{true, true}, {false, true}, {false, false}} {
		for i := range p.Shards {
			shard := &p.Shards[i]
			if shard.Splitting || p.isMoving(shard) || !p.hasQuorum(shard) ||
				slices.ContainsFunc(shard.Target, func(id NodeID) bool { return !p.isEligible(id) }) {
				continue
			}
			if p.isVacant[shard.Copyset] {
				continue
			}
			insideCount := p.copysets[shard.Copyset].countReplicas(shard)
			isAway := insideCount < len(shard.Target)
			if isAway != phase.isAway || (isAway && insideCount > 0) != phase.isScattered {
				continue
			}
			source, destination := p.findBalancingMove(shard, isAway)
			if source != nil && !destination.MayBeHung && p.canStartMove(shard, destination) &&
				!p.mustAwaitJointChanges(shard.Target, destination.ID) {
				p.moveReplica(shard, source.ID, destination)
			}
		}
	}
}

// findBalancingMove returns the best move that spreads shard over more zones,
// or else brings it into its copyset, or else evens out that copyset's nodes.
// No move concentrates the shard in a zone, or takes a serving replica while another on a live node does not serve.
func (p *planner) findBalancingMove(shard *Shard, isAway bool) (source, destination *Node) {
	nonServing := shard.listNonServing()
	source, destination = p.findMoveFrom(nonServing, shard, isAway)
	if source == nil && !slices.ContainsFunc(nonServing, func(id NodeID) bool { return p.nodesByID[id].isLive() }) {
		return p.findMoveFrom(shard.Target, shard, isAway)
	}
	return source, destination
}

func (p *planner) findMoveFrom(sources []NodeID, shard *Shard, isAway bool) (bestSource, bestDestination *Node) {
	bestGain := 0.0
	for _, id := range sources {
		source, remaining := p.nodesByID[id], excludeNode(shard.Target, id)
		isRequired := source.Copyset != shard.Copyset || p.countInZone(shard.Target, source.Zone) > p.zoneLimit
		for _, destination := range p.copysets[shard.Copyset].nodes {
			if !p.canReceive(destination, shard, balanceFillLimit) || p.countInZone(remaining, destination.Zone) >= p.zoneLimit {
				continue
			}
			gain := p.getLoad(source, 0) / p.getLoad(destination, shard.Fraction)
			if (isRequired || (!isAway && hysteresis*gain > 1)) && compareLoads(gain, bestGain) > 0 {
				bestSource, bestDestination, bestGain = source, destination, gain
			}
		}
	}
	return bestSource, bestDestination
}

// balanceLeaders gives every shard a preferred leader in its Target, and evens
// out the share of the key space that each node leads.
func (p *planner) balanceLeaders() {
	ledFractions := map[NodeID]float64{}
	for i := range p.Shards {
		shard := &p.Shards[i]
		if p.isEligible(shard.PreferredLeader) && slices.Contains(shard.Target, shard.PreferredLeader) {
			ledFractions[shard.PreferredLeader] += shard.Fraction
		} else {
			shard.PreferredLeader = 0
		}
	}
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for i := range p.Shards {
			shard := &p.Shards[i]
			candidates := p.listLeaderCandidates(shard)
			if len(candidates) == 0 {
				continue
			}
			best := slices.MinFunc(candidates, func(a, b NodeID) int { return compareLoads(ledFractions[a], ledFractions[b]) })
			current := shard.PreferredLeader
			if current == 0 || ledFractions[best]+shard.Fraction < hysteresis*ledFractions[current] {
				ledFractions[current] -= shard.Fraction
				ledFractions[best] += shard.Fraction
				shard.PreferredLeader, hasChanged = best, true
			}
		}
	}
}

// listLeaderCandidates omits the nodes that do not serve shard, unless none does. The
// leaders send the snapshots, so this also spreads a repair over its sources.
func (p *planner) listLeaderCandidates(shard *Shard) []NodeID {
	live := listMatches(shard.Target, func(id NodeID) bool { return p.isEligible(id) && p.nodesByID[id].isLive() })
	if serving := listMatches(live, func(id NodeID) bool { return slices.Contains(shard.Serving, id) }); len(serving) > 0 {
		return serving
	}
	return live
}

// returnLaggingReplicas moves each replica that does not serve, and is outside its shard's copyset, into that copyset.
// Balancing would wait for its index, which an overloaded destination of a repair may never complete.
func (p *planner) returnLaggingReplicas() {
	for i := range p.Shards {
		shard := &p.Shards[i]
		nonServing := shard.listNonServing()
		if len(nonServing) != 1 || shard.Splitting || p.hasMoved[shard] || !shard.hasReachedTarget() || !p.hasQuorum(shard) ||
			!p.isMoving(shard) || p.isVacant[shard.Copyset] ||
			!p.isEligible(nonServing[0]) || p.nodesByID[nonServing[0]].Copyset == shard.Copyset {
			continue
		}
		source, destination := p.findMoveFrom(nonServing, shard, true)
		if source != nil && !destination.MayBeHung && p.usage[destination.ID].moveCount < maxMovesPerNode {
			p.moveReplica(shard, source.ID, destination)
		}
	}
}
