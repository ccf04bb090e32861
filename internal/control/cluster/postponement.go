package cluster

import (
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"sync"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// A postponement of the finalization must outlast the node that has the setting. The previous release would drop
// it from the metadata, so the upgraded nodes pass it on in their polls, and each stores it in a file.

var postponementFormat = safefile.Format{Name: "postponement", Version: 1}

// postponementFile is the content of postponementFormat.
type postponementFile struct {
	// Version is that of the postponed upgrade.
	Version   version.Version   `json:"version"`
	NamesByID map[uint64]string `json:"names_by_id"`
}

// postponements holds the names, by ID, of the nodes that are known to have postponed the upgrade to this build.
type postponements struct {
	mutex sync.Mutex
	// namesByID is replaced, never modified.
	namesByID map[uint64]string
	isStored  bool
}

func (p *postponements) get() map[uint64]string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.namesByID
}

func (p *postponements) add(namesByID map[uint64]string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for id, name := range namesByID {
		if _, exists := p.namesByID[id]; !exists && len(p.namesByID) < metadata.MaxNodeCount {
			extended := map[uint64]string{id: name}
			maps.Copy(extended, p.namesByID)
			p.namesByID, p.isStored = extended, false
		}
	}
}

// listPostponingNodes returns nil unless an upgrade is pending.
func (m *Manager) listPostponingNodes() map[uint64]string {
	if state := m.GetState(); state == nil || state.IsFinalized() {
		return nil
	}
	return m.postponements.get()
}

func (m *Manager) loadPostponements() error {
	if m.config.PostponesFinalization {
		defer m.postponements.add(map[uint64]string{uint64(m.config.Self.ID): m.config.Self.Name})
	}
	content, err := safefile.ReadBytes(m.config.FS, m.getPath(postponementFormat), postponementFormat)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var stored postponementFile
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	if stored.Version == version.Current {
		m.postponements.namesByID, m.postponements.isStored = stored.NamesByID, true
	}
	return err
}

func (m *Manager) storePostponements() error {
	p := &m.postponements
	p.mutex.Lock()
	namesByID, wasStored := p.namesByID, p.isStored
	p.mutex.Unlock()
	if wasStored || len(namesByID) == 0 {
		return nil
	}
	content, err := json.Marshal(postponementFile{Version: version.Current, NamesByID: namesByID})
	if err == nil {
		err = safefile.WriteBytes(m.config.FS, m.getPath(postponementFormat), postponementFormat, content)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isStored = err == nil && len(p.namesByID) == len(namesByID)
	return err
}

// runPostponementLoop stores the known postponements until the upgrade is finalized. It also polls each
// upgraded node until that knows of one, because the metadata leader may still run the previous release.
func (m *Manager) runPostponementLoop() {
	isInformed := map[transport.NodeID]bool{m.config.Self.ID: true}
	for concurrent.WaitForTick(m.lifetime, m.config.PollInterval/busyPollFactor) {
		state := m.GetState()
		if state != nil && state.IsFinalized() {
			return
		}
		if len(m.listPostponingNodes()) == 0 || m.isDetached() {
			continue
		}
		if err := m.storePostponements(); err != nil {
			m.config.Logger.Warn("cannot store the postponement of the finalization", "error", err)
		}
		var uninformed []transport.NodeID
		for _, node := range state.ListNonVacantNodes() {
			if node.BuildVersion == version.Current && !isInformed[node.ID] {
				uninformed = append(uninformed, node.ID)
			}
		}
		for id, response := range m.PollNodes(m.lifetime, uninformed, false) {
			isInformed[id] = len(response.GetReport().GetPostponingNodes()) > 0
		}
	}
}
