package cluster

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// publisher tracks the metadata leader's distribution of the state. It keeps at
// most one call to each node in flight, so a slow node skips versions.
type publisher struct {
	mutex    sync.Mutex
	inFlight map[transport.NodeID]bool
}

// runPublishLoop sends each new state to every node while this node leads. The
// control loop sends it again to the nodes that missed it.
func (m *Manager) runPublishLoop() {
	for published := m.GetState(); ; {
		changed := m.localCopy.watch()
		if state := m.GetState(); state != published {
			if m.IsLeader() {
				m.publishToMembers(published, state)
			}
			published = state
		}
		select {
		case <-m.lifetime.Done():
			return
		case <-changed:
		}
	}
}

// publishToMembers also tells the nodes that have left since previous.
func (m *Manager) publishToMembers(previous, state *metadata.State) {
	for _, node := range state.Nodes {
		m.startPublishing(node.ID)
	}
	if previous == nil {
		return
	}
	for _, node := range previous.Nodes {
		if state.FindNode(node.ID) == nil && state.FindNodeByName(node.Name) == nil && node.PeerAddress != "" {
			m.loops.Go(func() { m.publishState(m.getClientByAddress(node.PeerAddress), m.localCopy.current.Load()) })
		}
	}
}

// startPublishing must be called from one of the Manager's loops.
func (m *Manager) startPublishing(node transport.NodeID) {
	p := &m.publisher
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if node == m.config.Self.ID || p.inFlight[node] {
		return
	}
	if p.inFlight == nil {
		p.inFlight = map[transport.NodeID]bool{}
	}
	p.inFlight[node] = true
	m.loops.Go(func() {
		for isDone := false; !isDone; {
			state := m.localCopy.current.Load()
			ctx, cancel := context.WithTimeout(m.lifetime, updateTimeout)
			_, err := m.publishToMember(ctx, node, state)
			cancel()
			m.logPublishFailure(state, err)
			p.mutex.Lock()
			if isDone = err != nil || state == m.localCopy.current.Load(); isDone {
				delete(p.inFlight, node)
			}
			p.mutex.Unlock()
		}
	})
}

func (m *Manager) publishState(client peerpb.ClusterClient, state *metadata.EncodedState) {
	ctx, cancel := context.WithTimeout(m.lifetime, updateTimeout)
	defer cancel()
	_, err := client.Publish(ctx, newPublishRequest(state))
	m.logPublishFailure(state, err)
}

func (m *Manager) publishToMember(
	ctx context.Context, node transport.NodeID, state *metadata.EncodedState,
) (*peerpb.PublishResponse, error) {
	send := func(ctx context.Context, client peerpb.ClusterClient) (*peerpb.PublishResponse, error) {
		return client.Publish(ctx, newPublishRequest(state))
	}
	return callWithRelay(ctx, m, node, send)
}

func (m *Manager) logPublishFailure(state *metadata.EncodedState, err error) {
	if err != nil {
		m.config.Logger.Debug("a node did not take the cluster state", "version", state.Version, "error", err)
	}
}

// PublishAndWait sends the local copy to every node, and returns those that have not
// stored it within timeout. The leader sends it to them again. It omits the vacant IDs of lost nodes:
// no process has one, and a successor joins with a later state.
func (m *Manager) PublishAndWait(ctx context.Context, timeout time.Duration) (unconfirmed []metadata.Node) {
	state := m.localCopy.current.Load()
	nodes := state.ListNonVacantNodes()
	responses, err := concurrent.CallInParallel(ctx, timeout, metadata.ListNodeIDs(nodes),
		func(ctx context.Context, id transport.NodeID) (*peerpb.PublishResponse, error) {
			if id == m.config.Self.ID {
				return &peerpb.PublishResponse{}, nil
			}
			return m.publishToMember(ctx, id, state)
		})
	m.logPublishFailure(state, err)
	return slices.DeleteFunc(nodes, func(node metadata.Node) bool { return responses[node.ID] != nil })
}

func newPublishRequest(state *metadata.EncodedState) *peerpb.PublishRequest {
	return &peerpb.PublishRequest{StateVersion: state.Version, State: state.Data}
}

func (m *Manager) servePublish(ctx context.Context, request *peerpb.PublishRequest) (*peerpb.PublishResponse, error) {
	if request.StateVersion > m.getStateVersion() {
		if err := m.AdoptBytes(ctx, request.State); err != nil {
			m.reportUnstoredDecommission(request.State)
			return nil, err
		}
	}
	return &peerpb.PublishResponse{}, nil
}
