package cluster

import (
	"context"
	"time"

	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// relayDelay is how long a direct call runs before its path is probed.
const relayDelay = 100 * time.Millisecond

// callWithRelay sends a repeatable call to node. If that fails or is slow, and node answers only
// through another member, it sends the call through that member too. It returns the first success, or
// else the direct call's error. The two runs of send may overlap, and both have ended when it returns.
func callWithRelay[Response any](
	ctx context.Context, m *Manager, node transport.NodeID, send func(context.Context, peerpb.ClusterClient) (*Response, error),
) (*Response, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	relayed := make(chan *Response, 1)
	sendRelayed := func() {
		defer close(relayed)
		relay := m.config.Transport.FindRelay(ctx, node, metadata.ListNodeIDs(m.GetState().Nodes))
		if relay == 0 {
			return
		}
		response, err := send(ctx, peerpb.NewClusterClient(m.config.Transport.GetRelayedConnection(relay, node)))
		if err == nil {
			relayed <- response
			cancel()
			names := m.GetState().ListNamesOrIDs([]transport.NodeID{node, relay})
			m.config.Logger.Log(m.lifetime, m.discoverer.GetDiscoveryLogLevel(), "a node answers only through a relay",
				"peer", names[0], "relay", names[1])
		}
	}
	timer := time.AfterFunc(relayDelay, sendRelayed)
	response, err := send(ctx, m.getClient(node))
	switch isTimerStopped := timer.Stop(); {
	case err == nil && isTimerStopped:
		return response, nil
	case err == nil:
		cancel()
	case isTimerStopped:
		sendRelayed()
	}
	if relayedResponse := <-relayed; err != nil && relayedResponse != nil {
		return relayedResponse, nil
	}
	return response, err
}
