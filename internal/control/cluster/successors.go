package cluster

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/control/cluster/identity"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

const (
	identifyTimeout = 2 * time.Second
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
func (m *Manager) runSuccessorLoop() {
	for round := 0; ; round++ {
		if m.GetState() != nil && !m.isDetached() {
			if _, err := m.identifyNodes(m.lifetime, m.selectUnverifiedAddresses(round)); err != nil {
				m.config.Logger.Debug("an address did not identify itself", "error", err)
			}
			m.resolveSeeds()
		}
		if !concurrent.WaitForTick(m.lifetime, successorPollCount*m.config.PollInterval) {
			return
		}
	}
}

// selectUnverifiedAddresses returns some of the seeds that are no members, and some of the silent members.
func (m *Manager) selectUnverifiedAddresses(round int) []string {
	members := m.listMemberAddresses()
	addresses := selectRotating(slices.DeleteFunc(slices.Clone(m.listSeeds()), func(seed string) bool {
		return seed == m.config.Self.PeerAddress || slices.Contains(members, seed)
	}), round)
	silent := members
	if m.hasLeaderContact() {
		silent = nil
		for _, id := range m.host.ListDisconnectedPeers() {
			if address := m.config.Transport.GetAddress(id); address != "" {
				silent = append(silent, address)
			}
		}
	}
	if contact := m.successor.Load(); contact != nil {
		addresses = append(addresses, contact.address)
	}
	return append(addresses, sampleAddresses(silent)...)
}

// identifyNodes exchanges identities with the members of any incarnation at addresses, and returns theirs.
func (m *Manager) identifyNodes(ctx context.Context, addresses []string) (map[string]identity.Identity, error) {
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	return callInParallel(ctx, identifyTimeout, addresses, m.identifyNode)
}

func (m *Manager) identifyNode(ctx context.Context, address string) (identity.Identity, error) {
	own, err := json.Marshal(m.GetIdentity())
	if err != nil {
		return identity.Identity{}, err
	}
	response, err := m.getAnonymousClient(address).Identify(ctx, &peerpb.IdentifyRequest{Identity: own})
	if err != nil {
		return identity.Identity{}, err
	}
	return m.receiveIdentity(response.Identity)
}

func (m *Manager) serveIdentify(_ context.Context, request *peerpb.IdentifyRequest) (*peerpb.IdentifyResponse, error) {
	if m.GetState() == nil {
		return nil, newUninitializedError()
	}
	if _, err := m.receiveIdentity(request.Identity); err != nil {
		return nil, err
	}
	own, err := json.Marshal(m.GetIdentity())
	return &peerpb.IdentifyResponse{Identity: own}, err
}

// receiveIdentity decodes a peer's identity, and reports it if it has replaced this node's incarnation.
func (m *Manager) receiveIdentity(encoded []byte) (peer identity.Identity, err error) {
	if err := json.Unmarshal(encoded, &peer); err != nil {
		return peer, fmt.Errorf("decode a peer's identity: %w", err)
	}
	if identity.IsGivenUp(m.GetIdentity(), peer) {
		m.successor.Store(&successorContact{address: peer.PeerAddress, time: time.Now()})
		m.config.OnSuccessor(peer.Incarnation.ID)
	}
	return peer, nil
}

// DescribeSuccessor returns a warning if a recovery has replaced this node's incarnation, and otherwise "".
func (m *Manager) DescribeSuccessor() string {
	contact := m.successor.Load()
	if contact == nil || time.Since(contact.time) > successorReportPollCount*m.config.PollInterval {
		return ""
	}
	return fmt.Sprintf("the cluster was recovered at %.300s without this directory of node %s: to join it, stop the node, "+
		"run `lagbound reset`, and name that address in --join", contact.address, m.config.Self.Name)
}

func (m *Manager) getAnonymousClient(address string) peerpb.ClusterClient {
	return peerpb.NewClusterClient(m.config.Transport.GetForeignConnection(address, 0))
}
