package host

import (
	"github.com/lagbound/lagbound/internal/base/lineage"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// GetWitness returns the Raft log as the witness of the data directory's other parts.
func (h *Host) GetWitness() lineage.Witness { return h.log }

// HasAcceptedStream reports whether node has opened a message stream to this process.
func (h *Host) HasAcceptedStream(node transport.NodeID) bool {
	inbound := h.peers.getInbound(node)
	inbound.mutex.Lock()
	defer inbound.mutex.Unlock()
	return inbound.generation > 0
}
