package cluster

import (
	"context"
	"slices"

	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// inspection describes the node at an address.
type inspection struct {
	node Node
	// state is nil if the node is in no cluster.
	state         *encodedState
	incarnationID uint64
}

// inspectAddress reaches a node of any cluster, which does not learn this one's address.
func (d *Discoverer) inspectAddress(ctx context.Context, address string) (inspection, error) {
	ctx, cancel := context.WithTimeout(ctx, discoveryCallTimeout)
	defer cancel()
	response, err := d.getAnonymousClient(address).Discover(ctx, &peerpb.DiscoverRequest{})
	result := inspection{node: newNode(response.GetNode()), incarnationID: response.GetIncarnationId()}
	if len(response.GetState()) > 0 {
		result.state, err = decodeState(response.State)
	}
	return result, err
}

// FetchNewestState returns the newest state of the known peers in this node's incarnation, if it supersedes stored,
// which is from an outdated disk. Otherwise it returns stored. It adopts none, and works after the Raft host has failed.
func (d *Discoverer) FetchNewestState(ctx context.Context, stored *State) *State {
	var newest *State
	peers, _ := callInParallel(ctx, discoveryCallTimeout, d.config.Transport.ListAddresses(), d.inspectAddress) // Some may be down.
	for _, peer := range peers {
		if peer.state != nil && peer.incarnationID == d.member.GetIdentity().Incarnation.ID &&
			peer.node.ID != d.config.Self.ID && (newest == nil || peer.state.Version > newest.Version) {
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
