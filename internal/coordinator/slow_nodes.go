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

// SetProcessorUse takes the busy share of the node's processors, which limits its hedges.
func (c *Coordinator) SetProcessorUse(use float64) { c.router.SetProcessorUse(use) }

// CheckIsolation returns an error while the node refuses all requests, because it hears from no peer that could serve them.
func (c *Coordinator) CheckIsolation() error { return c.router.CheckIsolation() }

// DetectIsolation keeps CheckIsolation current on a node without requests. It may wait for half a second.
func (c *Coordinator) DetectIsolation(ctx context.Context) { c.router.DetectIsolation(ctx) }

// FindUnservedShard returns one of the shards with the given IDs that no node within reach serves, or 0.
func (c *Coordinator) FindUnservedShard(ctx context.Context, ids []uint64) uint64 {
	return c.router.FindUnservedShard(ctx, ids)
}
