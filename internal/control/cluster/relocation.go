package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

var formerAddressesFormat = safefile.Format{Name: "former-addresses", Version: 1}

// formerAddresses holds the members' recorded peer addresses from when this node
// started at a new one. The node has either moved, or is part of a copy of the cluster
// whose originals own those addresses. So it does not dial them until Config.Join, or
// a member's own call, has led it to a member that kept its address. A new Incarnation
// ends the need for them, because its state has none of them.
type formerAddresses map[transport.NodeID]string

// These keys are in the file alone.
const (
	// incarnationAddressKey has the address at which this node entered its incarnation.
	incarnationAddressKey transport.NodeID = 0
	// pendingIncarnationKey has the ID of an incarnation whose first state this node is about to store, and its address.
	pendingIncarnationKey transport.NodeID = 1
)

func formatPendingIncarnation(state *State, address string) string {
	return fmt.Sprintf("%016x %s", state.getIncarnationID(), address)
}

// loadFormerAddresses precedes the first use of the addresses in the stored state.
func (m *Manager) loadFormerAddresses(state *State) error {
	self := m.config.Self
	former, err := m.readFormerAddresses()
	if err != nil {
		return err
	}
	if address, hasEntered := strings.CutPrefix(former[pendingIncarnationKey], formatPendingIncarnation(state, "")); hasEntered {
		former = formerAddresses{incarnationAddressKey: address}
		if err := m.writeFormerAddresses(former); err != nil {
			return err
		}
	}
	delete(former, pendingIncarnationKey)
	recorded := state.FindNode(self.ID)
	incarnationAddress := former[incarnationAddressKey]
	delete(former, incarnationAddressKey)
	switch {
	// The node has not moved since it entered an incarnation, which has yet to record its address.
	case recorded != nil && recorded.PeerAddress == "" && incarnationAddress == self.PeerAddress:
	// After a restart during one move, state may hold the new addresses of other copies.
	case recorded != nil && recorded.PeerAddress != self.PeerAddress &&
		(len(former) == 0 || former[self.ID] != recorded.PeerAddress):
		former = formerAddresses{}
		for _, node := range state.Nodes {
			former[node.ID] = node.PeerAddress
		}
		return m.storeFormerAddresses(former)
	case former[self.ID] == self.PeerAddress:
		return m.storeFormerAddresses(formerAddresses{})
	}
	m.formerAddresses.Store(&former)
	return m.extendFormerAddresses(state)
}

func (m *Manager) storeFormerAddresses(former formerAddresses) error {
	m.formerAddresses.Store(&former)
	return m.writeFormerAddresses(former)
}

// storePendingIncarnation precedes the storing of state, the first of a later incarnation. After a crash,
// loadFormerAddresses then finishes storeIncarnationAddress if, and only if, state was stored.
func (m *Manager) storePendingIncarnation(state *State) error {
	former, err := m.readFormerAddresses()
	if err != nil {
		return err
	}
	former[pendingIncarnationKey] = formatPendingIncarnation(state, m.config.Self.PeerAddress)
	return m.writeFormerAddresses(former)
}

// storeIncarnationAddress replaces the former addresses with this node's own, in the file alone.
func (m *Manager) storeIncarnationAddress() error {
	return m.writeFormerAddresses(formerAddresses{incarnationAddressKey: m.config.Self.PeerAddress})
}

// discardFormerAddressesLocked follows the delivery of state, the first of a later incarnation.
// Until then, GetState returns the former addresses, which must not be dialed.
func (m *Manager) discardFormerAddressesLocked(state *State) {
	m.formerAddresses.Store(&formerAddresses{})
	m.updateTransport(nil, state)
}

func (m *Manager) readFormerAddresses() (formerAddresses, error) {
	former := formerAddresses{}
	content, err := safefile.ReadBytes(m.config.FS, m.getPath(formerAddressesFormat), formerAddressesFormat)
	if errors.Is(err, fs.ErrNotExist) {
		return former, nil
	}
	if err == nil {
		err = json.Unmarshal(content, &former)
	}
	return former, err
}

