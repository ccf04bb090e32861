package discovery

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	maxAddressCount = 1024
	// DiscoveryFanout is how many addresses of one list a round contacts.
	DiscoveryFanout      = 3
	minDiscoveryInterval = 50 * time.Millisecond
	// callTimeout bounds one call to another node.
	callTimeout = time.Second

	discoveryWarningInterval = 5 * time.Second
)

// ServeDiscover serves the peer call Discover, whose caller may be anonymous.
func (d *Discoverer) ServeDiscover(_ context.Context, request *peerpb.DiscoverRequest) (*peerpb.DiscoverResponse, error) {
	if err := d.member.CheckAttached(); err != nil {
		return nil, err
	}
	response := &peerpb.DiscoverResponse{
		Node:          metadata.NewDescriptor(d.config.Self),
		PeerAddresses: slices.Concat(d.config.Join, d.addresses.listAddresses()),
	}
	if current := d.member.GetEncodedState(); current != nil {
		if request.StateVersion != 0 {
			if err := current.CheckBuildVersion(metadata.NewNode(request.Node)); err != nil {
				return nil, err // The caller could not read the state.
			}
		}
		incarnation := d.member.GetIdentity().Incarnation
		response.ClusterId, response.IncarnationId, response.Predecessors =
			current.ClusterID, incarnation.ID, incarnation.Predecessors
		response.HasUnverifiedResults = d.config.SavedResults != nil && d.config.SavedResults.HasUnverifiedResults()
		if request.Node == nil || request.StateVersion != 0 && request.StateVersion < current.Version {
			response.State = current.Data
		}
	}
	if request.IncarnationId == response.IncarnationId {
		d.addresses.addAddresses(request.Node.GetPeerAddress())
	}
	return response, nil
}

// listMemberAddresses returns the recorded addresses of the other members, except those that this node has given up.
func (d *Discoverer) listMemberAddresses() (addresses []string) {
	for _, node := range d.member.GetState().Nodes {
		if node.ID != d.config.Self.ID && node.PeerAddress != "" && d.config.Transport.GetAddress(node.ID) != "" {
			addresses = append(addresses, node.PeerAddress)
		}
	}
	return addresses
}

// listOverriddenAddresses returns the recorded address of each member that has called
// from another one. The member may still answer there, if its move was not completed.
func (d *Discoverer) listOverriddenAddresses() []string {
	inUse := d.config.Transport.ListAddresses()
	return slices.DeleteFunc(d.listMemberAddresses(), func(address string) bool { return slices.Contains(inUse, address) })
}

// discoverNodes contacts addresses in parallel, and learns from the responses.
func (d *Discoverer) discoverNodes(ctx context.Context, addresses []string) map[string]*peerpb.DiscoverResponse {
	responses, err := concurrent.CallInParallel(ctx, callTimeout, addresses, d.discoverNode)
	if err != nil {
		d.config.Logger.Log(ctx, d.GetDiscoveryLogLevel(), "a peer address did not answer", "error", err)
	}
	return responses
}

// GetDiscoveryLogLevel raises a failure to a warning once per discoveryWarningInterval
// while failures persist, which shows a wrong address, certificate or cluster.
func (d *Discoverer) GetDiscoveryLogLevel() slog.Level {
	last := d.lastDiscoveryWarning.Load()
	if last != nil && time.Since(*last) < discoveryWarningInterval {
		return slog.LevelDebug
	}
	d.lastDiscoveryWarning.Store(new(time.Now()))
	if last == nil || time.Since(*last) > 2*discoveryWarningInterval {
		return slog.LevelDebug
	}
	return slog.LevelWarn
}

// discoverNode tells the node at address about this one, and learns from the response.
// The transport refuses the call if the two are in different incarnations.
func (d *Discoverer) discoverNode(ctx context.Context, address string) (*peerpb.DiscoverResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return d.callDiscover(ctx, address)
}

// DiscoverMember learns from the member node, which may take until ctx ends to answer.
func (d *Discoverer) DiscoverMember(ctx context.Context, node transport.NodeID) {
	if _, err := d.callDiscover(ctx, d.config.Transport.GetAddress(node)); err != nil {
		d.config.Logger.Debug("a member did not answer", "peer", node, "error", err)
	}
}

// DiscoverSomeMembers learns from a sample of the other members.
func (d *Discoverer) DiscoverSomeMembers(ctx context.Context) {
	d.discoverNodes(ctx, sampleAddresses(d.listMemberAddresses()))
}

func (d *Discoverer) callDiscover(ctx context.Context, address string) (*peerpb.DiscoverResponse, error) {
	request, state := &peerpb.DiscoverRequest{Node: metadata.NewDescriptor(d.config.Self)}, d.member.GetState()
	if state != nil {
		request.StateVersion, request.IncarnationId = state.Version, d.member.GetIdentity().Incarnation.ID
	}
	response, err := d.getClientByAddress(address).Discover(ctx, request)
	peer := metadata.NewNode(response.GetNode())
	if err := cmp.Or(err, metadata.ValidateNode(peer)); err != nil {
		d.addresses.removeAddress(address)
		return nil, err
	}
	switch {
	case state == nil && response.ClusterId == 0:
		d.addresses.addAddresses(response.PeerAddresses...)
	case state == nil && response.HasUnverifiedResults && d.config.SavedResults != nil:
		err = d.config.SavedResults.MarkUnverifiedResults()
	// This node may have entered another incarnation during the call.
	case state != nil && response.IncarnationId == d.member.GetIdentity().Incarnation.ID:
		d.addresses.addAddresses(response.PeerAddresses...)
		if len(response.State) > 0 {
			err = d.receiveState(ctx, peer, response.State)
		}
		if d.member.GetState().FindNode(peer.ID) != nil && peer.ID != d.config.Self.ID {
			d.config.Transport.SetAddress(peer.ID, peer.PeerAddress)
		}
	}
	return response, err
}

// runDiscoveryLoop joins a cluster when one appears. After that it sends nothing
// while the metadata leader polls this node and every member is at its recorded address.
// Otherwise it finds the members' addresses, and the state that says why the leader is silent.
func (d *Discoverer) runDiscoveryLoop() {
	interval := minDiscoveryInterval
	for round := 0; ; round++ {
		switch {
		case d.member.GetState() == nil:
			if err := d.seekCluster(round); err != nil {
				d.config.Logger.Error("cannot join a cluster", "error", d.config.Fail(err))
				return
			}
		case d.member.GetIdentity().IsDetached:
		case d.member.HasLeaderContact():
			d.discoverNodes(d.lifetime, sampleAddresses(d.listOverriddenAddresses()))
		default:
			others := append(d.addresses.listAddresses(), d.listMemberAddresses()...)
			d.discoverNodes(d.lifetime, append(selectRotating(d.ListSeeds(), round), sampleAddresses(others)...))
		}
		if !concurrent.WaitForTick(d.lifetime, interval) {
			return
		}
		interval = min(interval*5/4, d.config.PollInterval)
	}
}
