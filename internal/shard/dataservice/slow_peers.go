package dataservice

import (
	"github.com/lagbound/lagbound/internal/replication/slowness"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// ListSlowPeers returns the nodes that share a shard with this one, and have last reported being slow.
func (s *Service) ListSlowPeers() map[transport.NodeID]slowness.Cause {
	s.exchange.mutex.Lock()
	defer s.exchange.mutex.Unlock()
	causes := map[transport.NodeID]slowness.Cause{}
	for node, peer := range s.exchange.peers {
		if cause := peer.getSlowCause(); cause != slowness.NotSlow {
			causes[node] = cause
		}
	}
	return causes
}

func (p *peerReport) getSlowCause() slowness.Cause { return slowness.Cause(p.report.GetSlowCause()) }
