package host

import (
	"context"
	"maps"
	"slices"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// CopyMetadata is the node's copy of the cluster's metadata. It names the witnesses
// of a copied log that the log itself is too old to know.
type CopyMetadata interface {
	// ListMembers returns all nodes of the cluster, and the number of voters that a shard should have.
	ListMembers() (nodes []transport.NodeID, replicaCount int)
	// ListAssignedGroups returns the voters of each group in which this node has, or should have, a replica.
	ListAssignedGroups() map[membership.GroupID][]transport.NodeID
	// ExcludeNewerNodes returns those of nodes that answer, and whose metadata
	// is no newer than what SetObservedVoters has delivered. It may modify nodes.
	ExcludeNewerNodes(ctx context.Context, nodes []transport.NodeID) []transport.NodeID
	// Refresh makes the copy as new as any update that was committed before the call.
	Refresh(ctx context.Context) error
}

// CopyMarker is the durable record of an unconfirmed copy.
type CopyMarker struct {
	// ForcedGroups are the groups that a recovery has continued from this copy.
	ForcedGroups []membership.GroupID
	// Save stores ForcedGroups for the next start on the same files.
	Save func(forcedGroups []membership.GroupID) error
	// Remove is called once no voter is awaited, and its error stops the host.
	Remove func() error
}

// SetObservedVoters gives the replica its group's committed voters at index, so
// that a copy does not wait for a node that the group has removed since.
// A pending removal also uses them if no peer reports any.
func (g *Group) SetObservedVoters(index uint64, voters []transport.NodeID) {
	g.mutex.Lock()
	g.removal.observedVoters = voters
	g.mutex.Unlock()
	if g.host.startup.isUnconfirmedCopy.Load() {
		g.step(replica.ObserveVoters{Index: index, Voters: voters})
	}
}

// GetCopyStatus returns the voters that have yet to confirm a copied log.
// isConfirmed is also true if the log is no copy.
func (h *Host) GetCopyStatus() (awaited []transport.NodeID, isConfirmed bool) {
	if !h.startup.isUnconfirmedCopy.Load() {
		return nil, true
	}
	awaited = h.listVotersOfAbsentReplicas()
	for _, g := range h.listGroups() {
		g.mutex.Lock()
		awaited = append(awaited, g.replica.ListAwaitedVoters(g.getEnvironment())...)
		g.mutex.Unlock()
	}
	slices.Sort(awaited)
	return slices.Compact(awaited), false
}

// IsUnconfirmedCopy reports whether the replica's log is a copy that still awaits a voter's confirmation.
func (g *Group) IsUnconfirmedCopy() bool {
	return g.host.startup.isUnconfirmedCopy.Load() && !g.hasPassedCopyCheck()
}

func (g *Group) hasPassedCopyCheck() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.replica.HasPassedCopyCheck()
}

func (g *Group) isBranchPending() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.replica.IsBranchPending(g.getEnvironment())
}

// acceptsMessages reports whether the startup checks let a group receive messages.
func (h *Host) acceptsMessages(id membership.GroupID) bool {
	if h.startup.isUnconfirmedCopy.Load() {
		// A reply for an absent replica would give its recipient a stamp that the original log lacks.
		if g := h.findGroup(id); g == nil || !g.hasPassedCopyCheck() {
			return false
		}
	}
	return h.startup.isComplete()
}

// advanceCopyCheck returns the voters that the replica still awaits.
func (g *Group) advanceCopyCheck(check replica.CheckCopy) (awaited []transport.NodeID) {
	g.stepAndInspect(check, func(effects *replica.Effects) { awaited = effects.AwaitedVoters })
	return awaited
}

// listVotersOfAbsentReplicas returns the awaited voters of the groups that the node may have joined after the copy was made.
func (h *Host) listVotersOfAbsentReplicas() (awaited []transport.NodeID) {
	for id, voters := range h.startup.metadata.ListAssignedGroups() {
		if h.GetGroup(id) == nil {
			awaited = append(awaited, voters...)
		}
	}
	return slices.DeleteFunc(awaited, func(node transport.NodeID) bool {
		return node == h.config.Transport.NodeID() || h.startup.getConfirmations()[node]
	})
}

