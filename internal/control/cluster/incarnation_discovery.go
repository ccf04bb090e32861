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

// discoverOtherIncarnation is the only contact between incarnations. It lets a member that has
// missed a move of its cluster follow it. peer is the node at address.
func (m *Manager) discoverOtherIncarnation(ctx context.Context, state *State, address string, peer inspection) error {
	if state.descendsFrom(peer.state.State) && (state.expectsNode(peer.node) || state.HasDeparted(peer.node.ID)) {
		// Only the peer can tell whether its own incarnation has continued, so this call just invites it.
		_, err := m.getAnonymousClient(address).Discover(ctx, m.newDiscoverRequest(state, address))
		return err
	}
	if err := m.checkMayFollow(ctx, state, peer); err != nil {
		return newCopyError(address, err)
	}
	if err := m.adoptState(peer.state); err != nil {
		return err
	}
	m.config.Transport.SetAddress(peer.node.ID, peer.node.PeerAddress)
	return nil
}

// expectsNode reports whether node is a member, and no process at another address has taken its place in s.
func (s *State) expectsNode(node Node) bool {
	recorded := s.FindNode(node.ID)
	return recorded != nil && (recorded.PeerAddress == "" || recorded.PeerAddress == node.PeerAddress)
}

// checkMayFollow returns an error unless this node, which has state, belongs in the incarnation of peer.
func (m *Manager) checkMayFollow(ctx context.Context, state *State, peer inspection) error {
	next := peer.state.State
	// Following makes a departed node set its data aside, so it needs a stamp by which to recognize a copy.
	hasDeparted := next.HasDeparted(m.config.Self.ID) && slices.ContainsFunc(next.Nodes, func(node Node) bool {
		return node.PeerAddress != "" && m.host.GetWitness().GetWitnessedStamp(uint64(node.ID)) != lineage.Stamp{}
	})
	switch {
	case !next.descendsFrom(state):
		return fmt.Errorf("it is in incarnation %016x, and this node is in %016x",
			next.getIncarnationID(), state.getIncarnationID())
	case !next.expectsNode(m.config.Self) && !hasDeparted:
		return fmt.Errorf("its cluster has continued without this directory of node %s, which can join it only on an empty one",
			m.config.Self.Name)
	case m.isDetached() && !hasDeparted || next.hasRecordedAddress(m.config.Self):
		return nil
	case m.hasLeaderContact() || state.Version >= next.Incarnations[len(state.Incarnations)].FirstVersion:
		return errors.New("both have a metadata group")
	case !next.hasRecordedAddress(peer.node):
		return errors.New("it has not recorded its address yet")
	}
	// This node may be an original. Then the other originals have run since the copy.
	check := func(ctx context.Context, moved Node) (evidence string, err error) {
		return m.findOriginal(ctx, state, moved)
	}
	evidenceByNode, err := callInParallel(ctx, callTimeout, next.Nodes, check)
	for _, evidence := range evidenceByNode {
		if evidence != "" {
			return errors.New(evidence)
		}
	}
	if _, hasAnswered := evidenceByNode[*next.FindNode(peer.node.ID)]; !hasAnswered {
		return err
	}
	return nil
}

// findOriginal returns evidence that moved, a member of a later incarnation than state, is a copy of a node that ran on.
func (m *Manager) findOriginal(ctx context.Context, state *State, moved Node) (evidence string, err error) {
	original := state.FindNode(moved.ID)
	if original == nil || moved.PeerAddress == "" || moved.PeerAddress == original.PeerAddress {
		return "", nil
	}
	if stamp := m.host.GetWitness().GetWitnessedStamp(uint64(moved.ID)); stamp != (lineage.Stamp{}) {
		var response *peerpb.DiscoverResponse
		response, err = m.getAnonymousClient(moved.PeerAddress).Discover(ctx,
			&peerpb.DiscoverRequest{WitnessedEpoch: stamp.Epoch, WitnessedCounter: stamp.Counter})
		if response.GetLacksWitnessedStamp() && transport.NodeID(response.GetNode().GetId()) == moved.ID {
			return fmt.Sprintf("node %s at %s lacks part of its log that this node has seen", moved.Name, moved.PeerAddress), nil
		}
	}
	if m.config.Transport.ProbeAddress(ctx, original.ID, original.PeerAddress).HasProcess() {
		return fmt.Sprintf("node %s is at %s, and a process remains at %s", moved.Name, moved.PeerAddress, original.PeerAddress), nil
	}
	return "", err
}