func (m *Manager) writeFormerAddresses(former formerAddresses) error {
	content, err := json.Marshal(former)
	if err != nil {
		return err
	}
	return safefile.WriteBytes(m.config.FS, m.getPath(formerAddressesFormat), formerAddressesFormat, content)
}

// hasFormerAddress reports whether node.PeerAddress must not be dialed, or was cleared for that reason.
func (m *Manager) hasFormerAddress(node Node) bool {
	former := m.formerAddresses.Load()
	return node.PeerAddress == "" || former != nil && (*former)[node.ID] == node.PeerAddress
}

// isDetached reports whether this node has former addresses, and so may be in a copy of its incarnation.
func (m *Manager) isDetached() bool {
	former := m.formerAddresses.Load()
	return former != nil && len(*former) > 0
}

// extendFormerAddresses adds the new members of state whose addresses may be an original's: those
// that joined before this node recorded its move, and those that a recovery has put in place of lost nodes.
func (m *Manager) extendFormerAddresses(state *State) error {
	if !m.isDetached() {
		return nil
	}
	previous := *m.formerAddresses.Load()
	former, isMoveRecorded := maps.Clone(previous), state.hasRecordedAddress(m.config.Self)
	for _, node := range state.Nodes {
		hadAddress := func(lost transport.NodeID) bool { return previous[lost] == node.PeerAddress }
		_, isKnown := previous[node.ID]
		if !isKnown && (!isMoveRecorded || slices.ContainsFunc(state.LostNodes, hadAddress)) {
			former[node.ID] = node.PeerAddress
		}
	}
	if len(former) == len(previous) {
		return nil
	}
	return m.storeFormerAddresses(former)
}

// clearFormerAddresses removes them from state, before it goes to a new node that would dial them.
func (m *Manager) clearFormerAddresses(state *State) {
	m.reviewFormerAddresses()
	for i, node := range state.Nodes {
		if m.hasFormerAddress(node) {
			state.Nodes[i].clearAddresses()
		}
	}
}

// applyRecordedAddress gives node.PeerAddress to the transport, unless it is a former address.
func (m *Manager) applyRecordedAddress(node Node) {
	if !m.hasFormerAddress(node) {
		m.config.Transport.SetAddress(node.ID, node.PeerAddress)
	}
}

// listUnlocatedNodes returns the other members whose recorded address is a former one, or absent.
func (m *Manager) listUnlocatedNodes() (nodes []Node) {
	for _, node := range m.GetState().Nodes {
		if node.ID != m.config.Self.ID && m.hasFormerAddress(node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// reviewFormerAddresses accepts all former addresses if a member was found at its own.
// Otherwise it returns the names of the members that have no known address.
func (m *Manager) reviewFormerAddresses() (missingNames []string) {
	m.localCopy.mutex.Lock()
	defer m.localCopy.mutex.Unlock()
	var missing []Node
	isSameCluster := false
	for _, node := range m.listUnlocatedNodes() {
		switch m.config.Transport.GetAddress(node.ID) {
		case "":
			missing, missingNames = append(missing, node), append(missingNames, node.Name)
		case node.PeerAddress:
			isSameCluster = true
		}
	}
	if !isSameCluster {
		return missingNames
	}
	if err := m.storeFormerAddresses(formerAddresses{}); err != nil {
		m.config.Logger.Error("cannot store the members' addresses", "error", m.fail(err))
	}
	for _, node := range missing {
		m.applyRecordedAddress(node)
	}
	return nil
}

// listOverriddenAddresses returns the recorded address of each member that has called from
// another one. If the member still answers there, the caller ran on a copy of its data.
func (m *Manager) listOverriddenAddresses() (addresses []string) {
	for _, node := range m.GetState().Nodes {
		isOverridden := m.config.Transport.GetAddress(node.ID) != node.PeerAddress
		if isOverridden && node.ID != m.config.Self.ID && !m.hasFormerAddress(node) {
			addresses = append(addresses, node.PeerAddress)
		}
	}
	return addresses
}
