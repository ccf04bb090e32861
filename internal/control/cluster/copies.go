package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

var errMissingStamp = errors.New("it has seen a part of this node's log that the local log lacks")

// inspection describes the node at an address.
type inspection struct {
	node Node
	// clusterID is 0 if the node is in no cluster. state is nil then.
	clusterID uint64
	state     *encodedState
	// address is where the node was reached, and seeds are the addresses of its --join.
	address string
	seeds   []string
	// silentIDs is the content of the node's silentNodes.
	silentIDs []transport.NodeID
}

// isAtRecordedAddress reports whether the node's own state lists it at its address.
func (i inspection) isAtRecordedAddress() bool {
	return i.state != nil && i.state.hasRecordedAddress(i.node)
}

// inspectAddress reaches a node of any cluster, which does not learn this one's address.
func (m *Manager) inspectAddress(ctx context.Context, address string) (inspection, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := m.getAnonymousClient(address).Discover(ctx, &peerpb.DiscoverRequest{})
	result := inspection{
		node: newNode(response.GetNode()), clusterID: response.GetClusterId(), address: address, seeds: response.GetPeerAddresses(),
		silentIDs: convertIDs[transport.NodeID](response.GetSilentNodes()),
	}
	if len(response.GetState()) > 0 {
		result.state, err = decodeState(response.State)
	}
	return result, err
}

// FetchNewestState returns the newest state of the known peers in the incarnation of stored, if it supersedes stored,
// which is from an outdated disk. Otherwise it returns stored. It adopts none, and works after the Raft host has failed.
func (m *Manager) FetchNewestState(ctx context.Context, stored *State) *State {
	var newest *State
	peers, _ := callInParallel(ctx, callTimeout, m.config.Transport.ListAddresses(), m.inspectAddress) // Some may be down.
	for _, peer := range peers {
		if peer.state != nil && peer.state.getIncarnationID() == stored.getIncarnationID() &&
			peer.node.ID != m.config.Self.ID && (newest == nil || peer.state.Version > newest.Version) {
			newest = peer.state.State
		}
	}
	if newest != nil && newest.supersedes(stored) {
		return newest
	}
	return stored
}

// supersedes reports whether s is newer than stored, which is from an outdated disk. A sole metadata voter can commit
// any number of versions on it, so s also counts if it has all recoveries of stored, and an update that stored lacks.
func (s *State) supersedes(stored *State) bool {
	if s.Version > stored.Version {
		return true
	}
	hasAllRecoveries := s.RecoveredVersion == stored.RecoveredVersion &&
		!slices.ContainsFunc(stored.LostNodes, func(id transport.NodeID) bool { return !s.HasDeparted(id) })
	return len(stored.Metadata.Members) == 1 && hasAllRecoveries &&
		len(s.UpdateIDs) > 0 && !slices.Contains(stored.UpdateIDs, s.UpdateIDs[len(s.UpdateIDs)-1])
}

// checkNotDuplicated returns an error if state records another address for running, and a second process may have its ID there.
func (m *Manager) checkNotDuplicated(ctx context.Context, state *State, running Node) error {
	recorded := state.FindNode(running.ID)
	if recorded == nil || state.expectsNode(running) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if !m.config.Transport.ProbeAddress(ctx, running.ID, recorded.PeerAddress).HasProcess() {
		return nil
	}
	// Both addresses may lead to one process, which advertises only one of them.
	other, err := m.inspectAddress(ctx, recorded.PeerAddress)
	if err != nil {
		return fmt.Errorf("node %s runs at %s, and a process remains at %s: %w",
			running.Name, running.PeerAddress, recorded.PeerAddress, err)
	}
	if other.node.PeerAddress != running.PeerAddress {
		return fmt.Errorf("node %s runs at both %s and %s", running.Name, running.PeerAddress, other.node.PeerAddress)
	}
	return nil
}

