package cluster

import (
	"context"
	"fmt"

	"github.com/lagbound/lagbound/internal/replication/transport"
)

// CheckUnlistedPeer implements host.Config.CheckPeer. A recovery of outdated metadata cannot ban the node IDs
// that joined after that metadata, so it bans each at its first contact. Otherwise their stamps and
// messages would show the survivor's disk to be outdated.
func (m *Manager) CheckUnlistedPeer(ctx context.Context, id transport.NodeID) error {
	self := inspection{node: m.config.Self, state: m.localCopy.current.Load()}
	state := self.state
	if state == nil || state.RecoveredVersion == 0 || state.FindNode(id) != nil || state.HasDeparted(id) ||
		m.host.IsBanned(id) {
		return nil
	}
	address := m.config.Transport.GetAddress(id)
	if address == "" {
		return fmt.Errorf("unlisted node %s has no known address", id)
	}
	peer, err := m.inspectAddress(ctx, address)
	switch {
	case err != nil:
		return fmt.Errorf("inspect unlisted node %s at %s: %w", id, address, err)
	case peer.node.ID != id:
		return fmt.Errorf("%s is node %s, expected %s", address, peer.node.ID, id)
	// A node that joined after the recovery has had recovered metadata from its start.
	case peer.state == nil || !state.hasMoreRecoveriesThan(peer.state.State) || !peer.isLostTo(self):
		return nil
	// This node may be a copy, so the checks of discovery decide whether the peer sets its data aside.
	case m.isDetached() || peer.state.getIncarnationID() != m.GetState().getIncarnationID():
		return fmt.Errorf("the cluster was recovered from metadata that precedes the join of node %s", id)
	}
	m.config.Logger.Warn("banning a lost node that the recovered metadata does not list",
		"peer", id, "name", peer.node.Name, "address", address)
	return m.host.BanNodes([]transport.NodeID{id})
}

// hasMoreRecoveriesThan is false for two recoveries of the same metadata, whose versions do not show their order.
func (s *State) hasMoreRecoveriesThan(other *State) bool {
	return s.RecoveredVersion/recoveryVersionGap > other.RecoveredVersion/recoveryVersionGap
}