// countCopyConfirmations counts a handshake only once this node knows of all the voters that its peer does.
func (c *startupCheck) countCopyConfirmations(ctx context.Context) {
	counted := maps.Clone(*c.copyConfirmedBy.Load())
	isCounted := func(node transport.NodeID) bool { return counted[node] }
	if pending := slices.DeleteFunc(slices.Sorted(maps.Keys(*c.confirmedBy.Load())), isCounted); len(pending) > 0 {
		for _, node := range c.metadata.ExcludeNewerNodes(ctx, pending) {
			counted[node] = true
		}
		c.copyConfirmedBy.Store(&counted)
	}
}

// recordForcedGroup does nothing unless the log is an unconfirmed copy.
func (c *startupCheck) recordForcedGroup(id membership.GroupID) error {
	c.markerMutex.Lock()
	defer c.markerMutex.Unlock()
	if !c.isUnconfirmedCopy.Load() || slices.Contains(c.marker.ForcedGroups, id) {
		return nil
	}
	forcedGroups := append(slices.Clip(c.marker.ForcedGroups), id)
	if err := c.marker.Save(forcedGroups); err != nil {
		return err
	}
	c.marker.ForcedGroups = forcedGroups
	return nil
}

func (c *startupCheck) isForced(id membership.GroupID) bool {
	c.markerMutex.Lock()
	defer c.markerMutex.Unlock()
	return slices.Contains(c.marker.ForcedGroups, id)
}

// checkCopy reports whether every replica that the node has, or may have had, is confirmed.
// Those that it has do not wait for a metadata leader, whose election may need them.
func (h *Host) checkCopy(ctx context.Context) bool {
	h.startup.countCopyConfirmations(ctx)
	groups, awaited := h.listGroups(), h.listVotersOfAbsentReplicas()
	var check replica.CheckCopy
	check.ClusterNodes, check.ReplicaCount = h.startup.metadata.ListMembers()
	for _, g := range groups {
		check.IsForced = h.startup.isForced(g.id)
		awaited = append(awaited, g.advanceCopyCheck(check)...)
	}
	for _, node := range awaited {
		h.getPeer(node)
	}
	return len(awaited) == 0 && h.startup.metadata.Refresh(ctx) == nil && len(h.listVotersOfAbsentReplicas()) == 0
}

// runCopyCheck returns once the copy is confirmed.
func (h *Host) runCopyCheck(ctx context.Context) {
	for !h.startup.isComplete() || !h.checkCopy(ctx) {
		if !concurrent.Sleep(ctx, h.config.TickInterval) {
			return
		}
	}
	if h.ctx.Err() != nil {
		return // A handshake may have found the copy outdated.
	}
	h.startup.markerMutex.Lock()
	defer h.startup.markerMutex.Unlock()
	if err := h.startup.marker.Remove(); err != nil {
		h.fail(err)
		return
	}
	h.startup.isUnconfirmedCopy.Store(false)
}

// RequireConfirmation declares that the log is a copy, which may be out of date. Call it before StartGroup.
func (h *Host) RequireConfirmation(metadata CopyMetadata, marker CopyMarker) {
	h.startup.metadata, h.startup.marker = metadata, marker
	h.startup.copyConfirmedBy.Store(&map[transport.NodeID]bool{})
	h.startup.isUnconfirmedCopy.Store(true)
}

// runBranchCheck returns once every replica has had a leader.
func (h *Host) runBranchCheck(ctx context.Context) {
	for !h.HasPassedStartupCheck() || h.startup.isUnconfirmedCopy.Load() || slices.ContainsFunc(h.listGroups(), (*Group).isBranchPending) {
		if !concurrent.Sleep(ctx, h.config.TickInterval) {
			return
		}
	}
	if err := h.startup.removeBranchMarker(); err != nil {
		h.fail(err)
		return
	}
	h.startup.requiresBranch.Store(false)
}

// RequireBranch declares that another history may have continued from the log, so that a group's first election
// must begin a branch. removeMarker is called once every replica has had a leader. Call it before StartGroup.
func (h *Host) RequireBranch(removeMarker func() error) {
	h.startup.removeBranchMarker = removeMarker
	h.startup.requiresBranch.Store(true)
}
