package coordinator

import (
	"context"

	"github.com/lagbound/lagbound/internal/replication/slowness"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// WatchSlowNodes steers reads away from the nodes that listSlowNodes returns, until Close.
func (c *Coordinator) WatchSlowNodes(listSlowNodes func() map[transport.NodeID]slowness.Cause) {
	c.router.WatchSlowNodes(listSlowNodes)
}

// FindUnservedShard returns one of the shards with the given IDs that no node within reach serves, or 0.
func (c *Coordinator) FindUnservedShard(ctx context.Context, ids []uint64) uint64 {
	return c.router.FindUnservedShard(ctx, ids)
}
