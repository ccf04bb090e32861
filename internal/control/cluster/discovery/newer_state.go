package discovery

import (
	"context"
	"fmt"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// newerNode is the last contact with a node that is no member, and whose newer state no leader has confirmed.
type newerNode struct {
	node    metadata.Node
	version uint64
	time    time.Time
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
	d.newerNode.Store(&newerNode{node: peer, version: offered.Version, time: time.Now()})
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

// ProbeNewerNode is DescribeNewerNode for a node that answers now.
func (d *Discoverer) ProbeNewerNode(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	contact := d.findNewerNode()
	if contact == nil || d.config.Transport.ProbeAddress(ctx, contact.node.ID, contact.node.PeerAddress) != transport.Running {
		return ""
	}
	return contact.describe()
}