// checkNotInCopy precedes a member's call to peer, at an address that it does not know as another member's. A copy has
// the same IDs until it has begun an incarnation, so the two would exchange Raft messages, and find their disks outdated.
func (m *Manager) checkNotInCopy(ctx context.Context, state *State, address string, peer inspection) (err error) {
	// The nodes of a new copy still have the originals' addresses in their states.
	if recorded := state.FindNode(peer.node.ID); recorded != nil && !m.hasFormerAddress(*recorded) {
		err = m.checkNotDuplicated(ctx, state, peer.node)
	}
	if err == nil && peer.isAtRecordedAddress() {
		err = m.checkNotDuplicated(ctx, peer.state.State, m.config.Self)
	}
	// A recovered copy begins its incarnation only after its first election.
	self := inspection{node: m.config.Self, state: &encodedState{State: state}}
	if err == nil && peer.state != nil && !peer.isAtRecordedAddress() && self.isGivenUpBy(peer) && self.mayBeOriginalOf(peer) {
		err = errors.New("it was recovered at a new address, which it has not recorded yet")
	}
	if err == nil {
		err = m.checkSurvivorStamp(ctx, self, peer)
	}
	if err != nil {
		return newCopyError(address, err)
	}
	return nil
}

// checkSurvivorStamp returns an error if one of self and peer has given up the other, has a new address, and lacks
// a stamp that the other has witnessed. Within one incarnation, its ban would retire the other without that check.
func (m *Manager) checkSurvivorStamp(ctx context.Context, self, peer inspection) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	switch {
	// Only the ban shows an unfinished recovery.
	case m.isDetached() && (m.host.IsBanned(peer.node.ID) || peer.state != nil && peer.isLostTo(self)):
		stamp, err := m.host.FetchWitnessedStamp(ctx, peer.node.ID, peer.address)
		if err == nil && !m.host.GetWitness().ContainsStamp(stamp) {
			return errMissingStamp
		}
		return err
	case peer.state != nil && self.isGivenUpBy(peer) && !peer.isAtRecordedAddress() &&
		!self.state.hasRecordedAddress(peer.node):
		evidence, err := m.findMissingStamp(ctx, peer.node, peer.address)
		if evidence != "" {
			return errors.New(evidence)
		}
		return err
	}
	return nil
}

func newCopyError(address string, cause error) error {
	return fmt.Errorf("%s is in a copy of the cluster, or this node is: %w", address, cause)
}

// checkSeedsNotInCopy returns an error if one of seeds is in a copy of the cluster of the node at address.
// The error matches ErrJoinRefused unless one of the two may yet follow the other to its incarnation.
func (m *Manager) checkSeedsNotInCopy(address string, seeds map[string]*peerpb.DiscoverResponse) error {
	member, err := m.inspectAddress(m.lifetime, address)
	if member.state == nil {
		return err
	}
	refuse := func(cause error) error {
		return fmt.Errorf("%w: --join names both a cluster and a copy of it: %w", ErrJoinRefused, cause)
	}
	// The --join of a survivor may lead to a lost node by another name.
	mayFollow := func(node, other inspection) bool {
		return node.mayFollow(other) || node.isGivenUpBy(other) && m.containsAlias(other.seeds, node.node.PeerAddress)
	}
	for _, seedAddress := range slices.Sorted(maps.Keys(seeds)) {
		response := seeds[seedAddress]
		if member.isAtRecordedAddress() {
			if cause := m.checkNotDuplicated(m.lifetime, member.state.State, newNode(response.Node)); cause != nil {
				return refuse(cause)
			}
		}
		if cmp.Or(response.IncarnationId, response.ClusterId) == member.state.getIncarnationID() {
			continue
		}
		err = fmt.Errorf("%s and %s are in different incarnations of the cluster", address, seedAddress)
		seed, _ := m.inspectAddress(m.lifetime, seedAddress) // The next round asks again.
		if seed.state != nil && !mayFollow(seed, member) && !mayFollow(member, seed) {
			return refuse(err)
		}
	}
	return err
}

// mayFollow reports whether the node is in the incarnation of other, or can still enter it, if only as an empty node.
// Both have a state.
func (i inspection) mayFollow(other inspection) bool {
	return i.state.getIncarnationID() == other.state.getIncarnationID() ||
		i.isGivenUpBy(other) && !i.mayBeOriginalOf(other) ||
		other.state.descendsFrom(i.state.State) && other.state.expectsNode(i.node)
}

// hasRecordedAddress reports whether s lists node at its address.
func (s *State) hasRecordedAddress(node Node) bool {
	return s.FindNode(node.ID) != nil && s.FindNode(node.ID).PeerAddress == node.PeerAddress
}
