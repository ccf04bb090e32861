package cluster

import (
	"math/rand/v2"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// runHistoryCheckLoop compares the local copy with a metadata leader's state after the start, and after each time
// without a leader's polls. A rollback of the other nodes causes one of those.
func (m *Manager) runHistoryCheckLoop() {
	for isChecked := false; ; {
		state, interval := m.GetState(), m.config.PollInterval
		if state != nil && !m.isDetached() && (!isChecked || !m.HasLeaderContact()) {
			if isChecked = m.checkHistory(state); !isChecked {
				interval /= busyPollFactor
			}
		}
		if !concurrent.WaitForTick(m.lifetime, interval) {
			return
		}
	}
}

// checkHistory reports whether a leader has answered. It detaches this node if every such leader has undone state.
func (m *Manager) checkHistory(state *metadata.State) (hasAnswered bool) {
	for _, node := range m.listLeaderCandidates() {
		response, _, err := m.callExchange(m.lifetime, node, &peerpb.ExchangeRequest{})
		if err != nil || !response.Served {
			continue
		}
		if current, err := metadata.DecodeState(response.State); err == nil {
			if hasAnswered = true; !state.IsUndoneBy(current.State, m.config.Self.ID) {
				return true
			}
		}
	}
	if hasAnswered {
		m.detachAsUndone(state)
	}
	return hasAnswered
}

// detachAsUndone isolates this process, and keeps its data.
func (m *Manager) detachAsUndone(state *metadata.State) {
	m.localCopy.mutex.Lock()
	defer m.localCopy.mutex.Unlock()
	local := *m.incarnation.Load()
	local.detachedID, local.isUndone = rand.Uint64()|1, true
	m.incarnation.Store(&local)
	m.updateTransport(nil, state)
	m.config.Logger.Error("the node stops serving", "reason", m.CheckAttached())
}
