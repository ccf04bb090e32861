package node

import (
	"encoding/json"
	"time"

	"github.com/lagbound/lagbound/internal/replication/slowness"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	slownessNoteName    = "slowness"
	slownessNoteVersion = 1
)

// savedSlowness is in the run directory, because it describes the machine and not the data.
type savedSlowness struct {
	Version   int            `json:"version"`
	Cause     slowness.Cause `json:"cause"`
	ExpiresAt time.Time      `json:"expires_at"`
	Load      float64        `json:"load"`
}

// restoreSlowness keeps a node that was slow under load from leading after a restart.
func (n *node) restoreSlowness() {
	var saved savedSlowness
	if json.Unmarshal(n.runDirectory.ReadNote(slownessNoteName), &saved) != nil || saved.Version != slownessNoteVersion {
		return
	}
	if duration := time.Until(saved.ExpiresAt); duration > 0 && saved.Cause != slowness.NotSlow {
		n.config.Logger.Warn("this node was much slower than its peers before its restart, and counts as slow until it does well "+
			"under load", "cause", saved.Cause)
		n.host.RestoreSlowness(slowness.Retained{Cause: saved.Cause, Duration: duration, Load: saved.Load})
	}
}

func (m *monitor) saveSlowness(now time.Time) {
	const resolution = 5 * time.Second
	retained, previous := m.node.host.GetRetainedSlowness(), m.savedSlowness
	saved := savedSlowness{slownessNoteVersion, retained.Cause, now.Add(retained.Duration), retained.Load}
	if previous != nil && previous.Cause == saved.Cause &&
		(saved.Cause == slowness.NotSlow || previous.ExpiresAt.Sub(saved.ExpiresAt).Abs() < resolution) {
		return
	}
	m.savedSlowness = &saved
	var content []byte
	if saved.Cause != slowness.NotSlow {
		content, _ = json.Marshal(saved) // Without a note, a restart only forgets the verdict.
	}
	if err := m.node.runDirectory.WriteNote(slownessNoteName, content); err != nil {
		m.node.config.Logger.Debug("could not store whether the node is slow", "error", err)
	}
}

func (n *node) getSlowCause() string { return string(n.host.GetSlowCause()) }

// getSlowHeader also steers clients away from a node whose processors are busy with a catch-up,
// or that cannot reach some shard.
func (n *node) getSlowHeader() string {
	if started := n.coordinator.Load(); started != nil && started.HasUnreachableShard() {
		return string(slowness.Network)
	}
	if cause := n.getSlowCause(); cause != "" || n.readiness.servesMostReplicas.Load() {
		return cause
	}
	return "recovery"
}

// listSlowNodes returns the slow ones among this node and those that share a shard with it.
func (n *node) listSlowNodes() map[transport.NodeID]slowness.Cause {
	causes := n.service.ListSlowPeers()
	if cause := n.host.GetSlowCause(); cause != slowness.NotSlow {
		causes[n.transport.NodeID()] = cause
	}
	return causes
}
