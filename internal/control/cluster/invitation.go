package cluster

import "slices"

// noInvitedName is a DiscoverRequest.InvitedName that no command line can give a node.
const noInvitedName = "\x00"

// selectInvitedName returns the name under which an empty node at address may join, or "" for any.
func (m *Manager) selectInvitedName(state *State, address string) string {
	if slices.Contains(m.listSeeds(), address) {
		return ""
	}
	// An address that a member has left may now belong to an unrelated empty node.
	member := findElement(state.Nodes, func(node *Node) bool { return node.PeerAddress == address })
	if member == nil || m.config.Transport.GetAddress(member.ID) != address {
		return noInvitedName
	}
	return member.Name
}

// takeInvitation returns the address of a member that has invited this empty node, or "". An invitation rests on an
// address and a name, which another cluster may reuse, so it counts only if Config.Join names no other node.
func (m *Manager) takeInvitation() string {
	inviter, seeds := m.addresses.inviter.Swap(nil), m.listSeeds()
	if inviter == nil {
		return ""
	}
	if slices.Contains(seeds, *inviter) {
		return *inviter
	}
	// An address that does not answer may be another node's.
	inspections, _ := callInParallel(m.lifetime, callTimeout, seeds, m.inspectAddress)
	if slices.ContainsFunc(seeds, func(seed string) bool { return inspections[seed].node.ID != m.config.Self.ID }) {
		m.config.Logger.Log(m.lifetime, m.getDiscoveryLogLevel(),
			"a cluster expects a member at this node's address, but this node joins only through --join",
			"member_address", *inviter, "join", m.config.Join)
		return ""
	}
	return *inviter
}
