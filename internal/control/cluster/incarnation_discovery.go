package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lagbound/lagbound/internal/base/lineage"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// discoverOtherIncarnation is the only contact between incarnations. It lets a member that has missed a move
// of its cluster follow it, and one that a recovery has given up set its data aside. peer is the node at address.
func (m *Manager) discoverOtherIncarnation(ctx context.Context, state *State, address string, peer inspection) error {
	next, self := peer.state.State, inspection{node: m.config.Self, state: &encodedState{State: state}}
	isLost := self.isLostTo(peer)
	isPeerBehind := state.descendsFrom(next) && (state.expectsNode(peer.node) || state.HasDeparted(peer.node.ID))
	if !isLost && (isPeerBehind || peer.isLostTo(self)) {
		// A lost node takes an invitation as proof that --join leads to it, but any caller can add to the learned addresses.
		if self.seeds = m.listSeeds(); peer.isGivenUpBy(self) && peer.mayBeOriginalOf(self) {
			return newCopyError(address, errors.New("a recovery has given it up, and --join names no node of its cluster"))
		}
		// Only the peer can tell whether its own incarnation has continued, so this call just invites it.
		_, err := m.getAnonymousClient(address).Discover(ctx, m.newDiscoverRequest(state, address))
		return err
	}
	// An invitation shows that a --join leads here by another name.
	if self.isGivenUpBy(peer) && self.mayBeOriginalOf(peer) && !m.isInvitedBy(next) {
		return newCopyError(address, fmt.Errorf("it was recovered without node %s, and its --join names no node of this cluster: "+
			"if the recovery was meant for this cluster, start this node on an empty directory", self.node.Name))
	}
	if err := m.checkMayFollow(ctx, state, peer, isLost, slices.Contains(m.listSeeds(), address)); err != nil {
		return newCopyError(address, err)
	}
	if isLost && (!next.descendsFrom(state) || !next.HasDeparted(self.node.ID)) {
		return m.fail(fmt.Errorf("%w: the cluster was recovered without node ID %016x, in incarnation %016x",
			ErrRetired, uint64(self.node.ID), next.getIncarnationID()))
	}
	if err := m.adoptState(peer.state); err != nil {
		return err
	}
	// Otherwise the peer has moved again, or is a copy, which the next round of discovery tells apart.
	if next.expectsNode(peer.node) {
		m.config.Transport.SetAddress(peer.node.ID, peer.node.PeerAddress)
	}
	return nil
}

func (m *Manager) isInvitedBy(other *State) bool {
	return m.addresses.invitingIncarnationID.Load() == other.getIncarnationID()
}

// seekMovedSurvivors lets a metadata leader learn that a silent member has moved, and was recovered without this node.
func (m *Manager) seekMovedSurvivors() {
	m.resolveSeeds()
	known := append(m.listMemberAddresses(), m.config.Self.PeerAddress)
	seeds := slices.DeleteFunc(slices.Clone(m.listSeeds()), func(address string) bool { return slices.Contains(known, address) })
	if err := m.inspectMovedSurvivors(sampleAddresses(seeds)); err != nil {
		m.config.Logger.Debug("an address of --join leads to no survivor", "error", err)
	}
}

// inspectMovedSurvivors contacts only those of addresses whose node was recovered without this one, in another incarnation.
func (m *Manager) inspectMovedSurvivors(addresses []string) error {
	current := m.localCopy.current.Load()
	self := inspection{node: m.config.Self, state: current}
	inspect := func(ctx context.Context, address string) (inspection, error) {
		peer, err := m.inspectAddress(ctx, address)
		if peer.state != nil && peer.clusterID == current.ClusterID && self.isLostTo(peer) &&
			peer.state.getIncarnationID() != current.getIncarnationID() {
			err = m.discoverOtherIncarnation(ctx, current.State, address, peer)
		}
		return peer, err
	}
	_, err := callInParallel(m.lifetime, 4*callTimeout, addresses, inspect)
	return err
}

// isLostTo reports whether survivor, a member in the state of i, has continued without i in a recovery. Both have a state.
// The recovery has either named the node, or began from metadata that precedes its join.
func (i inspection) isLostTo(survivor inspection) bool {
	recovered, id := survivor.state, i.node.ID
	isUnknown := !recovered.HasDeparted(id) && recovered.RecoveredVersion > i.state.RecoveredVersion
	return i.state.FindNode(survivor.node.ID) != nil && recovered.FindNode(id) == nil &&
		(slices.Contains(recovered.LostNodes, id) || isUnknown)
}

// isGivenUpBy is isLostTo for any member of a recovered cluster, such as the replacement of a lost node.
func (i inspection) isGivenUpBy(member inspection) bool {
	return i.isLostTo(member) || slices.Contains(member.state.LostNodes, i.node.ID)
}

// mayBeOriginalOf reports whether recovered may be in a copy that joins only copies, while the cluster of i
// takes writes without the copied nodes. A node that has moved has a --join that leads to its cluster.
func (i inspection) mayBeOriginalOf(recovered inspection) bool {
	isSought := func(node Node) bool { return slices.Contains(recovered.seeds, node.PeerAddress) }
	if i.state.hasKeptAddress(recovered) || isSought(i.node) || slices.Contains(recovered.seeds, i.address) ||
		slices.ContainsFunc(i.state.Nodes, isSought) {
		return false
	}
	return slices.ContainsFunc(i.state.listGroups(), func(group *Shard) bool {
		uncopied := slices.DeleteFunc(slices.Clone(group.Members), func(id transport.NodeID) bool {
			return recovered.state.FindNode(id) != nil
		})
		return 2*len(uncopied) > len(group.Members)
	})
}

