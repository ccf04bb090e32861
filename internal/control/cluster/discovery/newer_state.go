package discovery

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/lineage"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// newerNode is the last contact with a node that is no member, and whose newer state no leader has confirmed.
type newerNode struct {
	node    metadata.Node
	version uint64
	time    time.Time
	// laterMembers are those of that state, including node, that this node's state lacks.
	laterMembers []metadata.Node
}

// receiveState adopts the newer state of peer if that holds a replica. Otherwise a rollback of the
// whole cluster may have undone that state, which then only names the voters that are asked for theirs.
func (d *Discoverer) receiveState(ctx context.Context, peer metadata.Node, encoded []byte) error {
	own := d.member.GetState()
	if own.AcceptsStateFrom(peer.ID) || d.member.GetHost().SharesGroup(peer.ID) {
		return d.member.AdoptBytes(ctx, encoded)
	}
	offered, err := metadata.DecodeState(encoded)
	if err != nil {
		return err
	}
	var addresses []string
	for _, id := range offered.Metadata.Members {
		if voter := offered.FindNode(id); voter != nil && id != d.config.Self.ID && voter.PeerAddress != "" {
			addresses = append(addresses, voter.PeerAddress)
		}
	}
	// An adoption must not wait for the voters that are down, and those that do not lead are no error.
	_, _ = concurrent.CallInParallel(ctx, callTimeout, addresses, func(ctx context.Context, address string) (bool, error) {
		response, err := d.getClientByAddress(address).Exchange(ctx, &peerpb.ExchangeRequest{StateVersion: own.Version})
		if len(response.GetState()) > 0 {
			err = d.member.AdoptBytes(ctx, response.State)
		}
		return false, err
	})
	later := slices.DeleteFunc(offered.Nodes, func(node metadata.Node) bool { return own.FindNode(node.ID) != nil })
	d.newerNode.Store(&newerNode{node: peer, version: offered.Version, time: time.Now(), laterMembers: later})
	return nil
}

// findNewerNode returns nil once this node's state has reached or listed the last newerNode.
func (d *Discoverer) findNewerNode() *newerNode {
	contact, state := d.newerNode.Load(), d.member.GetState()
	if contact == nil || contact.version <= state.Version || state.FindNode(contact.node.ID) != nil {
		return nil
	}
	return contact
}

func (n *newerNode) describe() string {
	return fmt.Sprintf("node %s at %s is no member, and has newer metadata that no leader confirms: "+
		"if the cluster was rolled back, stop that node and run `lagbound reset` on it; "+
		"otherwise start the nodes that are down, or run `lagbound recover` there", n.node.Name, n.node.PeerAddress)
}

// DescribeNewerNode returns a warning after a recent contact with a node whose state this one has not taken, or "".
func (d *Discoverer) DescribeNewerNode() string {
	contact := d.findNewerNode()
	if contact == nil || time.Since(contact.time) > successorPollCount*d.config.PollInterval {
		return ""
	}
	return contact.describe()
}

// discoverUnknownNodes contacts the addresses that are no members, which the discovery loop only samples, with a
// short timeout. It returns those that have called this node in its incarnation, and now leave the call unanswered.
func (d *Discoverer) discoverUnknownNodes(ctx context.Context) (unansweredCallers []string) {
	members, callers := []string{d.config.Self.PeerAddress}, d.config.Transport.ListAddresses()
	for _, node := range d.member.GetState().Nodes {
		members = append(members, node.PeerAddress, d.config.Transport.GetAddress(node.ID))
	}
	unknown := slices.DeleteFunc(append(d.addresses.listAddresses(), callers...), func(address string) bool {
		return slices.Contains(members, address)
	})
	_, unanswered := callGuards(ctx, unknown, d.callDiscover)
	return slices.DeleteFunc(unanswered, func(address string) bool { return !slices.Contains(callers, address) })
}

// ProbeNewerNode is DescribeNewerNode for a node whose process runs now. A paused node that has never
// offered its state may be one of the lost nodes, so it is ignored.
func (d *Discoverer) ProbeNewerNode(ctx context.Context) string {
	d.discoverUnknownNodes(ctx)
	contact := d.findNewerNode()
	if contact == nil {
		return ""
	}
	presence := d.config.Transport.ProbeAddress(ctx, contact.node.ID, contact.node.PeerAddress)
	if presence != transport.Running && presence != transport.Silent {
		return ""
	}
	return contact.describe()
}

// FindLaterWitness returns a running node that this one does not know, and that remembers a stamp which the Raft log
// lacks, or nil. Such a node proves a rollback, although the host ignores it. unanswered are the addresses that may be one.
func (d *Discoverer) FindLaterWitness(ctx context.Context) (witness *metadata.Node, unanswered []string) {
	unanswered = d.discoverUnknownNodes(ctx)
	contact := d.findNewerNode()
	if contact == nil {
		return nil, unanswered
	}
	var addresses []string
	for _, node := range contact.laterMembers {
		if node.PeerAddress != "" && !slices.Contains(unanswered, node.PeerAddress) {
			addresses = append(addresses, node.PeerAddress)
		}
	}
	hasLaterStamp := func(ctx context.Context, address string) (bool, error) {
		connection := d.config.Transport.GetForeignConnection(address, d.member.GetIdentity().Incarnation.ID)
		response, err := peerpb.NewRecoveryClient(connection).InspectSurvivor(ctx, &peerpb.InspectSurvivorRequest{})
		stamp := response.GetWitnessedStamps()[uint64(d.config.Self.ID)]
		log := d.member.GetHost().GetWitness()
		return stamp != nil && !log.ContainsStamp(lineage.Stamp{Epoch: stamp.Epoch, Counter: stamp.Counter}), err
	}
	isWitness, uninspected := callGuards(ctx, addresses, hasLaterStamp)
	witness = metadata.FindElement(contact.laterMembers, func(node *metadata.Node) bool { return isWitness[node.PeerAddress] })
	return witness, append(unanswered, uninspected...)
}
