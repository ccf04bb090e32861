package placement

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// maxListedCount bounds the names in one warning.
const maxListedCount = 10

// CheckDecommission returns an error if the other nodes cannot take over the
// replicas of the node with the given id, and of those already decommissioning.
func (c *Cluster) CheckDecommission(id NodeID) error {
	trial := *c
	trial.Nodes = slices.Clone(c.Nodes)
	trial.clearTooSlow()
	newPlanner(&trial).nodesByID[id].Decommissioning = true
	p := trial.updateRoles()
	name := p.nodesByID[id].Name
	if remainingCount := countMatches(p.eligible, (*Node).isLive); remainingCount < c.ReplicaCount {
		return fmt.Errorf(
			"decommissioning %s would leave %d live nodes, fewer than the %d replicas of each shard; add a node first",
			name, remainingCount, c.ReplicaCount)
	}
	for i := range c.Shards {
		if shard := &c.Shards[i]; shard.hasReplica(id) && !p.hasQuorum(shard) {
			return fmt.Errorf("%s cannot be decommissioned while shard %d has only %d of its %d replicas on live nodes",
				name, shard.ID, p.countLiveVoters(shard), len(shard.Voters))
		}
	}
	if required, available := p.findShortage(p.isDecommissioning); required > available {
		return fmt.Errorf(
			"decommissioning %s needs room for %.0f records, and the nodes that could take them have room for %.0f; add a node first",
			name, required, available)
	}
	return nil
}

// findShortage compares the records on the leaving nodes with the room for them
// on the others, for each shard and in total. It returns the first comparison
// that fails, or else the totals. Shards split as needed, so they are divisible.
func (p *planner) findShortage(isLeaving func(NodeID) bool) (required, available float64) {
	var total Shard
	for i := range p.Shards {
		shard := &p.Shards[i]
		shardRequired := float64(countMatches(shard.Target, isLeaving)) * float64(shard.RecordCount)
		if shardRequired == 0 {
			continue
		}
		// The source of a move in progress can take the shard again.
		isTarget := func(id NodeID) bool { return slices.Contains(shard.Target, id) }
		if shardAvailable := p.sumRoom(shard, drainFillLimit, isTarget); shardRequired > shardAvailable {
			return shardRequired, shardAvailable
		}
		required += shardRequired
		total.RecordCount += shard.RecordCount
		total.LiveBytes += shard.LiveBytes
	}
	return required, p.sumRoom(&total, drainFillLimit, isLeaving)
}

// GetWarnings describes the conditions that need an operator's attention.
func (c *Cluster) GetWarnings() []string {
	trial := *c
	trial.Nodes = slices.Clone(c.Nodes)
	p := trial.updateRoles()
	var unavailable, leaderless, underReplicated, concentrated []string
	for i := range c.Shards {
		shard := &c.Shards[i]
		if shard.IsLeaderless && p.hasQuorum(shard) {
			leaderless = append(leaderless, fmt.Sprint(shard.ID))
		}
		switch {
		case !p.hasQuorum(shard):
			unavailable = append(unavailable, fmt.Sprint(shard.ID))
		case p.countLiveVoters(shard, shard.Diverged...) < c.ReplicaCount:
			underReplicated = append(underReplicated, fmt.Sprint(shard.ID))
		case slices.ContainsFunc(shard.Target, func(id NodeID) bool {
			return p.isEligible(id) && p.countInZone(shard.Target, p.nodesByID[id].Zone) > p.zoneLimit
		}):
			concentrated = append(concentrated, fmt.Sprint(shard.ID))
		}
	}
	var down, full []string
	for i := range c.Nodes {
		if node := &c.Nodes[i]; !node.isLive() {
			down = append(down, node.Name)
		} else if node.Full || p.getFreeRecordCount(node, drainFillLimit) < 0 {
			full = append(full, node.Name)
		}
	}
	warnings := appendWarning(nil, "shards without a live majority", unavailable)
	warnings = appendWarning(warnings, "shards without a leader", leaderless)
	warnings = appendWarning(warnings,
		fmt.Sprintf("under-replicated shards, with fewer than %d live replicas", c.ReplicaCount), underReplicated)
	warnings = appendWarning(warnings, fmt.Sprintf("shards with more than %d of their replicas in one zone", p.zoneLimit),
		concentrated)
	warnings = p.appendVitalZones(warnings)
	warnings = appendWarning(warnings, "nodes that are down", down)
	warnings = p.appendWaitingRepairs(warnings)
	warnings = appendWarning(warnings, "nodes that get replicas only once the upgrade is finalized", p.listWaitingNodes())
	warnings = appendWarning(warnings, "nodes at the limit of their memory or disk", full)
	return appendWarning(warnings, "no room to re-create the replicas of these nodes elsewhere", p.listIrreplaceableNodes())
}