// hasKeptAddress reports whether peer is at its address in s, or has missed the move that cleared that address.
func (s *State) hasKeptAddress(peer inspection) bool {
	return s.hasRecordedAddress(peer.node) ||
		s.expectsNode(peer.node) && s.descendsFrom(peer.state.State) && peer.isAtRecordedAddress()
}

// expectsNode reports whether node is a member, and no process at another address has taken its place in s.
func (s *State) expectsNode(node Node) bool {
	recorded := s.FindNode(node.ID)
	return recorded != nil && (recorded.PeerAddress == "" || recorded.PeerAddress == node.PeerAddress)
}

// checkMayFollow returns an error unless this node, which has state, belongs in the incarnation of peer.
// isLost is the result of isLostTo, and isSeed means that Config.Join names peer.
func (m *Manager) checkMayFollow(ctx context.Context, state *State, peer inspection, isLost, isSeed bool) error {
	next, nodes := peer.state.State, slices.Clone(peer.state.Nodes)
	// A peer that has moved records its address only with a majority, which may need this node.
	if index := slices.IndexFunc(nodes, func(node Node) bool { return node.ID == peer.node.ID }); index >= 0 {
		nodes[index] = peer.node
	}
	// Following makes a departed node set its data aside, so it needs a stamp by which to recognize a copy, or its own --join.
	hasStamp := slices.ContainsFunc(nodes, func(node Node) bool {
		return node.PeerAddress != "" && m.host.GetWitness().GetWitnessedStamp(uint64(node.ID)) != lineage.Stamp{}
	})
	hasDeparted := hasStamp && next.HasDeparted(m.config.Self.ID) || isLost && (hasStamp || isSeed)
	isSurvivorExpected, isDescendant := isLost && state.expectsNode(peer.node), next.descendsFrom(state)
	switch {
	// No other process runs as such a survivor in this incarnation, so it is no copy of one.
	case isLost && isSeed && state.hasKeptAddress(peer) && next.FindNode(peer.node.ID) != nil:
		return nil
	case !isDescendant && !isLost:
		return fmt.Errorf("it is in incarnation %016x, and this node is in %016x",
			next.getIncarnationID(), state.getIncarnationID())
	case !next.expectsNode(m.config.Self) && !hasDeparted:
		return fmt.Errorf("its cluster has continued without this directory of node %s, which can join it only on an empty one",
			m.config.Self.Name)
	case m.isDetached() && !hasDeparted || next.hasRecordedAddress(m.config.Self):
		return nil
	// A recovery requires the lost nodes to be down, so it was meant for an older process only if it found that one silent.
	case isLost && !isSurvivorExpected && !isSeed && m.host.HasAcceptedStream(peer.node.ID) &&
		!slices.Contains(peer.silentIDs, m.config.Self.ID):
		return fmt.Errorf("node %s has run since before its recovery: "+
			"if the recovery was meant for this cluster, restart this node", m.config.Self.Name)
	// Lost nodes may have elected a leader among themselves.
	case m.hasLeaderContact() && !isSurvivorExpected && (!isLost || !isSeed && !m.isInvitedBy(next) || !hasStamp),
		isDescendant && state.Version >= next.Incarnations[len(state.Incarnations)].FirstVersion:
		return errors.New("both have a metadata group")
	case next.FindNode(peer.node.ID) == nil:
		return errors.New("it has left its cluster")
	}
	// This node may be an original. Then the other originals have run since the copy.
	check := func(ctx context.Context, moved Node) (evidence string, err error) {
		return m.findOriginal(ctx, state, moved)
	}
	evidenceByNode, err := callInParallel(ctx, callTimeout, nodes, check)
	for _, evidence := range evidenceByNode {
		if evidence != "" {
			return errors.New(evidence)
		}
	}
	if _, hasAnswered := evidenceByNode[peer.node]; !hasAnswered {
		return err
	}
	return nil
}

// findOriginal returns evidence that moved, a member of another incarnation than state, is a copy of a node that ran on.
func (m *Manager) findOriginal(ctx context.Context, state *State, moved Node) (evidence string, err error) {
	original := state.FindNode(moved.ID)
	if original == nil || moved.PeerAddress == "" || moved.PeerAddress == original.PeerAddress {
		return "", nil
	}
	if evidence, err = m.findMissingStamp(ctx, moved, moved.PeerAddress); evidence != "" {
		return evidence, nil
	}
	if original.PeerAddress != "" && m.config.Transport.ProbeAddress(ctx, original.ID, original.PeerAddress).HasProcess() {
		return fmt.Sprintf("node %s is at %s, and a process remains at %s", moved.Name, moved.PeerAddress, original.PeerAddress), nil
	}
	return "", err
}

// findMissingStamp returns evidence that the log of node, at address, lacks the stamp that this node has witnessed.
func (m *Manager) findMissingStamp(ctx context.Context, node Node, address string) (evidence string, err error) {
	stamp := m.host.GetWitness().GetWitnessedStamp(uint64(node.ID))
	if stamp == (lineage.Stamp{}) {
		return "", nil
	}
	response, err := m.getAnonymousClient(address).Discover(ctx,
		&peerpb.DiscoverRequest{WitnessedEpoch: stamp.Epoch, WitnessedCounter: stamp.Counter})
	if response.GetLacksWitnessedStamp() && transport.NodeID(response.GetNode().GetId()) == node.ID {
		return fmt.Sprintf("node %s at %s lacks part of its log that this node has seen", node.Name, address), nil
	}
	return "", err
}
