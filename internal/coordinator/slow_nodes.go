package coordinator

import (
	"github.com/lagbound/lagbound/internal/replication/slowness"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// WatchSlowNodes steers reads away from the nodes that listSlowNodes returns, until Close.
func (c *Coordinator) WatchSlowNodes(listSlowNodes func() map[transport.NodeID]slowness.Cause) {
	c.router.WatchSlowNodes(listSlowNodes)
}
