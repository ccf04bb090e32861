package cluster

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/lineage"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// runOutdatedLostNodeLoop retires the silent nodes that return at an address of Config.Join on release 0.3.0 or 0.4.0.
// Those releases neither follow an invitation nor decode a state with incarnations.
func (m *Manager) runOutdatedLostNodeLoop() {
	var originalIDs sync.Map
	var lastWarning time.Time
	for round := 0; concurrent.WaitForTick(m.lifetime, m.config.PollInterval); round++ {
		if state := m.GetState(); state == nil || len(state.Incarnations) == 0 || len(m.silentNodes.listIDs()) == 0 {
			continue
		}
		known := append(m.listMemberAddresses(), m.config.Self.PeerAddress)
		seeds := slices.DeleteFunc(m.selectSeeds(round), func(address string) bool { return slices.Contains(known, address) })
		_, err := callInParallel(m.lifetime, 5*callTimeout, seeds, func(ctx context.Context, address string) (struct{}, error) {
			return struct{}{}, m.retireOutdatedLostNode(ctx, address, &originalIDs)
		})
		if err != nil && m.lifetime.Err() == nil && time.Since(lastWarning) > discoveryWarningInterval {
			lastWarning = time.Now()
			m.config.Logger.Warn("cannot retire a lost node of an earlier release", "error", err)
		}
	}
}

// retireOutdatedLostNode makes the checks of findOriginal for the node at address, which cannot make them itself.
// originalIDs caches the nodes that have witnessed a stamp that this node lacks.
func (m *Manager) retireOutdatedLostNode(ctx context.Context, address string, originalIDs *sync.Map) error {
	self := inspection{node: m.config.Self, state: m.localCopy.current.Load()}
	peer, _ := m.inspectAddressSince(ctx, address, 1) // A lost node is usually down.
	if peer.state == nil || peer.incarnationID != 0 || peer.clusterID != self.state.ClusterID ||
		!slices.Contains(m.silentNodes.listIDs(), peer.node.ID) || !peer.isLostTo(self) {
		return nil
	}
	// This check is first, because FetchWitnessedStamp would close the Raft stream of a running original.
	if err := m.checkOriginalsAbsent(ctx, peer.state.State, self.state.State); err != nil {
		return newCopyError(address, err)
	}
	if _, isOriginal := originalIDs.Load(peer.node.ID); isOriginal {
		return newCopyError(address, errMissingStamp)
	}
	stamp, err := m.host.FetchWitnessedStamp(ctx, peer.node.ID, address)
	switch {
	case err != nil:
		return err
	case stamp == lineage.Stamp{}:
		return fmt.Errorf("node %s has witnessed no stamp of this node: upgrade it, or empty its directory", peer.node.Name)
	case !m.host.GetWitness().ContainsStamp(stamp):
		originalIDs.Store(peer.node.ID, true)
		return nil
	}
	encoded, err := encodeState(newRetirementState(peer.state.State, peer.node.ID))
	if err == nil {
		_, err = m.getAnonymousClient(address).Publish(ctx, newPublishRequest(encoded))
	}
	return err
}

// newRetirementState returns a successor of state, in the same format, that retires the node id.
// No group commits it, so it neither lists nor retires the other members, which makes them refuse it.
func newRetirementState(state *State, id transport.NodeID) *State {
	next := state.Clone()
	next.Version++
	next.recordRecovery(listNodeIDs(state.Nodes), nil)
	next.RetiredNodes, next.LostNodes = append(slices.Clone(state.RetiredNodes), id), append(slices.Clone(state.LostNodes), id)
	return next
}

// checkOriginalsAbsent returns an error if a member of recovered has moved, and a process remains at its address in former.
func (m *Manager) checkOriginalsAbsent(ctx context.Context, former, recovered *State) error {
	_, err := callInParallel(ctx, 2*callTimeout, former.Nodes, func(ctx context.Context, original Node) (struct{}, error) {
		if recovered.FindNode(original.ID) == nil || recovered.hasRecordedAddress(original) {
			return struct{}{}, nil
		}
		// A node of the former incarnation refuses ProbeAddress, but not an inspection.
		running, err := m.inspectAddress(ctx, original.PeerAddress)
		if running.node.ID == original.ID && running.incarnationID != recovered.getIncarnationID() ||
			err != nil && m.config.Transport.ProbeAddress(ctx, 0, original.PeerAddress) == transport.Silent {
			return struct{}{}, fmt.Errorf("node %s has moved, and a process remains at %s", original.Name, original.PeerAddress)
		}
		return struct{}{}, nil
	})
	return err
}
