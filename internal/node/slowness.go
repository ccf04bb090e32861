package node

import (
	"github.com/lagbound/lagbound/internal/replication/slowness"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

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
