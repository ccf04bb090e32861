package cluster

import (
	"context"
	"net"
	"slices"

	"github.com/lagbound/lagbound/internal/replication/transport"
)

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

// takeInvitation returns the address of a member that has invited this empty node, or "".
func (m *Manager) takeInvitation() string {
	inviter := m.addresses.inviter.Swap(nil)
	if inviter == nil {
		return ""
	}
	if !m.acceptsInvitation(*inviter) {
		m.config.Logger.Log(m.lifetime, m.getDiscoveryLogLevel(),
			"a cluster expects a member at this node's address, but --join names a node outside that cluster",
			"member_address", *inviter, "join", m.config.Join)
		return ""
	}
	return *inviter
}

// acceptsInvitation reports whether this node was in the cluster of the member at inviter, or Config.Join names
// that cluster. The invitation itself rests on an address and a name, which another cluster may reuse.
func (m *Manager) acceptsInvitation(inviter string) bool {
	seeds := m.listSeeds()
	if slices.Contains(seeds, inviter) {
		return true
	}
	// An address that does not answer may be another node's.
	inspections, _ := callInParallel(m.lifetime, callTimeout, append([]string{inviter}, seeds...), m.inspectAddress)
	member := inspections[inviter]
	state := member.state
	// A copy of the cluster has the same node IDs, but not this node's address.
	// A survivor that has moved has no address for a lost node, and invites those of its --join.
	isExpected := state != nil &&
		(m.isLostNodeOf(member) || m.isMemberAddress(state.State, m.config.Self.PeerAddress, m.config.Self))
	if isExpected && m.config.WasMemberOf != nil && m.config.WasMemberOf(state.State) {
		return true
	}
	return !slices.ContainsFunc(seeds, func(seed string) bool {
		node := inspections[seed].node
		return node.ID != m.config.Self.ID && (state == nil || !m.isMemberAddress(state.State, seed, node))
	})
}

// isLostNodeOf reports whether the recovery of survivor was meant for an earlier identity of this node, which has
// no replacement yet. A recovered copy has the same lost nodes, but their originals have stayed in their own cluster.
func (m *Manager) isLostNodeOf(survivor inspection) bool {
	vacant := survivor.state.FindNodeByName(m.config.Self.Name)
	return vacant != nil && slices.ContainsFunc(survivor.state.LostNodes, func(id transport.NodeID) bool {
		return computeVacantID(id) == vacant.ID &&
			(slices.Contains(survivor.silentIDs, id) || m.config.WasGivenUp != nil && m.config.WasGivenUp(id))
	})
}

// isMemberAddress reports whether address leads to a member or its replacement. running answered there, or is zero.
func (m *Manager) isMemberAddress(state *State, address string, running Node) bool {
	if running.ID != 0 {
		return slices.ContainsFunc(state.Nodes, func(member Node) bool {
			return member.PeerAddress == running.PeerAddress && member.Name == running.Name
		})
	}
	var advertised []string
	for _, member := range state.Nodes {
		advertised = append(advertised, member.PeerAddress)
	}
	return m.containsAlias(advertised, address)
}

// containsAlias reports whether address equals one of addresses, once the host names of both are resolved.
func (m *Manager) containsAlias(addresses []string, address string) bool {
	aliases := m.listAddressAliases(address)
	isAlias := func(other string) bool { return slices.Contains(aliases, other) }
	if slices.ContainsFunc(addresses, isAlias) {
		return true
	}
	matches, _ := callInParallel(m.lifetime, callTimeout, addresses, func(_ context.Context, other string) (bool, error) {
		return slices.ContainsFunc(m.listAddressAliases(other), isAlias), nil
	})
	return slices.ContainsFunc(addresses, func(other string) bool { return matches[other] })
}

// listAddressAliases returns address, and the addresses to which its host name resolves.
func (m *Manager) listAddressAliases(address string) []string {
	aliases := []string{address}
	name, port, err := net.SplitHostPort(address)
	if err != nil || m.config.LookupHost == nil {
		return aliases
	}
	ctx, cancel := context.WithTimeout(m.lifetime, callTimeout)
	defer cancel()
	hosts, _ := m.config.LookupHost(ctx, name) // Discovery logs a name that does not resolve.
	for _, host := range hosts {
		aliases = append(aliases, net.JoinHostPort(host, port))
	}
	return aliases
}
