package discovery

import (
	"context"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// inspection describes the node at an address.
type inspection struct {
	node metadata.Node
	// state is nil if the node is in no cluster.
	state         *metadata.EncodedState
	incarnationID uint64
}

// inspectAddress reaches a node of any cluster, which does not learn this one's address.
func (d *Discoverer) inspectAddress(ctx context.Context, address string) (inspection, error) {
	ctx, cancel := context.WithTimeout(ctx, GuardTimeout)
	defer cancel()
	response, err := d.getAnonymousClient(address).Discover(ctx, &peerpb.DiscoverRequest{})
	result := inspection{node: metadata.NewNode(response.GetNode()), incarnationID: response.GetIncarnationId()}
	if len(response.GetState()) > 0 {
		result.state, err = metadata.DecodeState(response.State)
	}
	return result, err
}

// FetchNewestState returns the newest state of the known peers in this node's incarnation, if it supersedes stored,
// which is from an outdated disk. Otherwise it returns stored. It adopts none, and works after the Raft host has failed.
func (d *Discoverer) FetchNewestState(ctx context.Context, stored *metadata.State) *metadata.State {
	var newest *metadata.State
	peers, _ := concurrent.CallInParallel(ctx, GuardTimeout, d.config.Transport.ListAddresses(),
		d.inspectAddress) // Some may be down.
	for _, peer := range peers {
		if peer.state != nil && peer.incarnationID == d.member.GetIdentity().Incarnation.ID &&
			peer.node.ID != d.config.Self.ID && (newest == nil || peer.state.Version > newest.Version) {
			newest = peer.state.State
		}
	}
	if newest != nil && newest.Supersedes(stored) {
		return newest
	}
	return stored
}
