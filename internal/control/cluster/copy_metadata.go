package cluster

import (
	"context"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/host"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// witnessPollTimeout is long, because after a reboot of all voters, each needs the answer of the slowest.
const witnessPollTimeout = 10 * time.Second

// copyMetadata implements host.CopyMetadata.
type copyMetadata struct{ manager *Manager }

// GetCopyMetadata returns what the host needs to check a copied data directory. Use it only after Start.
func (m *Manager) GetCopyMetadata() host.CopyMetadata { return copyMetadata{m} }

// ListMembers includes each vacancy, for the replacement that an older disk would not know. A process
// that has itself entered the incarnation has no such disk.
func (c copyMetadata) ListMembers() (nodes []transport.NodeID, replicaCount int) {
	switch state := c.manager.GetState(); {
	case state == nil:
		return nil, 0
	case c.manager.incarnation.Load().isEnteredByProcess:
		return metadata.ListNodeIDs(state.ListNonVacantNodes()), state.ReplicaCount
	default:
		return metadata.ListNodeIDs(state.Nodes), state.ReplicaCount
	}
}

// ListReplacedMembers is metadata.State.ListReplacedMembers. It returns nil if the node has no state.
func (m *Manager) ListReplacedMembers() []transport.NodeID {
	if state := m.GetState(); state != nil {
		return state.ListReplacedMembers()
	}
	return nil
}

// GetStoredKeyFractions is metadata.State.GetStoredKeyFractions. It returns nil if the node has no state.
func (m *Manager) GetStoredKeyFractions() map[transport.NodeID]float64 {
	if state := m.GetState(); state != nil {
		return state.GetStoredKeyFractions()
	}
	return nil
}

// ExcludeNewerNodes also asks for each newer state, because a slow node may outlast the timeout of discovery.
func (c copyMetadata) ExcludeNewerNodes(ctx context.Context, nodes []transport.NodeID) []transport.NodeID {
	if c.manager.GetState() == nil {
		return nil // The node has rebooted between the creation of its first replica and its first state.
	}
	responses := c.manager.PollNodesWithin(ctx, witnessPollTimeout, nodes, false)
	for _, node := range nodes {
		if responses[node].GetStateVersion() > c.manager.getStateVersion() {
			c.manager.discoverer.DiscoverMember(ctx, node)
		}
	}
	state, err := c.manager.applyTargets()
	if state == nil || err != nil {
		return nil
	}
	return slices.DeleteFunc(nodes, func(node transport.NodeID) bool {
		return responses[node] == nil || responses[node].StateVersion > state.Version
	})
}

func (c copyMetadata) Refresh(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, updateTimeout)
	defer cancel()
	_, err := c.manager.Refresh(ctx)
	return err
}

func (c copyMetadata) ListAssignedGroups() map[membership.GroupID]host.AssignedGroup {
	state, self := c.manager.GetState(), c.manager.config.Self.ID
	if state == nil {
		return nil
	}
	groups := map[membership.GroupID]host.AssignedGroup{}
	for _, shard := range state.ListGroups() {
		if !shard.HasReplica(self) && !slices.Contains(shard.Target, self) {
			continue
		}
		voters := slices.Clone(shard.Members)
		// The voter that this node replaces may be down for good. Any
		// majority of at least four voters also has one of those that stay.
		if len(voters) > 2 && !slices.Contains(voters, self) {
			voters = slices.DeleteFunc(voters, func(node transport.NodeID) bool { return !slices.Contains(shard.Target, node) })
		}
		groups[membership.GroupID(shard.ID)] = host.AssignedGroup{Voters: shard.Members, Witnesses: voters}
	}
	return groups
}
