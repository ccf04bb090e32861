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

var silentNodesFormat = safefile.Format{Name: "silent-nodes", Version: 1}

// silentNodes holds the lost nodes that this survivor called without an answer during their recovery.
// A copy whose Config.Join names only copies calls no original, so the originals may have served throughout.
type silentNodes struct {
	ids atomic.Pointer[[]transport.NodeID]
	// mutex serializes changes.
	mutex sync.Mutex
}

func (s *silentNodes) listIDs() []transport.NodeID { return *s.ids.Load() }

func (m *Manager) loadSilentNodes() error {
	var ids []transport.NodeID
	content, err := safefile.ReadBytes(m.config.FS, m.getPath(silentNodesFormat), silentNodesFormat)
	if err == nil {
		err = json.Unmarshal(content, &ids)
	} else if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	m.silentNodes.ids.Store(&ids)
	return err
}

// recordSilentNodes follows an inspection that none of lost has answered, and precedes their ban.
func (m *Manager) recordSilentNodes(ctx context.Context, lost []transport.NodeID) error {
	state := m.GetState()
	if state == nil {
		return newUninitializedError()
	}
	lost = slices.DeleteFunc(slices.Clone(lost), m.host.IsBanned)
	isSilent, err := callInParallel(ctx, inspectionTimeout, lost, func(ctx context.Context, id transport.NodeID) (bool, error) {
		return m.checkSilent(ctx, state.FindNode(id)), ctx.Err()
	})
	if err != nil {
		return err
	}
	added := slices.DeleteFunc(lost, func(id transport.NodeID) bool { return !isSilent[id] })
	if len(added) == 0 {
		return nil
	}
	m.silentNodes.mutex.Lock()
	defer m.silentNodes.mutex.Unlock()
	ids := slices.Compact(slices.Sorted(slices.Values(append(added, m.silentNodes.listIDs()...))))
	content, err := json.Marshal(ids)
	if err == nil {
		err = safefile.WriteBytes(m.config.FS, m.getPath(silentNodesFormat), silentNodesFormat, content)
	}
	if err == nil {
		m.silentNodes.ids.Store(&ids)
	}
	return err
}

// checkSilent reports whether the inspection has called node, which may be nil,
// or Config.Join names its recorded address and it does not answer there.
func (m *Manager) checkSilent(ctx context.Context, node *Node) bool {
	if node == nil {
		return false
	}
	if m.config.Transport.GetAddress(node.ID) != "" {
		return true
	}
	if !m.containsAlias(m.listSeeds(), node.PeerAddress) {
		return false
	}
	running, _ := m.inspectAddress(ctx, node.PeerAddress) // A failed call gives the ID 0.
	return running.node.ID != node.ID
}
