package placement

import (
	"fmt"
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
	newPlanner(&trial).nodesByID[id].Decommissioning = true
	p := newPlanner(&trial)
	name := p.nodesByID[id].Name
	if remainingCount := countMatches(p.eligible, (*Node).isLive); remainingCount < c.ReplicaCount {
		return fmt.Errorf("decommissioning %s would leave %d live nodes, fewer than the %d replicas of each shard; add a node first",
			name, remainingCount, c.ReplicaCount)
	}
	for i := range c.Shards {
		if shard := &c.Shards[i]; shard.hasReplica(id) && !p.hasQuorum(shard) {
			return fmt.Errorf("%s cannot be decommissioned while shard %d has only %d of its %d replicas on live nodes",
				name, shard.ID, p.countLiveVoters(shard), len(shard.Voters))
		}
	}
	if required, available := p.findShortage(p.isDecommissioning); required > available {
		return fmt.Errorf("decommissioning %s needs room for %.0f records, and the nodes that could take them have room for %.0f; add a node first",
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
		if shardAvailable := p.sumRoom(shard, isTarget); shardRequired > shardAvailable {
			return shardRequired, shardAvailable
		}
		required += shardRequired
		total.RecordCount += shard.RecordCount
		total.LiveBytes += shard.LiveBytes
	}
	return required, p.sumRoom(&total, isLeaving)
}

// GetWarnings describes the conditions that need an operator's attention.
func (c *Cluster) GetWarnings() []string {
	p := newPlanner(c)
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
		} else if node.Full || p.getFreeRecordCount(node, repairFillLimit) < 0 {
			full = append(full, node.Name)
		}
	}
	warnings := appendWarning(nil, "shards without a live majority", unavailable)
	warnings = appendWarning(warnings, "shards without a leader", leaderless)
	warnings = appendWarning(warnings, fmt.Sprintf("under-replicated shards, with fewer than %d live replicas", c.ReplicaCount), underReplicated)
	warnings = appendWarning(warnings, fmt.Sprintf("shards with more than %d of their replicas in one zone", p.zoneLimit), concentrated)
	warnings = appendWarning(warnings, "nodes that are down", down)
	warnings = appendWarning(warnings, "nodes at the limit of their memory or disk", full)
	return appendWarning(warnings, "no room to re-create the replicas of these nodes elsewhere", p.listIrreplaceableNodes())
}

// listIrreplaceableNodes names the nodes whose replicas would not fit on the
// others. A cluster of ReplicaCount nodes never had such room, and lists none.
func (p *planner) listIrreplaceableNodes() (names []string) {
	if len(p.Nodes) <= p.ReplicaCount {
		return nil
	}
	for _, node := range p.Nodes {
		if required, available := p.findShortage(func(id NodeID) bool { return id == node.ID }); required > available {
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
