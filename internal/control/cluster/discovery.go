package cluster

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/control/cluster/identity"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

const (
	maxAddressCount = 1024
	// discoveryFanout is how many addresses of one list a round contacts.
	discoveryFanout      = 3
	minDiscoveryInterval = 50 * time.Millisecond
	// discoveryCallTimeout bounds one call to another node.
	discoveryCallTimeout = time.Second

	discoveryWarningInterval = 5 * time.Second
)

// addressBook holds the peer addresses that a node has heard of.
type addressBook struct {
	mutex   sync.Mutex
	learned []string
	// joinAttemptCounts counts this node's requests to join by address. Only runDiscoveryLoop uses it.
	joinAttemptCounts map[string]int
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

func (b *addressBook) recordJoinAttempt(address string) {
	if b.joinAttemptCounts == nil || len(b.joinAttemptCounts) >= maxAddressCount {
		b.joinAttemptCounts = map[string]int{}
	}
	b.joinAttemptCounts[address]++
}

func (d *Discoverer) serveDiscover(_ context.Context, request *peerpb.DiscoverRequest) (*peerpb.DiscoverResponse, error) {
	if err := d.member.CheckAttached(); err != nil {
		return nil, err
	}
	response := &peerpb.DiscoverResponse{
		Node:          newDescriptor(d.config.Self),
		PeerAddresses: slices.Concat(d.config.Join, d.addresses.listAddresses()),
	}
	if current := d.member.GetEncodedState(); current != nil {
		incarnation := d.member.GetIdentity().Incarnation
		response.ClusterId, response.IncarnationId, response.Predecessors = current.ClusterID, incarnation.ID, incarnation.Predecessors
		if request.Node == nil || request.StateVersion != 0 && request.StateVersion < current.Version {
			response.State = current.data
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
	responses, err := callInParallel(ctx, discoveryCallTimeout, addresses, d.discoverNode)
	if err != nil {
		d.config.Logger.Log(ctx, d.getDiscoveryLogLevel(), "a peer address did not answer", "error", err)
	}
	return responses
}

// getDiscoveryLogLevel raises a failure to a warning once per discoveryWarningInterval
// while failures persist, which shows a wrong address, certificate or cluster.
func (d *Discoverer) getDiscoveryLogLevel() slog.Level {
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
	ctx, cancel := context.WithTimeout(ctx, discoveryCallTimeout)
	defer cancel()
	request, state := &peerpb.DiscoverRequest{Node: newDescriptor(d.config.Self)}, d.member.GetState()
	if state != nil {
		request.StateVersion, request.IncarnationId = state.Version, d.member.GetIdentity().Incarnation.ID
	}
	response, err := d.getClientByAddress(address).Discover(ctx, request)
	peer := newNode(response.GetNode())
	if err := cmp.Or(err, validateNode(peer)); err != nil {
		d.addresses.removeAddress(address)
		return nil, err
	}
	switch {
	case state == nil && response.ClusterId == 0:
		d.addresses.addAddresses(response.PeerAddresses...)
	// This node may have entered another incarnation during the call.
	case state != nil && response.IncarnationId == d.member.GetIdentity().Incarnation.ID:
		d.addresses.addAddresses(response.PeerAddresses...)
		if len(response.State) > 0 {
			err = d.member.adoptBytes(ctx, response.State)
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
		case d.member.hasLeaderContact():
			d.discoverNodes(d.lifetime, sampleAddresses(d.listOverriddenAddresses()))
		default:
			others := append(d.addresses.listAddresses(), d.listMemberAddresses()...)
			d.discoverNodes(d.lifetime, append(selectRotating(d.listSeeds(), round), sampleAddresses(others)...))
		}
		if !concurrent.WaitForTick(d.lifetime, interval) {
			return
		}
		interval = min(interval*5/4, d.config.PollInterval)
	}
}

// seekCluster makes one attempt of an empty node to join. No caller can choose its cluster: only Config.Join does,
// or a state that the node has from an interrupted init, or from its retired data.
func (d *Discoverer) seekCluster(round int) error {
	isMember := func(response *peerpb.DiscoverResponse) bool { return response.ClusterId != 0 }
	member := d.findMember(selectRotating(d.listSeeds(), round), isMember)
	if known := cmp.Or(d.member.getAcceptedState(), d.config.RetiredState); member == "" && known != nil {
		isKnown := func(response *peerpb.DiscoverResponse) bool {
			return response.IncarnationId == known.GetIncarnation().ID
		}
		member = d.findMember(selectRotating(known.listPeerAddresses(), round), isKnown)
	}
	if member == "" || d.member.GetState() != nil {
		return nil
	}
	member, err := d.selectJoinAddress(member)
	if err == nil {
		d.joinCluster(member)
	}
	return err
}

// findMember returns the first of addresses whose response matches, or "".
func (d *Discoverer) findMember(addresses []string, matches func(*peerpb.DiscoverResponse) bool) string {
	responses := d.discoverNodes(d.lifetime, addresses)
	for _, address := range addresses {
		if response := responses[address]; response != nil && matches(response) {
			return address
		}
	}
	return ""
}

func (s *State) listPeerAddresses() (addresses []string) {
	for _, node := range s.Nodes {
		if node.PeerAddress != "" {
			addresses = append(addresses, node.PeerAddress)
		}
	}
	return addresses
}

// selectJoinAddress asks every address of Config.Join for its incarnation, and returns one in the latest.
// It returns candidate if none is in a cluster, and an ErrJoinRefused if no incarnation succeeds all others.
func (d *Discoverer) selectJoinAddress(candidate string) (string, error) {
	d.resolveSeeds()
	seeds := slices.Clone(d.listSeeds())
	responses := d.discoverNodes(d.lifetime, seeds)
	maps.Copy(responses, d.awaitSlowSeeds(candidate, responses))
	seeds = slices.DeleteFunc(seeds, func(seed string) bool { return responses[seed].GetClusterId() == 0 })
	if len(seeds) == 0 {
		return candidate, nil
	}
	incarnations, descriptions := make([]identity.Incarnation, len(seeds)), make([]string, len(seeds))
	for i, seed := range seeds {
		response := responses[seed]
		incarnations[i] = identity.Incarnation{ID: response.IncarnationId, Predecessors: response.Predecessors}
		descriptions[i] = fmt.Sprintf("%s is in %016x-%016x", seed, response.ClusterId, response.IncarnationId)
	}
	latest, exists := identity.SelectLatest(incarnations)
	if !exists {
		return "", fmt.Errorf("%w: --join names two clusters: %s", ErrJoinRefused, strings.Join(descriptions, ", "))
	}
	seeds = slices.DeleteFunc(seeds, func(seed string) bool { return responses[seed].IncarnationId != latest.ID })
	// A member that answers discovery may still be unable to admit a node.
	counts := d.addresses.joinAttemptCounts
	return slices.MinFunc(seeds, func(a, b string) int { return cmp.Compare(counts[a], counts[b]) }), nil
}

// sampleAddresses reorders addresses, and returns a few at random.
func sampleAddresses(addresses []string) []string {
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return addresses[:min(discoveryFanout, len(addresses))]
}

// collectReachableNodes returns every node that can be reached through the known addresses,
// this one included, and the addresses that answered. It stops at the first that is in a cluster.
func (d *Discoverer) collectReachableNodes(
	ctx context.Context,
) (nodes []Node, hasAnswered map[string]bool, hasFoundCluster bool) {
	nodes = []Node{newNode(newDescriptor(d.config.Self))}
	visited := map[string]bool{d.config.Self.PeerAddress: true}
	hasAnswered = maps.Clone(visited)
	for pending := slices.Concat(d.listSeeds(), d.addresses.listAddresses()); len(pending) > 0; {
		var unvisited []string
		for _, address := range pending {
			if !visited[address] && len(visited) < maxAddressCount {
				visited[address], unvisited = true, append(unvisited, address)
			}
		}
		pending = nil
		for address, response := range d.discoverNodes(ctx, unvisited) {
			hasAnswered[address] = true
			if response.ClusterId != 0 {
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

const joinTimeout = 15 * time.Second

// joinCluster asks the member at address to admit this node.
func (d *Discoverer) joinCluster(address string) {
	d.addresses.recordJoinAttempt(address)
	ctx, cancel := context.WithTimeout(d.lifetime, joinTimeout)
	defer cancel()
	response, err := d.getClientByAddress(address).Join(ctx, &peerpb.JoinRequest{Node: newDescriptor(d.config.Self)})
	if err == nil {
		err = d.member.adoptBytes(d.lifetime, response.State)
	}
	if err == nil || d.lifetime.Err() != nil {
		return
	}
	if refusal := apierror.From(err, apierror.Unavailable); refusal.Code == apierror.InvalidArgument {
		err = d.config.Fail(fmt.Errorf("%w: %s", ErrJoinRefused, refusal.Message))
	}
	d.config.Logger.Warn("cannot join the cluster", "member_address", address, "error", err)
}
