package discovery

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/control/cluster/identity"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	// A member looks for other incarnations once in this many poll intervals.
	successorPollCount = 3
	// A successor is reported for this many poll intervals after the last contact.
	successorReportPollCount = 5 * successorPollCount
)

// successorContact is the last contact with an incarnation that has replaced this node's.
type successorContact struct {
	address string
	time    time.Time
}

// runSuccessorLoop makes lost nodes and survivors meet, whichever of them knows the other's address.
func (d *Discoverer) runSuccessorLoop() {
	for round := 0; ; round++ {
		if d.member.GetState() != nil && !d.member.GetIdentity().IsDetached {
			addresses := d.selectUnverifiedAddresses(round)
			if peers, err := d.IdentifyNodes(d.lifetime, addresses); err != nil {
				d.config.Logger.Debug("an address did not identify itself", "error", err)
				d.stopPreviousReleaseNodes(slices.DeleteFunc(addresses, func(address string) bool { return peers[address].NodeID != 0 }))
			}
			d.ResolveSeeds()
		}
		if !concurrent.WaitForTick(d.lifetime, successorPollCount*d.config.PollInterval) {
			return
		}
	}
}

// selectUnverifiedAddresses returns some of the seeds that are no members, and some of the silent members.
func (d *Discoverer) selectUnverifiedAddresses(round int) []string {
	members := d.listMemberAddresses()
	addresses := selectRotating(slices.DeleteFunc(slices.Clone(d.ListSeeds()), func(seed string) bool {
		return seed == d.config.Self.PeerAddress || slices.Contains(members, seed)
	}), round)
	silent := members
	if d.member.HasLeaderContact() {
		silent = nil
		for _, id := range d.member.GetHost().ListDisconnectedPeers() {
			if address := d.config.Transport.GetAddress(id); address != "" {
				silent = append(silent, address)
			}
		}
	}
	if contact := d.successor.Load(); contact != nil {
		addresses = append(addresses, contact.address)
	}
	return slices.Concat(addresses, d.config.SuccessorAddresses, sampleAddresses(silent))
}

// IdentifyNodes exchanges identities with the members of any incarnation at addresses, and returns theirs.
func (d *Discoverer) IdentifyNodes(ctx context.Context, addresses []string) (map[string]identity.Identity, error) {
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	return concurrent.CallInParallel(ctx, GuardTimeout, addresses, d.identifyNode)
}

// MayHaveSuccessor reports whether a successor answers at one of addresses, or a process there has not answered.
func (d *Discoverer) MayHaveSuccessor(ctx context.Context, addresses []string) bool {
	peers, unanswered := callGuards(ctx, addresses, d.identifyNode)
	for _, peer := range peers {
		if identity.IsGivenUp(d.member.GetIdentity(), peer) {
			return true
		}
	}
	return len(unanswered) > 0
}

// MayBeRunning reports whether node answers at address in any incarnation, or a process there has not answered.
func (d *Discoverer) MayBeRunning(ctx context.Context, node transport.NodeID, address string) bool {
	peers, unanswered := callGuards(ctx, []string{address}, d.identifyNode)
	return peers[address].NodeID == node || len(unanswered) > 0
}

func (d *Discoverer) identifyNode(ctx context.Context, address string) (identity.Identity, error) {
	own, err := json.Marshal(d.member.GetIdentity())
	if err != nil {
		return identity.Identity{}, err
	}
	response, err := d.getAnonymousClient(address).Identify(ctx, &peerpb.IdentifyRequest{Identity: own})
	if err != nil {
		return identity.Identity{}, err
	}
	return d.receiveIdentity(response.Identity)
}

// ServeIdentify serves the peer call Identify, whose caller may be in any incarnation.
func (d *Discoverer) ServeIdentify(_ context.Context, request *peerpb.IdentifyRequest) (*peerpb.IdentifyResponse, error) {
	if d.member.GetState() == nil {
		return nil, metadata.NewUninitializedError()
	}
	if _, err := d.receiveIdentity(request.Identity); err != nil {
		return nil, err
	}
	own, err := json.Marshal(d.member.GetIdentity())
	return &peerpb.IdentifyResponse{Identity: own}, err
}

// receiveIdentity decodes a peer's identity, and reports it if it has replaced this node's incarnation.
func (d *Discoverer) receiveIdentity(encoded []byte) (peer identity.Identity, err error) {
	if err := json.Unmarshal(encoded, &peer); err != nil {
		return peer, fmt.Errorf("decode a peer's identity: %w", err)
	}
	if identity.IsGivenUp(d.member.GetIdentity(), peer) {
		d.successor.Store(&successorContact{address: peer.PeerAddress, time: time.Now()})
		d.config.OnSuccessor(peer)
	}
	return peer, nil
}

// DescribeSuccessor returns a warning if a recovery has replaced this node's incarnation, and otherwise "".
func (d *Discoverer) DescribeSuccessor() string {
	contact := d.successor.Load()
	if contact == nil || time.Since(contact.time) > successorReportPollCount*d.config.PollInterval {
		return ""
	}
	return fmt.Sprintf("the cluster was recovered at %.300s without this directory of node %s: to join it, stop the node, "+
		"run `lagbound reset`, and name that address in --join", contact.address, d.config.Self.Name)
}

func (d *Discoverer) getAnonymousClient(address string) peerpb.ClusterClient {
	return peerpb.NewClusterClient(d.config.Transport.GetForeignConnection(address, 0))
}
