package dataservice

import (
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

// getEntryVersion returns the newest version of log entries that node applies, or 0
// if it is unknown. Below Version4, a report takes precedence over the recorded version, which a
// downgrade leaves too high. The recorded one keeps the commands of a new version
// available while a member is down or has no replica yet.
func (e *reportExchange) getEntryVersion(node transport.NodeID, peer *peerReport) uint32 {
	recorded := e.service.data.Load().GetRecordedEntryVersion(node)
	// No earlier release starts on the directory of a node that has recorded Version4.
	if recorded >= statemachine.Version4 {
		return recorded
	}
	if replicas := peer.report.GetReplicas(); len(replicas) > 0 {
		return replicas[0].GetEntryVersion()
	}
	if !peer.wasPolled {
		return 0
	}
	return recorded
}
