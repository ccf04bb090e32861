package discovery

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/control/cluster/identity"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// stoppableVersion is release 0.5.0. Such a lost node has no Identify call, so the successor ends its process instead.
// journal/bugs/W42-old-lost-nodes-ignore-moved-survivor.md compares the messages that could do so.
const stoppableVersion version.Version = 4

// stoppableStateFormatVersion is the newest format of the metadata that stoppableVersion reads.
const stoppableStateFormatVersion = 3

// maxRefusedCallerCount bounds the addresses that wait for runRefusedCallerLoop. A refused caller dials again.
const maxRefusedCallerCount = 64

// noteRefusedCaller queues the address of caller if it may be a node that this node's incarnation has given up.
// It needs the address of such a node that calls anonymously, because the node may have left its recorded one.
func (d *Discoverer) noteRefusedCaller(caller transport.Caller) (needsAddress bool) {
	if d.member.GetState() == nil {
		return false
	}
	own := d.member.GetIdentity().Incarnation
	address := own.LostAddresses[caller.Node]
	if address != "" || own.Succeeds(caller.IncarnationID) {
		address = cmp.Or(caller.Address, address)
	}
	if address == "" {
		return false
	}
	select {
	case d.refusedCallers <- address:
	default:
	}
	return caller.Address == ""
}

// runRefusedCallerLoop calls back at once, because a starting node waits only one second for its silent members.
func (d *Discoverer) runRefusedCallerLoop() {
	for {
		addresses := map[string]bool{}
		select {
		case address := <-d.refusedCallers:
			addresses[address] = true
		case <-d.lifetime.Done():
			return
		}
		for range len(d.refusedCallers) {
			addresses[<-d.refusedCallers] = true
		}
		d.stopPreviousReleaseNodes(slices.Sorted(maps.Keys(addresses)))
		concurrent.Sleep(d.lifetime, minDiscoveryInterval)
	}
}

// stopPreviousReleaseNodes ends each process at addresses that runs stoppableVersion, and that a recovery has given up.
func (d *Discoverer) stopPreviousReleaseNodes(addresses []string) {
	if len(d.member.GetIdentity().Incarnation.Predecessors) == 0 {
		return
	}
	stopNode := func(ctx context.Context, address string) (struct{}, error) {
		return struct{}{}, d.stopPreviousReleaseNode(ctx, address)
	}
	if _, err := concurrent.CallInParallel(d.lifetime, callTimeout, addresses, stopNode); err != nil {
		d.config.Logger.Debug("an address did not answer in the previous release's protocol", "error", err)
	}
}

func (d *Discoverer) stopPreviousReleaseNode(ctx context.Context, address string) error {
	client := peerpb.NewClusterClient(d.config.Transport.GetPreviousReleaseConnection(address))
	response, err := client.Discover(ctx, &peerpb.DiscoverRequest{})
	if err != nil {
		return err
	}
	node := metadata.NewNode(response.Node)
	if node.BuildVersion != stoppableVersion || len(response.State) == 0 {
		return nil
	}
	state, err := metadata.DecodeState(response.State)
	if err != nil || !d.hasGivenUp(node.ID, state.State) {
		return err
	}
	request, err := newExitRequest(state.State, node.ID)
	if err != nil {
		return err
	}
	_, err = client.Publish(ctx, request) // The recipient refuses the state even if it exits.
	d.config.Logger.Warn("told a lost node of release 0.5.0 to exit; run `lagbound reset` on it before it starts again",
		"name", node.Name, "address", address, "response", err)
	return nil
}

// hasGivenUp reports whether this node's incarnation continues without the node id of stoppableVersion, which has state.
// That release begins an incarnation at each move of a majority, so the earlier ones of state count too.
func (d *Discoverer) hasGivenUp(id transport.NodeID, state *metadata.State) bool {
	own := d.member.GetIdentity()
	return slices.ContainsFunc(append(state.Incarnations, identity.Incarnation{ID: state.ClusterID}),
		func(past identity.Incarnation) bool {
			return identity.IsGivenUp(identity.Identity{NodeID: id, Incarnation: past}, own)
		})
}

// newExitRequest returns a request that makes the node id of stoppableVersion exit, and store nothing. It modifies that
// node's state. The release refuses a state of another cluster ID, and exits if a state that it has refused decommissions it.
func newExitRequest(state *metadata.State, id transport.NodeID) (*peerpb.PublishRequest, error) {
	state.ClusterID = ^state.ClusterID
	// A retired node would set its data aside.
	state.DecommissionedNodes, state.RetiredNodes = []transport.NodeID{id}, nil
	encoded, err := metadata.EncodeState(state)
	if err != nil {
		return nil, err
	}
	encoded.Data[0] = stoppableStateFormatVersion
	return &peerpb.PublishRequest{StateVersion: math.MaxUint64, State: encoded.Data}, nil
}

// FindEarlierReleaseNodes returns the members of this node's cluster that run an earlier release at any of addresses.
func (d *Discoverer) FindEarlierReleaseNodes(ctx context.Context, addresses []string) (ids []transport.NodeID) {
	discover := func(ctx context.Context, address string) (*peerpb.DiscoverResponse, error) {
		client := peerpb.NewClusterClient(d.config.Transport.GetPreviousReleaseConnection(address))
		return client.Discover(ctx, &peerpb.DiscoverRequest{})
	}
	responses, _ := concurrent.CallInParallel(ctx, GuardTimeout, addresses, discover) // Most are down or upgraded.
	for _, response := range responses {
		node := metadata.NewNode(response.Node)
		if node.BuildVersion < version.Current && response.ClusterId == d.member.GetState().ClusterID {
			ids = append(ids, node.ID)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}
