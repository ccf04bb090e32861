package placement

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// maxListedCount bounds the names in one warning.
const maxListedCount = 10

// CheckDecommission returns an error if the other nodes cannot take over the
// replicas of the node with the given id, and of those already decommissioning.
func (c *Cluster) CheckDecommission(id NodeID) error {
	trial := c.clone()
	newPlanner(trial).nodesByID[id].Decommissioning = true
	p := newPlanner(trial)
	name := p.nodesByID[id].Name
	if remainingCount := count(p.eligible, (*Node).isLive); remainingCount < c.ReplicaCount {
		return fmt.Errorf("decommissioning %s would leave %d live nodes, fewer than the %d replicas of each shard; add a node first",
			name, remainingCount, c.ReplicaCount)
	}
	for i := range trial.Shards {
		if shard := &trial.Shards[i]; shard.hasReplica(id) && !p.hasQuorum(shard) {
			return fmt.Errorf("%s cannot be decommissioned while shard %d has only %d of its %d replicas on live nodes",
				name, shard.ID, p.countLive(shard.Voters), len(shard.Voters))
		}
	}
	for _, node := range trial.Nodes {
		if !node.Decommissioning {
			continue
		}
		if shard := p.evacuateNode(node.ID); shard != nil {
			return fmt.Errorf("decommissioning %s would leave no node with room for the %d records of shard %d; add a node first",
				name, shard.RecordCount, shard.ID)
		}
	}
	return nil
}

func (c *Cluster) clone() *Cluster {
	clone := *c
	clone.Nodes, clone.Shards = slices.Clone(c.Nodes), slices.Clone(c.Shards)
	return &clone
}

// evacuateNode moves all replicas off a node, largest first, regardless of
// maxMovesPerNode. It returns a shard that fits nowhere, or nil.
func (p *planner) evacuateNode(id NodeID) *Shard {
	var shards []*Shard
	for i := range p.Shards {
		if slices.Contains(p.Shards[i].Target, id) {
			shards = append(shards, &p.Shards[i])
		}
	}
	slices.SortStableFunc(shards, func(a, b *Shard) int { return cmp.Compare(b.RecordCount, a.RecordCount) })
	for _, shard := range shards {
		destination := p.findReplacement(shard, id)
		if destination == nil {
			return shard
		}
		p.moveReplica(shard, id, destination)
	}
	return nil
}

// GetWarnings describes the conditions that need an operator's attention.
func (c *Cluster) GetWarnings() []string {
	p := newPlanner(c)
	var unavailable, underReplicated, concentrated []string
	for i := range c.Shards {
		switch shard := &c.Shards[i]; {
		case !p.hasQuorum(shard):
			unavailable = append(unavailable, fmt.Sprint(shard.ID))
		case p.countLive(shard.Voters) < c.ReplicaCount:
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
		trial := *p
		trial.Cluster, trial.usage = p.clone(), make(map[NodeID]*usage, len(p.usage))
		for id, nodeUsage := range p.usage {
			trial.usage[id] = new(*nodeUsage)
		}
		if trial.evacuateNode(node.ID) != nil {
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
