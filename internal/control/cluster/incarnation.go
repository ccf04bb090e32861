package cluster

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// Incarnation identifies a cluster since its nodes formed a majority at new addresses, without any
// member that kept its own. They have either moved, or are a copy whose originals may still run.
// The transport refuses calls between incarnations, so a copy and its original share no message.
type Incarnation struct {
	ID uint64 `json:"id"`
	// FirstVersion is the State.Version that began it.
	FirstVersion uint64 `json:"first_version"`
}

// getIncarnationID returns ClusterID for the incarnation that init created.
func (s *State) getIncarnationID() uint64 {
	if len(s.Incarnations) == 0 {
		return s.ClusterID
	}
	return s.Incarnations[len(s.Incarnations)-1].ID
}

// descendsFrom reports whether s is of a later incarnation than ancestor, and continues it.
func (s *State) descendsFrom(ancestor *State) bool {
	count := len(ancestor.Incarnations)
	return s.ClusterID == ancestor.ClusterID && len(s.Incarnations) > count &&
		slices.Equal(s.Incarnations[:count], ancestor.Incarnations)
}

// GetPublicID returns the value of lagboundv1.ClusterHeader. It is "" if this node is in no
// cluster, or has moved and does not know its incarnation yet.
func (m *Manager) GetPublicID() string {
	state := m.GetState()
	// A metadata leader begins the incarnation before its first poll.
	if state == nil || m.lastLeaderContact.Load() == nil && m.isDetached() {
		return ""
	}
	if state.Version < m.minPublicVersion.Load() {
		return ""
	}
	return fmt.Sprintf("%016x-%016x", state.ClusterID, state.getIncarnationID())
}

// ensureIncarnation makes a detached metadata leader begin an incarnation, and reports whether none is due any more.
// The new one has no recorded addresses, so it never dials the originals. Each member then records its own.
func (m *Manager) ensureIncarnation() bool {
	if !m.isDetached() {
		return true
	}
	m.updateInBackground("begin a new incarnation of the cluster", func(state *State) error {
		if m.reviewFormerAddresses(); m.isDetached() {
			state.Incarnations = append(state.Incarnations, Incarnation{ID: rand.Uint64() | 1, FirstVersion: state.Version + 1})
			for i := range state.Nodes {
				state.Nodes[i].clearAddresses()
			}
		}
		return nil
	})
	current := m.localCopy.current.Load()
	for _, node := range current.Nodes {
		// The members refuse any other call until they have the state. One that misses this gets it through discovery.
		if address := m.config.Transport.GetAddress(node.ID); address != "" && node.ID != m.config.Self.ID {
			m.loops.Go(func() { m.publishState(m.getAnonymousClient(address), current) })
		}
	}
	return !m.isDetached()
}

func (n *Node) clearAddresses() { n.PeerAddress, n.GRPCAddress, n.HTTPAddress = "", "", "" }

func (m *Manager) getAnonymousClient(address string) peerpb.ClusterClient {
	return peerpb.NewClusterClient(m.config.Transport.GetAnonymousConnection(address))
}

// enterIncarnationLocked follows the storing of the first state of a later incarnation.
func (m *Manager) enterIncarnationLocked(state *State) error {
	m.config.Logger.Info("the cluster has moved or was copied, and has a new incarnation",
		"incarnation_id", fmt.Sprintf("%016x", state.getIncarnationID()))
	if m.isDetached() {
		m.minPublicVersion.Store(state.Version)
	}
	return m.storeIncarnationAddress()
}
