package host

import "slices"

// SetDiverged says whether the local state machine differs from the majority's. Such
// a replica still votes and appends, because its log is intact, but it does not lead.
func (g *Group) SetDiverged(isDiverged bool) { g.isDiverged.Store(isDiverged) }

// ReplaceReplicas makes this replica, while it leads, remove replicaIDs from the group.
// Each of their nodes that is still in the target then gets a new replica.
func (g *Group) ReplaceReplicas(replicaIDs []uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.replacedIDs = replicaIDs
}

func (g *Group) avoidsLeadership() bool { return g.host.isDraining.Load() || g.isDiverged.Load() }

// getEffectiveTarget counts a node as retired if it is banned, or while its replica is one of replacedIDs.
func (g *Group) getEffectiveTarget() target {
	effective := g.target
	for _, member := range g.applied.Members {
		if slices.Contains(g.replacedIDs, member.ReplicaID) {
			effective.retired = append(slices.Clip(effective.retired), member.Node)
		}
	}
	for _, node := range g.target.nodes {
		if g.host.IsBanned(node) {
			effective.retired = append(slices.Clip(effective.retired), node)
		}
	}
	return effective
}
