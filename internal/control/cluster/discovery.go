package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/lineage"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	maxAddressCount = 1024
	maxAddressBytes = 300
	// discoveryFanout is how many addresses of one list a round contacts.
	discoveryFanout      = 3
	minDiscoveryInterval = 50 * time.Millisecond
	// A member that the metadata leader has not polled for this many poll
	// intervals looks for newer states and addresses by itself.
	maxMissedPolls = 3

	discoveryWarningInterval = 5 * time.Second
)

// addressBook holds the peer addresses that a node has heard of.
type addressBook struct {
	mutex   sync.Mutex
	learned []string
	// member is the address of a node last seen in a cluster.
	member string
	// joinAttemptCounts counts this node's requests to join by address. Only runDiscoveryLoop uses it.
	joinAttemptCounts map[string]int
	// inviter is the address of a member that last asked this node to enter its cluster, or its incarnation.
	inviter atomic.Pointer[string]
	// invitingIncarnationID is the other incarnation that last invited this node, or 0.
	invitingIncarnationID atomic.Uint64
}

func (b *addressBook) addAddresses(addresses ...string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, address := range addresses {
		if address != "" && len(address) <= maxAddressBytes && !slices.Contains(b.learned, address) {
			b.learned = append(b.learned[max(0, len(b.learned)+1-maxAddressCount):], address)
		}
	}
}

func (b *addressBook) removeAddress(address string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.learned = slices.DeleteFunc(b.learned, func(other string) bool { return other == address })
}

func (b *addressBook) listAddresses() []string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Clone(b.learned)
}

// swapMember sets the address of a member, and returns the previous one.
func (b *addressBook) swapMember(address string) (previous string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	previous, b.member = b.member, address
	return previous
}

func (b *addressBook) recordJoinAttempt(address string) {
	if b.joinAttemptCounts == nil || len(b.joinAttemptCounts) >= maxAddressCount {
		b.joinAttemptCounts = map[string]int{}
	}
	b.joinAttemptCounts[address]++
}

func (m *Manager) recordLeaderContact() { m.lastLeaderContact.Store(new(time.Now())) }

func (m *Manager) hasLeaderContact() bool {
	last := m.lastLeaderContact.Load()
	return last != nil && time.Since(*last) < maxMissedPolls*m.config.PollInterval
}

// needsDiscovery reports whether this member must look for the other members.
func (m *Manager) needsDiscovery() bool {
	return !m.hasLeaderContact() || len(m.listUnlocatedNodes()) > 0
}

func (m *Manager) serveDiscover(_ context.Context, request *peerpb.DiscoverRequest) (*peerpb.DiscoverResponse, error) {
	response := &peerpb.DiscoverResponse{
		Node:          newDescriptor(m.config.Self),
		PeerAddresses: slices.Concat(m.config.Join, m.addresses.listAddresses()),
	}
	if request.Node == nil {
		// An inspection tells whom this node seeks. Any caller can add to the learned addresses.
		response.PeerAddresses = m.listSeeds()
		response.SilentNodes = convertIDs[uint64](m.silentNodes.listIDs())
	}
	callerAddress := request.Node.GetPeerAddress()
	switch current := m.localCopy.current.Load(); {
	case current != nil:
		response.ClusterId, response.IncarnationId = current.ClusterID, current.getIncarnationID()
		witnessed := lineage.Stamp{Epoch: request.WitnessedEpoch, Counter: request.WitnessedCounter}
		response.LacksWitnessedStamp = !m.host.GetWitness().ContainsStamp(witnessed)
		if request.IncarnationId != 0 && request.IncarnationId != response.IncarnationId {
			m.addresses.invitingIncarnationID.Store(request.IncarnationId)
			m.addresses.inviter.Store(&callerAddress)
			break
		}
		if request.Node == nil || request.StateVersion != 0 && request.StateVersion < current.Version {
			response.State = current.data
		}
		if request.StateVersion != 0 {
			// A member that has moved does not dial the addresses in its own state.
			response.PeerAddresses = append(response.PeerAddresses, sampleAddresses(m.listMemberAddresses())...)
		}
		m.addresses.addAddresses(callerAddress)
	case request.StateVersion == 0:
		m.addresses.addAddresses(callerAddress)
	case request.InvitedName == "" || request.InvitedName == m.config.Self.Name:
		m.addresses.inviter.Store(&callerAddress)
	}
	return response, nil
}

// listMemberAddresses returns the recorded addresses of the other members that this node may dial.
func (m *Manager) listMemberAddresses() (addresses []string) {
	for _, node := range m.GetState().Nodes {
		if node.ID != m.config.Self.ID && !m.hasFormerAddress(node) {
			addresses = append(addresses, node.PeerAddress)
		}
	}
	return addresses
}

