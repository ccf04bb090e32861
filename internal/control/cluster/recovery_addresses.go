package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

var recoveryAddressesFormat = safefile.Format{Name: "recovery-addresses", Version: 1}

// recoveryAddresses holds the addresses at which the last recovery on a copied directory found no lost node running.
// A node at any other address may be an original, whose cluster has continued without the copy.
// A directory that was not copied has no original, and no such file.
type recoveryAddresses struct {
	// addresses is nil without the file.
	addresses atomic.Pointer[[]string]
	// mutex serializes changes.
	mutex sync.Mutex
}

// RecordCopy precedes Open on a directory that may be a copy. It uses only FS, Directory, Join, and the ID and
// PeerAddress of Self. A copy at its original's address counts as that node, so nothing is recorded for it.
func RecordCopy(config Config) error {
	state, err := ReadStoredState(config.FS, config.Directory)
	if state == nil || state.hasRecordedAddress(config.Self) {
		return err
	}
	m := &Manager{config: config}
	if err := m.loadRecoveryAddresses(); err != nil || m.isCopied() {
		return err
	}
	if len(state.LostNodes) > 0 {
		// The original has given these nodes up too.
		return m.storeRecoveryAddresses(config.Join)
	}
	return m.storeRecoveryAddresses(nil)
}

// isCopied reports whether RecordCopy has ever recorded this directory.
func (m *Manager) isCopied() bool { return m.recoveryAddresses.addresses.Load() != nil }

// listRecoverySeeds returns those of listSeeds at which this node may tell a lost node to set its data aside.
func (m *Manager) listRecoverySeeds() []string {
	recorded := m.recoveryAddresses.addresses.Load()
	return m.expandSeeds(slices.DeleteFunc(slices.Clone(m.config.Join), func(seed string) bool {
		return recorded != nil && !slices.Contains(*recorded, seed)
	}))
}

func (m *Manager) loadRecoveryAddresses() error {
	var addresses []string
	content, err := safefile.ReadBytes(m.config.FS, m.getPath(recoveryAddressesFormat), recoveryAddressesFormat)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = json.Unmarshal(content, &addresses)
	}
	m.recoveryAddresses.addresses.Store(&addresses)
	return err
}

func (m *Manager) storeRecoveryAddresses(addresses []string) error {
	m.recoveryAddresses.mutex.Lock()
	defer m.recoveryAddresses.mutex.Unlock()
	content, err := json.Marshal(addresses)
	if err == nil {
		err = safefile.WriteBytes(m.config.FS, m.getPath(recoveryAddressesFormat), recoveryAddressesFormat, content)
	}
	if err == nil {
		m.recoveryAddresses.addresses.Store(&addresses)
	}
	return err
}

// recordRecoveryAddresses follows an inspection that none of lost has answered at a known address, and precedes their ban.
func (m *Manager) recordRecoveryAddresses(ctx context.Context, lost []transport.NodeID) error {
	if lost = slices.DeleteFunc(slices.Clone(lost), m.host.IsBanned); len(lost) == 0 || !m.isCopied() {
		return nil
	}
	inspections, _ := callInParallel(ctx, callTimeout, m.listSeeds(), m.inspectAddress) // A lost node does not answer.
	if err := ctx.Err(); err != nil {
		return err
	}
	addresses := slices.Clone(m.config.Join)
	for _, running := range inspections {
		if slices.Contains(lost, running.node.ID) || m.host.IsBanned(running.node.ID) {
			addresses = nil
		}
	}
	for _, id := range lost {
		if address := m.config.Transport.GetAddress(id); address != "" {
			addresses = append(addresses, address)
		}
	}
	return m.storeRecoveryAddresses(addresses)
}