// appendVitalZones warns of the declared zones whose loss would stop shards that outlast the loss of a node.
func (p *planner) appendVitalZones(warnings []string) []string {
	shardsByZone := map[string][]string{}
	for i := range p.Shards {
		if zone := p.findVitalZone(p.Shards[i].Target); zone != "" && p.ReplicaCount >= 3 {
			shardsByZone[zone] = append(shardsByZone[zone], fmt.Sprint(p.Shards[i].ID))
		}
	}
	for _, zone := range slices.Sorted(maps.Keys(shardsByZone)) {
		warnings = appendWarning(warnings,
			fmt.Sprintf("the loss of zone %s would stop shards, until nodes in enough other zones hold them", zone),
			shardsByZone[zone])
	}
	return warnings
}

// appendWaitingRepairs names the nodes whose replicas ReplaceAfter will not re-create, and the cause.
func (p *planner) appendWaitingRepairs(warnings []string) []string {
	awaitedByZone := map[string][]string{}
	var blocked []string
	for i := range p.Nodes {
		node := &p.Nodes[i]
		isBlocked := func(shard Shard) bool {
			if !slices.Contains(shard.Target, node.ID) || !p.hasQuorum(&shard) {
				return false
			}
			destination := p.findReplacement(&shard, node.ID)
			return destination == nil || p.wouldOverload(destination, &shard, node.ID)
		}
		switch {
		case node.isLive():
		case p.isAwaited(node):
			awaitedByZone[node.Zone] = append(awaitedByZone[node.Zone], node.Name)
		case len(p.eligible) >= p.ReplicaCount && slices.ContainsFunc(p.Shards, isBlocked):
			blocked = append(blocked, node.Name)
		}
	}
	for _, zone := range slices.Sorted(maps.Keys(awaitedByZone)) {
		warnings = appendWarning(warnings,
			fmt.Sprintf("repairs wait for zone %s, because no other zone may get a majority of a shard; "+
				"start these nodes, add nodes in that zone or a new one, or decommission them", zone), awaitedByZone[zone])
	}
	return appendWarning(warnings, fmt.Sprintf("repairs wait for room, because no node in a suitable zone has the disk space "+
		"and would stay below %.0f%% of its capacity and processors; add nodes, or start or decommission these",
		100*repairFillLimit), blocked)
}

// listWaitingNodes names the live nodes without a replica, to which mustAwaitJointChanges postpones every move.
func (p *planner) listWaitingNodes() (names []string) {
	for _, node := range p.eligible {
		mayMove := func(shard Shard) bool { return !p.mustAwaitJointChanges(shard.Target, node.ID) }
		if node.isLive() && p.usage[node.ID].fraction == 0 && len(p.Shards) > 0 && !slices.ContainsFunc(p.Shards, mayMove) {
			names = append(names, node.Name)
		}
	}
	return names
}

// listIrreplaceableNodes names the nodes whose replicas would not fit on the
// others. A cluster of ReplicaCount nodes never had such room, and lists none.
func (p *planner) listIrreplaceableNodes() (names []string) {
	if len(p.Nodes) <= p.ReplicaCount {
		return nil
	}
	spares, withSpares := p.listIdleSpares(), *p
	withSpares.eligible = slices.Concat(p.eligible, spares)
	for _, node := range p.Nodes {
		if slices.ContainsFunc(spares, func(spare *Node) bool { return spare.Weight >= node.Weight }) {
			continue
		}
		if required, available := withSpares.findShortage(func(id NodeID) bool { return id == node.ID }); required > available {
			names = append(names, node.Name)
		}
	}
	return names
}

func appendWarning(warnings []string, condition string, names []string) []string {
	if len(names) == 0 {
		return warnings
	}
	warning := condition + ": " + strings.Join(names[:min(len(names), maxListedCount)], ", ")
	if len(names) > maxListedCount {
		warning += fmt.Sprintf(" and %d more", len(names)-maxListedCount)
	}
	return append(warnings, warning)
}