// discoverNodes contacts addresses in parallel, and learns from the responses.
func (m *Manager) discoverNodes(ctx context.Context, addresses []string) map[string]*peerpb.DiscoverResponse {
	// discoverNode has up to five steps, which each take up to callTimeout.
	responses, err := callInParallel(ctx, 5*callTimeout, addresses, m.discoverNode)
	if err != nil {
		m.config.Logger.Log(ctx, m.getDiscoveryLogLevel(), "a peer address did not answer", "error", err)
	}
	return responses
}

// getDiscoveryLogLevel raises a failure to a warning once per discoveryWarningInterval
// while failures persist, which shows a wrong address, certificate or cluster.
func (m *Manager) getDiscoveryLogLevel() slog.Level {
	last := m.lastDiscoveryWarning.Load()
	if last != nil && time.Since(*last) < discoveryWarningInterval {
		return slog.LevelDebug
	}
	m.lastDiscoveryWarning.Store(new(time.Now()))
	if last == nil || time.Since(*last) > 2*discoveryWarningInterval {
		return slog.LevelDebug
	}
	return slog.LevelWarn
}

func (m *Manager) newDiscoverRequest(state *State, address string) *peerpb.DiscoverRequest {
	request := &peerpb.DiscoverRequest{Node: newDescriptor(m.config.Self)}
	if state == nil {
		return request
	}
	request.StateVersion, request.IncarnationId = state.Version, state.getIncarnationID()
	request.InvitedName = m.selectInvitedName(state, address)
	return request
}

// discoverNode contacts one address. The response may be nil if this node is a member.
func (m *Manager) discoverNode(ctx context.Context, address string) (response *peerpb.DiscoverResponse, err error) {
	defer func() {
		if err != nil {
			m.addresses.removeAddress(address)
		}
	}()
	state := m.GetState()
	if state == nil || slices.Contains(m.listMemberAddresses(), address) {
		response, err = m.exchangeAddresses(ctx, state, address)
		// A member that refuses this node's identity may be in another incarnation.
		if state == nil || status.Code(err) != codes.FailedPrecondition {
			return response, err
		}
	}
	peer, err := m.inspectAddress(ctx, address)
	switch {
	case err != nil:
		return nil, err
	case peer.clusterID != 0 && peer.clusterID != state.ClusterID:
		return nil, fmt.Errorf("%s belongs to cluster %016x, and this node belongs to cluster %016x",
			address, peer.clusterID, state.ClusterID)
	// Such a node is about to stop. It is no survivor, and the addresses that it knows may be those of originals.
	case peer.state != nil && peer.state.HasDeparted(peer.node.ID) && slices.Contains(peer.state.LostNodes, peer.node.ID):
		return nil, fmt.Errorf("%s is a lost node that is setting its data aside", address)
	case peer.state != nil && peer.state.getIncarnationID() != state.getIncarnationID():
		return nil, m.discoverOtherIncarnation(ctx, state, address, peer)
	}
	if err := m.checkNotInCopy(ctx, state, address, peer); err != nil {
		return nil, err
	}
	return m.exchangeAddresses(ctx, state, address)
}

// exchangeAddresses tells the node at address about this one, whose state may be nil, and learns from the response.
func (m *Manager) exchangeAddresses(ctx context.Context, state *State, address string) (*peerpb.DiscoverResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := m.getClientByAddress(address).Discover(ctx, m.newDiscoverRequest(state, address))
	if err != nil {
		return nil, err
	}
	peer := newNode(response.Node)
	if err := validateNode(peer); err != nil {
		return nil, err
	}
	switch {
	case state == nil:
		m.addresses.addAddresses(response.PeerAddresses...)
		if response.ClusterId != 0 {
			m.addresses.swapMember(address)
		}
	case response.ClusterId == state.ClusterID:
		m.addresses.addAddresses(response.PeerAddresses...)
		if len(response.State) > 0 {
			err = m.adoptBytes(ctx, response.State)
		}
		if m.GetState().FindNode(peer.ID) != nil {
			m.config.Transport.SetAddress(peer.ID, peer.PeerAddress)
		}
	}
	return response, err
}

// runDiscoveryLoop joins a cluster when one appears. After that it sends nothing
// while the metadata leader polls this node and every member is at its recorded address.
// Otherwise it finds the members' addresses, and the state that says why the leader is silent.
func (m *Manager) runDiscoveryLoop() {
	interval, lastWarning := minDiscoveryInterval, time.Now()
	for round := 0; ; round++ {
		switch {
		case m.GetState() == nil:
			if err := m.seekCluster(round); err != nil {
				m.config.Logger.Error("cannot join a cluster", "error", m.fail(err))
				return
			}
		case m.needsDiscovery():
			others := append(m.addresses.listAddresses(), m.listMemberAddresses()...)
			addresses := append(m.selectSeeds(round), sampleAddresses(others)...)
			if inviter := m.addresses.inviter.Swap(nil); inviter != nil {
				addresses = append(addresses, *inviter)
			}
			m.discoverNodes(m.lifetime, addresses)
			if names := m.reviewFormerAddresses(); len(names) > 0 && time.Since(lastWarning) > discoveryWarningInterval {
				lastWarning = time.Now()
				m.config.Logger.Warn("this node has a new peer address, and --join does not lead to some members",
					"members", names, "join", m.config.Join)
			}
		default:
			if inviter := m.addresses.inviter.Swap(nil); inviter != nil {
				if err := m.inspectMovedSurvivors([]string{*inviter}); err != nil {
					m.config.Logger.Log(m.lifetime, m.getDiscoveryLogLevel(), "ignoring an invitation", "error", err)
				}
			}
			m.discoverNodes(m.lifetime, sampleAddresses(m.listOverriddenAddresses()))
		}
		if !concurrent.WaitForTick(m.lifetime, interval) {
			return
		}
		interval = min(interval*5/4, m.config.PollInterval)
	}
}

