package cluster

import (
	"context"
	"fmt"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// duplicateProbeTimeout delays the discovery of a moved node whose former address does not answer.
const duplicateProbeTimeout = callTimeout / 4

// inspectAddress returns the node at address, and its state or nil. That node does not learn this one's address.
func (m *Manager) inspectAddress(ctx context.Context, address string) (Node, *State, error) {
	client := peerpb.NewClusterClient(m.config.Transport.GetAnonymousConnection(address))
	response, err := client.Discover(ctx, &peerpb.DiscoverRequest{})
	if err != nil || len(response.State) == 0 {
		return newNode(response.GetNode()), nil, err
	}
	state, err := decodeState(response.State)
	if err != nil {
		return Node{}, nil, err
	}
	return newNode(response.Node), state.State, nil
}

// checkNotDuplicated returns an error if state records another address for running, and a second process has its ID there.
func (m *Manager) checkNotDuplicated(ctx context.Context, state *State, running Node) error {
	recorded := state.FindNode(running.ID)
	if recorded == nil || recorded.PeerAddress == running.PeerAddress {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, duplicateProbeTimeout)
	defer cancel()
	// Both addresses may lead to one process, which advertises only one of them.
	other, _, err := m.inspectAddress(ctx, recorded.PeerAddress)
	// The transport repeats the error of an earlier dial until a new one has succeeded.
	for err != nil && concurrent.Sleep(ctx, duplicateProbeTimeout/10) {
		other, _, err = m.inspectAddress(ctx, recorded.PeerAddress)
	}
	if err == nil && other.ID == running.ID && other.PeerAddress != running.PeerAddress {
		return fmt.Errorf("node %s runs at both %s and %s", running.Name, running.PeerAddress, other.PeerAddress)
	}
	return nil
}

// checkNotInCopy precedes a member's call to an address that it does not know as another member's. A copy of the
// cluster has the same IDs, so after that call the two would exchange Raft messages, and find their disks outdated.
func (m *Manager) checkNotInCopy(ctx context.Context, state *State, address string) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	peer, peerState, err := m.inspectAddress(ctx, address)
	if err != nil {
		return err
	}
	// The nodes of a new copy still have the originals' addresses in their states.
	if recorded := state.FindNode(peer.ID); recorded != nil && !m.hasFormerAddress(*recorded) {
		err = m.checkNotDuplicated(ctx, state, peer)
	}
	if err == nil && peerState.hasRecordedAddress(peer) {
		err = m.checkNotDuplicated(ctx, peerState, m.config.Self)
	}
	if err != nil {
		return fmt.Errorf("%s is in a copy of the cluster, or this node is: %w", address, err)
	}
	return nil
}

// checkSeedsNotInCopy returns an error if one of seeds is in a copy of the cluster of the node at address.
func (m *Manager) checkSeedsNotInCopy(address string, seeds []Node) error {
	ctx, cancel := context.WithTimeout(m.lifetime, callTimeout)
	defer cancel()
	// The join reports a node that does not answer.
	if member, state, _ := m.inspectAddress(ctx, address); state.hasRecordedAddress(member) {
		for _, seed := range seeds {
			if err := m.checkNotDuplicated(ctx, state, seed); err != nil {
				return fmt.Errorf("%w: --join names both a cluster and a copy of it: %w", ErrJoinRefused, err)
			}
		}
	}
	return nil
}

// hasRecordedAddress reports whether s, which may be nil, lists node at its address.
func (s *State) hasRecordedAddress(node Node) bool {
	return s != nil && s.FindNode(node.ID) != nil && s.FindNode(node.ID).PeerAddress == node.PeerAddress
}
