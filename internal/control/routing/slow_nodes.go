package routing

import (
	"context"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/replication/slowness"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// WatchSlowNodes makes a suspect of each node that listSlowNodes returns, until Close. Other
// slow nodes are found by their reports, which a hedged call causes to be fetched.
func (r *Router) WatchSlowNodes(listSlowNodes func() map[transport.NodeID]slowness.Cause) {
	r.probes.Start(func(ctx context.Context) {
		for concurrent.WaitForTick(ctx, suspectInterval) {
			for node, cause := range listSlowNodes() {
				r.setSlowCause(node, cause)
			}
		}
	})
}

func (r *Router) setSlowCause(node transport.NodeID, cause slowness.Cause) {
	// A request that has reached a node with a slow network would only cross that network again.
	isSlow := cause != slowness.NotSlow && (node != r.self || cause != slowness.Network)
	r.getHealth(node).isSlow.Store(isSlow)
	if isSlow && r.GetTable() != nil {
		r.markSuspect(node)
	}
}