func (m *Manager) seekCluster(round int) error {
	member := m.addresses.swapMember("")
	if member == "" {
		member = m.takeInvitation()
	}
	if member == "" {
		hasAnswer := false
		for _, response := range m.discoverNodes(m.lifetime, m.selectSeeds(round)) {
			hasAnswer = hasAnswer || transport.NodeID(response.GetNode().GetId()) != m.config.Self.ID
		}
		// Contacting learned addresses only now keeps a large cluster that awaits
		// init from opening a connection between every pair of nodes.
		if !hasAnswer {
			m.discoverNodes(m.lifetime, sampleAddresses(m.addresses.listAddresses()))
		}
		member = m.addresses.swapMember("")
	}
	if member == "" || m.GetState() != nil {
		return nil
	}
	member, err := m.selectJoinAddress(member)
	switch {
	case errors.Is(err, ErrJoinRefused):
		return err
	case err != nil:
		m.config.Logger.Log(m.lifetime, m.getDiscoveryLogLevel(), "cannot join a cluster yet", "error", err)
	default:
		m.joinCluster(member)
	}
	return nil
}

// selectJoinAddress asks every address of Config.Join for its cluster, and fails if they
// name two. It returns candidate, unless they name a cluster that candidate is not in.
func (m *Manager) selectJoinAddress(candidate string) (string, error) {
	m.resolveSeeds()
	seeds := m.listSeeds()
	addresses := slices.Compact(slices.Sorted(slices.Values(append([]string{candidate}, seeds...))))
	responses := m.discoverNodes(m.lifetime, addresses)
	maps.Copy(responses, m.awaitSlowSeeds(candidate, responses))
	seed, seedClusterID := "", uint64(0)
	members := map[string]*peerpb.DiscoverResponse{}
	for _, address := range seeds {
		switch clusterID := responses[address].GetClusterId(); {
		case clusterID == 0:
			continue
		case seedClusterID == 0:
			seed, seedClusterID = address, clusterID
		case clusterID != seedClusterID:
			return "", fmt.Errorf("%w: --join names two clusters: %s is in cluster %016x, and %s is in cluster %016x",
				ErrJoinRefused, seed, seedClusterID, address, clusterID)
		}
		members[address] = responses[address]
	}
	if seedClusterID != 0 && responses[candidate].GetClusterId() != seedClusterID {
		candidate = seed
	}
	// A member that answers discovery may still be unable to admit a node.
	for address, member := range members {
		if counts := m.addresses.joinAttemptCounts; counts[address] < counts[candidate] &&
			member.IncarnationId == responses[candidate].GetIncarnationId() {
			candidate = address
		}
	}
	return candidate, m.checkSeedsNotInCopy(candidate, members)
}

// sampleAddresses reorders addresses, and returns a few at random.
func sampleAddresses(addresses []string) []string {
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return addresses[:min(discoveryFanout, len(addresses))]
}

// collectReachableNodes returns every node that can be reached through the known addresses,
// this one included, and the addresses that answered. It stops at the first that is in a cluster.
func (m *Manager) collectReachableNodes(
	ctx context.Context,
) (nodes []Node, hasAnswered map[string]bool, hasFoundCluster bool) {
	nodes = []Node{newNode(newDescriptor(m.config.Self))}
	visited := map[string]bool{m.config.Self.PeerAddress: true}
	hasAnswered = maps.Clone(visited)
	for pending := slices.Concat(m.listSeeds(), m.addresses.listAddresses()); len(pending) > 0; {
		var unvisited []string
		for _, address := range pending {
			if !visited[address] && len(visited) < maxAddressCount {
				visited[address], unvisited = true, append(unvisited, address)
			}
		}
		pending = nil
		for address, response := range m.discoverNodes(ctx, unvisited) {
			hasAnswered[address] = true
			if response == nil || response.ClusterId != 0 {
				return nil, nil, true
			}
			if node := newNode(response.Node); !slices.ContainsFunc(nodes, func(other Node) bool { return other.ID == node.ID }) {
				nodes = append(nodes, node)
			}
			pending = append(pending, response.PeerAddresses...)
		}
	}
	return nodes, hasAnswered, false
}
